"""Measures the rate of an applier that is at its limit, and from it the duration of its backlog."""

from collections import deque

from ackctl.protocol.backlog import Backlog
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.node.engine_status import EngineStatus

MIN_SATURATED_LAG = 0.25
"""Seconds. An applier with less lag runs at the primary's rate, which does not show its own limit."""
RATE_WINDOW = 10.0
MIN_RATE_WINDOW = 0.4
MAX_STALL_DURATION = 1.0
"""Seconds without progress after which the applier is blocked, and fewer commits would not help it."""


class BacklogMeter:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque()
        """Times and applied counts, since the applier has been at its limit."""
        self._applied_count, self._progress_at = 0, 0.0

    def measure_backlog(self, status: EngineStatus, lag: float | None, now: float) -> Backlog | None:
        """Return None without a `lag`, as while the source is disconnected, and for a stopped applier."""
        samples, applied_count = self._samples, len(status.applied_set)
        backlog_count = len(status.held_set) - applied_count
        activity = status.activities.get(ActivityKind.APPLY)
        if applied_count != self._applied_count:
            self._applied_count, self._progress_at = applied_count, now
        if lag is None or (activity and activity.error):
            samples.clear()
            return None
        is_busy = activity is not None and bool(activity.detail or activity.blocker)
        is_stalled = now - self._progress_at >= MAX_STALL_DURATION
        if lag < MIN_SATURATED_LAG or is_busy or is_stalled or not backlog_count:
            samples.clear()
            return Backlog(lag if backlog_count else 0.0)
        samples.append((now, applied_count))
        while len(samples) > 2 and now - samples[0][0] > RATE_WINDOW:
            samples.popleft()
        started_at, first_count = samples[0]
        if now - started_at < MIN_RATE_WINDOW or applied_count <= first_count:
            return Backlog(lag)
        apply_rate = (applied_count - first_count) / (now - started_at)
        return Backlog(round(backlog_count / apply_rate, 3), apply_rate)
