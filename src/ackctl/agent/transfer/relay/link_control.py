"""Keeps the queue of the donor's link empty, from the round-trip times of the clone's own data. No I/O.

A link delays nothing below its capacity. While it has a queue it delivers at exactly its capacity, so one
short queue measures it. The law then stays below that rate, and probes less often once it is confirmed.
journal/clone-throttle.md compares it with other laws.
"""

import itertools
import math
from collections import deque
from typing import NamedTuple

WINDOW_DURATION = 0.01
"""Only the lowest round-trip time of each window counts: a queue persists, a scheduling delay does not."""
START_RATE = 2e6
MIN_RATE = 128e3
MAX_RATE_FACTOR = 1.25
"""The rate may exceed the cap by this factor, at which the sender makes up for its own delays."""
QUEUE_MARGIN = 0.001
JITTER_FACTOR = 4.0
JITTER_GAIN = 0.02
MAX_JITTER = 0.005
NOISE_FACTOR = 1.25
NOISE_WINDOW_COUNT = 20
NOISE_DECAY = 0.999
"""For each window, which gives a half-life of 7 s."""
MAX_NOISE = 0.008
BASE_PERIOD = 1.0
BASE_PERIOD_COUNT = 5
"""The base round-trip time is the lowest of this many periods. The law empties its queue far sooner."""
START_GROWTH = 0.15
PROBE_GROWTH = 0.015
REFUTATION_FACTOR = 1.15
"""A rate this far above the capacity that builds no queue shows that the capacity is higher."""
SUSPICION_FACTOR = 0.95
"""Undoes a probe's overshoot while the next window confirms its queue."""
MAX_DRAIN_FACTOR = 0.8
MIN_DRAIN_FACTOR = 0.3
DRAIN_DURATION = 0.02
CRUISE_FACTOR = 0.9
MIN_CRUISE_DURATION = 0.05
MAX_CRUISE_DURATION = 6.4
"""A probe's queue of about 2 ms for 40 ms then touches under 1% of the commits."""
CONFIRMATION_TOLERANCE = 0.1
MIN_PROBED_CAPACITY_FACTOR = 0.97
"""The cruise before a probe built no queue, so a lower estimate from the probe is an error."""
SURGE_DELAY = 0.002
STEP_DURATION = 0.001
FULL_LINK_STEP_DURATION = 0.00025
BURST_DURATION = 0.001


class Delivery(NamedTuple):
    round_trip_time: float
    acknowledged_at: float
    offset: int


class LinkController:
    def __init__(self) -> None:
        self.rate = START_RATE
        self._capacity: float | None = None
        self._previous_capacity = self._min_capacity = self._max_capacity = 0.0
        self._is_draining = False
        self._queue_start: Delivery | None = None
        """Ends the first window above the threshold. The link has been busy since."""
        self._cruise_duration = MIN_CRUISE_DURATION
        self._probe_at = 0.0
        self._jitter = self._noise = 0.0
        self._window_end = self._period_end = 0.0
        self._window_minimum = math.inf
        self._recent_times: deque[float] = deque(maxlen=NOISE_WINDOW_COUNT)
        self._base_times: deque[float] = deque([math.inf], maxlen=BASE_PERIOD_COUNT)

    def get_threshold(self) -> float:
        """Return the round-trip time above which the link has a queue."""
        return min(self._base_times) + QUEUE_MARGIN + NOISE_FACTOR * self._noise

    def get_window_size(self) -> float:
        """Return the unacknowledged bytes at which the sender stops, as after a drop in capacity."""
        return self.rate * (self.get_threshold() + SURGE_DELAY)

    def get_step_duration(self) -> float:
        """Return how long one chunk may occupy the link. An ack can wait that long behind it."""
        is_link_full = self._capacity is not None and self.rate < REFUTATION_FACTOR * self._capacity
        return FULL_LINK_STEP_DURATION if is_link_full else STEP_DURATION

    def get_burst_size(self) -> float:
        return self.rate * (self.get_step_duration() + BURST_DURATION + JITTER_FACTOR * self._jitter)

    def add_delivery(self, delivery: Delivery, max_rate: float, is_rate_limited: bool) -> None:
        """`is_rate_limited` means that the sender had more data than the pacing let it send."""
        self._window_minimum = round_trip_time = min(self._window_minimum, delivery.round_trip_time)
        now, start = delivery.acknowledged_at, self._queue_start
        # A pause of either relay delays all data in flight, but only a queue also delays what is sent next.
        is_inconclusive = (
            start and not self._is_draining and now - delivery.round_trip_time < start.acknowledged_at
        )
        if now < self._window_end or is_inconclusive:
            return
        self._window_minimum, self._window_end = math.inf, now + WINDOW_DURATION
        self._update_baseline(round_trip_time, now)
        self._queue_start = (start or delivery) if round_trip_time > self.get_threshold() else None
        if self._queue_start is delivery:
            rate = self.rate * SUSPICION_FACTOR
        else:
            rate = self.choose_rate(round_trip_time, delivery)
        if rate > self.rate:
            rate = max(self.rate, min(rate, MAX_RATE_FACTOR * max_rate)) if is_rate_limited else self.rate
        self.rate = max(MIN_RATE, rate)

    def _update_baseline(self, round_trip_time: float, now: float) -> None:
        if now >= self._period_end:
            self._period_end = now + BASE_PERIOD
            self._base_times.append(math.inf)
        self._base_times[-1] = min(self._base_times[-1], round_trip_time)
        # Only a lower rate shortens the clone's own queue, so any other decrease is noise.
        if self._queue_start:
            self._recent_times.clear()
            return
        if self._recent_times:
            decrease = min(max(0.0, self._recent_times[-1] - round_trip_time), MAX_JITTER)
            self._jitter += JITTER_GAIN * (decrease - self._jitter)
            peak = max(map(min, itertools.pairwise(self._recent_times)), default=0.0)
            self._noise = max(self._noise * NOISE_DECAY, min(peak - round_trip_time, MAX_NOISE))
        self._recent_times.append(round_trip_time)

    def choose_rate(self, round_trip_time: float, delivery: Delivery) -> float:
        now = delivery.acknowledged_at
        if self._queue_start:
            self._capacity = self._estimate_capacity(self._queue_start, delivery)
            queue_delay = round_trip_time - self.get_threshold()
            return self._capacity * max(MIN_DRAIN_FACTOR, MAX_DRAIN_FACTOR - queue_delay / DRAIN_DURATION)
        if self._capacity is None:
            return self.rate * (1 + START_GROWTH)
        if self._is_draining:
            is_confirmed = self._min_capacity and self._capacity < self._previous_capacity * (
                1 + CONFIRMATION_TOLERANCE
            )
            duration = self._cruise_duration * 4 if is_confirmed else MIN_CRUISE_DURATION
            self._is_draining, self._cruise_duration = False, min(duration, MAX_CRUISE_DURATION)
            self._probe_at = now + self._cruise_duration
        if now < self._probe_at:
            return CRUISE_FACTOR * self._capacity
        is_refuted = self.rate > REFUTATION_FACTOR * self._capacity
        return self.rate * (1 + PROBE_GROWTH * (3 if is_refuted else 1))

    def _estimate_capacity(self, start: Delivery, delivery: Delivery) -> float:
        if not self._is_draining:
            self._is_draining, self._previous_capacity = True, self._capacity or 0.0
            is_probe = self.rate > CRUISE_FACTOR * self._previous_capacity
            self._min_capacity = MIN_PROBED_CAPACITY_FACTOR * self._previous_capacity if is_probe else 0.0
            self._max_capacity = self.rate / SUSPICION_FACTOR
        rate = (delivery.offset - start.offset) / (delivery.acknowledged_at - start.acknowledged_at)
        if rate < MAX_DRAIN_FACTOR * self._min_capacity:
            self._min_capacity = 0.0
        return max(MIN_RATE, self._min_capacity, min(rate, self._max_capacity))
