"""The report of a finished resize, which is `details["report"]` of the event `complete_resize`."""

from msgspec import Struct


class RemovalReport(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    instance: str
    barrier: str
    """A GTID set that includes every transaction that the instance has acknowledged."""
    holders: tuple[str, ...]
    """The remaining instances that had applied it before the instance was stopped."""


class ResizeReport(Struct, frozen=True, kw_only=True):
    """A value that is None is unknown."""

    changed_counts: dict[str, tuple[int, int]] = {}
    """For `replicas`, `ack_count` and `ack_floor`, where they have changed: the old and the new value."""
    added_instances: tuple[str, ...] = ()
    removed_instances: tuple[str, ...] = ()
    """Both omit the instances that the resize has added and removed again."""
    is_cancelled: bool = False
    started_at: float
    seconds: float
    held_seconds: float
    """The part of `seconds` for which the resize was paused or blocked, or all its clones were queued."""
    estimated_seconds: float | None
    """The estimate for the first clones and their catch-up. It excludes `held_seconds`."""
    p99_before: float | None
    p99_during: float | None
    ack_wait_before: float | None
    ack_wait_during: float | None
    """The mean wait for acks."""
    transaction_count: int
    refused_write_count: int | None
    closed_seconds: float
    """For how long the write gate was closed."""
    unobserved_seconds: float
    """The other figures can omit this part of `seconds`."""
    is_partial: bool
    """The primary changed or was unobserved, so the counts are lower bounds."""
    removals: tuple[RemovalReport, ...]
