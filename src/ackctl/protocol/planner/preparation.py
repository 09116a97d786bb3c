"""Bounded waits for clients: before an instance serves, changes its role or stops, and while it is held."""

from collections.abc import Collection

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, Preparation, PreparationKind
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.reasons import AwaitingClients, AwaitingConfirmation, InstanceHeld, Wait, WarmingUp
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import EndClientWait, EndHold, SetHold, SetPreparation
from ackctl.protocol.view import ClusterView


def plan_preparation(
    view: ClusterView, instance: InstanceRecord, kind: PreparationKind
) -> SetPreparation | Wait | None:
    """Return None once the agent reports no blocker, or the wait has ended with `EndClientWait`."""
    record, preparation = view.record, instance.get_preparation(kind)
    timeout = record.spec.warm_up_timeout if kind is PreparationKind.SERVICE else record.spec.drain_timeout
    if preparation is None:
        members = view.instances if kind is PreparationKind.PROMOTION else []
        replicas = frozenset(member.name for member in members if member is not instance)
        return SetPreparation(instance.name, Preparation(kind, view.now, timeout, replicas))
    if preparation.is_forced:
        return None
    evidence, deadline = view.get_evidence(instance), preparation.started_at + timeout
    if evidence is None:
        return Wait(AwaitingConfirmation((instance.name,)))
    if (blocker := evidence.preparation_blocker) is None:
        return None
    if view.now >= deadline or is_wait_skipped(view, preparation):
        return EndClientWait(instance.name, replace(preparation, is_forced=True), blocker)
    reason_type = WarmingUp if kind is PreparationKind.SERVICE else AwaitingClients
    return Wait(reason_type(record.name, instance.name, kind, blocker, timeout), deadline)


def is_wait_skipped(view: ClusterView, preparation: Preparation) -> bool:
    skipped_at = view.record.waits_skipped_at
    return skipped_at is not None and preparation.started_at <= skipped_at


def plan_reader_drain(view: ClusterView, replica: InstanceRecord) -> SetPreparation | Wait | None:
    """Return None once a stop of `replica` ends no client's work."""
    if wait := explain_hold(view, replica):
        return wait
    # A switchover leaves every replica disconnected for a moment, and the former primary keeps its writers.
    is_disconnected = view.get_health(replica).state in (HealthState.CONNECTING, HealthState.DISCONNECTED)
    is_reconnecting = is_disconnected and not view.is_past_grace_period(replica)
    if not replica.is_caught_up or not (view.is_healthy(replica) or is_reconnecting):
        return None
    return plan_preparation(view, replica, PreparationKind.STOP)


def plan_warm_up(view: ClusterView, replica: InstanceRecord) -> SetPreparation | Wait | None:
    """Return None once a new incarnation has loaded its cache. A lowered K does not wait for that."""
    record = view.record
    is_degraded = record.ack_count < record.established_ack_count
    if not replica.needs_settings_check or is_degraded or record.spec.engine == "sim":
        return None
    return plan_preparation(view, replica, PreparationKind.SERVICE)


def plan_preparation_ends(view: ClusterView, stopping_names: Collection[str]) -> Decisions:
    """`stopping_names` are the replicas whose stop is still planned."""
    for instance in view.instances:
        if (preparation := instance.configuration.preparation) is None:
            continue
        match preparation.kind:
            case PreparationKind.SERVICE:
                is_needed = instance.needs_settings_check and instance.configuration.role != FENCED_ROLE
            case PreparationKind.STOP:
                is_needed = instance.is_caught_up and instance.name in stopping_names
            case PreparationKind.DEMOTION | PreparationKind.PROMOTION:
                is_needed = view.record.switchover is not None
        if not is_needed:
            yield SetPreparation(instance.name, None)


def plan_holds(view: ClusterView) -> Decisions:
    for instance in view.instances:
        is_held = instance is not view.primary and view.now < view.record.holds.get(instance.name, view.now)
        if (observation := view.observations.get(instance.name)) and observation.is_hold_ended:
            # A later hold waits until the agent has seen the end of this one.
            if instance.configuration.is_held:
                yield EndHold(instance.name)
        elif is_held != instance.configuration.is_held or is_held != bool(
            instance.configuration.is_hold_strict
        ):
            yield SetHold(instance.name, is_held)
        elif is_held:
            yield Timer(view.record.holds[instance.name])


def explain_hold(view: ClusterView, instance: InstanceRecord) -> Wait | None:
    return Wait(InstanceHeld(view.record.name, instance.name)) if instance.configuration.is_held else None
