"""Turns a primary's engine counters into `CommitStatistics`, without I/O."""

import secrets
from collections import deque

from msgspec.structs import replace

from ackctl.protocol.commit_statistics import CommitStatistics, CommitTotals
from ackctl.protocol.node.engine_status import EngineStatus

SNAPSHOT_INTERVAL = 5.0
RECENT_SNAPSHOT_COUNT = 3
BASELINE_SNAPSHOT_COUNT = 60
MIN_STATUS_INTERVAL = 0.45
MAX_STATUS_INTERVAL = 2.0
"""The state of the gate during a longer interval between two statuses is unknown."""


class CommitMeter:
    """Valid for one run of the engine as a primary."""

    def __init__(self) -> None:
        self._meter_id = secrets.token_hex(8)
        self._totals = CommitTotals()
        self._statistics = CommitStatistics(meter_id=self._meter_id, totals=self._totals)
        self._previous_counters: CommitTotals | None = None
        self._sampled_transaction_count: int | None = None
        """The engine's transaction count at the last change of its histogram."""
        self._was_gate_open = False
        self._snapshots = deque([self._totals], maxlen=BASELINE_SNAPSHOT_COUNT)

    def sample_status(self, status: EngineStatus, now: float) -> CommitStatistics:
        """Skip most of a busy primary's polls, but no change of its gate."""
        is_recent = (
            self._previous_counters and now - self._previous_counters.observed_seconds < MIN_STATUS_INTERVAL
        )
        if not is_recent or self._was_gate_open != (status.is_gate_open and not status.is_read_only):
            self._statistics = self.add_status(status, now)
        return self._statistics

    def add_status(self, status: EngineStatus, now: float) -> CommitStatistics:
        counters = CommitTotals(
            observed_seconds=now,
            transaction_count=len(status.applied_set),
            ack_wait_count=status.ack_wait_count,
            ack_wait_seconds=status.ack_wait_seconds,
            refused_write_count=status.refused_write_count,
            histogram=status.commit_histogram,
        )
        increase = counters.subtract_totals(self._previous_counters or counters)
        # FLUSH STATUS, or TRUNCATE of a summary table, resets MySQL's counters.
        if min(increase.ack_wait_count, increase.ack_wait_seconds, *increase.histogram) < 0:
            increase = replace(increase, ack_wait_count=0, ack_wait_seconds=0.0, histogram=())
        if any(increase.histogram):
            increase = self._align_histogram(increase, counters.transaction_count)
        seconds = increase.observed_seconds if increase.observed_seconds <= MAX_STATUS_INTERVAL else 0.0
        increase = replace(
            increase, observed_seconds=seconds, closed_seconds=0.0 if self._was_gate_open else seconds
        )
        self._previous_counters = counters
        self._was_gate_open = status.is_gate_open and not status.is_read_only
        totals = self._totals = self._totals.add_totals(increase)
        snapshots = self._snapshots
        if totals.observed_seconds - snapshots[-1].observed_seconds >= SNAPSHOT_INTERVAL:
            snapshots.append(totals)
        recent = totals.subtract_totals(snapshots[-min(RECENT_SNAPSHOT_COUNT, len(snapshots))])
        baseline = totals.subtract_totals(snapshots[0])
        return CommitStatistics(
            meter_id=self._meter_id,
            totals=totals,
            recent_p99=recent.compute_p99(),
            baseline_p99=baseline.compute_p99(),
            baseline_ack_wait=baseline.compute_mean_ack_wait(),
        )

    def _align_histogram(self, increase: CommitTotals, transaction_count: int) -> CommitTotals:
        """Omit the first change of the histogram, because the start of its period is unknown."""
        previous_count, self._sampled_transaction_count = self._sampled_transaction_count, transaction_count
        if previous_count is None:
            return replace(increase, histogram=())
        return replace(increase, histogram_transaction_count=transaction_count - previous_count)
