"""The whole state of one modelled cluster.

A set of transactions is a bit mask, and bit order is creation order. The model and its checks therefore
share no set logic with the planner. Containers inside a `Node` or a `World` are replaced, never mutated,
except for `World.nodes` and `Controller.observations`, so a shallow copy of each is independent.
"""

import copy
import functools
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from msgspec import Struct

from ackctl.protocol.configuration import FENCED_ROLE, Configuration, Role, Version
from ackctl.protocol.disk import DiskPressure
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.log.continuity import LogContinuity
from ackctl.protocol.log.purge import LogHold
from ackctl.protocol.node.gate_policy import Closed, Open
from ackctl.protocol.observation import CloneProgress, Exposure, Observation
from ackctl.protocol.reasons import Blocked, Wait
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.inventory import InventoryEntry
from ackctl.protocol.recovery.summary import RecordSummary
from ackctl.protocol.verification import VerificationReport

# The conditions of a node. Each lasts until it is healed.
AGENT_DOWN: Final = "agent_down"
AGENT_UNREACHABLE: Final = "agent_unreachable"
CONFIGURATIONS_HELD: Final = "configurations_held"
REPORTS_HELD: Final = "reports_held"
ISOLATED: Final = "isolated"
"""Isolated databases reach each other, and no other database."""
PAUSED: Final = "paused"
APPLIER_STALLED: Final = "applier_stalled"
LOG_FAILED: Final = "log_failed"
START_FAILS: Final = "start_fails"
ACKS_FAIL: Final = "acks_fail"
"""The agent stops the receiver to enable acks, and cannot start it again."""
STATE_UNMOUNTED: Final = "state_unmounted"
"""With `AGENT_DOWN`: an agent that lacks the instance's state answers instead."""
CONDITIONS: Final = (
    AGENT_DOWN,
    AGENT_UNREACHABLE,
    CONFIGURATIONS_HELD,
    REPORTS_HELD,
    ISOLATED,
    PAUSED,
    APPLIER_STALLED,
    LOG_FAILED,
    START_FAILS,
    ACKS_FAIL,
)

START_TIME: Final = 1000.0


class ViolationError(Exception):
    def __init__(self, property_name: str, message: str) -> None:
        super().__init__(property_name, message)
        self.property_name = property_name

    def __str__(self) -> str:
        return ": ".join(self.args)


class ClusterLostError(Exception):
    """The store and every copy are lost, and another cluster has the name. The schedule ends."""


class Write(NamedTuple):
    transaction: int
    ack_count: int
    """The lowest K during its commit."""


class Work(NamedTuple):
    kind: ActivityKind
    sequence: int
    """Distinguishes successive works of one kind."""
    ends_at: float


class Node(Struct):
    """One instance with its agent, disk and process. Each instance has a host of its own."""

    name: str
    zone: str
    conditions: frozenset[str] = frozenset()
    permanent_conditions: frozenset[str] = frozenset()
    is_destroyed: bool = False
    is_draining: bool = False
    is_retired: bool = False

    # The agent's durable state
    configuration: Configuration | None = None
    summary: RecordSummary | None = None
    closed_epoch: int | None = None
    has_had_data: bool = False
    exposure: Exposure | None = None
    released_at: Version | None = None
    continuity: LogContinuity | None = None
    observed_commits: int = 0
    """The commits with acks that the agent has reported since the last reboot."""
    lost_commits: int = 0
    log_hold: LogHold | None = None
    awaits_log_hold: bool = False
    fingerprint: tuple[int, bool] | None = None
    """`held` and `is_corrupt` when the instance was stopped."""
    clone: CloneProgress | None = None
    clone_snapshot: int = 0

    # The disk. It is empty if `held` is 0.
    held: int = 0
    applied: int = 0
    purged: int = 0
    relay_log_base: int = 0
    """What it had applied when its relay log was last discarded."""
    unreadable: int = 0
    """The part of `held` that a damaged relay log cannot deliver."""
    is_discard_unobserved: bool = False
    """Its relay log was discarded after the agent's last status."""
    disk_pressure: DiskPressure = DiskPressure.NONE
    is_corrupt: bool = False
    """The rows differ from what the GTID sets imply."""
    row_faults: int = 0
    """A bit for each silent change of a row, which no GTID set or fingerprint shows."""
    verification: VerificationReport | None = None
    is_unsynced: bool = False
    has_token: bool = False
    """No reboot or restore has changed the token of `continuity`."""
    crashed_primary: str | None = None
    """The incarnation that has ended as a primary, until the next recovery."""
    prepared: int = 0
    """What it had logged and not committed."""
    released: int = 0
    """What it has committed without acks."""
    proven_commits: int = 0
    """What it had committed when it last wrote to its log."""
    cut: int = 0
    no_ops: int = 0
    """What this incarnation has logged as a replica, without a change of data."""

    # The process
    work: Work | None = None
    incarnation: str | None = None
    role: Role = FENCED_ROLE
    confirmed_version: Version | None = None
    is_gate_open: bool = False
    gate_phase: Open | Closed = Open()
    has_lease: bool = False
    """The gate is open, and a running agent closes it before the replicas' grants expire."""
    barrier: int = 0
    acks_in_transit: dict[str, int] = {}
    counted_acks: dict[str, int] = {}
    """As in MySQL, an ack still counts after its replica has gone."""
    waiting_writes: tuple[Write, ...] = ()

    # History, which only the checks read
    start_count: int = 0
    ever_held: int = 0
    ever_applied: int = 0
    """What it has had applied and on disk."""
    lost: int = 0
    """The transactions that a fault has removed from this disk."""
    undetected_loss: int = 0
    """The part of `lost` after which the agent still claimed a continuous log."""
    has_had_fault: bool = False
    was_unreachable_at_restore: bool = False
    """Unlike `has_had_fault`, it does not make a deposed primary count as a failed copy."""
    is_closed_by_isolation: bool = False
    """The primary was isolated when its agent closed the gate, which has not opened since."""
    forked_transactions: int = 0
    """Acknowledged writes of its history that a recovery missed, because no reachable agent knew of them."""
    exposed_writes: tuple[Write, ...] = ()
    """Successes without acks that no controller has heard of."""
    attached_at: int = 0
    """The number of transactions that existed when the source was set."""


class Controller(Struct):
    """A stale record fails its compare-and-swap, so controllers differ only in observations and clocks."""

    observations: dict[str, Observation] = {}
    clock_offset: float = 0.0
    outcome: Wait | Blocked | None = None
    """None if the planner has not seen the latest record and observations."""


class UnmanagedStore(NamedTuple):
    """The store between its loss or restore, or the discovery of a conflict, and the recovery."""

    record: ClusterRecord | None
    has_stale_sender: bool = False
    """A controller of the lost store still sends the configurations of its last record."""


class World(Struct):
    record: ClusterRecord
    controllers: tuple[Controller, ...]
    nodes: dict[str, Node] = {}
    store: UnmanagedStore | None = None
    """None while the store holds `record`."""
    summary_number: int | None = None
    """With None, controllers send no summaries."""
    unguarded_incarnations: frozenset[str] = frozenset()
    """The processes without a shutdown guard, as after an adoption."""
    unregistered_hosts: frozenset[str] = frozenset()
    foreign_entry: InventoryEntry | None = None
    """An instance of another cluster with the same name."""
    now: float = START_TIME
    is_full_size: bool = False
    log_file_size: int = 0
    """With 0, no agent purges its log."""
    long_transaction: int = 0
    markers: int = 0
    has_capacity: bool = True
    has_single_spare_host: bool = False
    origins: tuple[tuple[str, int], ...] = ()
    """Each UUID with the transactions that it has written, sorted."""
    transaction_count: int = 0

    # History, which only the checks read
    acknowledged_writes: tuple[Write, ...] = ()
    received: dict[str, int] = {}
    """Maps each incarnation to all that it has held."""
    caught_up_incarnations: frozenset[str] = frozenset()
    lowest_ack_count: int = 0
    effective_ack_count: tuple[Version, int] | None = None
    """The newest version that a primary has applied other than read-only, and its K."""
    failure_count: int = 0
    """The number of incarnations that have crashed, diverged, or been abandoned or deposed by a failover."""
    has_faults: bool = False
    has_ended_hold: bool = False
    """A hold was computed while a member was lost or defective."""
    has_errant_write: bool = False
    has_unobserved_exit: bool = False
    """A process has ended without its agent, which then cannot exclude a rollback of its files."""
    is_recovered: bool = False
    has_chosen_history: bool = False
    row_fault_count: int = 0
    has_accepted_difference: bool = False
    has_accepted_data_loss: bool = False


Action = tuple[Callable[..., object], tuple[Any, ...]]
"""A function and its arguments after the world. It returns a false value, without effect, if disabled."""


def copy_world(world: World) -> World:
    duplicate = copy.copy(world)
    duplicate.nodes = {name: copy.copy(node) for name, node in world.nodes.items()}
    duplicate.controllers = tuple(
        Controller(dict(controller.observations), controller.clock_offset, controller.outcome)
        for controller in world.controllers
    )
    return duplicate


def create_transaction(world: World, origin: str) -> int:
    transaction = 1 << world.transaction_count
    world.transaction_count += 1
    origins = dict(world.origins)
    origins[origin] = origins.get(origin, 0) | transaction
    world.origins = tuple(sorted(origins.items()))
    return transaction


@functools.lru_cache(maxsize=4096)
def convert_to_gtid_set(origins: tuple[tuple[str, int], ...], transactions: int) -> GtidSet:
    """Every log holds a prefix of each origin's transactions."""
    return GtidSet(
        tuple(
            (origin, ((1, count),))
            for origin, written in origins
            if (count := (written & transactions).bit_count())
        )
    )


def combine_writes(writes: tuple[Write, ...]) -> int:
    return sum(write.transaction for write in writes)


def get_gtid(world: World, transaction: int) -> tuple[str, int]:
    origin, written = next(entry for entry in world.origins if entry[1] & transaction)
    return origin, (written & (2 * transaction - 1)).bit_count()


def convert_to_transactions(world: World, gtid_set: GtidSet) -> int:
    transactions = (1 << index for index in range(world.transaction_count if gtid_set else 0))
    return sum(item for item in transactions if get_gtid(world, item) in gtid_set)


def convert_to_sparse_set(world: World, transactions: int) -> GtidSet:
    """Like `convert_to_gtid_set`, for any transactions."""
    if not transactions:
        return EMPTY_GTID_SET
    gtids = (
        get_gtid(world, 1 << index) for index in range(transactions.bit_length()) if transactions >> index & 1
    )
    return GtidSet.from_intervals((origin, number, number) for origin, number in gtids)
