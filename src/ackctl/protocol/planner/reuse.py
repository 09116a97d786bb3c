"""Start a retained copy instead of a clone, and return to the clone if that was the wrong choice."""

import math

from ackctl.protocol.defects import DefectKind
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer
from ackctl.protocol.reasons import AwaitingConfirmation, Wait
from ackctl.protocol.record import InstanceRecord, ReuseProgress
from ackctl.protocol.resources import Resources
from ackctl.protocol.reuse import (
    ReuseIsFaster,
    StopUnconfirmed,
    assess_copy,
    estimate_reuse,
    list_retained_copies,
)
from ackctl.protocol.steps import RecordDefect, ReuseInstance, SampleBacklog
from ackctl.protocol.view import ClusterView

STOP_CONFIRMATION_TIMEOUT = 60.0
"""An addition waits this long after a stop, or while a shutdown progresses, for the copy's fingerprint."""
SAMPLE_INTERVAL_SHARE = 0.1
"""The part of a clone's duration over which a catch-up is measured, and so what a wrong estimate costs."""
MIN_SAMPLE_INTERVAL = 15.0
"""It exceeds the age of reported positions, a reconnect and a failover."""


def plan_reuse(view: ClusterView, resources: Resources, requested_host: str | None) -> Decision | None:
    """Return None if the next instance must be cloned."""
    assessments = [
        (copy, assess_copy(view, copy, resources))
        for copy in list_retained_copies(view)
        if requested_host in (None, copy.placement.host) and copy.name in view.observations
    ]
    if candidates := [(copy, reason) for copy, reason in assessments if isinstance(reason, ReuseIsFaster)]:
        copy, fastest = min(candidates, key=lambda candidate: candidate[1].backlog_count)
        return ReuseInstance(copy.name, fastest.describe())
    for copy, reason in assessments:
        if not (isinstance(reason, StopUnconfirmed) and view.has_ack_quorum()):
            continue
        if view.is_starting(copy):
            return Wait(AwaitingConfirmation((copy.name,)))
        stopped_at = copy.stopped_at or 0.0
        deadline = stopped_at + STOP_CONFIRMATION_TIMEOUT
        if stopped_at <= view.now < deadline:
            return Wait(AwaitingConfirmation((copy.name,)), deadline)
    return None


def _is_delayed_like_donors(view: ClusterView, replica: InstanceRecord, clone_seconds: float) -> bool:
    """A large transaction or an ALTER delays every replica, and would delay a clone of one as well."""
    lags = [
        view.get_lag(donor)
        for donor in view.replicas
        if donor.is_caught_up and view.get_live_observation(donor)
    ]
    min_lag = min(lags, default=0.0)
    return min_lag > view.record.spec.max_replica_lag and view.get_lag(replica) < min_lag + clone_seconds


def plan_fallback(view: ClusterView, replica: InstanceRecord, progress: ReuseProgress) -> Decisions:
    """Replace a reused copy that is damaged, or whose measured catch-up would outlast a new clone."""
    start = view.get_activity(replica, ActivityKind.START)
    if start and start.state is ActivityState.FAILED:
        yield RecordDefect(replica.name, DefectKind.REUSE_FAILED, start.detail)
    primary, observation = view.primary_observation, view.get_live_observation(replica)
    if observation:
        is_apply_error = observation.is_applier_failed and observation.is_source_connected
        if error := observation.storage_error or (observation.error if is_apply_error else None):
            yield RecordDefect(replica.name, DefectKind.REUSE_FAILED, error)
    # It acks before it has caught up only if commits need it.
    if primary is None or observation is None or view.is_acker(replica):
        return
    estimate = estimate_reuse(view, primary, observation.applied_set)
    if math.isinf(estimate.clone_seconds):
        return
    # A clone would wait for the same backup.
    awaits_backup = primary.is_allow_list_deferred and not observation.is_source_connected
    if awaits_backup or _is_delayed_like_donors(view, replica, estimate.clone_seconds):
        if progress.backlog_count is not None:
            yield SampleBacklog(replica.name, None)
        return
    if progress.backlog_count is None:
        yield SampleBacklog(replica.name, estimate.backlog_count)
        return
    deadline = progress.sampled_at + max(MIN_SAMPLE_INTERVAL, SAMPLE_INTERVAL_SHARE * estimate.clone_seconds)
    if view.now < deadline:
        yield Timer(deadline)
    elif estimate.backlog_count:
        duration = view.now - progress.sampled_at
        net_rate = (progress.backlog_count - estimate.backlog_count) / duration
        if progress.backlog_count and net_rate * estimate.clone_seconds < estimate.backlog_count:
            detail = (
                f"its backlog went from {progress.backlog_count:,} to {estimate.backlog_count:,} "
                f"transactions in {duration:.0f} s, so a clone is faster"
            )
            yield RecordDefect(
                replica.name, DefectKind.REUSE_FAILED, view.get_health(replica).describe() or detail
            )
        yield SampleBacklog(replica.name, estimate.backlog_count)
