"""The log archive: what is appended to it, what can be restored from it, and what is deleted.

The archive is a sequence of segments. A *run* is a part of it without a gap. It counts as no copy.
"""

from collections.abc import Sequence
from datetime import UTC, datetime
from enum import StrEnum

from msgspec import Struct

from ackctl.protocol.backup import BackupManifest
from ackctl.protocol.configuration import Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import SemiSyncPeriod
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.guarantee import AckGuarantee, find_guarantee_violation

MAX_ARCHIVE_AGE = 60.0
"""Seconds by which the archive of a running cluster may be behind."""
TIME_RESOLUTION = 0.001
"""Of a displayed time, which an operator may pass to a restore."""


class AcknowledgedSet(Struct, frozen=True):
    """Transactions that had their acks at `time`, on the primary with the configuration `version`."""

    gtid_set: GtidSet
    time: float
    version: Version


class AckEvidence(Struct, frozen=True):
    confirmed: AcknowledgedSet | None = None
    candidate: AcknowledgedSet | None = None
    period: tuple[str, AckGuarantee] | None = None
    """The incarnation and the guarantee under which `candidate` was read."""


def advance_ack_evidence(
    evidence: AckEvidence, guarantee: AckGuarantee | None, status: EngineStatus, time: float, version: Version
) -> AckEvidence:
    """Add the `status` of a primary, whose read began at `time`.

    Behind an open gate, a transaction is applied only after its acks, and the opening needed the acks of all
    earlier ones. A status is not atomic, so the next one must show that semi-sync was on throughout.
    """
    takes_writes = status.is_gate_open and not status.is_read_only
    if guarantee is None or not takes_writes or find_guarantee_violation(guarantee, status):
        return AckEvidence(evidence.confirmed)
    period = status.incarnation, guarantee
    confirmed = evidence.candidate if evidence.period == period else evidence.confirmed
    return AckEvidence(confirmed, AcknowledgedSet(status.applied_set, time, version), period)


class FinalPosition(Struct, frozen=True):
    """The end of the log of a primary that a deletion has stopped. No later commit had a success."""

    acknowledged: AcknowledgedSet
    purged_set: GtidSet


def is_applied_set_acknowledged(
    period: SemiSyncPeriod | None, guarantee: AckGuarantee | None, status: EngineStatus, later: EngineStatus
) -> bool:
    """The ack of one commit in `period` covers the earlier log. `later` shows that semi-sync stayed on."""
    return (
        period is not None
        and guarantee is not None
        and (period.incarnation, period.fallback_count) == (later.incarnation, later.fallback_count)
        and not any(find_guarantee_violation(guarantee, item) for item in (status, later))
        and bool(period.select_acknowledged(status.applied_set))
    )


class Segment(Struct, frozen=True, kw_only=True):
    number: int
    run_number: int
    """The number of the first segment of its run."""
    version: Version
    gtid_set: GtidSet = EMPTY_GTID_SET
    """The transactions in it."""
    end_set: GtidSet
    """These and all earlier transactions."""
    end_time: float
    """Every transaction that was acknowledged before this time is in `end_set`."""
    is_encrypted: bool = False
    """`mysql.encryption` was declared at this segment or an earlier one, so a replay can need a keyring."""

    @property
    def start_set(self) -> GtidSet:
        return self.end_set - self.gtid_set


class ArchiveStep(StrEnum):
    NONE = "none"
    CREATE = "create"
    APPEND = "append"
    DIVERGE = "diverge"
    """The cluster lacks archived transactions, as after accepted data loss, so a new run must begin."""


def decide_archive_step(last: Segment | None, acknowledged: AcknowledgedSet) -> ArchiveStep:
    """A deposed primary may finish its own log, but adds nothing after its successor's first segment."""
    if last is None:
        return ArchiveStep.CREATE
    if acknowledged.version < last.version or acknowledged.gtid_set <= last.end_set:
        return ArchiveStep.NONE
    return ArchiveStep.APPEND if last.end_set <= acknowledged.gtid_set else ArchiveStep.DIVERGE


def get_readable_set(needed_set: GtidSet, applied_set: GtidSet, purged_set: GtidSet) -> GtidSet:
    """Return what one instance's log can add to the archive. A log with a hole would reorder transactions."""
    return EMPTY_GTID_SET if needed_set & purged_set else needed_set & applied_set


class Run(Struct, frozen=True):
    first: Segment
    last: Segment

    def continues_backup(self, backup: BackupManifest) -> bool:
        """A backup with a tail that a failover has discarded is in no run."""
        return self.first.start_set <= backup.gtid_set and backup.max_gtid_set <= self.last.end_set


class RestorableInterval(Struct, frozen=True):
    backup: BackupManifest
    run: Run | None
    """None if only the backup itself can be restored."""

    @property
    def start_time(self) -> float:
        return self.backup.finished_at

    @property
    def end_time(self) -> float:
        return max(self.start_time, self.run.last.end_time if self.run else 0.0)


def list_intervals(backups: Sequence[BackupManifest], runs: Sequence[Run]) -> list[RestorableInterval]:
    """Return them by their start. A backup has none if the archive has passed it without all its GTIDs."""
    intervals = []
    for backup in sorted(backups, key=lambda backup: backup.finished_at):
        continued = [RestorableInterval(backup, run) for run in runs if run.continues_backup(backup)]
        is_plausible = all(run.last.end_time <= backup.finished_at for run in runs) or any(
            backup.max_gtid_set <= run.last.end_set for run in runs
        )
        intervals += continued or [RestorableInterval(backup, None)] * is_plausible
    return intervals


def merge_intervals(intervals: Sequence[RestorableInterval]) -> list[tuple[float, float]]:
    """Return the disjoint (start, end) pairs of the result of `list_intervals`."""
    merged: list[tuple[float, float]] = []
    for interval in intervals:
        if merged and interval.start_time <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], interval.end_time)
        else:
            merged.append((interval.start_time, interval.end_time))
    return merged


def select_interval(
    intervals: Sequence[RestorableInterval], to_time: float | None, before_set: GtidSet
) -> RestorableInterval | None:
    """Return the one with the newest backup that reaches `to_time`, the GTID `before_set`, or the end."""
    if before_set:
        intervals = [
            item
            for item in intervals
            if item.run and before_set <= item.run.last.end_set - item.backup.max_gtid_set
        ]
    elif to_time is not None:
        intervals = [
            item
            for item in intervals
            if item.start_time - TIME_RESOLUTION <= to_time <= item.end_time + TIME_RESOLUTION
        ]
    return max(intervals, key=lambda item: (item.end_time, item.start_time), default=None)


def find_partial_run(backup: BackupManifest, runs: Sequence[Run]) -> Run | None:
    """Return the run that ends during `backup`. Its replica need not have applied all of that run."""
    return next(
        (
            run
            for run in runs
            if run.first.start_set <= backup.gtid_set <= run.last.end_set <= backup.max_gtid_set
        ),
        None,
    )


def describe_intervals(intervals: Sequence[RestorableInterval]) -> str:
    return ", ".join(
        f"{format_time(start)} to {format_time(end)}" for start, end in merge_intervals(intervals)
    )


def format_time(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def find_retained_intervals(
    intervals: Sequence[RestorableInterval], oldest_time: float
) -> list[RestorableInterval] | None:
    """Return what a restore to `oldest_time` or later needs, or None if no earlier backup lies in a run."""
    start_times = [item.start_time for item in intervals if item.run and item.start_time <= oldest_time]
    return [item for item in intervals if item.start_time >= max(start_times)] if start_times else None


def find_restorable_start(
    backups: Sequence[BackupManifest], start_set: GtidSet, held_set: GtidSet
) -> float | None:
    """Return the end of the first backup in the run from `start_set`, once that has reached `held_set`."""
    return min(
        (
            item.finished_at
            for item in backups
            if start_set <= item.gtid_set and item.max_gtid_set <= held_set
        ),
        default=None,
    )
