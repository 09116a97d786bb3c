"""Rule 16: restart one instance at a time at an unchanged K, and the primary after a switchover."""

from ackctl.config.times import parse_window
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.eligibility import is_withheld_from_clients
from ackctl.protocol.lifecycle_reasons import (
    NoRestartTarget,
    NoSpareAcker,
    PrimaryHostNotUpgraded,
    RestartFailed,
    RestartHalted,
    Restarting,
    RestartPending,
)
from ackctl.protocol.planner.decisions import Decision, Decisions, check_lag
from ackctl.protocol.planner.preparation import explain_hold, plan_reader_drain
from ackctl.protocol.planner.primary_zones import confine_targets
from ackctl.protocol.planner.sizing import get_desired_size
from ackctl.protocol.planner.switchover import get_switchover_targets
from ackctl.protocol.reasons import Blocked, Wait
from ackctl.protocol.record import VOLUNTARY_CAUSES, InstanceRecord, Restart, RestartPhase, Switchover
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import AbortSwitchover
from ackctl.protocol.steps.restart import (
    CompleteRestart,
    DetachForRestart,
    FinishRestart,
    HaltRestart,
    PostponeRestart,
    RestartInstance,
    SetRestartSpare,
    SkipRestart,
    StartRestartSwitchover,
)
from ackctl.protocol.versions import find_older_followers, get_series, is_older, parse_series
from ackctl.protocol.view import ClusterView


def plan_current_instance(view: ClusterView) -> Decisions:
    """Follow the instance whose restart has begun. This also runs during a pause."""
    record = view.record
    for name, phase in record.restart.phases.items() if record.restart else ():
        if (instance := record.instances.get(name)) is None or instance.is_removed:
            continue
        if phase is RestartPhase.DETACHED:
            yield _plan_shutdown(view, instance)
        elif phase is RestartPhase.REJOINING:
            yield from _plan_rejoin(view, instance)
        elif phase is RestartPhase.DEMOTING and instance is view.primary and not record.switchover:
            window = record.spec.switchover_window
            if window and not parse_window(window).is_open(view.now):
                yield PostponeRestart(name, "switchover_window has closed")
            if record.is_paused:
                yield PostponeRestart(name, "the cluster is paused")
            # Each further attempt could stall the writes again.
            yield HaltRestart(name, "its switchover was rolled back")


def _plan_shutdown(view: ClusterView, instance: InstanceRecord) -> Decision:
    name, evidence = instance.name, view.get_fenced_evidence(instance)
    if view.record.is_paused:
        return PostponeRestart(name, "the cluster is paused")
    if instance is view.primary or not view.has_ack_quorum():
        return PostponeRestart(name, "the cluster needs it")
    if instance.is_defective or view.get_live_observation(instance) is None:
        return PostponeRestart(name, "it has failed")
    is_in_ack_set = name in view.record.durability.instance_names
    if is_in_ack_set or evidence is None or not instance.is_durable:
        return Wait(Restarting(name, "a barrier must pass without its acks"))
    if not (evidence.held_set <= evidence.applied_set or evidence.is_applier_failed):
        return Wait(Restarting(name, "it applies its backlog"))
    return RestartInstance(name)


def _plan_rejoin(view: ClusterView, instance: InstanceRecord) -> Decisions:
    name, observation, problem = (
        instance.name,
        view.get_live_observation(instance),
        view.get_health(instance).describe(),
    )
    if instance.defect_kind is DefectKind.WIPED and not instance.is_durable:
        # It was durable at its shutdown, so it has run with the new settings since.
        yield SkipRestart(name)
    elif (cause := instance.defect_kind or instance.detected_cause) and cause not in VOLUNTARY_CAUSES:
        yield HaltRestart(name, f"it has not returned and is replaced ({cause})")
    elif instance is view.primary or _is_serving(view, instance):
        yield FinishRestart(name)
    elif instance.is_leaving:
        return
    elif problem and view.is_past_grace_period(instance) and (observation is None or observation.error):
        yield Blocked(RestartFailed(view.record.name, name, instance.placement.host, problem))
    elif observation is None or instance.configuration.is_restart_ordered:
        yield Wait(Restarting(name, "it shuts down or starts"))


def _is_serving(view: ClusterView, replica: InstanceRecord) -> bool:
    return view.is_ready(replica) and not replica.needs_settings_check


def _choose_next_instance(view: ClusterView, restart: Restart) -> InstanceRecord | None:
    """A faulty replica goes first, because the restart may be its remedy. The primary goes last."""
    return min(
        (instance for instance in view.get_retained_instances() if restart.awaits(instance.name)),
        key=lambda instance: (
            not restart.is_current(instance.name),
            instance is view.primary,
            not _is_faulty(view, instance),
        ),
        default=None,
    )


def _is_faulty(view: ClusterView, replica: InstanceRecord) -> bool:
    is_live = view.get_live_observation(replica) is not None
    return is_live and (view.is_past_grace_period(replica) or is_withheld_from_clients(view, replica))


def _is_settled(view: ClusterView, instance: InstanceRecord) -> bool:
    """Return whether no other change or repair precedes the restart of `instance`."""
    record = view.record
    return (
        len(view.instances) == len(view.get_retained_instances()) == get_desired_size(view)
        and not (record.switchover or view.get_donor_names())
        and (
            (instance is not view.primary and _is_faulty(view, instance))
            or (
                record.ack_count == record.spec.ack_count
                and all(_is_serving(view, replica) for replica in view.replicas if replica is not instance)
            )
        )
    )


def get_draining_names(view: ClusterView) -> set[str]:
    """Return the replica whose readers `plan_next_instance` drains."""
    restart = view.record.restart
    if restart is None or restart.failure or view.record.is_paused:
        return set()
    instance = _choose_next_instance(view, restart)
    return {instance.name} if instance and _is_settled(view, instance) else set()


def plan_next_instance(view: ClusterView, resources: Resources) -> Decisions:
    record, restart = view.record, view.record.restart
    if restart is None:
        return
    retained = view.get_retained_instances()
    eligible_count = sum(item is not view.primary and view.is_ack_eligible(item) for item in retained)
    has_spare_acker = eligible_count > record.spec.ack_count
    if restart.failure:
        yield Blocked(RestartHalted(record.name, *restart.failure))
    elif (instance := _choose_next_instance(view, restart)) is None:
        # An instance that is being replaced needs its restart if that replacement is cancelled.
        if not any(restart.awaits(item.name) for item in view.instances):
            yield CompleteRestart()
    elif restart.is_current(instance.name):
        yield Wait(Restarting(instance.name, "it catches up"))
    elif restart.has_spare and has_spare_acker and len(retained) <= record.spec.replicas + 1:
        yield SetRestartSpare(has_spare=False)
    elif not _is_settled(view, instance):
        yield Wait(RestartPending(instance.name))
    elif instance is view.primary:
        yield _plan_demotion(view, restart, instance, resources)
    elif has_spare_acker or not view.is_acker(instance):
        yield _plan_detachment(view, instance)
    elif not view.is_ack_eligible(instance):
        yield Wait(RestartPending(instance.name))
    elif restart.has_spare:
        yield Blocked(NoSpareAcker(record.name, instance.name, record.ack_count))
    else:
        yield SetRestartSpare(has_spare=True)


def _plan_detachment(view: ClusterView, replica: InstanceRecord) -> Decision:
    if wait := explain_hold(view, replica):
        return wait
    record, is_faulty = view.record, _is_faulty(view, replica)
    ackers = [
        acker
        for acker in view.get_ready_ackers()
        if acker is not replica and not view.has_acker_failed(acker)
    ]
    remaining_count = min(len(ackers), view.count_connected_ackers(excluded=replica))
    if remaining_count < record.ack_count or not (is_faulty or view.is_ready(replica)):
        return Wait(RestartPending(replica.name))
    # A shutdown would roll back a schema change that the replica has applied for hours.
    return (
        check_lag(view, ackers, record.ack_count, record.spec.max_replica_lag)
        or (None if is_faulty else check_lag(view, [replica], 1, record.spec.max_replica_lag))
        or plan_reader_drain(view, replica)
        or DetachForRestart(replica.name)
    )


def _has_ackers_without_primary(view: ClusterView, target: InstanceRecord) -> bool:
    """Return whether `target` would have K ackers in other zones while the former primary restarts."""
    zones = [item.placement.zone for item in view.get_retained_instances() if item is not view.primary]
    return sum(zone != target.placement.zone for zone in zones) >= view.record.spec.ack_count


def _plan_demotion(
    view: ClusterView, restart: Restart, primary: InstanceRecord, resources: Resources
) -> Decision:
    targets = get_switchover_targets(view)
    if view.record.spec.cross_zone_acks:
        targets = [target for target in targets if _has_ackers_without_primary(view, target)] or targets
    targets = confine_targets(view, targets, targets)
    # Of several new instances, all but one stay.
    if sum(restart.is_spare(instance.name) for instance in view.instances) == 1:
        targets = [target for target in targets if not restart.is_spare(target.name)] or targets
    if not targets:
        return Blocked(NoRestartTarget(view.record.name, primary.name))
    target = min(targets, key=lambda replica: (get_series(view, replica), view.is_lagging(replica)))
    host, observation = primary.placement.host, view.primary_observation
    own_version = observation.settings.program_version if observation and observation.settings else ""
    installed_version = own_version or resources.get_mysqld_version(host)
    if is_older(view, primary, target) and () < parse_series(installed_version) < get_series(view, target):
        target_version = view.observations[target.name].engine_version
        return Blocked(PrimaryHostNotUpgraded(host, installed_version, target_version))
    return StartRestartSwitchover(primary.name, target.name)


def refuse_newer_target(view: ClusterView, switchover: Switchover) -> Decisions:
    target = view.record.instances.get(switchover.target or "")
    if target and (names := find_older_followers(view, target)):
        yield AbortSwitchover(
            f"{target.name} runs a newer MySQL than {', '.join(names)}; use `ackctl restart`"
        )
