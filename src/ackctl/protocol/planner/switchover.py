"""Rule 11: move the primary role without losing a transaction."""

import math

from ackctl.protocol.configuration import PreparationKind, ReplicaRole, WriteMode
from ackctl.protocol.eligibility import find_setting_differences, may_promote
from ackctl.protocol.log.replication import can_replicate_from, get_applied_position, get_received_position
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer, check_lag
from ackctl.protocol.planner.preparation import explain_hold, is_wait_skipped, plan_preparation
from ackctl.protocol.planner.primary_zones import confine_targets, is_outside_primary_zones
from ackctl.protocol.reasons import (
    AwaitingBarrier,
    AwaitingConfirmation,
    Blocked,
    CatchingUp,
    NoSwitchoverTarget,
    Reason,
    SettingsDiffer,
    SwitchoverBlocked,
    TargetLacksLog,
    TargetUnprepared,
    Wait,
)
from ackctl.protocol.record import InstanceRecord, Switchover
from ackctl.protocol.steps import (
    AbortSwitchover,
    AllowReplica,
    EndClientWait,
    GateWrites,
    PostponeSwitchover,
    Promote,
    StartAcking,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.versions import find_older_followers
from ackctl.protocol.view import ClusterView

TARGET_LAG = 0.1
TARGET_LAG_GROWTH = 0.05
"""The accepted lag starts at `TARGET_LAG` seconds and grows by this much a second, to `max_replica_lag`."""
TARGET_TIMEOUT = 30.0
ADMISSION_DELAY = 0.5


def get_switchover_targets(view: ClusterView) -> list[InstanceRecord]:
    """Return the replicas that would have a full quorum as primary."""
    ready_replicas = [replica for replica in view.replicas if view.is_ready(replica)]
    members = [*ready_replicas, view.primary] if view.primary else ready_replicas

    def count_ackers(target: InstanceRecord) -> int:
        if view.record.spec.cross_zone_acks:
            return sum(member.placement.zone != target.placement.zone for member in members)
        return len(members) - 1

    return [
        replica
        for replica in ready_replicas
        if may_promote(replica)
        and count_ackers(replica) >= view.record.ack_count
        and not find_setting_differences(view, replica)
        and not find_older_followers(view, replica)
        and not _find_replicas_behind_log(view, replica)
        and not replica.get_preparation(PreparationKind.STOP)
        and not _get_preparation_error(view, replica)
    ]


def is_fast_target(view: ClusterView, replica: InstanceRecord) -> bool:
    observation = view.get_live_observation(replica)
    return (
        observation is not None
        and observation.is_disk_fast
        and not (replica.replacement_cause or view.is_lagging(replica))
    )


def _get_preparation_error(view: ClusterView, target: InstanceRecord) -> str | None:
    evidence = view.get_evidence(target)
    return evidence.preparation_error if evidence else None


def _find_replicas_behind_log(view: ClusterView, target: InstanceRecord) -> list[str]:
    """Return the replicas that would need another clone under `target`, because its log starts too late."""
    if (source := view.get_live_observation(target)) is None:
        return []
    positions = {}
    for replica in view.get_retained_instances():
        if order := replica.clone_order:
            # The copy will have at least what its donor has applied now.
            if donor := view.get_live_observation(view.record.instances.get(order.donor.instance)):
                positions[replica.name] = get_applied_position(donor)
        elif replica not in (target, view.primary) and (observation := view.get_live_observation(replica)):
            positions[replica.name] = get_received_position(observation)
    return [name for name, position in positions.items() if not can_replicate_from(position, source)]


def plan_switchover_preparation(view: ClusterView, switchover: Switchover) -> Decisions:
    """Close the gate once a target has nearly no lag. Writes and all other operations go on until then."""
    targets = [
        replica
        for replica in get_switchover_targets(view)
        if replica.name == switchover.target or (switchover.target is None and not replica.replacement_cause)
    ]
    if switchover.is_for_slow_disk:
        targets = [replica for replica in targets if is_fast_target(view, replica)]
        # Writes are slow meanwhile, so no other candidate is awaited.
        targets = confine_targets(view, targets, targets)
    elif switchover.target is None:
        targets = _confine_default_targets(view, switchover, targets)
    if wait := _explain_unavailable_replica(view, has_target=bool(targets)):
        yield wait
        return
    if not targets:
        deadline = switchover.requested_at + TARGET_TIMEOUT
        is_overdue = view.now >= deadline
        for replica in view.replicas:
            if switchover.target in (None, replica.name) and (reason := _explain_unfit_target(view, replica)):
                yield AbortSwitchover(reason.describe()) if is_overdue else Wait(reason, deadline)
        yield AbortSwitchover("no target is ready") if is_overdue else Wait(NoSwitchoverTarget(), deadline)
        return
    elapsed = max(0.0, view.now - switchover.requested_at)
    max_lag = min(view.record.spec.max_replica_lag, TARGET_LAG + TARGET_LAG_GROWTH * elapsed)
    if _has_slow_primary(view) and not any(map(view.is_lagging, targets)):
        # A barrier cannot bound the lag, because its own commit takes longer.
        max_lag = math.inf
    # Writes wait for two commits of the store, so a switchover does not begin while that is slow.
    # A backup lock on the primary blocks barriers too, so its sessions are examined first.
    if decision := _wait_for_sessions(view, view.primary, PreparationKind.DEMOTION) or check_lag(
        view, targets, 1, max_lag, needs_fast_store=True
    ):
        yield decision
    elif (barrier := view.get_barrier()) and view.has_barrier_passed():
        donors = view.get_donor_names()
        target = min(
            (replica for replica in targets if view.has_applied(replica, barrier)),
            key=lambda replica: (
                replica.name in donors,
                not replica.get_preparation(PreparationKind.PROMOTION),
            ),
        )
        yield _wait_for_sessions(view, target, PreparationKind.PROMOTION) or GateWrites(target.name)
    else:
        yield Wait(AwaitingBarrier(view.record.ack_count))


def _confine_default_targets(
    view: ClusterView, switchover: Switchover, targets: list[InstanceRecord]
) -> list[InstanceRecord]:
    """An operator's switchover never leaves `primary_zones`, because the primary would return at once."""
    if switchover.is_automatic or (view.primary and is_outside_primary_zones(view, view.primary)):
        return confine_targets(view, targets)
    return [target for target in targets if not is_outside_primary_zones(view, target)]


def _explain_unfit_target(view: ClusterView, target: InstanceRecord) -> Reason | None:
    if differences := find_setting_differences(view, target):
        return SettingsDiffer(target.name, differences)
    if error := _get_preparation_error(view, target):
        return TargetUnprepared(target.name, error)
    names = _find_replicas_behind_log(view, target)
    return TargetLacksLog(target.name, tuple(names)) if names else None


def _explain_unavailable_replica(view: ClusterView, *, has_target: bool) -> Wait | None:
    """A change of source starts a held applier. A target is not ready until it confirms each version."""
    for replica in view.replicas:
        if wait := explain_hold(view, replica):
            return wait
        is_awaited = replica.get_preparation(PreparationKind.PROMOTION) or not has_target
        observation = view.get_live_observation(replica)
        if is_awaited and observation and not observation.error and not view.get_evidence(replica):
            return Wait(AwaitingConfirmation((replica.name,)))
    return None


def _wait_for_sessions(
    view: ClusterView, instance: InstanceRecord | None, kind: PreparationKind
) -> Decision | None:
    """A migration or a backup can have run for hours, so only an operator ends it, never a timeout."""
    decision = plan_preparation(view, instance, kind) if instance else None
    if not isinstance(decision, EndClientWait) or decision.preparation is None:
        return decision
    record = view.record
    if is_wait_skipped(view, decision.preparation) or not record.spec.drain_timeout:
        return decision
    reason = SwitchoverBlocked(record.name, decision.instance, decision.blocker, record.spec.drain_timeout)
    # The planner would start the switchover of a replacement or a move again at once.
    is_move = record.pending_rebalance or record.has_primary_drain
    is_repeated = (view.primary and view.primary.replacement_cause) or (
        is_move and record.switchover and record.switchover.is_automatic
    )
    return Blocked(reason) if is_repeated else AbortSwitchover(reason.describe())


def plan_gated_switchover(
    view: ClusterView, primary: InstanceRecord, target_name: str, gated_at: float
) -> Decisions:
    target = view.record.instances[target_name]
    if not target.is_caught_up or view.get_live_observation(target) is None:
        yield AbortSwitchover(f"the target {target_name} has failed")
    if not may_promote(target) or target.rows.suspicions:
        yield PostponeSwitchover(f"the rows of {target_name} may differ from the primary's")
    yield _plan_handover(view, primary, target)
    timeout = TIMEOUTS.slow_disk_switchover if _has_slow_primary(view) else TIMEOUTS.switchover
    if view.now >= gated_at + timeout:
        yield AbortSwitchover(f"it did not finish within {timeout:g} s of closing the gate")
    yield Timer(gated_at + timeout)


def _has_slow_primary(view: ClusterView) -> bool:
    return view.primary_observation is not None and view.primary_observation.is_disk_slow


def defer_spare_admissions(view: ClusterView, decisions: Decisions) -> Decisions:
    """Admit the former primary after the gate opens, unless the quorum needs it.

    An admission is a new version of the primary, and no replica attaches until that is confirmed.
    """
    deadline, primary = view.record.promoted_at + ADMISSION_DELAY, view.primary_observation
    is_stalled = view.record.promoted_at <= view.now < deadline and primary and not primary.is_gate_open
    for decision in decisions:
        if is_stalled and isinstance(decision, StartAcking | AllowReplica) and view.has_ack_quorum():
            name = decision.member.instance if isinstance(decision, StartAcking) else decision.instance
            if view.record.instances[name].configuration.role == ReplicaRole(serving=True):
                yield Timer(deadline)
                continue
        yield decision


def _plan_refused_demotion(view: ClusterView, primary: InstanceRecord) -> Decision | None:
    """A long write can begin after the preparation. The agent then leaves the primary writable."""
    observation, preparation = view.get_current_observation(primary), primary.configuration.preparation
    if observation is None or observation.preparation_blocker is None or preparation is None:
        return None
    if preparation.is_forced:
        return None
    cause = f"{primary.name} cannot become read-only because of {observation.preparation_blocker}"
    is_overdue = view.now >= preparation.started_at + view.record.spec.drain_timeout
    return AbortSwitchover(cause) if is_overdue else PostponeSwitchover(cause)


def _plan_handover(view: ClusterView, primary: InstanceRecord, target: InstanceRecord) -> Decision:
    role, primary_evidence, evidence = (
        view.record.primary_role,
        view.get_evidence(primary),
        view.get_evidence(target),
    )
    if role and role.write_mode is not WriteMode.READ_ONLY:
        return PostponeSwitchover("an earlier version has begun it")
    if primary_evidence is None and (decision := _plan_refused_demotion(view, primary)):
        return decision
    if role is None or primary_evidence is None or evidence is None or target.member is None:
        return Wait(AwaitingConfirmation((primary.name, target.name)))
    if primary_evidence.held_set | evidence.held_set <= evidence.applied_set:
        return Promote(target.member, evidence.held_set, has_table_scan=view.has_table_scan(target.name))
    return Wait(CatchingUp((target.name,)))
