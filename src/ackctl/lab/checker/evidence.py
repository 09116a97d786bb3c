"""The checker's input. Nothing here comes from a controller or an agent. Times are time.monotonic()."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from ackctl.lab.load.history import History
from ackctl.lab.load.transfers import Row
from ackctl.protocol.gtid import GtidSet

ASYNC = 0
"""The ack count of a primary whose commits wait for no replica."""

Checksums = dict[str, int]
"""By table name."""


class Declaration(NamedTuple):
    """A spec that the operator was about to submit."""

    time: float
    replicas: int
    ack_count: int
    ack_floor: int


class Fault(NamedTuple):
    time: float
    instance: str | None
    destroys_data: bool


class FencingGap(NamedTuple):
    """Neither its agent nor a successor could stop a primary at the IP address `host` from serving reads."""

    host: str
    start: float
    end: float


class Receipt(NamedTuple):
    """The instance logged these transactions at `time`. With sampling, `time` is a lower bound."""

    time: float
    origin: str
    first: int
    last: int


class AckCountChange(NamedTuple):
    """The effective K became `ack_count` between `earliest` and `latest`."""

    earliest: float
    latest: float
    ack_count: int


@dataclass
class Incarnation:
    """One run of one instance's database process."""

    instance: str
    uuid: str
    receipts: list[Receipt] = field(default_factory=list)
    ack_count_changes: list[AckCountChange] = field(default_factory=list)
    started_at: float = 0.0
    unobserved_interval: tuple[float, float] | None = None
    """From the last sample until the process was known to be gone. It may have received any write."""
    discard_intervals: list[tuple[float, float]] = field(default_factory=list)
    """Between two samples this acker discarded received transactions, perhaps some that neither shows."""


class FinalState(NamedTuple):
    """What a running instance answers after the load has stopped."""

    is_primary: bool
    is_gate_open: bool
    connected_replica_count: int
    ack_count: int
    held_set: GtidSet


@dataclass
class ClusterEvidence:
    history: History
    declarations: list[Declaration]
    faults: list[Fault] = field(default_factory=list)
    incarnations: list[Incarnation] = field(default_factory=list)
    deletion_times: dict[str, float] = field(default_factory=dict)
    """When each instance's data was first seen to be gone."""
    final_states: dict[str, FinalState] = field(default_factory=dict)
    stored_write_ids: list[int] | None = None
    """Read from the final primary, if one takes clients."""
    stop_reason: str | None = None
    """Why the resize stopped, as reported to the operator. None if it was reported as complete."""
    allows_loss: bool = False
    """The faults were meant to destroy more than K copies of some writes together."""
    fencing_gaps: Sequence[FencingGap] = ()
    stored_rows: list[Row] = field(default_factory=list)
    """The rows that the production workload updates, from the same primary as `stored_write_ids`."""
    checksums: dict[str, Checksums] = field(default_factory=dict)
    """Of each instance that has applied all transactions of the final primary."""

    def get_open_primaries(self) -> list[str]:
        return [name for name, state in self.final_states.items() if state.is_primary and state.is_gate_open]
