"""Chooses the worker count of a relaxed applier by measuring both.

Few workers are faster on cached data, where wake-ups dominate. Many are faster when each waits for reads.
"""

import math

TRIAL_DURATION = 4.0
FIRST_TRIAL_DELAY = 40.0
"""Seconds with few workers before many are tried. A shorter catch-up would gain nothing."""
RESULT_LIFETIME = 300.0


class WorkerTuner:
    def __init__(self, applied_count: int, now: float) -> None:
        self.is_limited = True
        self._window_start = (applied_count, now)
        self._is_restarting = False
        """The current window includes the restart of the applier, so it does not show the rate."""
        self._alternative_rate = -math.inf
        self._next_trial_at = now + FIRST_TRIAL_DELAY

    def add_sample(self, applied_count: int, now: float) -> None:
        start_count, started_at = self._window_start
        if now - started_at < TRIAL_DURATION:
            return
        self._window_start = (applied_count, now)
        rate = (applied_count - start_count) / (now - started_at)
        if self._is_restarting:
            self._is_restarting = False
        elif now >= self._next_trial_at:
            self.is_limited, self._alternative_rate, self._is_restarting = not self.is_limited, rate, True
            self._next_trial_at = now + RESULT_LIFETIME
        else:
            self.is_limited ^= rate < self._alternative_rate
            self._alternative_rate = -math.inf
