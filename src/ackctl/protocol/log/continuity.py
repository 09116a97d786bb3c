"""Whether a process holds everything that it and its predecessors have received.

An ack follows the write to the operating system, so it survives the process. It does not survive a reboot, a
restore or a discarded relay log. The agent's *token*, a file whose identity no reboot or copy preserves,
reveals the first two. A snapshot that is rolled back in place keeps the token. The last observed position
reveals it, and so does the size that the process's guard saw it write. A log is therefore continued only if
its agent has seen the process exit, and has had its files until the next start. A snapshot with the machine's
memory restores all of that, so any sign of one counts as a loss of unknown size.
"""

from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.configuration import Configuration, PrimaryRole, ReplicaRole, Role
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

MAX_PREDECESSOR_COUNT = 8
MAX_CLOCK_STEP = 1.0
"""Seconds. A restored machine corrects its wall clock by the age of the snapshot."""


class LogContinuity(Struct, frozen=True):
    incarnation: str
    predecessors: tuple[str, ...]
    """The earlier incarnations whose logs this one continues."""
    token_identity: str
    """Empty if the token could not be written."""
    discarded_set: GtidSet = EMPTY_GTID_SET
    """The transactions that the process has received, has lost since, and has not received again."""
    logged_set: GtidSet = EMPTY_GTID_SET
    """What its log had at the last observation."""
    relay_log_set: GtidSet = EMPTY_GTID_SET
    """What its relay log had then, if it went on to ack more."""
    has_unknown_loss: bool = False
    """It may have lost transactions that no observation had, by a discard of its relay log or a restore."""
    observed_at: float = 0.0
    """The time of that observation, in seconds since the boot."""
    is_outdated: bool = False
    """The process may have received more than `logged_set`, and its files may have changed unnoticed."""
    clock_offset: float | None = None
    """The wall clock minus the monotonic one at the last observation."""

    @property
    def has_loss(self) -> bool:
        return self.has_unknown_loss or bool(self.discarded_set)


class RelayLogEnd(Struct, frozen=True):
    """The sizes of the last relay log file of a process that has exited."""

    written_size: int
    """The offset of its descriptor, which the kernel's memory holds."""
    stored_size: int
    """What the file has just before the next start."""


def find_predecessors(
    previous: LogContinuity | None, token_identity: str, held_set: GtidSet, relay_log_set: GtidSet
) -> tuple[str, ...]:
    """`token_identity` and the sets are what a new incarnation has at its first observation."""
    if previous is None or not token_identity or token_identity != previous.token_identity:
        return ()
    is_intact = previous.logged_set <= held_set and previous.relay_log_set <= relay_log_set
    if previous.has_loss or previous.is_outdated or not is_intact:
        return ()
    return (*previous.predecessors, previous.incarnation)[-MAX_PREDECESSOR_COUNT:]


def update_continuity(continuity: LogContinuity, status: EngineStatus, now: float) -> LogContinuity:
    """Add an observation of the same incarnation."""
    # A primary holds commits that it has not logged yet, and an unsynced copy has acknowledged nothing.
    is_synced_replica = status.is_read_only and not status.skips_fsync
    return replace(
        continuity,
        discarded_set=(continuity.discarded_set | continuity.logged_set) - status.held_set,
        logged_set=status.held_set if is_synced_replica else status.applied_set,
        relay_log_set=status.relay_log_set if status.is_acking else EMPTY_GTID_SET,
        has_unknown_loss=continuity.has_unknown_loss or not continuity.relay_log_set <= status.relay_log_set,
        observed_at=now,
        is_outdated=False,
    )


def has_clock_stepped(continuity: LogContinuity, clock_offset: float) -> bool:
    return continuity.clock_offset is not None and clock_offset - continuity.clock_offset > MAX_CLOCK_STEP


def assume_restore(continuity: LogContinuity) -> LogContinuity:
    """The process may have acked anything after the snapshot, so only its source can bound the loss."""
    return replace(continuity, has_unknown_loss=True)


def expect_discard(continuity: LogContinuity, unapplied_set: GtidSet, role: Role) -> LogContinuity:
    """The agent itself discards the relay log, with the receiver stopped, so the loss is known.

    A promotion has removed `unapplied_set` from the cluster's history, so a primary does not await it.
    """
    if isinstance(role, PrimaryRole):
        return replace(
            continuity, logged_set=continuity.logged_set - unapplied_set, relay_log_set=EMPTY_GTID_SET
        )
    discarded_set = continuity.discarded_set | unapplied_set
    return replace(continuity, discarded_set=discarded_set, relay_log_set=EMPTY_GTID_SET)


def bound_unknown_loss(continuity: LogContinuity, source_set: GtidSet) -> LogContinuity:
    """`source_set` is what the source held at any time after the discard."""
    discarded_set = continuity.discarded_set | (source_set - continuity.logged_set)
    return replace(continuity, discarded_set=discarded_set, has_unknown_loss=False)


def interrupt_continuity(continuity: LogContinuity) -> LogContinuity:
    """Call when the agent starts, or finds no files. Only a status of the same process undoes this."""
    return replace(continuity, is_outdated=True)


def expire_continuity(continuity: LogContinuity, now: float) -> LogContinuity:
    """Call when the agent finds that the process has ended."""
    is_outdated = now - continuity.observed_at > TIMEOUTS.max_unobserved_duration
    return interrupt_continuity(continuity) if is_outdated else continuity


def replace_token(continuity: LogContinuity, found_identity: str, new_identity: str) -> LogContinuity:
    """Call before `verify_relay_log_end`. A later rollback to an earlier snapshot restores the old token."""
    is_intact = found_identity == continuity.token_identity and new_identity != found_identity
    return replace(continuity, token_identity=new_identity if is_intact else "")


def verify_relay_log_end(continuity: LogContinuity, end: RelayLogEnd | None) -> LogContinuity:
    """Call just before each start. Without `end`, nothing bounds the acks after the last observation."""
    return continuity if end and end.stored_size >= end.written_size else interrupt_continuity(continuity)


def needs_restart(continuity: LogContinuity, role: Role) -> bool:
    """Without a source the loss stays, and a confirmed fence would make the incarnation count in rule 9."""
    return continuity.has_loss and not (isinstance(role, ReplicaRole) and role.source)


def should_discard_relay_log(status: EngineStatus, configuration: Configuration) -> bool:
    """A source is configured only if it holds all that the replica does.

    A replica that cannot reach it keeps its damaged relay log, whose set a failover may need as evidence.
    """
    if not status.is_relay_log_damaged or configuration.incarnation != status.incarnation:
        return False
    if isinstance(configuration.role, PrimaryRole):
        return configuration.role.abandons(status.held_set - status.applied_set)
    return (
        configuration.role.source is not None
        and (status.is_source_connected or status.source_address is None)
        and not configuration.is_held
    )
