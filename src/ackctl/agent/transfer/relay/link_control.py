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
MIN_RATE = 512e3
"""Five chunks in each window. The minimum of fewer filters no noise."""
MAX_RATE_FACTOR = 4.0
"""The rate may exceed the cap by this factor, at which the sender makes up for its waits for a CPU."""
FULL_LINK_RATE_FACTOR = 1.25
"""Replaces it once the capacity is confirmed, and always bounds the data in flight."""
QUEUE_MARGIN = 0.001
NOISE_FACTOR = 1.25
STANDING_NOISE_FACTOR = 0.5
STANDING_WINDOW_COUNT = 8
"""Noise rarely lasts this many windows, so a lower threshold finds a queue that grows slowly."""
JITTER_FACTOR = 4.0
JITTER_GAIN = 0.02
MAX_JITTER = 0.005
NOISE_WINDOW_COUNT = 20
NOISE_DECAY = 0.999
"""For each window, which gives a half-life of 7 s."""
MAX_NOISE = 0.003
"""On a link whose capacity varies, the clone's own queue also falls by itself and so counts as noise."""
NOISE_GROWTH = 1.3
NOISE_STEP = 0.0001
SETTLING_DURATION = 0.08
"""For this long after the sender slows, a falling round-trip time is no noise."""
BASE_PERIOD = 1.0
BASE_PERIOD_COUNT = 5
"""The base round-trip time is the lowest of this many periods. The law empties its queue far sooner."""
START_GROWTH = 0.15
PROBE_GROWTH = 0.015
RECOVERY_GROWTH = 0.045
REFUTATION_FACTOR = 1.15
"""A rate this far above the capacity that builds no queue shows that the capacity is higher."""
UNCONFIRMED_QUEUE_RATE_FACTOR = 0.95
"""Undoes a probe's overshoot while the next window confirms its queue."""
MAX_DRAIN_FACTOR = 0.8
MIN_DRAIN_FACTOR = 0.3
DRAIN_DURATION = 0.02
MIN_RECOVERY_FACTOR = 0.6
RECOVERY_DURATION = 0.04
CRUISE_FACTOR = 0.9
MIN_CRUISE_DURATION = 0.05
MAX_CRUISE_DURATION = 6.4
"""A probe's queue of about 2 ms for 40 ms then touches under 1% of the commits."""
CONFIRMATION_TOLERANCE = 0.1
MIN_PROBED_CAPACITY_FACTOR = 0.97
"""The cruise before a probe built no queue, so a lower estimate from the probe is an error."""
STEADY_DURATION = 0.3
"""A sudden queue at a rate that has been harmless for this long is noise, unless it returns."""
SURGE_DELAY = 0.001
MAX_SCHEDULING_DELAY = 0.03
"""The sender continues, and its rate grows, during a delay outside the network of up to this length."""
BACKLOG_AGE_FACTOR = 2.0
"""Acknowledgements arrive in batches, so even a queue's backlog can be younger than the round-trip time."""
MAX_UNEXPLAINED_DURATION = 0.2
"""A delay outside the network that lasts longer is a queue: the member is slow, or a proxy hides the link."""
STEP_DURATION = 0.001
FULL_LINK_STEP_DURATION = 0.00025
STEP_BASE_TIME_FACTOR = 0.5
"""Each chunk costs CPU time on every hop, and an ack on a long path does not notice a longer one."""
FULL_LINK_DURATION = 30.0
"""The step stays short for this long after a queue: the round trip of a longer chunk looks like another."""
BURST_DURATION = 0.001


class Delivery(NamedTuple):
    round_trip_time: float
    acknowledged_at: float
    offset: int
    backlog_age: float = math.inf
    """Of the oldest data that is still in the network. A queue keeps it near the round-trip time."""


def compute_delivery_rate(start: Delivery, end: Delivery) -> float:
    return (end.offset - start.offset) / (end.acknowledged_at - start.acknowledged_at)


class PathEstimator:
    """The round-trip time of the path without the clone's queue, and how much it varies."""

    def __init__(self) -> None:
        self.jitter = self._noise = self._period_end = self.undelayed_at = 0.0
        self._recent_times: deque[float] = deque(maxlen=NOISE_WINDOW_COUNT)
        self._base_times: deque[float] = deque([math.inf], maxlen=BASE_PERIOD_COUNT)

    def get_base_time(self) -> float:
        return min(self._base_times)

    def get_threshold(self, noise_factor: float = NOISE_FACTOR) -> float:
        """Return the round-trip time above which the link has a queue."""
        return self.get_base_time() + QUEUE_MARGIN + noise_factor * self._noise

    def raise_noise(self) -> None:
        """`add_window` never sees the noise above the threshold."""
        self._noise = min(NOISE_GROWTH * self._noise + NOISE_STEP, MAX_NOISE)

    def add_delivery(self, delivery: Delivery, step_duration: float) -> float:
        """Return the part of the round-trip time that the network explains, without waits for a CPU."""
        round_trip_time = delivery.round_trip_time
        if delivery.acknowledged_at >= self._period_end:
            self._period_end = delivery.acknowledged_at + BASE_PERIOD
            self._base_times.append(math.inf)
        self._base_times[-1] = min(self._base_times[-1], round_trip_time)
        if round_trip_time <= self.get_threshold():
            self.undelayed_at = delivery.acknowledged_at
        if delivery.acknowledged_at > self.undelayed_at + MAX_UNEXPLAINED_DURATION:
            return round_trip_time
        return min(
            round_trip_time,
            max(self.get_base_time(), BACKLOG_AGE_FACTOR * delivery.backlog_age + step_duration),
        )

    def add_window(self, round_trip_time: float, has_slowed: bool) -> None:
        """Only a lower rate shortens the clone's own queue, so any decrease without `has_slowed` is noise."""
        if has_slowed:
            self._recent_times.clear()
            return
        if self._recent_times:
            decrease = min(max(0.0, self._recent_times[-1] - round_trip_time), MAX_JITTER)
            self.jitter += JITTER_GAIN * (decrease - self.jitter)
            peak = max(map(min, itertools.pairwise(self._recent_times)), default=0.0)
            self._noise = max(self._noise * NOISE_DECAY, min(peak - round_trip_time, MAX_NOISE))
        self._recent_times.append(round_trip_time)


class LinkController:
    def __init__(self) -> None:
        self.rate = START_RATE
        self._path = PathEstimator()
        self._max_rate = math.inf
        self._capacity = 0.0
        self._queue_start: Delivery | None = None
        """Ends the first window above the threshold. The link has been busy since."""
        self._is_draining = False
        self._overshoot_rate = self._queue_rate = 0.0
        """The rate that built the last queue, and the rate that the link delivered meanwhile."""
        self._proven_rate = 0.0
        """The highest rate that the link has delivered since the last queue."""
        self._suspect_rate = math.inf
        """The lowest rate that built a queue. If the link then delivers far more, that queue was noise."""
        self._windows: deque[Delivery] = deque(maxlen=STANDING_WINDOW_COUNT)
        self._cruise_duration = MIN_CRUISE_DURATION
        self._probe_at = self._window_end = 0.0
        self._drained_at = self._slowed_at = self._probed_at = -math.inf
        self._surged_at = -math.inf
        """The end of the last queue that a probe does not explain."""
        self._window_minimum = self._network_minimum = math.inf
        self._network_queue_at = self._confirmed_at = -math.inf
        """When the network last had a queue, and when such a queue last confirmed the capacity."""

    def get_threshold(self) -> float:
        return self._path.get_threshold()

    def is_window_full(self, unacknowledged_size: float, backlog_size: float) -> bool:
        """Return whether the sender must stop, as after a drop in capacity. The backlog is in the network."""
        rate = max(MIN_RATE, min(self.rate, FULL_LINK_RATE_FACTOR * self._max_rate))
        size = unacknowledged_size
        if not self._is_capacity_confirmed():
            size = max(min(size, backlog_size), size - rate * MAX_SCHEDULING_DELAY)
        return size > rate * (self.get_threshold() + SURGE_DELAY)

    def is_link_full(self) -> bool:
        return self._window_end < self._drained_at + FULL_LINK_DURATION

    def _is_capacity_confirmed(self) -> bool:
        """On such a link every delay counts, because the bursts that make up for one would build a queue."""
        return self._window_end < self._confirmed_at + FULL_LINK_DURATION

    def get_step_duration(self) -> float:
        """Return how long one chunk may occupy the link. An ack can wait that long behind it."""
        short_duration = max(FULL_LINK_STEP_DURATION, STEP_BASE_TIME_FACTOR * self._path.get_base_time())
        return min(short_duration, STEP_DURATION) if self.is_link_full() else STEP_DURATION

    def get_burst_size(self) -> float:
        return self.rate * (self.get_step_duration() + BURST_DURATION + JITTER_FACTOR * self._path.jitter)

    def add_delivery(self, delivery: Delivery, max_rate: float, is_rate_limited: bool) -> None:
        """`is_rate_limited` means that the sender had more data than the pacing let it send."""
        network_time = self._path.add_delivery(delivery, self.get_step_duration())
        self._network_minimum = min(self._network_minimum, network_time)
        round_trip_time = delivery.round_trip_time if self._is_capacity_confirmed() else network_time
        self._window_minimum = round_trip_time = min(self._window_minimum, round_trip_time)
        now, start = delivery.acknowledged_at, self._queue_start
        # A pause of either relay delays all data in flight, but only a queue also delays what is sent next.
        is_inconclusive = (
            start and not self._is_draining and now - delivery.round_trip_time < start.acknowledged_at
        )
        if now < self._window_end or is_inconclusive:
            return
        if self._network_minimum > self._path.get_threshold(noise_factor=0):
            self._network_queue_at = now
        self._window_minimum = self._network_minimum = math.inf
        self._window_end = now + WINDOW_DURATION
        if max_rate < self._max_rate:
            self._slowed_at = now
        self._max_rate = max_rate
        self._path.add_window(round_trip_time, bool(start) or now < self._slowed_at + SETTLING_DURATION)
        self._queue_start = (start or delivery) if round_trip_time > self.get_threshold() else None
        if self._queue_start is delivery:
            rate = self.rate * UNCONFIRMED_QUEUE_RATE_FACTOR
        else:
            rate = self.choose_rate(round_trip_time, delivery)
        if rate > self.rate:
            may_grow = is_rate_limited and now <= self._path.undelayed_at + MAX_SCHEDULING_DELAY
            factor = FULL_LINK_RATE_FACTOR if self._is_capacity_confirmed() else MAX_RATE_FACTOR
            rate = max(self.rate, min(rate, factor * max_rate)) if may_grow else self.rate
        if min(rate, max_rate) > max(self.rate, MIN_PROBED_CAPACITY_FACTOR * self._capacity):
            self._probed_at = now
        self.rate = max(MIN_RATE, rate)

    def choose_rate(self, round_trip_time: float, delivery: Delivery) -> float:
        now = delivery.acknowledged_at
        if self._queue_start:
            if not self._is_draining:
                self._overshoot_rate = min(self.rate / UNCONFIRMED_QUEUE_RATE_FACTOR, self._max_rate)
            self._is_draining = True
            self._queue_rate = min(compute_delivery_rate(self._queue_start, delivery), self._overshoot_rate)
            queue_delay = round_trip_time - self.get_threshold()
            return self._queue_rate * max(MIN_DRAIN_FACTOR, MAX_DRAIN_FACTOR - queue_delay / DRAIN_DURATION)
        if self._is_draining:
            return self._end_drain(round_trip_time, now)
        self._windows.append(delivery._replace(round_trip_time=round_trip_time))
        if len(self._windows) == STANDING_WINDOW_COUNT and (rate := self._judge_windows(now)):
            return rate
        if not self._capacity:
            return self.rate * (1 + START_GROWTH)
        if now < self._probe_at or self.rate < CRUISE_FACTOR * self._capacity:
            return min(self.rate * (1 + RECOVERY_GROWTH), CRUISE_FACTOR * self._capacity)
        is_refuted = self.rate > REFUTATION_FACTOR * self._capacity
        return self.rate * (1 + (RECOVERY_GROWTH if is_refuted else PROBE_GROWTH))

    def _judge_windows(self, now: float) -> float | None:
        """Return a lower rate if the last windows show a standing queue."""
        rate = min(compute_delivery_rate(self._windows[0], self._windows[-1]), self._max_rate)
        self._proven_rate = max(self._proven_rate, rate)
        if rate > REFUTATION_FACTOR * self._suspect_rate:
            self._suspect_rate = math.inf
            self._path.raise_noise()
        if min(self._windows).round_trip_time <= self._path.get_threshold(STANDING_NOISE_FACTOR):
            return None
        if self._probed_at < self._drained_at > now - STEADY_DURATION:
            # The clone's own queue would have emptied since the sender slowed.
            self._path.raise_noise()
            self._windows.clear()
            return None
        self._overshoot_rate = min(self.rate, self._max_rate)
        self._set_capacity(self._proven_rate, now)
        return self._end_queue(rate, self._windows[-1].round_trip_time, now)

    def _end_drain(self, round_trip_time: float, now: float) -> float:
        """Noise looks like a queue at a lower capacity, so the capacity falls only with a second queue."""
        self._is_draining = False
        capacity = max(self._queue_rate, min(self._proven_rate, self._overshoot_rate))
        is_probe = not self._capacity or self._probed_at > max(self._drained_at, now - STEADY_DURATION)
        if is_probe:
            self._set_capacity(max(capacity, MIN_PROBED_CAPACITY_FACTOR * self._capacity), now)
        elif self._surged_at > now - STEADY_DURATION:
            self._set_capacity(capacity, now)
        else:
            self._path.raise_noise()
        if not is_probe or self._queue_rate < MAX_DRAIN_FACTOR * self._capacity:
            self._surged_at = now
        return self._end_queue(self._queue_rate, round_trip_time, now)

    def _set_capacity(self, capacity: float, now: float) -> None:
        is_confirmed = self._probed_at > self._drained_at and (
            abs(capacity - self._capacity) < CONFIRMATION_TOLERANCE * self._capacity
        )
        if is_confirmed and self._network_queue_at > now - STEADY_DURATION:
            self._confirmed_at = now
        duration = self._cruise_duration * 4 if is_confirmed else MIN_CRUISE_DURATION
        self._capacity, self._cruise_duration = max(capacity, MIN_RATE), min(duration, MAX_CRUISE_DURATION)
        self._probe_at = now + self._cruise_duration

    def _end_queue(self, delivered_rate: float, round_trip_time: float, now: float) -> float:
        """Return a rate from which the recovery empties the rest of the queue."""
        self._suspect_rate = min(self._suspect_rate, self._overshoot_rate)
        self._drained_at = self._slowed_at = now
        self._proven_rate = 0.0
        self._windows.clear()
        queue_delay = max(0.0, round_trip_time - self._path.get_threshold(noise_factor=0))
        return delivered_rate * max(MIN_RECOVERY_FACTOR, CRUISE_FACTOR - queue_delay / RECOVERY_DURATION)
