"""The control law of the clone throttle, without I/O. journal/clone-throttle.md compares it with others.

A link delays acks hardly at all below its capacity, and by its whole queue above it. The law therefore
remembers the rate at which latency last rose, stays just below that, and probes beyond it slowly.
"""

import math
from collections import deque

from ackctl.agent.latency import MIN_BASELINE_WINDOW_COUNT, compute_latency_threshold

REFERENCE_INTERVAL = 0.05
START_SHARE = 1 / 8
MIN_SHARE = 1 / 64
"""Of `max_rate`. A clone never pauses, so it finishes and does not reach its stall timeout."""
STARTUP_GROWTH = 0.06
"""For each `REFERENCE_INTERVAL`. It bounds the queue that builds before the first back-off."""
IDLE_GROWTH_FACTOR = 4.0
BACK_OFF_FACTOR = 0.6
SAFE_RATE_FACTOR = 0.93
PROBE_GROWTH = 0.02
"""After t seconds without congestion, the rate is the safe rate times 1 + PROBE_GROWTH * t**2."""
RECALIBRATION_WINDOW_COUNT = 40


class RateController:
    """Rates are shares of the operator's cap, from `MIN_SHARE` to 1."""

    def __init__(self, reaction_time: float) -> None:
        """`reaction_time` is the number of seconds that the engine needs to follow a new rate."""
        # Slow feedback needs larger steps, or the ramp would take a large part of the clone.
        self._step_scale = math.sqrt(max(1.0, reaction_time / REFERENCE_INTERVAL))
        self.start_share = min(1.0, START_SHARE * self._step_scale)
        self.share = self.start_share
        self._safe_share: float | None = None
        self._uncongested_seconds = 0.0
        self._share_before_congestion: float | None = None
        self._own_threshold: float | None = None
        """Replaces the primary's threshold while latency is high for another reason than this clone."""
        self._calibration_latencies: list[float] = []
        self._recent_latencies: deque[float] = deque(maxlen=RECALIBRATION_WINDOW_COUNT)

    def update_share(self, latency: float | None, threshold: float | None, elapsed: float) -> None:
        """Take one window: its mean ack wait, or None if nothing was committed."""
        if latency is None:
            self._set_share(self.share * IDLE_GROWTH_FACTOR)
            return
        self._lower_own_threshold(latency)
        threshold = max(threshold or 0.0, self._own_threshold or 0.0)
        if threshold == 0.0 or (latency > threshold and self.share <= MIN_SHARE):
            self._calibrate_threshold(latency)
            return
        self._calibration_latencies.clear()
        self.adjust_share(latency, threshold, elapsed)

    def adjust_share(self, latency: float, threshold: float, elapsed: float) -> None:
        if latency > threshold:
            if self._share_before_congestion is None:
                self._share_before_congestion = self.share
            self._safe_share = self.share * SAFE_RATE_FACTOR
            self._uncongested_seconds = 0.0
            self._set_share(self.share * BACK_OFF_FACTOR)
            return
        self._share_before_congestion = None
        self._uncongested_seconds += elapsed
        startup_share = self.share * (1 + STARTUP_GROWTH * math.sqrt(elapsed / REFERENCE_INTERVAL))
        if self._safe_share is None:
            self._set_share(startup_share)
        else:
            probe_share = self._safe_share * (1 + PROBE_GROWTH * self._uncongested_seconds**2)
            self._set_share(min(probe_share, max(self._safe_share, startup_share)))

    def hold_share(self) -> None:
        """Without feedback the rate does not rise, except that it leaves the minimum."""
        self._set_share(max(self.share, self.start_share))

    def _set_share(self, share: float) -> None:
        self.share = min(1.0, max(MIN_SHARE, share))

    def _calibrate_threshold(self, latency: float) -> None:
        """Latency at the lowest rate is not the clone's doing, so it becomes the baseline."""
        self._calibration_latencies.append(latency)
        if len(self._calibration_latencies) < 2 * MIN_BASELINE_WINDOW_COUNT:
            return
        self._own_threshold = compute_latency_threshold(self._calibration_latencies)
        self._calibration_latencies.clear()
        self._recent_latencies.clear()
        self._set_share(max(self.share, (self._share_before_congestion or 0.0) * BACK_OFF_FACTOR))
        self._safe_share = self._share_before_congestion = None

    def _lower_own_threshold(self, latency: float) -> None:
        self._recent_latencies.append(latency)
        if self._own_threshold and len(self._recent_latencies) == RECALIBRATION_WINDOW_COUNT:
            recent_threshold = compute_latency_threshold(self._recent_latencies) or math.inf
            self._own_threshold = min(self._own_threshold, recent_threshold)
            self._recent_latencies.clear()
