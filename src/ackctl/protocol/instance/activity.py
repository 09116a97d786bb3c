"""What an engine is doing. Health follows from the progress of each activity, not from its duration."""

from enum import StrEnum

from msgspec import Struct

MIN_SYNC_RATE = 20 * 1000**2
"""Bytes per second. A disk that is slower cannot follow the log of a busy cluster."""

PAGE_CHECK_DETAIL = "page check"
"""The last stage of a clone, in which its files are already complete."""


class ActivityKind(StrEnum):
    START = "start"
    """From the start of the process until it accepts sessions. It includes crash recovery, and a shutdown."""
    CLONE = "clone"
    LOG_WRITE = "log_write"
    RECEIVE = "receive"
    ACK = "ack"
    APPLY = "apply"


class ActivityState(StrEnum):
    PROGRESSING = "progressing"
    BLOCKED = "blocked"
    """It waits for something that `Activity.detail` names, such as a lock."""
    STALLED = "stalled"
    """It has pending work, no known blocker, and no progress for its stall timeout."""
    FAILED = "failed"


class ActivitySample(Struct, frozen=True, kw_only=True):
    """A driver's reading of an activity that has pending work. An idle activity has no sample."""

    position: tuple[int, ...] = ()
    """Counters of completed work. Any change is progress; a connection or a heartbeat changes none."""
    detail: str | None = None
    """The current phase or statement."""
    unsynced_size: int = 0
    """Bytes of log that an fsync may have to write before `position` changes again."""
    blocker: str | None = None
    error: str | None = None


class Activity(Struct, frozen=True, omit_defaults=True):
    state: ActivityState
    detail: str | None = None


class ActivityProgress(Struct, frozen=True):
    """The last `ActivitySample.position` of an activity, and the time of its last change."""

    position: tuple[int, ...]
    changed_at: float


def extend_stall_timeout(stall_timeout: float, unsynced_size: int) -> float:
    """An fsync shows no progress, so it gets the time that its size needs."""
    return stall_timeout + unsynced_size / MIN_SYNC_RATE


def classify_activity(
    previous: ActivityProgress | None, sample: ActivitySample, stall_timeout: float, now: float
) -> tuple[ActivityProgress, Activity]:
    """`previous` is None if the activity was idle. `stall_timeout` does not run while it is blocked."""
    current = ActivityProgress(sample.position, now)
    if sample.error is not None:
        return current, Activity(ActivityState.FAILED, sample.error)
    if sample.blocker is not None:
        return current, Activity(ActivityState.BLOCKED, sample.blocker)
    if previous is None or previous.position != sample.position:
        return current, Activity(ActivityState.PROGRESSING, sample.detail)
    is_stalled = now - previous.changed_at >= extend_stall_timeout(stall_timeout, sample.unsynced_size)
    state = ActivityState.STALLED if is_stalled else ActivityState.PROGRESSING
    return previous, Activity(state, sample.detail)
