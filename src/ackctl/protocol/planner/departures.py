"""Rule 20: the comparisons for which a planned removal or switchover waits. A repair waits for none."""

from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.planner.surplus import choose_surplus_replica
from ackctl.protocol.reasons import Blocked, Wait
from ackctl.protocol.record import VOLUNTARY_CAUSES, InstanceRecord
from ackctl.protocol.rows import CheckCause, RowCheck, includes_tables, merge_tables
from ackctl.protocol.steps.recomputed_values import RequestTableScan, ResetTableScanRequest
from ackctl.protocol.steps.verification import BeginDeparture, EndDeparture
from ackctl.protocol.verification_reasons import AwaitingTableScan, AwaitingVerification, VerificationFailed
from ackctl.protocol.view import ClusterView

MAX_COMPARED_LAG = 60.0
"""Seconds. An agent does not wait for a copy that is further behind, and only reports a blocker."""


def list_comparable_replicas(view: ClusterView) -> list[InstanceRecord]:
    """Return the replicas whose comparison is awaited. A failed one is, until it is being replaced."""
    return [
        replica
        for replica in view.get_attachable_replicas()
        if not (replica.replacement_cause and view.is_past_grace_period(replica))
    ]


def list_departing_replicas(view: ClusterView) -> list[InstanceRecord]:
    """Return the working replicas that an operator's change removes."""
    surplus = choose_surplus_replica(view)
    return [
        replica
        for replica in list_comparable_replicas(view)
        if replica.replacement_cause in VOLUNTARY_CAUSES or replica is surplus
    ]


def _is_primary_replaced(view: ClusterView) -> bool:
    return view.primary is not None and view.primary.replacement_cause in VOLUNTARY_CAUSES


def plan_departures(view: ClusterView, primary: InstanceRecord, tables: frozenset[str]) -> Decisions:
    """`tables` are the primary's `nondeterministic_tables`."""
    record, departing = view.record, list_departing_replicas(view)
    has_successors = sum(map(view.is_ready, view.replicas)) > record.spec.replicas
    if record.switchover or _is_primary_replaced(view):
        departing.append(primary)
    for instance in view.instances:
        name, rows = instance.name, instance.rows
        is_next = record.switchover is not None if instance is primary else instance in departing
        is_due = instance in departing and (instance is primary or has_successors)
        if rows.has_requested_scan and not is_next:
            yield ResetTableScanRequest(name)
        if is_next and is_due and not rows.has_requested_scan and view.has_table_scan(primary.name):
            yield RequestTableScan(name)
        is_checked = rows.departure_tables is not None and includes_tables(rows.departure_tables, tables)
        if is_due and tables and not (is_checked or record.is_verification_waived):
            yield BeginDeparture(name, merge_tables(tables, rows.departure_tables or tables))
        if rows.departure_version is None and instance is primary and _is_primary_replaced(view):
            yield BeginDeparture(name)
        if rows.departure_version is not None and instance not in departing:
            yield EndDeparture(name)


def is_change_pending(view: ClusterView) -> bool:
    record = view.record
    is_departing = record.switchover or _is_primary_replaced(view) or list_departing_replicas(view)
    return bool(is_departing) or record.completed_generation < record.generation


def _lacks_verified_replicas(view: ClusterView, leaving: list[InstanceRecord]) -> bool:
    verified_count = sum(
        replica.rows.is_verified and not (replica.defect or view.is_past_grace_period(replica))
        for replica in view.get_attachable_replicas()
        if replica not in leaving
    )
    return verified_count < view.record.spec.ack_count


def _get_switchover_checks(view: ClusterView) -> dict[str, RowCheck]:
    """The primary is the only copy that clients have written, so each replica that stays must equal it.

    If none stays yet, one that leaves is compared during the clones, and then serves as their reference.
    """
    if view.primary is None or not _is_primary_replaced(view):
        return {}
    check = RowCheck(CheckCause.SWITCHOVER, view.primary.rows.departure_version or view.record.version)
    replicas = [
        replica
        for replica in list_comparable_replicas(view)
        # A verified replica that is too far behind for a comparison is no target either.
        if not (replica.defect or (replica.rows.is_verified and view.get_lag(replica) > MAX_COMPARED_LAG))
    ]
    replicas = [replica for replica in replicas if not replica.replacement_cause] or replicas[:1]
    return {replica.name: check for replica in replicas if not replica.rows.find_match(check)}


def get_departure_checks(view: ClusterView) -> dict[str, RowCheck]:
    """Return the check that each replica needs for the pending removals and switchover."""
    if view.record.is_verification_waived:
        return {}
    departing = list_departing_replicas(view)
    unverified = [
        item for item in list_comparable_replicas(view) if not (item.rows.is_verified or item.defect)
    ]
    waiting = [replica for replica in departing if replica.is_caught_up]
    names = {replica.name for replica in unverified if departing and _runs_removal_check(replica)}
    if waiting and _lacks_verified_replicas(view, departing):
        names |= {replica.name for replica in unverified if replica not in departing}
    # The successors can need the hosts of these replicas, so one must be able to leave before they exist.
    if waiting and not names and all(_lacks_verified_replicas(view, [replica]) for replica in waiting):
        has_successor = sum(map(view.is_ready, view.replicas)) > view.record.spec.replicas
        names = {replica.name for replica in unverified if has_successor}
    return dict.fromkeys(names, RowCheck(CheckCause.REMOVAL, view.record.term)) | _get_switchover_checks(view)


def _runs_removal_check(replica: InstanceRecord) -> bool:
    return replica.rows.comparison is not None and replica.rows.comparison.check.cause is CheckCause.REMOVAL


def _list_doubtful_replicas(view: ClusterView, subject: str | None) -> list[str]:
    """Return the replicas under suspicion, and those that may have the right rows instead of the primary.

    One that lags too much for a comparison matters only as `subject`, which is removed or promoted.
    """
    max_lag = max(MAX_COMPARED_LAG, view.record.spec.max_replica_lag)
    suspects = [
        replica.name
        for replica in list_comparable_replicas(view)
        if replica.rows.suspicions and (replica.name == subject or view.get_lag(replica) <= max_lag)
    ]
    return suspects + [replica.name for replica in view.replicas if replica.has_disputed_rows]


def _explain_wait(view: ClusterView, operation: str, name: str, replicas: list[str]) -> Wait | Blocked | None:
    if not replicas:
        return None
    if error := view.record.verification_error:
        return Blocked(VerificationFailed(view.record.name, error))
    return Wait(AwaitingVerification(operation, name, tuple(sorted(set(replicas)))))


def _explain_pending_scan(view: ClusterView) -> Wait | Blocked | None:
    is_awaited = view.is_table_scan_pending() and not view.record.is_verification_waived
    if is_awaited and view.primary_observation and (error := view.primary_observation.table_scan_error):
        return Blocked(VerificationFailed(view.record.name, error))
    return Wait(AwaitingTableScan(view.primary.name)) if is_awaited and view.primary else None


def explain_removal_wait(view: ClusterView, replica: InstanceRecord) -> Wait | Blocked | None:
    """Return None if rule 20 permits the detachment of `replica`."""
    if replica.has_disputed_rows:
        return _explain_wait(view, "removal", replica.name, _list_doubtful_replicas(view, replica.name))
    if (
        replica not in list_departing_replicas(view)
        or not replica.is_caught_up
        or view.is_past_grace_period(replica)
    ):
        return None
    names = _list_doubtful_replicas(view, replica.name)
    others = [other for other in view.get_attachable_replicas() if other is not replica]
    if not view.record.is_verification_waived:
        if _lacks_verified_replicas(view, [replica]):
            names += [item.name for item in others if not item.rows.is_verified or item.unhealthy_since]
        names += [item.name for item in others if _runs_removal_check(item)]
    return _explain_wait(view, "removal", replica.name, names) or _explain_pending_scan(view)


def explain_switchover_wait(view: ClusterView, primary: InstanceRecord) -> Wait | Blocked | None:
    """Return None if rule 20 permits a planned switchover. One that an operator orders removes no copy."""
    switchover = view.record.switchover
    names = _list_doubtful_replicas(view, switchover.target if switchover else None)
    if switchover is None or switchover.is_automatic:
        checks = get_departure_checks(view)
        names += [name for name, check in checks.items() if check.cause is CheckCause.SWITCHOVER]
    return _explain_wait(view, "switchover", primary.name, names) or _explain_pending_scan(view)
