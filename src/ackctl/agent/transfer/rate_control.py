"""The control law of the clone throttle, without I/O. journal/clone-throttle.md compares it with others.

A link delays acks hardly at all below its capacity, and by its whole queue above it. The law therefore
remembers the rate at which latency last rose, stays just below that, and probes beyond it slowly. Latency
that is high although the rate is known to be safe has another cause, so it raises the threshold.
"""

import math
import statistics
from collections import deque

REFERENCE_INTERVAL = 0.05
MAX_FILTERED_WINDOW = 0.25
"""A shorter window counts as slow only if its predecessor was: a queue persists, a spike does not."""
DEFAULT_THRESHOLD = 0.001
"""Used when the primary has no baseline."""
START_SHARE = 1 / 8
MIN_SHARE = 1 / 64
"""A clone never pauses, so it finishes and does not reach its stall timeout."""
STARTUP_GROWTH = 0.06
"""For each `REFERENCE_INTERVAL`. It bounds the queue that builds before the first back-off."""
IDLE_GROWTH_FACTOR = 4.0
BACK_OFF_FACTOR = 0.7
SURGE_FACTOR = 3.0
"""One window at this multiple of the threshold lowers the share at once, until the next window is fast."""
DRAINING_FACTOR = 0.9
"""Latency below this multiple of the previous window's shows that the last back-off was enough."""
SAFE_SHARE_FACTOR = 0.92
RECOVERY_GAIN = 0.15
"""The part of the distance to the safe share that one window without congestion recovers."""
PROBE_GROWTH = 0.008
"""After t seconds without congestion, the share is the safe share times 1 + PROBE_GROWTH * t**3."""
REFUTATION_FACTOR = 1.17
"""A share this far above the safe one without congestion shows that the last back-off was unnecessary."""
SAFE_PERIOD = 1.5
"""Seconds after a back-off during which the share is still clearly below the congested one."""
TOLERANCE_GROWTH = 1.5
TOLERANCE_HALF_LIFE = 15.0
MAX_TOLERATED_MEDIAN_FACTOR = 5.0
"""The most that tolerance allows, so that spikes do not make a long queue acceptable."""
RECENT_WINDOW_COUNT = 60


class RateController:
    """A share is a part of the operator's cap, from `MIN_SHARE` to 1."""

    def __init__(self, reaction_time: float) -> None:
        """`reaction_time` is the number of seconds that the engine needs to follow a new rate."""
        # Slow feedback needs a higher start, or the ramp would take a large part of the clone.
        self._start_share = min(1.0, START_SHARE * math.sqrt(max(1.0, reaction_time / REFERENCE_INTERVAL)))
        self.share = self._start_share
        self._safe_share: float | None = None
        self._highest_safe_share = 0.0
        """Survives a back-off that another clone or a spike has caused at a lower share."""
        self._uncongested_seconds = math.inf
        self._recent_latencies: deque[float] = deque(maxlen=RECENT_WINDOW_COUNT)
        self._tolerance = 1.0
        """Multiplies the primary's threshold."""
        self._previous_latency = 0.0
        self._share_before_surge = 0.0

    def update_share(self, latency: float | None, threshold: float | None, elapsed: float) -> None:
        """Take one window of `elapsed` seconds: its mean ack wait, or None if nothing was committed."""
        previous_latency, self._previous_latency = self._previous_latency, latency or 0.0
        if latency is None:
            self._safe_share, self._highest_safe_share, self._uncongested_seconds = None, 0.0, math.inf
            self._set_share(self.share * IDLE_GROWTH_FACTOR)
            return
        threshold = self._adapt_threshold(threshold or DEFAULT_THRESHOLD, latency, elapsed)
        share_before_surge, self._share_before_surge = self._share_before_surge, 0.0
        if latency <= threshold:
            self._set_share(max(self.share, share_before_surge))
            self._raise_share(elapsed)
        elif previous_latency <= threshold and elapsed < MAX_FILTERED_WINDOW:
            self._uncongested_seconds += elapsed
            if latency > threshold * SURGE_FACTOR:
                self._share_before_surge = self.share
                self._set_share(self.share * BACK_OFF_FACTOR)
        elif latency >= previous_latency * DRAINING_FACTOR:
            self._lower_share()

    def hold_share(self) -> None:
        """Without feedback the share does not rise beyond its initial value."""
        self._set_share(max(self.share, self._start_share))

    def _adapt_threshold(self, threshold: float, latency: float, elapsed: float) -> float:
        self._recent_latencies.append(latency)
        max_tolerance = MAX_TOLERATED_MEDIAN_FACTOR * statistics.median(self._recent_latencies) / threshold
        decayed_tolerance = self._tolerance * 0.5 ** (elapsed / TOLERANCE_HALF_LIFE)
        self._tolerance = max(1.0, min(decayed_tolerance, max_tolerance))
        return threshold * self._tolerance

    def _raise_share(self, elapsed: float) -> None:
        self._uncongested_seconds += elapsed
        share = self.share * (1 + STARTUP_GROWTH * math.sqrt(elapsed / REFERENCE_INTERVAL))
        if self._safe_share is not None:
            recovered_share = self.share + RECOVERY_GAIN * (self._safe_share - self.share)
            probe_share = self._safe_share * (1 + PROBE_GROWTH * self._uncongested_seconds**3)
            share = min(probe_share, max(share, recovered_share))
            if share > self._safe_share * REFUTATION_FACTOR:
                self._tolerance *= TOLERANCE_GROWTH
                if share < self._highest_safe_share:
                    self._safe_share, self._uncongested_seconds = self._highest_safe_share, SAFE_PERIOD
                else:
                    self._safe_share, self._highest_safe_share = None, 0.0
        self._set_share(share)

    def _lower_share(self) -> None:
        # Until the share is minimal, lasting congestion may be this clone's, so it earns no tolerance.
        if self.share == MIN_SHARE or 0 < self._uncongested_seconds < SAFE_PERIOD:
            self._tolerance *= TOLERANCE_GROWTH
        if self._uncongested_seconds > 0:
            self._safe_share = self.share * SAFE_SHARE_FACTOR
            self._highest_safe_share = max(self._highest_safe_share, self._safe_share)
        self._uncongested_seconds = 0.0
        self._set_share(self.share * BACK_OFF_FACTOR)

    def _set_share(self, share: float) -> None:
        self.share = min(1.0, max(MIN_SHARE, share))
