"""Rules 4 to 7 and 12: who acks, and how many acks a commit needs."""

from ackctl.protocol.configuration import ReplicaRole, WriteMode
from ackctl.protocol.instance.health import ACK_RETRY_DELAYS
from ackctl.protocol.planner.completion import awaits_repair
from ackctl.protocol.planner.decisions import Decisions, Timer, check_lag
from ackctl.protocol.planner.lag import check_raise_lag
from ackctl.protocol.planner.standby import choose_lowered_ack_count
from ackctl.protocol.reasons import (
    AckerTooSlow,
    AckRetryDelayed,
    AwaitingBarrier,
    AwaitingConfirmation,
    AwaitingFloor,
    Blocked,
    TooFewCrossZoneReplicas,
    Wait,
)
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import (
    ClearAckFailures,
    DegradeAckCount,
    EnableWrites,
    LowerAckCount,
    PassBarrier,
    PreemptHold,
    RaiseAckCount,
    RequestBarrier,
    RestoreAckCount,
    StartAcking,
    StopAcking,
    WithdrawRaise,
)
from ackctl.protocol.steps.zones import StandBy
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.verification_reasons import PrimaryUnproved
from ackctl.protocol.view import ClusterView

ACKER_LOGIN_TIMEOUT = 7.0
"""Seconds for which an acker's login can delay a raise to `ack_floor`. A login takes about 15 round trips."""


def plan_barrier(view: ClusterView, primary: InstanceRecord) -> Decisions:
    if view.has_barrier_passed() or (barrier := view.get_barrier()) is None:
        return
    holder_count = sum(
        view.is_acker(replica) and view.has_received(replica, barrier) for replica in view.replicas
    )
    if holder_count >= view.record.ack_count:
        yield PassBarrier(primary.configuration.version, barrier)


def find_raise_withdrawal(view: ClusterView) -> WithdrawRaise | None:
    """Return the step that undoes a raise of K whose ackers have failed before its delivery.

    The raise would close the gate. A controller that has crashed after storing it leaves such a record.
    """
    record, primary, observation = view.record, view.primary, view.primary_observation
    if not (primary and observation and observation.ack_count and record.primary_role):
        return None
    min_ack_count = max(record.spec.ack_floor, record.durability.min_ack_count)
    is_withdrawn = (
        record.primary_role.write_mode is WriteMode.WRITABLE
        and observation.accepted_version < primary.configuration.version
        and min_ack_count <= observation.ack_count < record.ack_count
        and observation.connected_acker_count < record.ack_count
    )
    return WithdrawRaise(observation.ack_count) if is_withdrawn else None


def plan_ackers(view: ClusterView) -> Decisions:
    record = view.record
    joining_replicas = [
        replica
        for replica in view.get_attachable_replicas()
        if not view.is_acker(replica)
        and view.is_ack_eligible(replica)
        and (observation := view.get_live_observation(replica))
        and not observation.is_log_failed
    ]
    # Right after a promotion the replicas have nearly no lag, so all ack at once and none counts as lost.
    rejoin_deadline = record.promoted_at + TIMEOUTS.failure_grace_period
    is_rejoining = view.now < rejoin_deadline
    if is_rejoining:
        yield Timer(rejoin_deadline)
    new_replicas = [item for item in joining_replicas if item.member not in record.durability.retiring]
    acker_count = view.working_acker_count + (len(new_replicas) if is_rejoining else 0)
    if _needs_degradation(view, acker_count):
        yield from _plan_degradation(view, acker_count)
        joining_replicas = new_replicas  # A readmission would undo the denial that the degradation awaits.

    # Without a quorum no barrier commits, so a replica cannot catch up first; nor can it delay any write.
    is_urgent = is_rejoining or not view.has_ack_quorum()
    for replica in sorted(joining_replicas, key=lambda item: item.defect is not None):
        is_current = replica.is_caught_up and view.is_healthy(replica)
        if replica.member is None or view.get_evidence(replica) is None or not replica.is_durable:
            continue
        # Clock skew can prolong the period for rejoining, so it exempts no failed acker from its delay.
        # A restarted or new replica can be far behind, whatever the time of the promotion.
        may_lag = replica.needs_settings_check and record.established_ack_count > 0
        if is_urgent and not ((replica.ack_failure_count or may_lag) and view.has_ack_quorum()):
            yield StartAcking(replica.member)
        elif is_current and _is_late(view, replica):
            yield Wait(AckerTooSlow(replica.name, replica.placement.host))
        elif is_current:
            yield _delay_ack_retry(view, replica) or StartAcking(replica.member)

    has_eligible_quorum = len(view.get_ready_ackers()) >= record.ack_count
    for replica in view.replicas:
        if not view.is_acker(replica):
            continue
        if replica.ack_failure_count and _has_confirmed_acks(view, replica):
            yield ClearAckFailures(replica.name)
        # An acker that has yet to connect does not count, or two failed ones would displace each other.
        if view.has_acker_failed(replica) and view.count_available_ackers() >= record.ack_count:
            if is_urgent or not _is_held_without_source(view, replica):
                yield _stop_failed_acker(view, replica)
        elif (
            not view.is_ack_eligible(replica)
            and has_eligible_quorum
            and (replica.defect or not record.is_paused)
        ):
            # These become spares by a lower `ack_count`, which the primary must have first.
            is_spare = replica.rows.difference is not None or replica.name in view.standby_names
            is_confirmed = not is_spare or view.get_evidence(view.primary) is not None
            if is_confirmed and _has_quorum_without(view, replica):
                yield from _stop_ineligible_acker(view, replica)
            elif view.primary:
                yield Wait(AwaitingConfirmation((view.primary.name,)))
        elif not is_urgent and view.has_lost_applier(replica) and _has_quorum_without(view, replica):
            # A removal can wait for this acker to apply a barrier, also the one that frees a host for it.
            yield StopAcking(replica.name, "its applier makes no progress")


def _stop_ineligible_acker(view: ClusterView, replica: InstanceRecord) -> Decisions:
    cause = f"it is {replica.defect_kind}" if replica.defect else "it is in the primary's zone"
    if replica.defect or replica.name not in view.standby_names:
        yield StopAcking(replica.name, cause)
    elif not replica.configuration.is_held:  # A change of source would start its applier.
        yield StandBy(replica.name, cause)


def _has_quorum_without(view: ClusterView, replica: InstanceRecord) -> bool:
    return view.count_connected_ackers(excluded=replica) >= view.record.ack_count


def _is_held_without_source(view: ClusterView, replica: InstanceRecord) -> bool:
    """Once detached, it would not catch up during its hold. A failover can still fence it by its agent."""
    evidence = view.get_evidence(replica)
    return replica.configuration.is_held and evidence is not None and not evidence.is_source_connected


def _is_late(view: ClusterView, replica: InstanceRecord) -> bool:
    return view.primary_observation is not None and replica.name in view.primary_observation.late_replicas


def _delay_ack_retry(view: ClusterView, replica: InstanceRecord) -> Wait | None:
    if replica.ack_failed_at is None:
        return None
    failure_count = replica.ack_failure_count
    delay = ACK_RETRY_DELAYS[failure_count - 1]
    reason = AckRetryDelayed(replica.name, replica.placement.host, failure_count, delay)
    retry_at = replica.ack_failed_at + delay
    return Wait(reason, retry_at) if delay and view.now < retry_at else None


def _has_confirmed_acks(view: ClusterView, replica: InstanceRecord) -> bool:
    """The primary reports only how many ackers it counts, so it must count each one that is connected."""
    primary = view.primary_observation
    return (
        primary is not None
        and _is_connected_as_acker(view, replica)
        and primary.connected_acker_count >= sum(_is_connected_as_acker(view, item) for item in view.replicas)
    )


def _is_connected_as_acker(view: ClusterView, replica: InstanceRecord) -> bool:
    role, evidence = replica.configuration.role, view.get_evidence(replica)
    return isinstance(role, ReplicaRole) and role.acking and bool(evidence and evidence.is_source_connected)


def _stop_failed_acker(view: ClusterView, replica: InstanceRecord) -> StopAcking:
    cause = "it does not ack in time" if replica.name in view.late_acker_names else "it has failed"
    return StopAcking(replica.name, view.get_health(replica).describe() or cause, has_failed=True)


def _needs_degradation(view: ClusterView, acker_count: int) -> bool:
    """A lower K needs more ackers for a failover, so K falls only if that ends a reported outage.

    The last report of a primary that has stopped answering shows an open gate, and so lowers nothing.
    """
    record, primary = view.record, view.primary_observation
    is_outage = primary is not None and not primary.is_gate_open and record.established_ack_count > 0
    return is_outage and record.spec.ack_floor <= acker_count < record.ack_count


def _plan_degradation(view: ClusterView, acker_count: int) -> Decisions:
    """Deny the failed ackers first. A failover then needs none of them, whether or not K has fallen."""
    for replica in view.replicas:
        if view.is_acker(replica) and view.has_acker_failed(replica):
            yield _stop_failed_acker(view, replica)
    if not view.record.durability.retiring or view.get_evidence(view.primary):
        yield DegradeAckCount(acker_count)


def _list_login_deadlines(view: ClusterView, ackers: list[InstanceRecord]) -> list[float]:
    """A start time from a clock that was ahead gives no deadline."""
    return [
        started_at + ACKER_LOGIN_TIMEOUT
        for acker in ackers
        if (started_at := acker.acking_started_at) is not None
        and started_at <= view.now < started_at + ACKER_LOGIN_TIMEOUT
    ]


def plan_ack_count(view: ClusterView, primary: InstanceRecord) -> Decisions:
    record, spec = view.record, view.record.spec
    is_degrading = record.durability.retiring and _needs_degradation(view, view.working_acker_count)
    if spec.ack_count < record.ack_count and not (record.is_paused or is_degrading):
        lowered_count = choose_lowered_ack_count(view)
        is_lower = lowered_count < record.ack_count
        yield LowerAckCount(lowered_count) if is_lower else Wait(AwaitingBarrier(record.ack_count))
    ready_ackers = view.get_ready_ackers()
    late_ackers = [replica for replica in ready_ackers if _is_late(view, replica)]
    if late_ackers and max(record.ack_count, len(ready_ackers) - len(late_ackers)) < spec.ack_count:
        yield Wait(AckerTooSlow(late_ackers[0].name, late_ackers[0].placement.host))
        return
    # A K above the primary's count closes the gate. Reaching `ack_floor` awaits only a recent login.
    usable_count = view.count_connected_ackers()
    if record.ack_count < spec.ack_floor and usable_count < len(ready_ackers):
        deadlines = _list_login_deadlines(view, ready_ackers)
        usable_count = max(usable_count, len(ready_ackers) - len(deadlines))
        yield from map(Timer, deadlines)
    restored_count = min(record.established_ack_count, spec.ack_count, usable_count)
    if restored_count > record.ack_count:
        yield check_lag(view, ready_ackers, restored_count, spec.max_replica_lag) or RestoreAckCount(
            restored_count
        )
    if max(record.ack_count, usable_count) < min(spec.ack_count, len(ready_ackers)):
        yield Wait(AwaitingConfirmation((primary.name,)))

    retained = view.get_retained_instances()
    replicas = [instance for instance in retained if instance is not primary]
    if len(retained) <= spec.replicas or record.is_paused:
        return
    eligible_count = sum(view.is_ack_eligible(item) or item.name in view.standby_names for item in replicas)
    # Each rise of K lets another standby ack.
    raised_count = min(spec.ack_count, len(ready_ackers)) if view.standby_names else spec.ack_count
    # A switchover changes which zones may ack, but it needs a quorum under the current primary.
    has_eligible_replica = any(
        view.is_ack_eligible(replica) and not replica.needs_repair for replica in view.replicas
    )
    is_switchover_pending = primary.replacement_cause and view.has_ack_quorum() and has_eligible_replica
    if eligible_count < spec.ack_count and not is_switchover_pending:
        yield Blocked(TooFewCrossZoneReplicas(spec.ack_count, eligible_count, primary.placement.zone))
    elif record.ack_count < raised_count <= usable_count and all(
        view.is_ready(replica) or awaits_repair(view, replica) for replica in replicas
    ):
        # A barrier from before the declaration says nothing about a replica that was cut off in between.
        is_barrier_current = record.barrier_generation == record.generation
        step = RaiseAckCount(raised_count) if is_barrier_current else RequestBarrier()
        yield check_raise_lag(view, replicas, raised_count) or step


def _plan_hold_preemption(view: ClusterView, primary: InstanceRecord) -> Decisions:
    """A held replica whose applier runs gets `lock_preemption` seconds to reach the read-only `primary`."""
    record, evidence = view.record, view.get_evidence(primary)
    replicas = [item for item in view.get_attachable_replicas() if view.is_ack_eligible(item)]
    unheld_count = sum(view.is_healthy(item) and not item.configuration.is_held for item in replicas)
    if evidence is None or unheld_count >= record.ack_count:
        return
    deadline = record.promoted_at + TIMEOUTS.lock_preemption
    for replica in replicas:
        if replica.configuration.is_held and not view.has_applied(replica, evidence.held_set):
            yield Timer(deadline) if view.now < deadline else PreemptHold(replica.name)


def plan_write_enablement(view: ClusterView, primary: InstanceRecord) -> Decisions:
    """Rules 12 and 20, for a primary that is read-only outside a switchover."""
    record, caught_up_count = view.record, view.count_synchronized_replicas()
    if primary.rows.unproved_since:
        has_witness = any(not replica.rows.difference for replica in view.get_attachable_replicas())
        can_be_proved = has_witness and not record.verification_error
        yield from _plan_hold_preemption(view, primary)
        yield (Wait if can_be_proved else Blocked)(PrimaryUnproved(record.name, primary.name))
        return
    if record.ack_count == record.durability.min_ack_count or caught_up_count >= record.ack_count:
        yield EnableWrites(record.ack_count)
    yield from _plan_hold_preemption(view, primary)
    yield Wait(AwaitingFloor(primary.name, record.ack_count, caught_up_count))
