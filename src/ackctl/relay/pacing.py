"""Rate limits and time accounting."""

import time

TIMER_RESOLUTION = 0.001
MAX_CHUNK_SIZE = 256 * 1024


class TokenBucket:
    def __init__(self) -> None:
        self.token_count = 0.0
        self._refilled_at = time.monotonic()

    def refill_tokens(self, rate: float, max_token_count: float, now: float) -> float:
        self.token_count = min(self.token_count + (now - self._refilled_at) * rate, max_token_count)
        self._refilled_at = now
        return self.token_count


class Stopwatch:
    """Sums the time spent in its `with` blocks, the current one included."""

    def __init__(self) -> None:
        self.sleep_seconds = 0.0
        """The part that its user has asked to sleep. The rest can be a wait for a CPU."""
        self._seconds = 0.0
        self._started_at: float | None = None

    def __enter__(self) -> None:
        self._started_at = time.monotonic()

    def __exit__(self, *exception: object) -> None:
        self._seconds, self._started_at = self.get_seconds(), None

    def get_seconds(self) -> float:
        return self._seconds + (0.0 if self._started_at is None else time.monotonic() - self._started_at)
