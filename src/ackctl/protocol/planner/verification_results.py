"""Rule 20: record the suspect tables and the results of comparisons. This runs in every phase."""

from msgspec.structs import replace

from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.rows import ALL_TABLES, MAX_TABLE_COUNT, CheckCause, Comparison, Tables
from ackctl.protocol.steps.verification import (
    ConfirmRows,
    FailVerification,
    FinishVerification,
    MarkDiverged,
    RecheckRows,
    RecordRowDifference,
    RecordSuspectTable,
    WidenRowCheck,
)
from ackctl.protocol.verification import VerificationReport, VerificationState
from ackctl.protocol.view import ClusterView

MAX_DESCRIBED_DIFFERENCES = 8


def plan_verification_results(view: ClusterView) -> Decisions:
    for name, instance in view.record.instances.items():
        if (observation := view.observations.get(name)) is None:
            continue
        for suspect in observation.suspect_tables:
            if suspect.sequence > instance.rows.suspect_sequence:
                has_doubt = suspect.has_new_doubt(instance.rows.suspect_sequence)
                # A controller of the previous release can have promoted it without recording the suspect.
                is_running_primary = (name, observation.incarnation) == view.record.primary
                yield RecordSuspectTable(
                    name, replace(suspect, doubts_reporter=has_doubt), has_doubt and not is_running_primary
                )
        comparison, report = instance.rows.comparison, observation.verification
        if comparison is None or report is None or report.number != comparison.number:
            continue
        if decision := _plan_result(view, instance, comparison, report):
            yield decision


def _summarize_differences(comparison: Comparison, report: VerificationReport) -> tuple[Tables, str]:
    """Return the affected tables and their description. An unreadable copy can be damaged anywhere."""
    details = [difference.describe() for difference in report.differences[:MAX_DESCRIBED_DIFFERENCES]]
    if (omitted_count := len(report.differences) - len(details)) > 0:
        details.append(f"{omitted_count} more tables differ")
    if report.state is VerificationState.UNREADABLE:
        return comparison.check.tables, "; ".join([*details, f"its rows cannot be read: {report.error}"])
    tables = frozenset(difference.table for difference in report.differences)
    return tables if len(tables) <= MAX_TABLE_COUNT else ALL_TABLES, "; ".join(details)


def _plan_result(
    view: ClusterView, replica: InstanceRecord, comparison: Comparison, report: VerificationReport
) -> Decision | None:
    name, state, order = replica.name, report.state, replica.configuration.verification
    other_replicas = comparison.references - {view.primary.name if view.primary else ""}
    if report.differences or state is VerificationState.UNREADABLE:
        tables, detail = _summarize_differences(comparison, report)
        is_running = state is VerificationState.RUNNING
        # Only the reference of a removal's check has not been compared with the primary for that check.
        if other_replicas and comparison.check.cause is CheckCause.REMOVAL:
            return None if is_running else RecheckRows(name, other_replicas | {name}, tables, detail)
        if replica.rows.difference is None:
            return MarkDiverged(name, tables, detail)
        return None if is_running else RecordRowDifference(name, tables, detail)
    if state is VerificationState.RUNNING or view.get_current_observation(replica) is None:
        return None
    if state is VerificationState.EQUAL:
        return ConfirmRows(name, comparison) if view.get_evidence(replica) else None
    check, error = comparison.check, str(report.error)
    if state is VerificationState.REFERENCE_UNREADABLE:
        if order and order.reference.instance in other_replicas:
            return RecheckRows(name, frozenset({order.reference.instance}), check.tables, error)
    elif check.cause is CheckCause.REQUEST and view.record.verification:
        return FinishVerification(view.record.verification.differences, f"{name}: {error}")
    elif check.tables:
        # The table has been renamed or dropped, and its rows can be in any other.
        return WidenRowCheck(name, replace(check, tables=ALL_TABLES))
    return FailVerification(name, error)
