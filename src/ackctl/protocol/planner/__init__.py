"""The pure planner, which the reconciler, `ackctl plan` and the model checker share.

Each operation is a generator of decisions. The first step in the order of `priorities.py` is taken, and
no generator resumes after it. One operation that waits therefore does not hold back the others.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from ackctl.config.spec import MAX_REPLICA_COUNT
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner import lag, verification
from ackctl.protocol.planner.decisions import Timer
from ackctl.protocol.planner.primary_return import explain_outside_primary
from ackctl.protocol.planner.priorities import iterate_decisions
from ackctl.protocol.planner.unguarded import explain_unguarded_servers
from ackctl.protocol.reasons import (
    AwaitingBackup,
    AwaitingBarrier,
    AwaitingConfirmation,
    Blocked,
    Converged,
    GateClosed,
    HostShortage,
    PlannerFailed,
    PlanningRestricted,
    Reason,
    Wait,
)
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.safety.guard import StepSequence, UnsafeTransitionError
from ackctl.protocol.steps import CompleteResize, DeleteInstance, MarkExposed, RecordNotice, Step
from ackctl.protocol.view import ClusterView, SlowCommit

__all__ = ["Blocked", "Progress", "Step", "Wait", "advance_record", "plan_next_step"]

MAX_REPETITIONS_PER_INSTANCE = 8
"""Of one type of step in one advance. More are a cycle."""


class Refusal(Struct, frozen=True):
    step: Step | None
    """None if the planner has raised `error` or has a cycle. Only its essential operations then run."""
    error: Exception

    @property
    def reason(self) -> Reason:
        if self.step is None:
            return PlanningRestricted(f"{type(self.error).__name__}: {self.error}")
        return PlannerFailed(self.step.describe(), str(self.error))


class Progress(Struct, frozen=True):
    record: ClusterRecord
    steps: tuple[Step, ...]
    outcome: Wait | Blocked
    transition: StepSequence
    refusals: tuple[Refusal, ...]
    """Each is a defect of the planner or of the guard."""


def advance_record(
    record: ClusterRecord,
    observations: Mapping[str, Observation],
    now: float,
    resources: Resources,
    slow_commits: Sequence[SlowCommit] = (),
) -> Progress:
    """Plan, guard and apply steps until the planner needs new evidence.

    The steps can share one compare-and-swap, because no observation confirms a version before it is stored.
    A step that the guard refuses is skipped, so that it cannot hold up a failover. Nor can an exception
    in a resize.
    """
    try:
        return _take_steps(record, observations, now, resources, [], slow_commits)
    except Exception as error:
        return _take_steps(record, observations, now, resources, [Refusal(None, error)], slow_commits)


def _take_steps(
    record: ClusterRecord,
    observations: Mapping[str, Observation],
    now: float,
    resources: Resources,
    refusals: list[Refusal],
    slow_commits: Sequence[SlowCommit],
) -> Progress:
    steps: list[Step] = []
    step_counts = Counter[type[Step]]()
    max_step_count = MAX_REPETITIONS_PER_INSTANCE * (len(record.instances) + MAX_REPLICA_COUNT)
    transition = StepSequence(record, observations)
    while isinstance(
        decision := plan_next_step(record, observations, now, resources, refusals, slow_commits), Step
    ):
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
        step_counts[type(decision)] += not isinstance(decision, RecordNotice)
        if step_counts[type(decision)] > max_step_count:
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
    slow_commits: Sequence[SlowCommit] = (),
) -> Step | Wait | Blocked:
    """`observations` maps instance names to their latest reports, and omits unreachable instances."""
    outcome: Wait | Blocked | None = Blocked(refusals[0].reason) if refusals else None
    deadlines = []
    deletion: DeleteInstance | None = None
    view = ClusterView(record, observations, now, slow_commits)
    is_restricted = any(refusal.step is None for refusal in refusals)
    for decision in iterate_decisions(view, resources, is_restricted=is_restricted):
        if isinstance(decision, Step):
            if any(refusal.step == decision for refusal in refusals):
                continue
            if not isinstance(decision, DeleteInstance):
                return decision
            # A deletion cannot be undone, so it waits until no operation has reported a blocker.
            deletion = deletion or decision
            continue
        if decision.until is not None:
            deadlines.append(decision.until)
        if not isinstance(decision, Timer) and (outcome is None or isinstance(decision, Blocked)):
            outcome = outcome if isinstance(outcome, Blocked) else decision
    if deletion and not isinstance(outcome, Blocked):
        return deletion
    if outcome is None and record.completed_generation < record.generation:
        return CompleteResize(record.generation)
    outcome = outcome or verification.explain_suspicions(view)
    outcome = outcome or lag.explain_lag(view) or lag.explain_prepared_branches(view)
    outcome = outcome or explain_unguarded_servers(view) or explain_outside_primary(view) or Wait(Converged())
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
    if (
        isinstance(reason, HostShortage)
        and primary
        and not primary.is_gate_open
        and view.record.established_ack_count
    ):
        return replace(reason, outage=_explain_closed_gate(view))
    return _explain_closed_gate(view) if isinstance(reason, GateClosed) else reason


def _explain_closed_gate(view: ClusterView) -> GateClosed:
    record = view.record
    return GateClosed(record.ack_count, view.count_available_ackers(), record.name, record.spec.ack_floor)
