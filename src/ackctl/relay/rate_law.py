"""The control law of the link controller. No I/O.

journal/decisions/clone-throttle.md has what each rule gains.
A resource delays nothing below its capacity. The law probes upward until it sees congestion, backs off, and
returns to that rate. If the congestion recurs, the rate is the capacity, and the law cruises just below it.
Each probe that confirms the capacity lengthens the next cruise.
"""

import math
from collections import deque

BACK_OFF_FACTOR = 0.8
CRUISE_FACTOR = 0.93
MAX_GROWTH = 0.15
"""For each step, at the start and on the way back to the cruising rate."""
PROBE_ACCELERATION = 0.001
"""A probe's growth for each step rises by this, so it passes a known capacity slowly and a stale one soon."""
CONFIRMATION_TOLERANCE = 0.06
CAPACITY_SAMPLE_COUNT = 3
"""Noise looks like congestion at a lower rate, so the capacity is the highest of this many such rates."""
CRUISE_STEP_COUNTS = (0, 0, 10, 40, 160, 640)
"""By how often in sequence congestion has recurred at the capacity."""


class RateLaw:
    def __init__(self, rate: float, min_rate: float, retry_step_count: int) -> None:
        """Congestion is noise if the same rate has just been harmless for `retry_step_count` steps."""
        self._retry_step_count = retry_step_count
        self.rate = rate
        self._min_rate = min_rate
        self._congested_rates: deque[float] = deque(maxlen=CAPACITY_SAMPLE_COUNT)
        self._confirmation_count = self._step_count = 0
        self._is_congested = False

    def _get_capacity(self) -> float:
        return max(self._congested_rates, default=math.inf)

    def _get_probe_step_count(self) -> int:
        return self._step_count - CRUISE_STEP_COUNTS[self._confirmation_count]

    def lower_rate(self, rate: float) -> None:
        """Take a step with congestion, which began at `rate`."""
        if not self._is_congested:
            self._update_capacity(rate)
        self._is_congested = True
        self.rate = max(self._min_rate, BACK_OFF_FACTOR * rate)

    def _update_capacity(self, rate: float) -> None:
        is_near_capacity = math.isclose(rate, self._get_capacity(), rel_tol=CONFIRMATION_TOLERANCE)
        if self._confirmation_count and self._get_probe_step_count() > 0 and is_near_capacity:
            self._confirmation_count = min(self._confirmation_count + 1, len(CRUISE_STEP_COUNTS) - 1)
        elif self._step_count <= self._retry_step_count:
            self._confirmation_count = 1
        else:
            # This may be noise, so the law returns to the same rate.
            self._confirmation_count, rate = 0, rate / CRUISE_FACTOR
        self._congested_rates.append(rate)
        self._step_count = 0

    def raise_rate(self, max_rate: float) -> None:
        """Take a step without congestion."""
        self._is_congested = False
        if self.rate < (cruise_rate := min(CRUISE_FACTOR * self._get_capacity(), max_rate)):
            self.rate = min(cruise_rate, self.rate * (1 + MAX_GROWTH))
            return
        self._step_count += 1
        growth = min(MAX_GROWTH, PROBE_ACCELERATION * self._get_probe_step_count())
        self.rate = max(self.rate, min(max_rate, self.rate * (1 + growth)))
