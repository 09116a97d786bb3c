"""Whether clones advance, and how long the replicas that a cluster adds will still take."""

import math
from collections.abc import Collection

from ackctl.protocol.durations import CloneDurations
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import ActivityProgress
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.reuse import estimate_reuse
from ackctl.protocol.view import ClusterView

MIN_STALL_DURATION = 5.0
"""It affects only the status. The planner restarts a clone after `clone_stall_timeout`."""


class CloneStallTracker:
    """An agent whose engine does not answer sends no report, so its last rate would look current."""

    def __init__(self) -> None:
        self._progress: dict[str, ActivityProgress] = {}

    def add_view(self, view: ClusterView) -> None:
        previous, self._progress = self._progress, {}
        for name, observation in view.observations.items():
            if (clone := observation.clone) and clone.copied_bytes < clone.total_bytes:
                current = ActivityProgress((clone.attempt, clone.copied_bytes, clone.link_bytes), view.now)
                is_unchanged = name in previous and previous[name].position == current.position
                self._progress[name] = previous[name] if is_unchanged else current

    def get_stall_durations(self, now: float) -> dict[str, float]:
        durations = {name: now - progress.changed_at for name, progress in self._progress.items()}
        return {name: duration for name, duration in durations.items() if duration >= MIN_STALL_DURATION}


def estimate_remaining_seconds(view: ClusterView, queued_names: Collection[str]) -> float | None:
    """Return the time until every new replica has caught up. None if there is none, or if it is unknown.

    It excludes the wait for budgets that other clusters hold.
    """
    replicas = [
        item for item in view.replicas if not (item.is_caught_up or item.is_leaving or item.is_defective)
    ]
    if not replicas or (primary := view.primary_observation) is None:
        return None
    record = view.record
    durations = CloneDurations(
        record.spec, view.observations.values(), primary.apply_rate, record.clone_timing
    )
    final_seconds = durations.catch_up_seconds + durations.warm_up_seconds

    def estimate_replica(replica: InstanceRecord) -> float:
        observation = view.observations.get(replica.name)
        if observation is None and (replica.has_data or view.is_past_grace_period(replica)):
            return math.inf
        if observation and replica.has_data:
            if replica.reuse and observation.lag_seconds is None:
                applied_set = (replica.retained_set or EMPTY_GTID_SET) | observation.applied_set
                return estimate_reuse(view, primary, applied_set).reuse_seconds
            surplus_rate = observation.apply_rate - primary.apply_rate
            if observation.lag_seconds is None or surplus_rate <= 0:
                return math.inf
            return observation.lag_seconds * primary.apply_rate / surplus_rate
        if view.is_in_first_recovery(replica):
            return durations.restart_seconds + final_seconds
        progress = observation.clone if observation and replica.clone_order else None
        return durations.estimate_clone(progress, record.throttle or None, view.now) + final_seconds

    admitted = [replica for replica in replicas if replica.name not in queued_names]
    seconds = max(map(estimate_replica, admitted or replicas))
    if admitted:
        seconds += math.ceil(len(queued_names) / len(admitted)) * durations.estimate_clone(None)
    return seconds if math.isfinite(seconds) else None
