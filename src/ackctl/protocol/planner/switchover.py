"""Rule 11: move the primary role without losing a transaction."""

from ackctl.protocol.configuration import WriteMode
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer, check_lag
from ackctl.protocol.planner.settings import find_differences
from ackctl.protocol.reasons import AwaitingConfirmation, CatchingUp, NoSwitchoverTarget, SettingsDiffer, Wait
from ackctl.protocol.record import InstanceRecord, Switchover
from ackctl.protocol.steps import AbortSwitchover, GateWrites, MakePrimaryReadOnly, Promote
from ackctl.protocol.view import ClusterView

TARGET_LAG = 0.1
TARGET_LAG_GROWTH = 0.05
"""The accepted lag starts at `TARGET_LAG` seconds and grows by this much a second, to `max_replica_lag`."""
TARGET_TIMEOUT = 30.0
GATE_TIMEOUT = 5.0
"""Seconds after which a switchover is rolled back: without a target, and with the gate closed."""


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
        if count_ackers(replica) >= view.record.ack_count and not find_differences(view, replica)
    ]


def plan_switchover_preparation(view: ClusterView, switchover: Switchover) -> Decisions:
    """Close the gate once a target has nearly no lag. Writes and all other operations go on until then."""
    targets = [
        replica
        for replica in get_switchover_targets(view)
        if replica.name == switchover.target or (switchover.target is None and not replica.replacement_cause)
    ]
    if not targets:
        deadline = switchover.requested_at + TARGET_TIMEOUT
        is_overdue = view.now >= deadline
        for replica in view.replicas:
            if switchover.target in (None, replica.name) and (differences := find_differences(view, replica)):
                reason = SettingsDiffer(replica.name, differences)
                yield AbortSwitchover(reason.describe()) if is_overdue else Wait(reason, deadline)
        yield AbortSwitchover("no target is ready") if is_overdue else Wait(NoSwitchoverTarget(), deadline)
        return
    elapsed = max(0.0, view.now - switchover.requested_at)
    max_lag = min(view.record.spec.max_replica_lag, TARGET_LAG + TARGET_LAG_GROWTH * elapsed)
    if decision := check_lag(view, targets, 1, max_lag):
        yield decision
    elif barrier := view.get_barrier():
        donors = view.get_donor_names()
        current_targets = [replica for replica in targets if view.has_applied(replica, barrier)]
        yield GateWrites(min(current_targets, key=lambda replica: replica.name in donors).name)


def plan_gated_switchover(
    view: ClusterView, primary: InstanceRecord, target_name: str, gated_at: float
) -> Decisions:
    target = view.record.instances[target_name]
    if not target.is_caught_up or view.get_live_observation(target) is None:
        yield AbortSwitchover(f"the target {target_name} has failed")
    yield _plan_handover(view, primary, target)
    if view.now >= gated_at + GATE_TIMEOUT:
        yield AbortSwitchover(f"it did not finish within {GATE_TIMEOUT:g} s of closing the gate")
    yield Timer(gated_at + GATE_TIMEOUT)


def _plan_handover(view: ClusterView, primary: InstanceRecord, target: InstanceRecord) -> Decision:
    role, primary_evidence, evidence = (
        view.record.primary_role,
        view.get_evidence(primary),
        view.get_evidence(target),
    )
    if role is None or primary_evidence is None or evidence is None or target.member is None:
        return Wait(AwaitingConfirmation((primary.name, target.name)))
    if role.write_mode is WriteMode.GATED:
        barrier = view.get_barrier()
        if barrier is not None and view.has_barrier_passed() and view.has_applied(target, barrier):
            return MakePrimaryReadOnly()
    elif primary_evidence.held_set | evidence.held_set <= evidence.applied_set:
        return Promote(target.member, evidence.held_set)
    return Wait(CatchingUp((target.name,)))
