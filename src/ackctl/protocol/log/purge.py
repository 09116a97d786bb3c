"""Pure decisions about the logs of one instance."""

from enum import StrEnum

from msgspec import Struct

from ackctl.protocol.disk import DiskPressure, FileSystem

MIN_FILE_COUNT = 2
"""Disk pressure leaves this many files, so that a replica that only reconnects needs no clone."""


class PurgeDecision(StrEnum):
    KEEP = "keep"
    AWAIT_RELEASE = "await_release"
    PURGE = "purge"
    PURGE_EARLY = "purge_early"
    """Disk pressure shortens the retention."""
    PURGE_HELD = "purge_held"
    """Disk pressure ends the hold."""


class OldestLogFile(Struct, frozen=True, kw_only=True):
    later_file_count: int
    later_size: int
    """The size of the log without this file."""
    age: float
    is_released: bool


def is_purge_due(later_size: int, age: float, max_size: int | None, expiry: float | None) -> bool:
    return (max_size is not None and later_size >= max_size) or (expiry is not None and age >= expiry)


def decide_purge(
    file: OldestLogFile, max_size: int | None, expiry: float | None, pressure: DiskPressure
) -> PurgeDecision:
    is_due = is_purge_due(file.later_size, file.age, max_size, expiry)
    is_forced = pressure >= DiskPressure.HIGH and file.later_file_count >= MIN_FILE_COUNT
    if not (is_due or is_forced):
        return PurgeDecision.KEEP
    if file.is_released:
        return PurgeDecision.PURGE if is_due else PurgeDecision.PURGE_EARLY
    if is_forced and pressure >= DiskPressure.CRITICAL:
        return PurgeDecision.PURGE_HELD
    return PurgeDecision.AWAIT_RELEASE


def should_pause_receiver(backlog_size: int, file_system: FileSystem, *, is_paused: bool) -> bool:
    """A pause costs an acker, so it is the last measure, and only for a backlog that matters to the disk."""
    if is_paused:
        return backlog_size > 0 and file_system.get_pressure() >= DiskPressure.CRITICAL
    return file_system.get_pressure() is DiskPressure.EXHAUSTED and backlog_size > file_system.free_size
