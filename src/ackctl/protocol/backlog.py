"""The time that a replica needs to apply what it has received. A failover waits that long."""

from collections.abc import Iterable

from msgspec import Struct

from ackctl.protocol.gtid import GtidSet

MAX_REPORT_SKEW = 2.0
"""Seconds by which the set that a replica reports can be older than that of its primary."""
MAX_IDLE_COMMIT_COUNT = 100
"""The commits that this skew can hide before the primary's rate shows them."""


class Backlog(Struct, frozen=True):
    seconds: float
    apply_rate: float = 0.0
    """Transactions per second of an applier that is at its limit, and otherwise 0.

    It is also 0 during a long statement or a lock wait, for which `seconds` is only the lag so far.
    """


def select_failover_backlogs(
    replicas: Iterable[tuple[GtidSet, Backlog]], committed_set: GtidSet, commit_rate: float
) -> list[Backlog]:
    """`replicas` has held sets. A replica whose receiver is behind lacks commits, and cannot be promoted."""
    max_lead = MAX_REPORT_SKEW * commit_rate + MAX_IDLE_COMMIT_COUNT
    return [backlog for held_set, backlog in replicas if committed_set.count_lead(held_set) <= max_lead]
