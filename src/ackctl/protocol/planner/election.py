"""Rule 9: which fenced instance becomes the primary. `candidates.py` ranks those that are safe."""

from msgspec.structs import replace

from ackctl.protocol.eligibility import has_promotable_rows, may_promote
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.candidates import (
    choose_candidate,
    lacks_cross_zone_replicas,
    may_primary_replace_candidate,
)
from ackctl.protocol.reasons import (
    AwaitingApply,
    AwaitingConfirmation,
    AwaitingPrimaryLog,
    AwaitingPrimaryRestart,
    Blocked,
    CandidateCannotApply,
    FailoverUnsafe,
    Wait,
)
from ackctl.protocol.record import UNKNOWN_INCARNATION, Failover, InstanceRecord
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import (
    Promote,
    PromoteWithDataLoss,
    ResumePrimary,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView


def elect_primary(view: ClusterView, primary: InstanceRecord, failover: Failover) -> Promote | Wait | Blocked:
    """Return the promotion that the evidence permits, or what it waits for."""
    return _Election(view, primary, failover).decide()


def _can_work(instance: InstanceRecord, evidence: Observation) -> bool:
    return may_promote(instance) and not (evidence.is_applier_failed or evidence.is_log_failed)


class _Election:
    def __init__(self, view: ClusterView, primary: InstanceRecord, failover: Failover) -> None:
        self.view, self.primary, self.failover = view, primary, failover
        self.durability = view.record.durability
        self.fenced: dict[str, Observation] = {
            instance.name: evidence
            for instance in view.instances
            if (evidence := view.get_fenced_evidence(instance))
        }
        self.fenced_ackers = [
            replica
            for replica in view.replicas
            if replica.member in self.durability.ack_set and replica.name in self.fenced
        ]
        self.usable_replicas = [
            replica for replica in view.replicas if replica.has_data and not replica.is_defective
        ]

    def decide(self) -> Promote | Wait | Blocked:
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
        # A receiver that is connecting stops late. Any other wait would end the hold on the primary's tail.
        is_promotion_expected = isinstance(decision, Promote) or (
            decision is not None and isinstance(decision.reason, AwaitingApply)
        )
        if unconfirmed and not is_promotion_expected and not self._has_elapsed(TIMEOUTS.failover):
            return Wait(AwaitingConfirmation(unconfirmed))
        if decision:
            return decision
        reason = FailoverUnsafe(
            self.view.record.name,
            self._get_missing_instances(),
            self._get_discontinuous_instances(),
            tuple(replica.name for replica in self.view.replicas if not has_promotable_rows(replica)),
        )
        return Blocked(reason) if self._has_elapsed(TIMEOUTS.failover) else Wait(reason)

    def _has_elapsed(self, timeout: float) -> bool:
        return self.view.now >= self.failover.started_at + timeout

    def _is_working(self, instance: InstanceRecord) -> bool:
        return _can_work(instance, self.fenced[instance.name])

    def _get_required_set(self, instances: list[InstanceRecord]) -> GtidSet:
        required_set = self.durability.required_set
        for instance in instances:
            required_set |= self.view.get_valid_set(self.fenced[instance.name])
        return required_set

    def _get_holders(self, instances: list[InstanceRecord], required_set: GtidSet) -> list[InstanceRecord]:
        return [
            instance
            for instance in instances
            if instance.name in self.fenced
            and may_promote(instance)
            and not self.fenced[instance.name].is_log_failed
            and self._has_history(self.fenced[instance.name], required_set)
        ]

    def _has_history(self, evidence: Observation, required_set: GtidSet) -> bool:
        is_complete = self.failover.accepts_data_loss or not self.view.get_missing_set(evidence)
        return is_complete and required_set <= evidence.held_set

    def _get_primary_candidates(self, required_set: GtidSet) -> list[InstanceRecord]:
        """Return the primary's instance if it has restarted, holds `required_set` and can write."""
        has_restarted = self.primary.member != self.view.record.primary
        return self._get_holders([self.primary], required_set) if has_restarted else []

    def _find_acknowledged_bound(self) -> GtidSet | None:
        """Return a set that has every acknowledged write, or None without a quorum.

        Any quorum holds them all, and the least advanced one permits the most candidates.
        """
        ackers = sorted(self.fenced_ackers, key=lambda acker: len(self._get_required_set([acker])))
        for size in range(len(ackers) + 1):
            if not self.durability.is_quorum(acker.member for acker in ackers[:size]):
                continue
            if not self.durability.is_exposed:
                return self._get_required_set(ackers[:size])
            if self.primary.name in self.fenced:
                return self._get_required_set([*ackers, self.primary])
        return None

    def _plan_promotion(self) -> Promote | Wait | Blocked | None:
        if (required_set := self._find_acknowledged_bound()) is None:
            return None
        candidates = self._get_holders(self.usable_replicas, required_set)
        fenced_count = sum(replica.name in self.fenced for replica in self.usable_replicas)
        needs_primary = fenced_count - 1 < self.view.record.spec.ack_floor or all(
            lacks_cross_zone_replicas(self.view, candidate) for candidate in candidates
        )
        if not any(map(self._is_working, candidates)):
            candidates += self._get_primary_candidates(required_set)
            candidates += [
                replica
                for replica in filter(self.view.has_deposed_history, self.view.replicas)
                if has_promotable_rows(replica) and self._can_apply(replica, required_set)
            ]
        elif needs_primary and not self.failover.is_ordered:
            # The old primary may hold unacknowledged commits. As a replica it would then need a rebuild.
            if self._is_primary_expected():
                return Wait(AwaitingPrimaryRestart(self.primary.name))
            candidates += self._get_primary_candidates(required_set)
        if not candidates:
            return None
        member, evidence = self._choose_candidate(candidates)
        if self._await_apply(evidence) and may_primary_replace_candidate(self.view):
            member, evidence = self._choose_candidate(candidates + self._get_primary_candidates(required_set))
        is_proved = not (self.durability.is_exposed or self.failover.accepts_data_loss)
        unacknowledged_set = evidence.held_set - required_set if is_proved else EMPTY_GTID_SET
        return self._await_apply(evidence) or Promote(
            member, evidence.held_set, unacknowledged_set=unacknowledged_set
        )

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

    def _plan_resumption(self) -> Promote | Wait | Blocked | None:
        possible_holders = self.view.get_possible_holders()
        if any(replica.name not in self.fenced for replica in possible_holders):
            return None
        required_set = self._get_required_set(possible_holders)
        # An errant copy that never acked is not awaited, but it can prove that the primary's disk is old.
        for observation in filter(None, map(self.view.get_live_observation, self.view.replicas)):
            required_set |= self.view.get_valid_set(observation)
        candidates = self._get_primary_candidates(required_set)
        if not candidates:
            return None
        if self.primary.rows.unproved_since:
            required_set |= self._get_required_set([self.primary])
            candidates += filter(self._is_working, self._get_holders(self.usable_replicas, required_set))
        member, evidence = self._choose_candidate(candidates)
        step_type = ResumePrimary if member.instance == self.primary.name else Promote
        return self._await_apply(evidence) or step_type(member, evidence.held_set)

    def _plan_continued_promotion(self) -> Promote | Wait | Blocked | None:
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

    def _plan_lossy_promotion(self) -> Promote | Wait | Blocked | None:
        if not self.failover.accepts_data_loss:
            return None
        candidates = self._get_holders(self.usable_replicas, EMPTY_GTID_SET)
        candidates += self._get_primary_candidates(EMPTY_GTID_SET)
        defective = [replica for replica in self.view.replicas if not may_promote(replica)]
        required_set = self.durability.required_set
        if defective and not self._get_holders(candidates, required_set):
            if not self._has_elapsed(TIMEOUTS.failover):
                return None
            # An errant or outdated copy is the last one with the checkpoint, or the last one left.
            defective = [replica for replica in defective if replica.name in self.fenced]
            candidates = (
                [item for item in defective if self._can_apply(item, required_set)] or candidates or defective
            )
        if not candidates:
            return None
        observations = self.fenced
        if self._has_elapsed(TIMEOUTS.failover):
            observations = {name: item.omit_unreadable_backlog() for name, item in self.fenced.items()}
            candidates = [
                item for item in candidates if _can_work(item, observations[item.name])
            ] or candidates
        # Here a shorter wait would lose more.
        held_counts = {candidate.name: len(observations[candidate.name].held_set) for candidate in candidates}
        candidates = [item for item in candidates if held_counts[item.name] == max(held_counts.values())]
        member, evidence = self._choose_candidate(candidates, observations)
        return self._await_apply(evidence) or self._bound_loss(member, evidence.held_set)

    def _bound_loss(self, member: Member, held_set: GtidSet) -> PromoteWithDataLoss:
        """With a quorum the bound is complete. Otherwise the logs that nobody has read can add to it."""
        abandoned_set = self.fenced[member.instance].held_set - held_set
        step = PromoteWithDataLoss(member, held_set, abandoned_set=abandoned_set)
        if (bound := self._find_acknowledged_bound()) is not None:
            return replace(step, lost_set=bound - held_set)
        known_set = self._get_required_set([item for item in self.view.instances if item.name in self.fenced])
        return replace(step, missing_instances=self._get_missing_instances(), lost_set=known_set - held_set)

    def _can_apply(self, instance: InstanceRecord, required_set: GtidSet) -> bool:
        evidence = self.fenced[instance.name]
        is_failed = evidence.is_applier_failed or evidence.is_log_failed
        return not is_failed and self._has_history(evidence, required_set)

    def _choose_candidate(
        self, candidates: list[InstanceRecord], observations: dict[str, Observation] | None = None
    ) -> tuple[Member, Observation]:
        observations = observations or self.fenced
        targets = [
            item for item in candidates if item.name == self.failover.target and self._is_working(item)
        ]
        elapsed = self.view.now - self.failover.started_at
        evidence = observations[
            choose_candidate(self.view, targets or candidates, observations, elapsed).name
        ]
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
