"""Rules 9 and 13: fence the members, hold the election, and promote once the old lease has expired."""

from msgspec.structs import replace

from ackctl.protocol import eligibility
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.log.readers import has_final_log
from ackctl.protocol.observation import Exposure
from ackctl.protocol.planner.candidates import lacks_cross_zone_replicas
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.planner.election import elect_primary
from ackctl.protocol.planner.failure_detection import has_stuck_backlog, is_unconfigurable
from ackctl.protocol.planner.rejoin import choose_primary_fence, plan_primary_recovery
from ackctl.protocol.reasons import (
    AwaitingApply,
    AwaitingConfirmation,
    AwaitingLeaseExpiry,
    Wait,
)
from ackctl.protocol.record import Failover, InstanceRecord
from ackctl.protocol.steps import (
    AbortFailover,
    CancelReplacement,
    FenceInstance,
    MarkExposed,
    PreemptHold,
    Promote,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView


def plan_failover(view: ClusterView, primary: InstanceRecord, failover: Failover) -> Decisions:
    observation = view.primary_observation
    is_primary_healthy = observation is not None and not (
        observation.is_log_failed
        or primary.is_defective
        or has_stuck_backlog(view, observation)
        or is_unconfigurable(view, primary)
    )
    if is_primary_healthy and not (failover.is_ordered or failover.target):
        yield AbortFailover(primary.name, "the same incarnation is healthy again")
    is_needed = is_primary_healthy and not lacks_cross_zone_replicas(view, primary)
    if is_needed and view.replicas and all(lacks_cross_zone_replicas(view, item) for item in view.replicas):
        yield AbortFailover(primary.name, "no replica would have ack_floor replicas in other zones")
    # An unreachable primary keeps its role, so that it is undisturbed if it returns in time.
    if observation and primary.configuration.role != FENCED_ROLE:
        yield choose_primary_fence(view, observation)
    # The replicas receive until a reachable primary stops, or its last commits would make it errant.
    if observation and not view.get_evidence(primary) and view.now < failover.started_at + TIMEOUTS.fence:
        yield Wait(AwaitingConfirmation((primary.name,)), failover.started_at + TIMEOUTS.fence)
        return
    for replica in view.replicas:
        if replica.configuration.role != FENCED_ROLE:
            yield FenceInstance(replica.name)
    for timeout in (TIMEOUTS.fence, TIMEOUTS.failover, TIMEOUTS.host_return):
        if view.now < failover.started_at + timeout:
            yield Timer(failover.started_at + timeout)
    # The gap that only the failed primary's log had is no defect under another primary.
    for replica in view.replicas:
        if eligibility.needs_other_primary(replica) and view.get_fenced_evidence(replica):
            yield CancelReplacement(replica.name)
    decision = elect_primary(view, primary, failover)
    if isinstance(decision, Wait) and isinstance(reason := decision.reason, AwaitingApply):
        candidate = view.record.instances[reason.instance]
        if candidate.configuration.is_hold_strict:
            yield PreemptHold(candidate.name)
    yield from plan_primary_recovery(view, primary, decision)
    is_overdue = view.now >= failover.started_at + TIMEOUTS.failover
    if is_primary_healthy and is_overdue and not isinstance(decision, Promote):
        yield AbortFailover(primary.name, "no replica could be promoted in time")
    if isinstance(decision, Promote) and view.may_primary_hold_lease():
        decision = Wait(AwaitingLeaseExpiry(primary.name))
    elif (
        isinstance(decision, Promote)
        and view.may_primary_shut_down_unobserved()
        and not view.record.durability.is_exposed
    ):
        cause = "it has no shutdown guard, and no agent confirms its fence or exit"
        yield MarkExposed(primary.name, Exposure(primary.configuration.version, cause))
        return
    elif isinstance(decision, Promote) and primary.member == view.record.primary:
        decision = replace(decision, may_primary_serve=view.may_primary_serve())
    if isinstance(decision, Promote):
        decision = replace(
            decision,
            has_final_log=has_final_log(view, decision.held_set),
            has_table_scan=view.has_table_scan(decision.member.instance),
        )
    yield decision
