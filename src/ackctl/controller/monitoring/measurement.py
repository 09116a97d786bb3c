"""The measurement of a resize. It is stored with the record, so any controller can continue it."""

import msgspec
from msgspec import Struct

from ackctl.api.reports import RemovalReport
from ackctl.protocol.commit_statistics import CommitTotals


class StoredTotals(CommitTotals, frozen=True, forbid_unknown_fields=True):
    """An agent may report new fields, but a rewrite of a stored value must drop none."""

    @staticmethod
    def from_totals(totals: CommitTotals) -> "StoredTotals":
        return StoredTotals(**msgspec.structs.asdict(totals))


class ResizeMeasurement(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    started_at: float
    """The time of the command. One that supersedes an unfinished resize continues its measurement."""
    initial_counts: dict[str, int] = {}
    """The declared counts before that command."""
    initial_instances: tuple[str, ...] = ()
    is_cancelled: bool = False
    estimated_seconds: float | None = None
    held_seconds: float = 0.0
    held_since: float | None = None
    baseline_p99: float | None = None
    baseline_ack_wait: float | None = None
    meter_id: str | None = None
    offset: StoredTotals = StoredTotals()
    """The totals of the meter `meter_id`, minus this, are those of the resize."""
    has_meter_changed: bool = False
    removals: tuple[RemovalReport, ...] = ()
