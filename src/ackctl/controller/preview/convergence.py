"""Tells whether the present load is beyond what the replicas can apply."""

from ackctl.controller.monitoring.failover_time import estimate_failover_seconds
from ackctl.protocol.observation import Observation
from ackctl.protocol.view import ClusterView

RATE_TOLERANCE = 1.1
"""The rates are from different seconds."""

_ADVICE = "new replicas can lag too after their catch-up; reduce the write load or use faster hosts"


def _get_lag(observation: Observation) -> float:
    return observation.lag_seconds or 0.0


def _get_apply_rate(observation: Observation) -> float:
    """The rate of a backlog is a mean of several seconds."""
    return (observation.backlog.apply_rate if observation.backlog else 0.0) or observation.apply_rate


def find_divergence(view: ClusterView) -> str | None:
    """A replica that catches up in batches is no evidence, because it gets the others' applier afterward."""
    observations = [
        observation
        for replica in view.get_attachable_replicas()
        if (observation := view.get_live_observation(replica))
        and view.is_healthy(replica)
        and not (replica.skips_fsync or observation.get_apply_detail())
    ]
    if not observations or (primary := view.primary_observation) is None:
        return None
    if primary.commit_delay:
        slowest = max(observations, key=_get_lag)
        return (
            f"max_failover_lag delays each commit by {primary.commit_delay * 1000:.0f}ms, because "
            f"{slowest.instance} lags by {_get_lag(slowest):.0f}s and applies "
            f"{_get_apply_rate(slowest):.0f} transactions/s; {_ADVICE}"
        )
    outpaced = [
        observation
        for observation in observations
        if _get_lag(observation) > view.record.spec.max_replica_lag
        and _get_apply_rate(observation) < primary.apply_rate * RATE_TOLERANCE
    ]
    if not outpaced:
        return None
    lag, apply_rate = min(map(_get_lag, outpaced)), max(map(_get_apply_rate, outpaced))
    failover_seconds = estimate_failover_seconds(view)
    failover_text = f"; a failover could take about {failover_seconds:.0f}s" if failover_seconds else ""
    if len(outpaced) < len(observations):
        return (
            f"{', '.join(item.instance for item in outpaced)} cannot follow the primary's "
            f"{primary.apply_rate:.0f} transactions/s, with a lag of at least {lag:.0f}s at "
            f"{apply_rate:.0f}/s{failover_text}; reduce the write load or replace each such replica"
        )
    return (
        f"the replicas lag by at least {lag:.0f}s, and none can follow: the primary commits "
        f"{primary.apply_rate:.0f} transactions/s, and the fastest applies {apply_rate:.0f}/s"
        f"{failover_text}; {_ADVICE}"
    )
