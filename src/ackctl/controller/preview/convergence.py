"""Tells whether the present load is beyond what the replicas can apply."""

from ackctl.controller.monitoring.failover_time import estimate_failover_seconds
from ackctl.protocol.observation import Observation
from ackctl.protocol.view import ClusterView

RATE_TOLERANCE = 1.1
"""The rates are from different seconds."""

_ADVICE = "new replicas will lag too after their catch-up; reduce the write load or use faster hosts"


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
    lag = min(observation.lag_seconds or 0.0 for observation in observations)
    apply_rate = max(map(_get_apply_rate, observations))
    if primary.commit_delay:
        return (
            f"the load exceeds the {apply_rate:.0f} transactions/s that the fastest replica applies, so "
            f"max_failover_lag delays each commit by {primary.commit_delay * 1000:.0f}ms; {_ADVICE}"
        )
    if lag <= view.record.spec.max_replica_lag or apply_rate > primary.apply_rate * RATE_TOLERANCE:
        return None
    failover_seconds = estimate_failover_seconds(view)
    return (
        f"the replicas lag by at least {lag:.0f}s, and none can follow: the primary commits "
        f"{primary.apply_rate:.0f} transactions/s, and the fastest applies {apply_rate:.0f}/s; "
        + (f"a failover would take about {failover_seconds:.0f}s; " if failover_seconds else "")
        + _ADVICE
    )
