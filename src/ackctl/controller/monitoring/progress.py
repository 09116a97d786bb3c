"""Whether clones advance, and how long the replicas that a cluster adds will still take."""

import math
from collections.abc import Collection, Mapping
from types import MappingProxyType
from typing import NamedTuple

from ackctl.controller.capacity.resources import FleetResources
from ackctl.protocol.configuration import PreparationKind
from ackctl.protocol.durations import CloneDurations
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import ActivityProgress
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.reuse import estimate_reuse
from ackctl.protocol.view import ClusterView

MIN_STALL_DURATION = 5.0
"""It affects only the status. The planner restarts a clone after `clone_stall_timeout`."""
OVERDUE_SHARE = 0.2
"""A phase that has outlasted its estimate is expected to need this part of its duration more."""
PRIOR_DURATION = 5.0
"""A catch-up starts slowly, so its estimate weighs the predicted rate like a measurement of this length."""
MAX_UNPRODUCTIVE_DURATION = 60.0
"""A catch-up whose backlog has not shrunk in this time has no estimate."""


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


class PhaseStart(NamedTuple):
    has_data: bool
    """False for the first recovery, and True for the catch-up."""
    started_at: float
    backlog_count: int


class PhaseTracker:
    """When this controller first saw each new replica in its first recovery, or in its catch-up."""

    def __init__(self) -> None:
        self.starts: dict[str, PhaseStart] = {}

    def add_view(self, view: ClusterView) -> None:
        previous, self.starts = self.starts, {}
        for replica in _list_new_replicas(view):
            backlog_count = _count_backlog(view, replica)
            if backlog_count is not None or view.is_in_first_recovery(replica):
                start = PhaseStart(backlog_count is not None, view.now, backlog_count or 0)
                is_same_phase = (earlier := previous.get(replica.name)) and earlier.has_data == start.has_data
                self.starts[replica.name] = earlier if earlier and is_same_phase else start


def estimate_remaining_seconds(
    view: ClusterView,
    queued_names: Collection[str],
    resources: FleetResources,
    phase_starts: Mapping[str, PhaseStart] = MappingProxyType({}),
) -> float | None:
    """Return the time until every new replica has caught up. None if there is none, or if it is unknown.

    It excludes the wait for budgets that other clusters hold.
    """
    replicas = _list_new_replicas(view)
    if not replicas or (primary := view.primary_observation) is None:
        return None
    record = view.record

    def create_durations(replica: InstanceRecord) -> CloneDurations:
        return CloneDurations(
            record.spec,
            view.observations.values(),
            primary.apply_rate,
            record.clone_timing,
            limits=resources.get_copy_limits(record, replica),
        )

    admitted = [replica for replica in replicas if replica.name not in queued_names]
    seconds = max(
        _estimate_replica(view, primary, replica, create_durations(replica), phase_starts.get(replica.name))
        for replica in admitted or replicas
    )
    if admitted and (queued := [replica for replica in replicas if replica.name in queued_names]):
        seconds += math.ceil(len(queued) / len(admitted)) * create_durations(queued[0]).estimate_clone(None)
    return seconds if math.isfinite(seconds) else None


def _list_new_replicas(view: ClusterView) -> list[InstanceRecord]:
    return [item for item in view.replicas if not (item.is_caught_up or item.is_leaving or item.is_defective)]


def _count_backlog(view: ClusterView, replica: InstanceRecord) -> int | None:
    """Return the transactions that a running replica has yet to apply."""
    primary, observation = view.primary_observation, view.get_live_observation(replica)
    if primary is None or observation is None or not replica.has_data:
        return None
    return max(0, primary.applied_set.count_lead(observation.applied_set))


def _subtract_elapsed(expected_seconds: float, elapsed_seconds: float) -> float:
    return max(expected_seconds - max(0.0, elapsed_seconds), OVERDUE_SHARE * elapsed_seconds)


def _estimate_replica(
    view: ClusterView,
    primary: Observation,
    replica: InstanceRecord,
    durations: CloneDurations,
    start: PhaseStart | None,
) -> float:
    observation, throttle = view.observations.get(replica.name), view.record.throttle or None
    if observation is None and (replica.has_data or view.is_past_grace_period(replica)):
        return math.inf
    elapsed_seconds = view.now - start.started_at if start else 0.0
    if observation and replica.has_data:
        if replica.reuse and observation.lag_seconds is None:
            applied_set = (replica.retained_set or EMPTY_GTID_SET) | observation.applied_set
            return estimate_reuse(view, primary, applied_set).reuse_seconds
        backlog_count = _count_backlog(view, replica)
        is_suspended = replica.configuration.pacing_override and throttle and throttle.is_suspending(view.now)
        if backlog_count is None or is_suspended or view.is_past_grace_period(replica):
            return math.inf
        if preparation := replica.get_preparation(PreparationKind.SERVICE):
            return _subtract_elapsed(durations.warm_up_seconds, view.now - preparation.started_at)
        drained_count = start.backlog_count - backlog_count if start and start.has_data else 0
        expected_count = (durations.apply_rate - primary.apply_rate) * PRIOR_DURATION
        if drained_count <= 0 and elapsed_seconds >= MAX_UNPRODUCTIVE_DURATION:
            return math.inf
        drain_rate = (expected_count + max(0, drained_count)) / (PRIOR_DURATION + elapsed_seconds)
        return backlog_count / drain_rate + durations.warm_up_seconds
    if view.is_in_first_recovery(replica):
        remaining_seconds = _subtract_elapsed(durations.restart_seconds, elapsed_seconds)
        delay = elapsed_seconds + remaining_seconds - durations.restart_seconds
        catch_up_seconds = durations.catch_up_seconds + delay * durations.catch_up_factor
        return remaining_seconds + catch_up_seconds + durations.warm_up_seconds
    progress = observation.clone if observation and replica.clone_order else None
    seconds = durations.estimate_clone(progress, throttle, view.now)
    if replica.clone_order and not (progress and progress.total_bytes):
        setup_seconds = _subtract_elapsed(durations.setup_seconds, view.now - replica.clone_started_at)
        seconds += setup_seconds - durations.setup_seconds
    return seconds + durations.catch_up_seconds + durations.warm_up_seconds
