"""How long writes could stop if the primary's host were lost now."""

from ackctl.protocol.backlog import Backlog, select_failover_backlogs
from ackctl.protocol.eligibility import may_promote
from ackctl.protocol.view import ClusterView

MIN_FAILOVER_DURATION = 3.0
"""Seconds for the detection, the fence and the promotion (docs/performance.md)."""
PROMOTION_DURATION = 1.0
"""Seconds that follow a longer backlog. The applier keeps running during the detection."""


def find_failover_backlog(view: ClusterView) -> Backlog | None:
    """Return the longest backlog that a failover can wait for, or None if no replica is promotable.

    Any acker can be the only one with the last commit. The lag of a blocked applier tells no duration.
    """
    if (primary := view.get_live_observation(view.primary)) is None:
        return None
    # An agent of release 0.5 reports only the lag.
    replicas = (
        (observation.held_set, observation.backlog or Backlog(observation.lag_seconds or 0.0))
        for replica in view.replicas
        if view.is_acker(replica)
        and may_promote(replica)
        and (observation := view.get_live_observation(replica))
        and observation.is_source_connected
        and not observation.is_applier_failed
    )
    backlogs = select_failover_backlogs(replicas, primary.applied_set, primary.apply_rate)
    measured = [backlog for backlog in backlogs if backlog.apply_rate]
    shortest = sorted(backlogs, key=lambda backlog: backlog.seconds)[:1]
    return max(shortest + measured, key=lambda backlog: backlog.seconds, default=None)


def estimate_failover_seconds(view: ClusterView) -> float | None:
    backlog = find_failover_backlog(view)
    return round(max(MIN_FAILOVER_DURATION, backlog.seconds + PROMOTION_DURATION), 1) if backlog else None
