"""Slows a primary's commits so that one replica's backlog stays within `max_failover_lag`.

The backlog sets a limit on the commit rate, and the measured rate then adjusts the delay of each commit
group. The delay for a given rate depends on the clients' connections and locks, so it cannot be computed.
journal/decisions/flow-control.md has the measurements.
"""

import math
from collections.abc import Iterable

from ackctl.protocol.backlog import Backlog

TARGET_SHARE = 0.7
"""Of `max_failover_lag`. The rest absorbs the overshoot at the start of a peak."""
MIN_CORRECTION_DURATION = 3.0
"""Seconds in which a deviation from the target is corrected. It exceeds the age of a replica's report."""
MIN_RATE_SHARE = 0.5
"""Of the apply rate. The backlog after a long statement must not stop the writes."""
MIN_DELAY, MAX_DELAY = 0.001, 0.25
MAX_COMMIT_TIMEOUT_SHARE = 0.25
MIN_DELAY_FACTOR, MAX_DELAY_FACTOR = 0.5, 3.0
DELAY_LIFETIME = 3.0
"""Seconds after its last renewal at which an engine ends a delay by itself."""


def compute_rate_limit(backlogs: Iterable[Backlog], max_failover_lag: float) -> float:
    """Return commits per second. Fewer commits would not help an applier that has no `apply_rate`."""
    target = TARGET_SHARE * max_failover_lag
    shortest = min(backlogs, key=lambda backlog: backlog.seconds, default=None)
    if shortest is None or not shortest.apply_rate:
        return math.inf
    rate_share = 1 + (target - shortest.seconds) / max(MIN_CORRECTION_DURATION, target / 4)
    return shortest.apply_rate * max(rate_share, MIN_RATE_SHARE)


def compute_next_delay(delay: float, commit_rate: float, rate_limit: float, commit_timeout: float) -> float:
    """`commit_rate` was measured under `delay`. Both delays are seconds."""
    factor = min(max(commit_rate / rate_limit, MIN_DELAY_FACTOR), MAX_DELAY_FACTOR)
    next_delay = max(delay, MIN_DELAY) * factor
    if next_delay < MIN_DELAY:
        return 0.0
    return min(next_delay, MAX_DELAY, MAX_COMMIT_TIMEOUT_SHARE * commit_timeout)
