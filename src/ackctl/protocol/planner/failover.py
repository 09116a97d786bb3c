"""Rule 9: detect a failed primary, fence the members, and promote one that holds every acknowledged write."""

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.candidates import choose_candidate, select_quorum
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer
from ackctl.protocol.planner.failure_detection import has_stuck_backlog
from ackctl.protocol.planner.rejoin import choose_primary_fence, plan_primary_recovery
from ackctl.protocol.reasons import (
    AwaitingApply,
    AwaitingConfirmation,
    AwaitingLeaseExpiry,
    AwaitingPrimaryLog,
    AwaitingPrimaryRestart,
    Blocked,
    CandidateCannotApply,
    FailoverUnsafe,
    Wait,
)
from ackctl.protocol.record import UNKNOWN_INCARNATION, Failover, InstanceRecord, Member, ReplacementCause
from ackctl.protocol.steps import (
    AbortFailover,
    CancelReplacement,
    FenceInstance,
    Promote,
    PromoteWithDataLoss,
    ResumePrimary,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView


def plan_failover(view: ClusterView, primary: InstanceRecord, failover: Failover) -> Decisions:
    observation = view.primary_observation
    is_primary_healthy = observation is not None and not (
        observation.is_log_failed or primary.is_defective or has_stuck_backlog(observation)
    )
    if is_primary_healthy and not failover.is_ordered:
        yield AbortFailover(primary.name, "the same incarnation is healthy again")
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
    decision = _Election(view, primary, failover).decide()
    yield from plan_primary_recovery(view, primary, decision)
    # The gap that only the failed primary's log had is no defect under another primary.
    for replica in view.replicas if isinstance(decision, Blocked) else ():
        if replica.detected_cause is ReplacementCause.LOG_PURGED and view.get_fenced_evidence(replica):
            yield CancelReplacement(replica.name)
    is_overdue = view.now >= failover.started_at + TIMEOUTS.failover
    if is_primary_healthy and is_overdue and not isinstance(decision, Promote):
        yield AbortFailover(primary.name, "no replica could be promoted in time")
    if isinstance(decision, Promote) and view.may_primary_hold_lease():
        decision = Wait(AwaitingLeaseExpiry(primary.name))
    elif isinstance(decision, Promote) and primary.member == view.record.primary:
        decision = replace(decision, may_primary_serve=view.may_primary_serve())
    yield decision


class _Election:
    """Chooses the member to promote from the evidence of the fenced instances."""

    def __init__(self, view: ClusterView, primary: InstanceRecord, failover: Failover) -> None:
        self.view, self.primary, self.failover = view, primary, failover
        self.durability = view.record.durability
        self.fenced: dict[str, Observation] = {
            instance.name: evidence
            for instance in view.instances
            if instance.configuration.role == FENCED_ROLE and (evidence := view.get_evidence(instance))
        }
        self.fenced_ackers = [
            replica
            for replica in view.replicas
            if replica.member in self.durability.ack_set and replica.name in self.fenced
        ]
        self.usable_replicas = [
            replica for replica in view.replicas if replica.has_data and not replica.is_defective
        ]

    def decide(self) -> Decision:
        unconfirmed = tuple(
            replica.name
            for replica in self.usable_replicas
            if replica.name not in self.fenced and self.view.get_live_observation(replica)
        )
        if unconfirmed and not self._has_elapsed(TIMEOUTS.fence):
            return Wait(AwaitingConfirmation(unconfirmed))
        decision = self._plan_promotion() or self._plan_resumption() or self._plan_continued_promotion()
        if decision is None or isinstance(decision, Blocked):
            decision = self._plan_lossy_promotion() or decision
        if decision:
            return decision
        reason = FailoverUnsafe(
            self.view.record.name, self._get_missing_instances(), self._get_discontinuous_instances()
        )
        return Blocked(reason) if self._has_elapsed(TIMEOUTS.failover) else Wait(reason)

    def _has_elapsed(self, timeout: float) -> bool:
        return self.view.now >= self.failover.started_at + timeout

    def _is_working(self, instance: InstanceRecord) -> bool:
        evidence = self.fenced[instance.name]
        return not (instance.is_defective or evidence.is_applier_failed or evidence.is_log_failed)

    def _get_required_set(self, instances: list[InstanceRecord]) -> GtidSet:
        required_set = self.durability.checkpoint
        for instance in instances:
            evidence = self.fenced[instance.name]
            required_set |= evidence.held_set - self.view.get_errant_set(evidence)
        return required_set

    def _get_holders(self, instances: list[InstanceRecord], required_set: GtidSet) -> list[InstanceRecord]:
        return [
            instance
            for instance in instances
            if instance.name in self.fenced
            and not instance.is_defective
            and not self.fenced[instance.name].is_log_failed
            and required_set <= self.fenced[instance.name].held_set
        ]

    def _get_primary_candidates(self, required_set: GtidSet) -> list[InstanceRecord]:
        """Return the primary's instance if it has restarted, holds `required_set` and can write."""
        has_restarted = self.primary.member != self.view.record.primary
        return self._get_holders([self.primary], required_set) if has_restarted else []

    def _plan_promotion(self) -> Decision | None:
        quorum_size = len(self.durability.ack_set) + 1 - self.durability.min_ack_count
        ackers = self.fenced_ackers
        if len(ackers) < quorum_size:
            return None
        ackers = select_quorum(self.view, ackers, self.fenced, quorum_size)
        if self.durability.is_exposed and self.primary.name not in self.fenced:
            return None
        sources = [*self.fenced_ackers, self.primary] if self.durability.is_exposed else ackers
        required_set = self._get_required_set(sources)
        candidates = self._get_holders(self.usable_replicas, required_set)
        fenced_count = sum(replica.name in self.fenced for replica in self.usable_replicas)
        if not any(map(self._is_working, candidates)):
            candidates += self._get_primary_candidates(required_set)
        elif fenced_count - 1 < self.view.record.spec.ack_floor and not self.failover.is_ordered:
            # The old primary may hold unacknowledged commits. As a replica it would then need a rebuild.
            if self._is_primary_expected():
                return Wait(AwaitingPrimaryRestart(self.primary.name))
            candidates += self._get_primary_candidates(required_set)
        if not candidates:
            return None
        member, evidence = self._choose_candidate(candidates)
        return self._await_apply(evidence) or Promote(member, evidence.held_set)

    def _is_primary_expected(self) -> bool:
        if self.primary.name in self.fenced or self.primary.is_defective or self.view.primary_observation:
            return False
        observation = self.view.observations.get(self.primary.name)
        is_restarted = observation and observation.state is InstanceState.RUNNING and not observation.error
        return (
            bool(is_restarted)
            or self.view.is_starting(self.primary)
            or bool(observation and observation.is_recovery_deferred and not observation.error)
            or not self._has_elapsed(TIMEOUTS.host_return)
        )

    def _plan_resumption(self) -> Decision | None:
        possible_holders = self.view.get_possible_holders()
        if any(replica.name not in self.fenced for replica in possible_holders):
            return None
        required_set = self._get_required_set(possible_holders)
        # An errant copy that never acked is not awaited, but it can prove that the primary's disk is old.
        for observation in filter(None, map(self.view.get_live_observation, self.view.replicas)):
            required_set |= observation.held_set - self.view.get_errant_set(observation)
        candidates = self._get_primary_candidates(required_set)
        if not candidates:
            return None
        member, evidence = self._choose_candidate(candidates)
        return self._await_apply(evidence) or ResumePrimary(member, evidence.held_set)

    def _plan_continued_promotion(self) -> Decision | None:
        """Count restarted ackers whose logs are continuous, once the primary's own log is not expected."""
        ackers = self.view.find_continued_quorum()
        if not ackers or self.durability.is_exposed:
            return None
        required_set = self._get_required_set(ackers)
        candidates = self._get_holders(self.usable_replicas, required_set)
        candidates = candidates or self._get_primary_candidates(required_set)
        if not candidates:
            return None
        if self._is_primary_expected() and not self.failover.is_ordered:
            return Wait(AwaitingPrimaryLog(self.primary.name))
        member, evidence = self._choose_candidate(candidates)
        return self._await_apply(evidence) or Promote(member, evidence.held_set)

    def _plan_lossy_promotion(self) -> Decision | None:
        if not self.failover.accepts_data_loss:
            return None
        candidates = self._get_holders(self.usable_replicas, EMPTY_GTID_SET)
        candidates += self._get_primary_candidates(EMPTY_GTID_SET)
        defective = [replica for replica in self.view.replicas if replica.is_defective]
        if defective and not self._get_holders(candidates, self.durability.checkpoint):
            if not self._has_elapsed(TIMEOUTS.failover):
                return None
            # An errant or outdated copy is the last one with the checkpoint, or the last one left.
            defective = [replica for replica in defective if replica.name in self.fenced]
            candidates = list(filter(self._can_apply_checkpoint, defective)) or candidates or defective
        if not candidates:
            return None
        if self._has_elapsed(TIMEOUTS.failover):
            candidates = list(filter(self._is_working, candidates)) or candidates
        # Here a shorter wait would lose more.
        held_counts = {candidate.name: len(self.fenced[candidate.name].held_set) for candidate in candidates}
        candidates = [item for item in candidates if held_counts[item.name] == max(held_counts.values())]
        member, evidence = self._choose_candidate(candidates)
        lost_set = self._get_required_set(self.fenced_ackers) - evidence.held_set
        step = PromoteWithDataLoss(
            member, evidence.held_set, missing_instances=self._get_missing_instances(), lost_set=lost_set
        )
        return self._await_apply(evidence) or step

    def _can_apply_checkpoint(self, instance: InstanceRecord) -> bool:
        evidence = self.fenced[instance.name]
        is_failed = evidence.is_applier_failed or evidence.is_log_failed
        return not is_failed and self.durability.checkpoint <= evidence.held_set

    def _choose_candidate(self, candidates: list[InstanceRecord]) -> tuple[Member, Observation]:
        elapsed = self.view.now - self.failover.started_at
        evidence = self.fenced[choose_candidate(self.view, candidates, self.fenced, elapsed).name]
        return Member(evidence.instance, str(evidence.incarnation)), evidence

    def _await_apply(self, evidence: Observation) -> Wait | Blocked | None:
        backlog = evidence.held_set - evidence.applied_set
        if backlog and evidence.is_applier_failed and self._has_elapsed(TIMEOUTS.failover):
            return Blocked(CandidateCannotApply(self.view.record.name, evidence.instance, len(backlog)))
        return Wait(AwaitingApply(evidence.instance, len(backlog))) if backlog else None

    def _get_discontinuous_instances(self) -> tuple[str, ...]:
        members = self.view.get_unaccounted_members()
        names = {member.instance for member in members if member.incarnation != UNKNOWN_INCARNATION}
        return tuple(sorted(names & self.fenced.keys()))

    def _get_missing_instances(self) -> tuple[str, ...]:
        missing = {member.instance for member in self.view.get_unaccounted_members()}
        holders = (*self.usable_replicas, *filter(self.view.may_clone_exceed_donor, self.view.replicas))
        missing |= {replica.name for replica in holders if replica.name not in self.fenced}
        missing |= {name for name, evidence in self.fenced.items() if evidence.is_log_failed}
        return (self.primary.name, *sorted(missing - {self.primary.name}))
