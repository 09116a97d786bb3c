"""The link controller: it keeps the queue of a relay's link empty, from the clone's round trips. No I/O."""

import math
from collections import deque
from typing import NamedTuple

from ackctl.relay.pacing import TIMER_RESOLUTION
from ackctl.relay.rate_law import RateLaw

WINDOW_DURATION = 0.01
"""One step of the law. Only its lowest round-trip time counts: a queue persists, and most noise does not."""
QUEUE_SAMPLE_COUNT = 5
"""A window that shows a queue lasts for this many samples. Relays that wait for a CPU take few."""
MIN_SAMPLE_INTERVAL = 0.0002
RETRY_WINDOW_COUNT = 20
START_RATE = 2e6
MIN_RATE = 512e3
OVERSHOOT_FACTOR = 1.06
"""A probe has passed the capacity by about this much when its queue shows."""
QUEUE_MARGIN = 0.0005
BACKLOG_MARGIN = 0.001
"""With less, a queue empties while the sender waits for its window, and so never shows."""
NOISE_FACTOR = 24.0
"""Noise is the lower quartile of the changes between windows, which the clone's own queues hardly move."""
SHORT_PATH_NOISE_MARGIN = 0.002
SHORT_PATH_TIME = 0.0005
LONG_PATH_NOISE_MARGIN = 0.005
"""The highest margins for noise. The round trips between idle virtual machines vary by up to 5 ms."""
HISTORY_DURATION = 3.0
"""The base round-trip time is the lowest of this many seconds. The law empties its queue far sooner."""


class Delivery(NamedTuple):
    acknowledged_at: float
    round_trip_time: float
    network_time: float
    """An upper bound on the part of `round_trip_time` that is not a relay's wait for a CPU."""


class Window(NamedTuple):
    ended_at: float
    round_trip_time: float
    change: float


class LinkController:
    def __init__(self) -> None:
        self.law = RateLaw(START_RATE, MIN_RATE, RETRY_WINDOW_COUNT)
        self.threshold = math.inf
        """The round-trip time above which the link has a queue."""
        self._windows = deque([Window(-math.inf, math.inf, 0.0)])
        self._round_trip_time = self._network_time = math.inf
        self._sample_count, self._sampled_at = 0, -math.inf

    def get_max_backlog_size(self) -> float:
        """Return how many bytes may be in the network. This bounds the queue until the law has reacted."""
        return self.law.rate * (self.threshold + BACKLOG_MARGIN)

    def add_delivery(self, delivery: Delivery, max_rate: float, is_rate_limited: bool) -> None:
        """`is_rate_limited` means that the sender had more data than the law's rate let it send."""
        now = delivery.acknowledged_at
        self._round_trip_time = min(self._round_trip_time, delivery.round_trip_time)
        self._network_time = min(self._network_time, self._round_trip_time, delivery.network_time)
        if now >= self._sampled_at + MIN_SAMPLE_INTERVAL:
            self._sample_count, self._sampled_at = self._sample_count + 1, now
        if now < self._windows[-1].ended_at + WINDOW_DURATION:
            return
        if self._network_time <= self.threshold:
            self.law.raise_rate(max_rate if is_rate_limited else 0.0)
        elif self._sample_count >= QUEUE_SAMPLE_COUNT:
            self.law.lower_rate(self.law.rate / OVERSHOOT_FACTOR if self.law.rate < max_rate else max_rate)
        else:
            return
        self._end_window(now)

    def _end_window(self, now: float) -> None:
        windows, previous_time = self._windows, self._windows[-1].round_trip_time
        while windows and windows[0].ended_at < now - HISTORY_DURATION:
            windows.popleft()
        base_time = min([self._round_trip_time, *(window.round_trip_time for window in windows)])
        # Changes below the timer's resolution come from the sender's own sleeps.
        change = abs(max(self._round_trip_time, TIMER_RESOLUTION) - max(previous_time, TIMER_RESOLUTION))
        windows.append(Window(now, self._round_trip_time, change if windows else 0.0))
        noise = sorted(window.change for window in windows)[len(windows) // 4]
        max_margin = LONG_PATH_NOISE_MARGIN if base_time > SHORT_PATH_TIME else SHORT_PATH_NOISE_MARGIN
        self.threshold = base_time + QUEUE_MARGIN + min(NOISE_FACTOR * noise, max_margin)
        self._round_trip_time = self._network_time = math.inf
        self._sample_count = 0
