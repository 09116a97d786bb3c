"""The record of one run. All times are `time.time()`, the clock of the event log."""

from dataclasses import dataclass, field
from typing import Any, Literal

Outcome = Literal["acknowledged", "refused", "unknown"]
GtidSet = dict[str, list[tuple[int, int]]]


@dataclass
class Write:
    """One attempt to insert a key that is never used again."""

    key: str
    value: str = field(repr=False)
    instance: str
    start: float
    end: float = float("inf")
    outcome: Outcome = "unknown"
    error: str = ""
    ack_count: int | None = None  # Only the simulator reports it.
    # A transfer also changes these accounts. The values are the versions that it wrote.
    account_versions: dict[int, int] = field(default_factory=dict)
    is_prepared: bool = False  # Its XA PREPARE has succeeded. No client rolls such a write back.


@dataclass
class Read:
    key: str
    value: str | None = field(repr=False)
    instance: str
    start: float
    end: float
    is_from_primary: bool = False  # The instance was writable before and after the read.


@dataclass
class Snapshot:
    """What one statement read on a MySQL instance that served an application."""

    instance: str
    start: float
    balance_sum: int
    is_synced: bool  # Each commit syncs the binary log and the redo log.


@dataclass
class PrimarySample:
    """What a writable instance reported on its client port."""

    instance: str
    start: float
    end: float
    ack_count: int
    committed_set: GtidSet


@dataclass
class Restore:
    """The content of a cluster that was restored from the bucket."""

    target: str
    included_before: float  # It must hold each write that had succeeded by this time.
    excluded_after: float  # It must lack each write that was sent after this time.
    rows: dict[str, str] = field(default_factory=dict, repr=False)
    accounts: dict[int, tuple[int, int]] = field(default_factory=dict, repr=False)


@dataclass
class Interval:
    start: float
    end: float

    def contains(self, start: float, end: float) -> bool:
        return self.start <= start and end <= self.end


@dataclass
class History:
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    primary_samples: list[PrimarySample] = field(default_factory=list)
    statuses: list[dict[str, Any]] = field(default_factory=list)
    events: list[dict[str, Any]] = field(default_factory=list)
    # (time, ack_floor): a lower floor from before its declaration, a higher one from its completion.
    floors: list[tuple[float, int]] = field(default_factory=list)
    # (time, instance): the instance's process was dead at that time.
    crashes: list[tuple[float, str]] = field(default_factory=list)
    # Fewer than ack_floor replicas were running.
    quorum_outages: list[Interval] = field(default_factory=list)
    # (interval, instance): fewer replicas than its K could reach the instance.
    isolations: list[tuple[Interval, str]] = field(default_factory=list)
    # (interval, instance): the primary was isolated, and its agent was running.
    lease_outages: list[tuple[Interval, str]] = field(default_factory=list)
    # The primary and a quorum were healthy, so no write on the primary may fail.
    healthy_intervals: list[Interval] = field(default_factory=list)
    # (interval, K): only K replicas can have caught up.
    ack_count_limits: list[tuple[Interval, int]] = field(default_factory=list)
    # (interval, instance): limits.md allows this primary a stale read.
    lease_exemptions: list[tuple[Interval, str]] = field(default_factory=list)
    # (interval, instance): the replica must have stopped serving.
    read_outages: list[tuple[Interval, str]] = field(default_factory=list)
    # Planned changes without faults, so every write has a known outcome.
    planned_intervals: list[Interval] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    # By instance and account: (version, balance).
    final_accounts: dict[str, dict[int, tuple[int, int]]] = field(default_factory=dict)
    declared_spec: dict[str, int] = field(default_factory=dict)
    final_status: dict[str, Any] = field(default_factory=dict)
    final_rows: dict[str, dict[str, str]] = field(default_factory=dict)


def get_amounts(write: Write) -> dict[int, int]:
    """The first account pays each other one the size of the value, so the sum is 0."""
    accounts, amount = list(write.account_versions), len(write.value)
    return {
        account: amount if index else amount * (1 - len(accounts)) for index, account in enumerate(accounts)
    }


def parse_gtid_set(text: str) -> GtidSet:
    gtid_set: GtidSet = {}
    for part in filter(None, "".join(text.split()).split(",")):
        server_uuid, *ranges = part.split(":")
        bounds = [item.split("-") for item in ranges]
        gtid_set[server_uuid] = [(int(bound[0]), int(bound[-1])) for bound in bounds]
    return gtid_set


def merge_gtid_sets(*gtid_sets: GtidSet) -> GtidSet:
    """Return the union, with maximal ranges."""
    union: GtidSet = {}
    for server_uuid in {server_uuid for gtid_set in gtid_sets for server_uuid in gtid_set}:
        ranges = union[server_uuid] = []
        for first, last in sorted(tuple(item) for part in gtid_sets for item in part.get(server_uuid, [])):
            if ranges and first <= ranges[-1][1] + 1:
                ranges[-1] = (ranges[-1][0], max(last, ranges[-1][1]))
            else:
                ranges.append((first, last))
    return union


def is_subset(subset: GtidSet, superset: GtidSet) -> bool:
    """The ranges of `superset` must be maximal, as both engines print them."""
    return all(
        any(low <= first and last <= high for low, high in superset.get(server_uuid, []))
        for server_uuid, ranges in subset.items()
        for first, last in ranges
    )
