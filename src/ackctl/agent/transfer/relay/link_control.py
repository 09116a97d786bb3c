"""The link controller: it keeps the queue of the donor's link empty, from the clone's round trips. No I/O."""

import math
import statistics
from collections import deque
from typing import NamedTuple

from ackctl.agent.transfer.relay.pacing import TIMER_RESOLUTION
from ackctl.agent.transfer.relay.rate_law import RateLaw

WINDOW_DURATION = 0.01
"""One step of the law. Only its lowest round-trip time counts: a queue persists, and most noise does not."""
RETRY_WINDOW_COUNT = 20
START_RATE = 2e6
MIN_RATE = 512e3
QUEUE_MARGIN = 0.0005
NOISE_FACTOR = 12.0
"""Noise is the median change between windows, which neither a short nor a standing queue moves."""
MAX_NOISE_MARGIN = 0.002
BASE_WINDOW_COUNT = 300
"""The base round-trip time is the lowest of this many windows. The law empties its queue far sooner."""
MAX_UNEXPLAINED_WINDOW_COUNT = 4
"""A delay outside the network only stops the growth. After this long it is a queue, as behind a proxy."""


class Delivery(NamedTuple):
    acknowledged_at: float
    round_trip_time: float
    network_time: float
    """An upper bound on the part of `round_trip_time` that is not a relay's wait for a CPU."""


class LinkController:
    def __init__(self) -> None:
        self.law = RateLaw(START_RATE, MIN_RATE, RETRY_WINDOW_COUNT)
        self.threshold = math.inf
        """The round-trip time above which the link has a queue."""
        self._window_end = self._previous_time = 0.0
        self._round_trip_time = self._network_time = math.inf
        self._round_trip_times: deque[float] = deque(maxlen=BASE_WINDOW_COUNT)
        self._changes: deque[float] = deque([0.0], maxlen=BASE_WINDOW_COUNT)
        self._delayed_window_count = 0

    def get_max_backlog_size(self) -> float:
        """Return how many bytes may be in the network. This bounds the queue until the law has reacted."""
        return self.law.rate * (self.threshold + QUEUE_MARGIN)

    def add_delivery(self, delivery: Delivery, max_rate: float, is_rate_limited: bool) -> None:
        """`is_rate_limited` means that the sender had more data than the law's rate let it send."""
        self._round_trip_time = min(self._round_trip_time, delivery.round_trip_time)
        self._network_time = min(self._network_time, self._round_trip_time, delivery.network_time)
        if delivery.acknowledged_at >= self._window_end:
            self._end_window(max_rate if is_rate_limited else 0.0, max_rate)
            self._window_end = delivery.acknowledged_at + WINDOW_DURATION
            self._round_trip_time = self._network_time = math.inf

    def _end_window(self, max_probe_rate: float, max_rate: float) -> None:
        self._round_trip_times.append(self._round_trip_time)
        base_time = min(self._round_trip_times)
        network_time = max(base_time, self._network_time)
        self._changes.append(abs(network_time - self._previous_time))
        self._previous_time = network_time
        noise = statistics.median_low(self._changes)
        self.threshold = base_time + QUEUE_MARGIN + min(NOISE_FACTOR * noise, MAX_NOISE_MARGIN)
        # The sender reads no acknowledgement during a sleep that is shorter than its timers.
        is_delayed = self._round_trip_time > self.threshold + TIMER_RESOLUTION
        self._delayed_window_count = self._delayed_window_count + 1 if is_delayed else 0
        if network_time > self.threshold or self._delayed_window_count > MAX_UNEXPLAINED_WINDOW_COUNT:
            self.law.lower_rate(max_rate)
        elif not is_delayed:
            self.law.raise_rate(max_probe_rate)
