"""Keeps a slow store free for the next step of a failover (journal/decisions/slow-store.md).

A cluster has one commit in flight. Agents confirm an order within milliseconds, but a commit that only
records the order's side effects would make the step that they enable wait for a whole round trip.
"""

import math
from collections.abc import Sequence

from ackctl.protocol.steps import RecordNotice, Step, UpdateHealth

MIN_SLOW_COMMIT_DURATION = 0.5
MAX_DELAY = 1.0


def _has_order(steps: Sequence[Step]) -> bool:
    return not all(isinstance(step, UpdateHealth | RecordNotice) for step in steps)


class CommitDeferral:
    def __init__(self) -> None:
        self._deadline = -math.inf

    def record_commit(self, steps: Sequence[Step], started_at: float, ended_at: float) -> None:
        duration = ended_at - started_at
        is_slow = duration >= MIN_SLOW_COMMIT_DURATION
        self._deadline = ended_at + min(duration, MAX_DELAY) if is_slow and _has_order(steps) else -math.inf

    def get_delay(self, steps: Sequence[Step], now: float) -> float:
        """Return the seconds for which a commit of `steps` should wait for a step with an order."""
        return 0.0 if _has_order(steps) else max(0.0, self._deadline - now)
