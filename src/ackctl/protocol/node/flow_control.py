"""Slows a primary's commits so that its replicas' backlogs stay within `max_failover_lag`.

The backlog sets a limit on the commit rate, and the measured rate then adjusts the delay of each commit
group. The delay for a given rate depends on the clients' connections and locks, so it cannot be computed.
journal/decisions/flow-control.md has the measurements.
"""

import math
from collections.abc import Sequence

from ackctl.protocol.backlog import Backlog

TARGET_SHARE = 0.7
"""Of `max_failover_lag`. The rest absorbs the overshoot at the start of a peak."""
MIN_CORRECTION_DURATION = 3.0
"""Seconds in which a deviation from the target is corrected. It exceeds the age of a replica's report."""
MIN_RATE_SHARE = 0.5
"""Of the apply rate. The backlog after a long statement must not stop the writes."""
MIN_RELATIVE_APPLY_RATE = 0.5
"""Of the best replica's rate. A slower replica is faulty, and must not stall the primary."""
MIN_DELAY, MAX_DELAY = 0.001, 0.25
MAX_COMMIT_TIMEOUT_SHARE = 0.25
MIN_DELAY_FACTOR, MAX_DELAY_FACTOR = 0.5, 3.0
DELAY_LIFETIME = 3.0
"""Seconds after its last renewal at which an engine ends a delay by itself."""


def compute_best_rate(best_rate: float, backlogs: Sequence[Backlog], mean_commit_rate: float) -> float:
    """Return the transactions per second that the best replica can apply. `best_rate` is the previous result.

    A replica without a backlog shows no limit of its own, so the highest rate that it has followed counts.
    A single report does not lower the result, because it can be that of a faulty replica.
    """
    if len(backlogs) > 1 and all(backlog.apply_rate for backlog in backlogs):
        return max(backlog.apply_rate for backlog in backlogs)
    return max(best_rate, mean_commit_rate)


def compute_rate_limit(backlogs: Sequence[Backlog], max_lag: float, best_rate: float) -> float:
    """Return commits per second. Fewer commits would not help an applier that has no `apply_rate`.

    Any acker can be the only one with the last commit, and a failover must then apply that one's backlog.
    """
    target = TARGET_SHARE * max_lag
    correction_duration = max(MIN_CORRECTION_DURATION, target / 4)
    shortest = min(backlogs, key=lambda backlog: backlog.seconds, default=None)
    limits = (
        backlog.apply_rate * max(1 + (target - backlog.seconds) / correction_duration, MIN_RATE_SHARE)
        for backlog in backlogs
        if backlog.apply_rate
        and (backlog is shortest or backlog.apply_rate >= MIN_RELATIVE_APPLY_RATE * best_rate)
    )
    return min(limits, default=math.inf)


def compute_next_delay(delay: float, commit_rate: float, rate_limit: float, commit_timeout: float) -> float:
    """`commit_rate` was measured under `delay`. Both delays are seconds."""
    factor = min(max(commit_rate / rate_limit, MIN_DELAY_FACTOR), MAX_DELAY_FACTOR)
    next_delay = max(delay, MIN_DELAY) * factor
    if next_delay < MIN_DELAY:
        return 0.0
    return min(next_delay, MAX_DELAY, MAX_COMMIT_TIMEOUT_SHARE * commit_timeout)
