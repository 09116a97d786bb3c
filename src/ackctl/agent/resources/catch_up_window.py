"""Sizes the TCP window of a catch-up from its own throughput, and keeps it ahead of the commits. No I/O.

A window that holds the delivered rate for one round trip and `queue_duration` grows while the link has room.
On a full link the rate stops rising, and the queue stays at `queue_duration`.
"""

from collections import deque

MAX_WINDOW_SIZE = 192 * 1024
"""Within the receive buffer that Linux grants by default (net.core.rmem_max)."""
MIN_WINDOW_SIZE = 3 * 1024
LONG_ROUND_TRIP_TIME = 0.004
"""On a longer path the largest window grows with the round trip, so that it still permits 49 MB/s."""
ROUND_TRIP_FACTOR = 1.25
MIN_STEP_DURATION = 0.02
RATE_SAMPLE_COUNT = 5
"""The highest of these counts, because a busy agent or sender lowers the others."""
MIN_QUEUE_DURATION = 0.001
MAX_QUEUE_DURATION = 0.05
QUEUE_STEP_FACTOR = 1.5
MIN_BACKLOG_DURATION = 1.0
"""Seconds of commits. A receiver with less is current, within the age of the two positions."""
TARGET_RATE_FACTOR = 1.25
"""No grant holds a receiver with a backlog below this multiple of the commit rate."""
MIN_RATE_FACTOR = 1.05
"""A receiver below this multiple may lengthen the link's queue."""
MAX_RATE_STEP_FACTOR = 2.0


class CatchUpWindow:
    def __init__(self) -> None:
        self.round_trip_time = 0.0
        self.queue_duration = MIN_QUEUE_DURATION
        self.min_rate_factor = 0.0
        """The multiple of its recent rate that the catch-up needs."""
        self._rates = deque([0.0], maxlen=RATE_SAMPLE_COUNT)
        self._step_start: tuple[float, int] | None = None

    def get_size(self) -> int:
        size = max(self._rates) * (ROUND_TRIP_FACTOR * self.round_trip_time + self.queue_duration)
        max_size = MAX_WINDOW_SIZE * max(1.0, self.round_trip_time / LONG_ROUND_TRIP_TIME)
        return int(min(max(size, MIN_WINDOW_SIZE), max_size))

    def add_delivery(self, total_size: int, now: float) -> None:
        started_at, start_size = self._step_start = self._step_start or (now, total_size)
        if now - started_at >= max(MIN_STEP_DURATION, 2 * self.round_trip_time):
            self._rates.append((total_size - start_size) / (now - started_at))
            self._step_start = now, total_size

    def add_progress(self, receive_rate: float, commit_rate: float, backlog_count: int) -> None:
        """The rates and `backlog_count` are in transactions."""
        has_backlog = commit_rate > 0 and backlog_count >= MIN_BACKLOG_DURATION * commit_rate
        rate_factor = receive_rate / commit_rate if has_backlog else float("inf")
        self.min_rate_factor = TARGET_RATE_FACTOR / max(
            rate_factor, TARGET_RATE_FACTOR / MAX_RATE_STEP_FACTOR
        )
        if rate_factor < MIN_RATE_FACTOR:
            self.queue_duration = min(MAX_QUEUE_DURATION, self.queue_duration * QUEUE_STEP_FACTOR)
        elif rate_factor >= TARGET_RATE_FACTOR:
            self.queue_duration = max(MIN_QUEUE_DURATION, self.queue_duration / QUEUE_STEP_FACTOR)
