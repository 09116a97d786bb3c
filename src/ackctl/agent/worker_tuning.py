"""Chooses the worker count of a relaxed applier by measuring both.

Few workers are faster on cached data, where wake-ups dominate. Many are faster when each waits for reads.
"""

import math

TRIAL_DURATION = 4.0
FIRST_TRIAL_DELAY = 20.0
"""Seconds with few workers before many are tried. A shorter catch-up would gain nothing."""
RESULT_LIFETIME = 120.0


class WorkerTuner:
    def __init__(self, applied_count: int, now: float) -> None:
        self.is_limited = True
        self._window_start = (applied_count, now)
        self._alternative_rate = -math.inf
        self._next_trial_at = now + FIRST_TRIAL_DELAY

    def add_sample(self, applied_count: int, now: float) -> None:
        start_count, started_at = self._window_start
        if now - started_at < TRIAL_DURATION:
            return
        self._window_start = (applied_count, now)
        rate = (applied_count - start_count) / (now - started_at)
        if now >= self._next_trial_at:
            self.is_limited, self._alternative_rate = not self.is_limited, rate
            self._next_trial_at = now + RESULT_LIFETIME
        else:
            self.is_limited ^= rate < self._alternative_rate
            self._alternative_rate = -math.inf
