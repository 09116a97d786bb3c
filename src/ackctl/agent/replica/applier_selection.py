"""Chooses between batches and the engine's own applier by measuring both.

Batches are several times as fast on small transactions. Parallel workers win when each one has many rows.
"""

import math

from ackctl.engines.interface import ApplierMode

TRIAL_DURATION = 4.0
FIRST_TRIAL_DELAY = 40.0
RESULT_LIFETIME = 300.0
MIN_TRIAL_LAG = 30.0
"""Seconds. A trial would delay the end of a shorter catch-up by more than it can gain."""

_OTHER_MODES = {ApplierMode.BATCHES: ApplierMode.ORDERED, ApplierMode.ORDERED: ApplierMode.BATCHES}


class ApplierSelector:
    def __init__(self, applied_count: int, now: float) -> None:
        self.mode = ApplierMode.BATCHES
        self._window_start = (applied_count, now)
        self._is_restarting = False
        """The current window includes the change of the applier, so it does not show the rate."""
        self._alternative_rate = -math.inf
        self._next_trial_at = now + FIRST_TRIAL_DELAY
        self._trial_interval = RESULT_LIFETIME
        """Each trial of batches discards the relay log, so this doubles whenever they lose."""

    def add_sample(self, applied_count: int, lag: float, now: float) -> None:
        start_count, started_at = self._window_start
        if now - started_at < TRIAL_DURATION:
            return
        self._window_start = (applied_count, now)
        rate = (applied_count - start_count) / (now - started_at)
        if self._is_restarting:
            self._is_restarting = False
        elif now >= self._next_trial_at and (lag >= MIN_TRIAL_LAG or self.mode is ApplierMode.ORDERED):
            self.mode, self._alternative_rate, self._is_restarting = _OTHER_MODES[self.mode], rate, True
            self._next_trial_at = math.inf
        elif self._next_trial_at == math.inf:
            self.mode = _OTHER_MODES[self.mode] if rate < self._alternative_rate else self.mode
            self._trial_interval = (
                2 * self._trial_interval if self.mode is ApplierMode.ORDERED else RESULT_LIFETIME
            )
            self._next_trial_at = now + self._trial_interval
