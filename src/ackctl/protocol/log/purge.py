"""Which log files an agent purges. One versioned `LogHold` says what the rest of the cluster still needs."""

from enum import StrEnum

from msgspec import Struct, field

from ackctl.protocol.configuration import Configuration, Version
from ackctl.protocol.disk import DiskPressure, FileSystem
from ackctl.protocol.gtid import GtidSet

MIN_FILE_COUNT = 2
"""Disk pressure leaves this many files, so that a replica that only reconnects needs no clone."""
HOLD_RENEWAL_TIMEOUT = 3.0
"""Seconds for which a full disk waits for a newer hold. It covers a report, the answer and a scan."""


class LogHold(Struct, frozen=True, tag="LogPolicy"):
    """`instance` keeps every transaction outside `purgeable_set`. A controller sends it. It is not stored.

    A later configuration of the instance voids that set, because a promotion, an admission or a recovery
    changes who may need the log. The agent then asks for a new hold when a file is due.
    """

    instance: str
    max_size: int
    purgeable_set: GtidSet | None = field(name="released_set")
    """None while the position of a member is unknown."""
    version: Version
    """Of the record from which it was derived."""


def select_hold(current: LogHold | None, received: LogHold) -> LogHold:
    """A delayed hold, or that of a stale controller, does not replace a newer one."""
    return current if current and received.version < current.version else received


class PurgeDecision(StrEnum):
    KEEP = "keep"
    AWAIT_HOLD = "await_hold"
    PURGE = "purge"
    PURGE_EARLY = "purge_early"
    """Disk pressure shortens the retention."""
    PURGE_HELD = "purge_held"
    """Disk pressure ends the hold."""


class LogFacts(Struct, frozen=True, kw_only=True):
    """What an agent knows about a log without reading its oldest file."""

    hold: LogHold | None
    pressure: DiskPressure
    later_file_count: int
    later_size: int
    """The size of the log without the oldest file."""
    age: float = 0.0
    """Of the oldest file."""
    expiry: float | None = None
    wait_duration: float = 0.0
    """Since the log began to await a newer hold."""

    @property
    def is_due(self) -> bool:
        is_too_large = self.hold is not None and self.later_size >= self.hold.max_size
        return is_too_large or (self.expiry is not None and self.age >= self.expiry)

    @property
    def is_space_needed(self) -> bool:
        return self.pressure >= DiskPressure.HIGH and self.later_file_count >= MIN_FILE_COUNT


def is_purgeable(file_set: GtidSet, hold: LogHold | None, configuration: Configuration) -> bool:
    if hold is None or hold.purgeable_set is None:
        return not file_set
    return not file_set or (hold.version >= configuration.version and file_set <= hold.purgeable_set)


def decide_purge(file_set: GtidSet, log: LogFacts, configuration: Configuration) -> PurgeDecision:
    """Decide about the oldest file, which has the transactions `file_set`."""
    if not (log.is_due or log.is_space_needed):
        return PurgeDecision.KEEP
    if file_set & configuration.errant_set:
        return PurgeDecision.KEEP  # The export reads them from the log.
    if is_purgeable(file_set, log.hold, configuration):
        return PurgeDecision.PURGE if log.is_due else PurgeDecision.PURGE_EARLY
    # A burst can cross every level of pressure before the agent has asked what the members need.
    is_renewed = log.wait_duration >= HOLD_RENEWAL_TIMEOUT
    if log.is_space_needed and log.pressure >= DiskPressure.CRITICAL and is_renewed:
        return PurgeDecision.PURGE_HELD
    return PurgeDecision.AWAIT_HOLD


def yields_to_larger_log(decision: PurgeDecision, size: int, max_purgeable_size: int) -> bool:
    """The largest logs go first, so that a busy cluster does not cost a quiet one its history."""
    return decision is not PurgeDecision.PURGE and 2 * size < max_purgeable_size


def should_end_log_holders(file_system: FileSystem) -> bool:
    """Readers and backups that prevent a purge end only where a full disk would stop writes."""
    return file_system.get_pressure() is DiskPressure.EXHAUSTED


def should_pause_receiver(backlog_size: int, file_system: FileSystem, *, is_paused: bool) -> bool:
    """A pause costs an acker, so it is the last measure, and only for a backlog that matters to the disk."""
    if is_paused:
        return backlog_size > 0 and file_system.get_pressure() >= DiskPressure.CRITICAL
    return file_system.get_pressure() is DiskPressure.EXHAUSTED and backlog_size > file_system.free_size
