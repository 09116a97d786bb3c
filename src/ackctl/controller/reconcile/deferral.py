"""Keeps a slow store free for the next step of a failover (journal/decisions/slow-store.md).

A cluster has one commit in flight. Agents confirm an order within milliseconds, but a commit that begins
before that, or only records the order's side effects, would make the step that they enable wait
for a whole round trip.
"""

import math
from collections import deque
from collections.abc import Sequence

from ackctl.protocol.steps import Promote, RecordNotice, Step, UpdateHealth
from ackctl.protocol.view import ClusterView, SlowCommit

MIN_SLOW_COMMIT_DURATION = 0.5
MAX_DELAY = 1.0
MAX_SLOW_COMMIT_COUNT = 4
"""The planner extends a timeout by at most this many commits, so that it expires on a busy cluster too."""


def _has_order(steps: Sequence[Step]) -> bool:
    return not all(isinstance(step, UpdateHealth | RecordNotice) for step in steps)


def _has_unconfirmed_order(view: ClusterView) -> bool:
    return any(view.get_live_observation(item) and not view.get_evidence(item) for item in view.instances)


class CommitDeferral:
    def __init__(self) -> None:
        self._deadline = -math.inf
        self.slow_commits = deque[SlowCommit](maxlen=MAX_SLOW_COMMIT_COUNT)

    def record_commit(
        self, steps: Sequence[Step], planned_at: float, started_at: float, ended_at: float
    ) -> None:
        """`planned_at` is the planner's wall time. `started_at` and `ended_at` are monotonic."""
        duration = ended_at - started_at
        is_slow = duration >= MIN_SLOW_COMMIT_DURATION
        if is_slow:
            self.slow_commits.append(SlowCommit(planned_at, duration))
        self._deadline = ended_at + min(duration, MAX_DELAY) if is_slow and _has_order(steps) else -math.inf

    def get_delay(self, steps: Sequence[Step], view: ClusterView, now: float) -> float:
        """Return the seconds for which a commit of `steps` should wait for the last orders' effects."""
        has_promotion = any(isinstance(step, Promote) for step in steps)
        is_due = has_promotion or (_has_order(steps) and not _has_unconfirmed_order(view))
        return 0.0 if is_due else max(0.0, self._deadline - now)
