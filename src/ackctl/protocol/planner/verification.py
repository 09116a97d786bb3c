"""Rule 20: order the comparisons of rows that are due, and choose their references."""

import functools
import random

from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer
from ackctl.protocol.planner.departures import (
    MAX_COMPARED_LAG,
    get_departure_checks,
    is_change_pending,
    list_comparable_replicas,
)
from ackctl.protocol.reasons import Blocked, NoCapacity, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.rows import (
    CheckCause,
    Comparison,
    RowCheck,
    describe_tables,
    includes_tables,
    merge_tables,
)
from ackctl.protocol.steps import RecordDefect
from ackctl.protocol.steps.verification import (
    CancelComparison,
    CompareRows,
    EndVerificationWaiver,
    FinishVerification,
    OutvoteReplica,
    ResumeComparison,
    ScheduleVerification,
    SkipVerification,
    StartVerification,
    SuspendComparison,
)
from ackctl.protocol.verification_reasons import CopiesDiffer, VerificationFailed, VerifyingSuspectTables
from ackctl.protocol.view import ClusterView, get_peer

_CAUSE_ORDER = list(CheckCause)


def plan_verification(view: ClusterView, primary: InstanceRecord) -> Decisions:
    record = view.record
    yield from _plan_request(view)
    has_checks = any(item.rows.checks or item.rows.unproved_since for item in record.instances.values())
    if record.is_verification_waived and (has_checks or record.verification_error):
        yield SkipVerification()
    if record.is_verification_waived and not is_change_pending(view):
        yield EndVerificationWaiver()
    departure_checks, comparable = get_departure_checks(view), list_comparable_replicas(view)
    for name, instance in record.instances.items():
        checks = [*instance.rows.checks, *filter(None, [departure_checks.get(name)])]
        checks += _list_proof_checks(instance, primary)
        checks.sort(key=lambda check: _CAUSE_ORDER.index(check.cause))
        is_due = instance in comparable and not (record.verification_error or record.decommission)
        if decision := _plan_comparison(view, primary, instance, checks if is_due else []):
            yield decision
    yield from _plan_late_reports(view, primary)
    yield from _explain_disputes(view, comparable)


def _list_proof_checks(replica: InstanceRecord, primary: InstanceRecord) -> list[RowCheck]:
    """A promotion or a recovery can leave an unproved copy without a recorded check."""
    causes = {
        CheckCause.SUSPECT: replica.rows.unproved_since,
        CheckCause.DIFFERENCE: primary.rows.unproved_since,
    }
    return [
        RowCheck(cause, since) for cause, since in causes.items() if since and not replica.rows.difference
    ]


def _plan_late_reports(view: ClusterView, primary: InstanceRecord) -> Decisions:
    observation = view.get_live_observation(primary)
    suspects = observation.suspect_tables if observation else ()
    if not suspects or any(suspect.doubts_reporter for suspect in suspects):
        return
    for replica in view.record.instances.values():
        difference = replica.rows.difference
        if difference and difference.is_complete and difference.awaited_report and replica.has_disputed_rows:
            reporter, sequence = difference.awaited_report
            tables = {suspect.table for suspect in suspects if suspect.sequence > sequence}
            if reporter == primary.name and (None in tables or frozenset() < difference.tables <= tables):
                yield OutvoteReplica(replica.name)


def _plan_periodic_verification(view: ClusterView) -> Decisions:
    """The name selects a fixed offset within the interval, so the clusters of a host do not start at once."""
    record, due_at = view.record, view.record.verification_due_at
    if not (interval := record.spec.verify_interval):
        if due_at is not None:
            yield ScheduleVerification(None)
    elif due_at is None or due_at > view.now + interval:
        offset = random.Random(record.name).random() * interval
        yield ScheduleVerification(view.now + ((offset - view.now) % interval or interval))
    elif view.now < due_at:
        yield Timer(due_at)
    elif record.completed_generation == record.generation and not (
        record.is_paused or record.is_verification_waived or record.verification_error
    ):
        yield StartVerification(is_periodic=True)


def _plan_request(view: ClusterView) -> Decisions:
    record, verification = view.record, view.record.verification
    if verification is None or verification.finished_at is not None:
        yield from _plan_periodic_verification(view)
        return
    if record.is_verification_waived:
        yield FinishVerification(verification.differences, "an operator has skipped it")
    if not verification.is_started:
        yield StartVerification(verification.tables)
    pending = [
        replica
        for replica in view.replicas
        if any(check.cause is CheckCause.REQUEST for check in replica.rows.checks)
    ]
    if record.verification_error or not any(item in pending for item in list_comparable_replicas(view)):
        differences = {
            item.name: item.rows.difference.detail for item in view.replicas if item.rows.difference
        }
        failed_names = [item.name for item in pending if not (item.is_leaving or item.name in differences)]
        error = f"{', '.join(failed_names)} failed before the comparison" if failed_names else None
        yield FinishVerification(differences | verification.differences, record.verification_error or error)


def _has_reached_unproved_primary(view: ClusterView, replica: InstanceRecord) -> bool:
    """Such a primary writes no barrier with which a replica could catch up, and no heartbeat."""
    primary = view.primary_observation if view.primary and view.primary.rows.unproved_since else None
    observation = view.get_live_observation(replica)
    return bool(primary and observation and primary.held_set <= observation.applied_set)


def _is_unavailable(view: ClusterView, replica: InstanceRecord) -> bool:
    """Return whether the replica would hold up a comparison, and those that wait for its reference."""
    is_stopped = view.is_past_grace_period(replica) or replica.configuration.is_held
    is_behind = view.get_lag(replica) > MAX_COMPARED_LAG and not _has_reached_unproved_primary(view, replica)
    return is_stopped or is_behind


def _is_busy(view: ClusterView, reference: InstanceRecord) -> bool:
    """A lock or a long statement can hold its applier for hours, and the primary is always current."""
    observation = view.get_live_observation(reference)
    return view.is_lagging(reference) and observation is not None and bool(observation.get_apply_detail())


def _can_compare(view: ClusterView, replica: InstanceRecord) -> bool:
    role, observation = replica.configuration.role, view.get_live_observation(replica)
    return (
        (replica.is_caught_up or _has_reached_unproved_primary(view, replica))
        and isinstance(role, ReplicaRole)
        and role.source is not None
        and observation is not None
        and not _is_unavailable(view, replica)
    )


def _is_valid_reference(reference: InstanceRecord | None, check: RowCheck) -> bool:
    if reference is None or reference.defect or reference.rows.suspicions:
        return False
    if check.cause is CheckCause.REMOVAL:
        return reference.rows.is_verified
    return reference.rows.find_match(check) is not None


def _list_references(view: ClusterView, replica: InstanceRecord, check: RowCheck) -> list[InstanceRecord]:
    """Return the replicas that can stand in for the primary, the best first.

    A replica that leaves shows exactly what its removal would lose. A clone has the faults of its ancestors.
    """
    references = [
        other
        for other in view.get_attachable_replicas()
        if other is not replica
        and _can_compare(view, other)
        and not _is_busy(view, other)
        and _is_valid_reference(other, check)
        and not (check.cause is CheckCause.REMOVAL and other.name in replica.rows.ancestors)
    ]
    return sorted(references, key=lambda other: other.replacement_cause is None)


def _is_useful(view: ClusterView, comparison: Comparison, checks: list[RowCheck]) -> bool:
    references = filter(None, map(view.record.instances.get, comparison.references))
    return not any(reference.rows.difference for reference in references) and any(
        check.cause is comparison.check.cause and includes_tables(check.tables, comparison.check.tables)
        for check in checks
    )


def _plan_comparison(
    view: ClusterView, primary: InstanceRecord, instance: InstanceRecord, checks: list[RowCheck]
) -> Decision | None:
    """The primary is the reference of one comparison at a time. That replica then serves the others."""
    comparison, order = instance.rows.comparison, instance.configuration.verification
    if not _is_useful(view, comparison, checks) if comparison else order:
        return CancelComparison(instance.name)
    if not checks or not _can_compare(view, instance):
        return SuspendComparison(instance.name) if order and _is_unavailable(view, instance) else None
    check = comparison.check if comparison else checks[0]
    if order and _is_order_current(view, primary, order.reference.instance):
        return None
    is_primary_busy = any(
        (other_order := other.configuration.verification) and other_order.reference.instance == primary.name
        for other in view.replicas
    )
    if references := _list_references(view, instance, check):
        reference, match = references[0], references[0].rows.find_match(check)
    elif is_primary_busy:
        return SuspendComparison(instance.name) if order else None
    else:
        reference, match = primary, None
    step_type = ResumeComparison if comparison else CompareRows
    return step_type(
        instance.name, get_peer(reference), get_peer(primary), check, match.version if match else None
    )


def _is_order_current(view: ClusterView, primary: InstanceRecord, reference_name: str) -> bool:
    return reference_name == primary.name or any(
        replica.name == reference_name
        and not (replica.defect or _is_unavailable(view, replica) or _is_busy(view, replica))
        for replica in view.get_attachable_replicas()
    )


def _is_dispute_examined(view: ClusterView, replica: InstanceRecord) -> bool:
    """Return whether a pending comparison can still show that the rows of `replica` are wrong, or right."""
    return not view.record.verification_error and any(
        other.rows.checks if other is replica else replica.name in (item.source for item in other.rows.checks)
        for other in list_comparable_replicas(view)
    )


def _explain_disputes(view: ClusterView, comparable: list[InstanceRecord]) -> Decisions:
    record = view.record
    for name, instance in record.instances.items():
        if (
            instance.rows.difference
            and instance.has_disputed_rows
            and not _is_dispute_examined(view, instance)
        ):
            yield Blocked(CopiesDiffer(record.name, name, instance.rows.difference.detail))
    if record.verification_error and any(replica.rows.suspicions for replica in comparable):
        yield Blocked(VerificationFailed(record.name, record.verification_error))


def release_diverged_hosts(view: ClusterView, decisions: Decisions) -> Decisions:
    """Filter the `decisions` about additions. Without a free host, a diverged replica gives up its slot."""
    for decision in decisions:
        is_full = isinstance(decision, Blocked) and isinstance(decision.reason, NoCapacity)
        # Without evidence, the primary can still have a higher `ack_count`.
        if is_full and view.get_evidence(view.primary):
            for replica in view.get_attachable_replicas():
                is_spare = view.count_available_ackers() - view.is_acker(replica) >= view.record.ack_count
                if replica.rows.difference and is_spare and not _is_dispute_examined(view, replica):
                    yield RecordDefect(replica.name, DefectKind.DIVERGED, "its successor needs its host")
        yield decision


def explain_suspicions(view: ClusterView) -> Wait | None:
    """Like lag, a suspect table keeps a cluster from being ready, but not its resize from completing."""
    checks = {
        replica.name: check for replica in list_comparable_replicas(view) for check in replica.rows.suspicions
    }
    if not checks:
        return None
    tables = functools.reduce(merge_tables, (check.tables for check in checks.values()))
    return Wait(VerifyingSuspectTables(describe_tables(tables), tuple(checks)))
