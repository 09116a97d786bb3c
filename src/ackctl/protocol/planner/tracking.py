"""Bring the record up to date with what the agents report. This runs in every phase."""

from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.planner.history import plan_exposure, plan_history_checks
from ackctl.protocol.planner.rejoin import plan_divergence, precedes_cut
from ackctl.protocol.planner.verification_results import plan_verification_results
from ackctl.protocol.record import UNREPORTED_INCARNATION, InstanceRecord
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import (
    AcceptNoOps,
    FinishProvisioning,
    IdentifyIncarnation,
    MarkExposed,
    MarkLogRead,
    RecordCloneTiming,
    RecordDefect,
    RecordNotice,
    RecordShutdownGuard,
    RegisterIncarnation,
    RestartTimers,
    UpdateHealth,
)
from ackctl.protocol.steps.tail import MarkLogUnread
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView


def plan_tracking(view: ClusterView) -> Decisions:
    if RestartTimers().apply(view.record, view.now) != view.record:
        yield RestartTimers()
    for name, report in view.observations.items():
        if report.no_op_set and (new_set := view.get_proved_no_ops(report) - view.record.no_op_set):
            yield AcceptNoOps(name, new_set)
    for name, instance in view.record.instances.items():
        if observation := view.observations.get(name):
            yield from _plan_reports(view, instance, observation)
    yield from plan_exposure(view)
    yield from plan_verification_results(view)
    for instance in view.instances:
        observation = view.get_current_observation(instance)
        if observation and not (observation.is_unknown and _may_be_needed(view, instance)):
            yield from _plan_incarnation(instance, observation)
        is_healthy = view.is_healthy(instance)
        if is_healthy != (instance.unhealthy_since is None):
            yield UpdateHealth(instance.name, is_healthy)
        elif instance.unhealthy_since is not None and not view.is_past_grace_period(instance):
            yield Timer(view.get_unhealthy_deadline(instance, TIMEOUTS.failure_grace_period))
    if view.primary and view.primary_observation and view.record.primary_role and not view.record.failover:
        yield from plan_history_checks(view, view.primary, view.primary_observation)


def _may_be_needed(view: ClusterView, instance: InstanceRecord) -> bool:
    """Return whether a failover could need the copy, if its volume is only mounted late."""
    return view.get_evidence(view.primary) is None or bool(
        view.record.failover or instance.name in view.record.durability.instance_names
    )


def plan_notices(instance: InstanceRecord, observation: Observation) -> Decisions:
    for notice in observation.notices:
        if notice.sequence > instance.notice_sequence:
            yield RecordNotice(instance.name, notice)


def _plan_reports(view: ClusterView, instance: InstanceRecord, observation: Observation) -> Decisions:
    yield from plan_notices(instance, observation)
    if (timing := observation.clone_timing) and timing.copy_rate and not instance.is_timing_recorded:
        yield RecordCloneTiming(instance.name, timing)
    durability, exposure = view.record.durability, observation.exposure
    if instance is view.primary and exposure and exposure.version >= durability.passed_barrier:
        # Another controller may still have the barrier from before this exposure, so a new version voids it.
        follows_barrier = view.record.primary_role and exposure.version >= instance.configuration.version
        if follows_barrier or not durability.is_exposed:
            yield MarkExposed(instance.name, exposure)
    if (
        observation.state is InstanceState.RUNNING
        and observation.lacks_shutdown_guard != instance.lacks_shutdown_guard
        and observation.incarnation == instance.configuration.incarnation
    ):
        yield RecordShutdownGuard(instance.name, observation.lacks_shutdown_guard)
    is_serving_primary = instance.member is not None and instance.member == view.record.primary
    if (
        instance.has_data
        and not is_serving_primary
        and not precedes_cut(view, instance, observation)
        and instance.configuration.lifecycle is not Lifecycle.DELETED
    ):
        known_set = instance.configuration.errant_set
        if not (errant_set := view.get_errant_set(observation)) <= known_set:
            yield from plan_divergence(view, instance, known_set | errant_set)
    is_empty = observation.state is InstanceState.WIPED and not (
        observation.has_unreadable_data or observation.has_no_copy
    )
    if observation.is_unread:
        if not instance.has_unread_log:
            yield MarkLogUnread(instance.name)
    elif instance.has_unread_log and (observation.held_set or is_empty):
        yield MarkLogRead(instance.name)


def _plan_incarnation(instance: InstanceRecord, observation: Observation) -> Decisions:
    incarnation = observation.incarnation
    # A deletion that a restored store has forgotten can arrive after the recovery.
    if observation.state in (InstanceState.WIPED, InstanceState.DELETED) and not instance.is_defective:
        yield RecordDefect(instance.name, DefectKind.WIPED, observation.error)
    elif observation.state is InstanceState.RUNNING and incarnation not in (
        None,
        instance.configuration.incarnation,
    ):
        step_type = RegisterIncarnation if instance.has_data else FinishProvisioning
        if instance.configuration.incarnation == UNREPORTED_INCARNATION:
            step_type = IdentifyIncarnation
        yield step_type(Member(instance.name, str(incarnation)), observation.peer_address)
