"""Retry delays, poll intervals and rate measurement. Every time is from the monotonic clock."""

import math

MIN_POLL_INTERVAL = 0.003
POLL_SHARE_OF_WAIT = 0.1
RATE_WINDOW = 1.0


def get_wait_poll_interval(elapsed_seconds: float) -> float:
    """Polling at this interval lengthens a wait by at most a tenth, and its cost grows logarithmically."""
    return max(MIN_POLL_INTERVAL, elapsed_seconds * POLL_SHARE_OF_WAIT)


class Backoff:
    """Delays that double from `initial_delay` up to `max_delay`."""

    def __init__(self, initial_delay: float, max_delay: float) -> None:
        self._initial_delay = initial_delay
        self._max_delay = max_delay
        self.reset()

    def reset(self) -> None:
        self._delay = self._initial_delay
        self.retry_at = -math.inf

    def schedule_retry(self, now: float) -> float:
        """Set `retry_at` and return the delay until then."""
        delay, self._delay = self._delay, min(self._delay * 2, self._max_delay)
        self.retry_at = now + delay
        return delay


class RateMeter:
    """The rate of a cumulative counter over the last complete window of at least `RATE_WINDOW` seconds."""

    def __init__(self) -> None:
        self.rate = 0.0
        self._window_start: tuple[float, float] | None = None

    def add_sample(self, now: float, total: float) -> None:
        if self._window_start is not None:
            start_time, start_total = self._window_start
            if now - start_time < RATE_WINDOW:
                return
            self.rate = max(0.0, (total - start_total) / (now - start_time))
        self._window_start = (now, total)
