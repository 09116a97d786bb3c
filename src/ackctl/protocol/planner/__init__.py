"""The pure planner, which the reconciler, `ackctl plan` and the model checker share.

Each operation is a generator of decisions. The first step in the order of `_iterate_decisions` is taken, and
no generator resumes after it. One operation that waits therefore does not hold back the others.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from ackctl.protocol.configuration import Bootstrap, PrimaryRole, WriteMode
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner import (
    acks,
    cloning,
    decommission,
    failover,
    failure_detection,
    lag,
    preparation,
    removal,
    replication,
    restart,
    settings,
    sizing,
    switchover,
    tracking,
    unsynced,
    window,
)
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.reasons import (
    AwaitingBackup,
    AwaitingBarrier,
    AwaitingConfirmation,
    AwaitingHosts,
    Blocked,
    CatchingUp,
    Converged,
    GateClosed,
    InstanceUnhealthy,
    Paused,
    PlannerFailed,
    Provisioning,
    Reason,
    Recovering,
    Wait,
)
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.recovery.modes import find_awaited_hosts, find_unmanaged_reason
from ackctl.protocol.resources import Resources
from ackctl.protocol.safety.guard import StepSequence, UnsafeTransitionError
from ackctl.protocol.steps import CompleteResize, DeleteInstance, DiscardInstance, MarkExposed, Promote, Step
from ackctl.protocol.view import ClusterView

__all__ = ["Blocked", "Progress", "Step", "Wait", "advance_record", "plan_next_step"]

MAX_STEPS_PER_ADVANCE = 1000


class Refusal(Struct, frozen=True):
    step: Step
    error: UnsafeTransitionError

    @property
    def reason(self) -> PlannerFailed:
        return PlannerFailed(self.step.describe(), str(self.error))


class Progress(Struct, frozen=True):
    record: ClusterRecord
    steps: tuple[Step, ...]
    outcome: Wait | Blocked
    transition: StepSequence
    refusals: tuple[Refusal, ...]
    """Each is a defect of the planner or of the guard."""


def advance_record(
    record: ClusterRecord, observations: Mapping[str, Observation], now: float, resources: Resources
) -> Progress:
    """Plan, guard and apply steps until the planner needs new evidence.

    The steps can share one compare-and-swap, because no observation confirms a version before it is stored.
    A step that the guard refuses is skipped, so that it cannot hold up a failover.
    """
    steps: list[Step] = []
    refusals: list[Refusal] = []
    transition = StepSequence(record, observations)
    while isinstance(decision := plan_next_step(record, observations, now, resources, refusals), Step):
        successor = decision.apply(record, now)
        try:
            transition.add_step(successor)
        except UnsafeTransitionError as error:
            if isinstance(decision, MarkExposed):
                raise  # The guard would accept a failover without the primary's log.
            refusals.append(Refusal(decision, error))
        else:
            record = successor
            steps.append(decision)
        if len(steps) + len(refusals) > MAX_STEPS_PER_ADVANCE:
            raise UnsafeTransitionError(
                f"{record.name}: the planner repeats {[step.kind for step in steps[-6:]]}"
            )
    return Progress(record, tuple(steps), decision, transition, tuple(refusals))


def plan_next_step(
    record: ClusterRecord,
    observations: Mapping[str, Observation],
    now: float,
    resources: Resources,
    refusals: Sequence[Refusal] = (),
) -> Step | Wait | Blocked:
    """`observations` maps instance names to their latest reports, and omits unreachable instances."""
    outcome: Wait | Blocked | None = Blocked(refusals[0].reason) if refusals else None
    deadlines = []
    view = ClusterView(record, observations, now)
    for decision in _iterate_decisions(view, resources):
        if isinstance(decision, Step):
            is_held = isinstance(decision, DeleteInstance) and isinstance(outcome, Blocked)
            if not is_held and all(refusal.step != decision for refusal in refusals):
                return decision
            continue
        if decision.until is not None:
            deadlines.append(decision.until)
        if not isinstance(decision, Timer) and (outcome is None or isinstance(decision, Blocked)):
            outcome = outcome if isinstance(outcome, Blocked) else decision
    if outcome is None and record.completed_generation < record.generation:
        return CompleteResize(record.generation)
    outcome = outcome or lag.explain_lag(view) or Wait(Converged())
    return type(outcome)(_get_root_reason(view, outcome.reason), min(deadlines, default=None))


def _get_root_reason(view: ClusterView, reason: Reason) -> Reason:
    """A primary whose allow list a backup blocks confirms no version, and so passes no barrier."""
    primary = view.primary_observation
    if (
        primary
        and primary.is_allow_list_deferred
        and isinstance(reason, AwaitingConfirmation | AwaitingBarrier)
    ):
        return AwaitingBackup(primary.instance)
    return reason


def _iterate_decisions(view: ClusterView, resources: Resources) -> Decisions:
    record, primary = view.record, view.primary
    if reason := find_unmanaged_reason(record, view.observations.values()):
        yield Blocked(reason)
        return
    if decommission.is_out_of_service(view):
        yield from decommission.plan_decommission(view, resources)
        return
    if hosts := find_awaited_hosts(record, resources.get_unchecked_hosts()):
        yield Blocked(AwaitingHosts(record.name, hosts))
        return
    yield from tracking.plan_tracking(view)
    yield from unsynced.plan_durability(view)
    yield from settings.plan_engine_settings(view)
    if primary is None:
        yield from _plan_creation(view, resources)
    elif record.failover:
        yield from failover.plan_failover(view, primary, record.failover)
    elif decision := failure_detection.plan_failure_detection(view, primary):
        yield decision
    elif record.primary_role and view.primary_observation:
        yield from acks.plan_barrier(view, primary)
        if record.switchover and record.switchover.target and record.switchover.gated_at is not None:
            target, gated_at = record.switchover.target, record.switchover.gated_at
            yield from switchover.plan_gated_switchover(view, primary, target, gated_at)
        else:
            decisions = _plan_with_primary(
                view, primary, record.primary_role, view.primary_observation, resources
            )
            yield from window.confine_switchovers(view, decisions)


def _plan_creation(view: ClusterView, resources: Resources) -> Decisions:
    for instance in view.instances:
        if instance.member and not instance.is_defective and (evidence := view.get_evidence(instance)):
            yield Promote(instance.member, evidence.held_set)
        observation = view.get_current_observation(instance)
        is_empty = observation is not None and observation.state is InstanceState.PROVISIONING
        if is_empty and not instance.has_data and instance.configuration.provisioning != Bootstrap():
            # A recovery can find clone recipients whose only donor is lost.
            yield DiscardInstance(instance.name)
    yield from sizing.plan_replacements(view, resources)
    yield from sizing.plan_additions(view, resources)
    yield from _explain_problems(view)
    for instance in view.instances:
        yield Wait(Provisioning(instance.name))


def _plan_with_primary(
    view: ClusterView,
    primary: InstanceRecord,
    role: PrimaryRole,
    observation: Observation,
    resources: Resources,
) -> Decisions:
    record = view.record
    gate_wait = Wait(GateClosed(record.ack_count, view.count_available_ackers()))
    is_read_only = role.write_mode is WriteMode.READ_ONLY
    if is_read_only:
        yield from acks.plan_write_enablement(view, primary)
    elif not observation.is_gate_open and record.established_ack_count:
        yield gate_wait
    yield from replication.plan_purged_replicas(view, observation)
    yield from restart.plan_current_instance(view)
    yield from switchover.defer_spare_admissions(view, acks.plan_ackers(view))
    yield from switchover.defer_spare_admissions(view, replication.plan_attachment(view, primary, role))
    yield from preparation.plan_holds(view)
    yield from preparation.plan_preparation_ends(
        view, removal.get_removal_candidates(view) | restart.get_draining_names(view)
    )
    yield from sizing.plan_replacements(view, resources)
    if not record.is_paused:
        yield from sizing.plan_additions(view, resources)
        yield from removal.plan_surplus_discard(view)
    yield from _explain_problems(view)
    yield from cloning.plan_clones(view, primary, observation, resources)
    yield from unsynced.plan_fsync_changes(view)
    yield from replication.plan_catch_up(view, observation)
    yield from acks.plan_ack_count(view, primary)
    if record.switchover and not is_read_only:
        yield from restart.refuse_newer_target(view, record.switchover)
        yield from switchover.plan_switchover_preparation(view, record.switchover)
    if record.is_paused:
        yield Wait(Paused(record.name))
    else:
        yield from removal.plan_removals(view, primary)
        yield from removal.plan_deletions(view, primary, resources)
    yield from replication.plan_settings(view, primary, role, observation)
    yield from settings.plan_password_replacement(view, primary)
    yield from settings.explain_withheld_replicas(view)
    if unconfirmed := tuple(instance.name for instance in view.instances if not view.get_evidence(instance)):
        yield Wait(AwaitingConfirmation(unconfirmed))
    if lagging := tuple(replica.name for replica in view.replicas if not view.is_ready(replica)):
        yield Wait(CatchingUp(lagging))
    if not view.has_barrier_passed():
        yield Wait(AwaitingBarrier(record.ack_count))
    if not observation.is_gate_open:
        yield gate_wait
    if not record.is_paused:
        yield from restart.plan_next_instance(view, resources)
        yield from decommission.plan_release(view)


def _explain_problems(view: ClusterView) -> Decisions:
    for instance in view.replicas:
        if (
            not instance.is_defective
            and view.is_past_grace_period(instance)
            and (problem := view.get_problem(instance))
        ):
            yield Wait(InstanceUnhealthy(instance.name, instance.placement.host, problem))
        elif instance.has_data and not instance.is_defective and view.is_starting(instance):
            yield Wait(Recovering(instance.name))
