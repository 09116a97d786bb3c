"""Predicts whether a new replica will lag, from how the present ones follow the primary."""

from ackctl.protocol.view import ClusterView

RATE_TOLERANCE = 1.1
"""The rates are from different seconds."""


def find_divergence(view: ClusterView) -> str | None:
    """A new replica catches up in batches, and then has the same applier as the present ones."""
    observations = [
        observation
        for replica in view.get_attachable_replicas()
        if (observation := view.get_live_observation(replica))
        and view.is_healthy(replica)
        and not observation.get_apply_detail()
    ]
    if not observations or view.primary_observation is None:
        return None
    lag = min(observation.lag_seconds or 0.0 for observation in observations)
    apply_rate = sum(observation.apply_rate for observation in observations) / len(observations)
    commit_rate = view.primary_observation.apply_rate
    if lag <= view.record.spec.max_replica_lag or apply_rate > commit_rate * RATE_TOLERANCE:
        return None
    return (
        f"new replicas will lag after their catch-up, because none can follow: the primary commits "
        f"{commit_rate:.0f} transactions/s, and the replicas apply {apply_rate:.0f}/s with a lag of at least "
        f"{lag:.0f}s; reduce the write load or use faster hosts"
    )
