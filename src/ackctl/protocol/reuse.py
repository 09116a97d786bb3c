"""Whether a retained copy may replace a clone, and whether it would be ready sooner."""

import math
from typing import NamedTuple

from ackctl.config.units import format_duration
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.durations import CloneDurations
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.replication import can_replicate_from, get_applied_position
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.reasons import Reason
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.view import ClusterView


class ReuseIsFaster(Reason, frozen=True):
    message_template = "applying its backlog of {backlog_count:,} transactions takes {reuse}, a clone {clone}"
    backlog_count: int
    reuse: str
    clone: str


class CloneIsFaster(Reason, frozen=True):
    message_template = "a clone takes {clone}, applying its backlog of {backlog_count:,} transactions {reuse}"
    backlog_count: int
    reuse: str
    clone: str


class CopyReplaced(Reason, frozen=True):
    message_template = "it was replaced ({cause})"
    cause: str


class CopyExpired(Reason, frozen=True):
    message_template = "removal_retention has ended"


class CopyUnverifiable(Reason, frozen=True):
    message_template = "{detail}"
    detail: str = "it was not a healthy, running replica when it was stopped"


class BacklogPurged(Reason, frozen=True):
    message_template = "the primary's log no longer has its backlog"


class StopUnconfirmed(Reason, frozen=True):
    message_template = "its agent has not reported it as stopped"


class PrimaryUnobserved(Reason, frozen=True):
    message_template = "its backlog is unknown without a running primary"


class HostUnsuitable(Reason, frozen=True):
    message_template = "{host} {obstacle}"
    host: str
    obstacle: str


class ReuseEstimate(NamedTuple):
    backlog_count: int
    reuse_seconds: float
    min_reuse_seconds: float
    """If the cluster took no writes during the catch-up."""
    clone_seconds: float
    """Infinite if no clone can succeed."""


def list_retained_copies(view: ClusterView) -> list[InstanceRecord]:
    instances = view.record.instances.values()
    return [instance for instance in instances if instance.configuration.lifecycle is Lifecycle.STOPPED]


def estimate_reuse(view: ClusterView, primary: Observation, applied_set: GtidSet) -> ReuseEstimate:
    durations = CloneDurations(
        view.record.spec, view.observations.values(), primary.apply_rate, view.record.clone_timing
    )
    backlog_count = len(primary.applied_set - applied_set)
    start_seconds, commit_rate = durations.crash_recovery_seconds, primary.apply_rate
    return ReuseEstimate(
        backlog_count,
        start_seconds + (backlog_count + start_seconds * commit_rate) / (durations.apply_rate - commit_rate),
        start_seconds + backlog_count / durations.apply_rate,
        math.inf
        if primary.clone_precondition_error
        else durations.estimate_clone(None) + durations.catch_up_seconds,
    )


def _get_stopped_observation(view: ClusterView, copy: InstanceRecord) -> Observation | None:
    observation = view.get_current_observation(copy)
    return observation if observation and observation.state is InstanceState.STOPPED else None


def _get_applied_set(view: ClusterView, copy: InstanceRecord) -> GtidSet:
    observation = _get_stopped_observation(view, copy)
    observed_set = get_applied_position(observation) if observation else EMPTY_GTID_SET
    return (copy.retained_set or EMPTY_GTID_SET) | observed_set


def _find_permanent_reason(view: ClusterView, copy: InstanceRecord) -> Reason | None:
    """Return what rules out the copy at any load and on any host."""
    if copy.reuse_obstacle:
        return CopyReplaced(copy.reuse_obstacle)
    if view.now >= (copy.stopped_at or 0.0) + view.record.spec.removal_retention:
        return CopyExpired()
    observation = _get_stopped_observation(view, copy)
    if copy.retained_set is None or (observation and not observation.has_fingerprint):
        return (
            CopyUnverifiable(observation.error) if observation and observation.error else CopyUnverifiable()
        )
    primary = view.primary_observation
    if primary and not can_replicate_from(_get_applied_set(view, copy), primary):
        return BacklogPurged()
    return None


def assess_copy(view: ClusterView, copy: InstanceRecord, resources: Resources) -> Reason:
    """Return `ReuseIsFaster`, or why the next replica would be cloned instead."""
    reason, primary = assess_data(view, copy), view.primary_observation
    if (
        primary
        and isinstance(reason, ReuseIsFaster | StopUnconfirmed)
        and (obstacle := resources.find_reuse_obstacle(view.record, copy, primary.engine_version))
    ):
        return HostUnsuitable(copy.placement.host, obstacle)
    return reason


def assess_data(view: ClusterView, copy: InstanceRecord) -> Reason:
    """Like `assess_copy`, on a suitable host."""
    primary = view.primary_observation
    if reason := _find_permanent_reason(view, copy):
        return reason
    if primary is None:
        return PrimaryUnobserved()
    estimate = estimate_reuse(view, primary, _get_applied_set(view, copy))
    durations = _format_estimate(estimate.reuse_seconds), _format_estimate(estimate.clone_seconds)
    if estimate.reuse_seconds >= estimate.clone_seconds:
        return CloneIsFaster(estimate.backlog_count, *durations)
    if _get_stopped_observation(view, copy) is None:
        return StopUnconfirmed()
    return ReuseIsFaster(estimate.backlog_count, *durations)


def may_reuse_win(view: ClusterView, copy: InstanceRecord) -> bool:
    """A purge is final, so this ignores what can pass: the present load and the state of the host."""
    if _find_permanent_reason(view, copy):
        return False
    if view.primary_observation is None:
        return True
    estimate = estimate_reuse(view, view.primary_observation, _get_applied_set(view, copy))
    return estimate.min_reuse_seconds < estimate.clone_seconds


def _format_estimate(seconds: float) -> str:
    return "infinitely long" if math.isinf(seconds) else f"about {format_duration(round(seconds, 1))}"
