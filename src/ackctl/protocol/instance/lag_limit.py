"""When a replica is too far behind for readers. The planner and the agent apply the same limit."""

HYSTERESIS_FACTOR = 2.0
"""A drain starts if another replica lags less by this factor, and ends this far below `max_replica_lag`."""


def exceeds_lag_limit(lag: float, max_lag: float, *, is_draining: bool) -> bool:
    return lag > (max_lag / HYSTERESIS_FACTOR if is_draining else max_lag)
