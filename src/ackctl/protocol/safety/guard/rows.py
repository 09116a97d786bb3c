"""Rule 20: no step claims equal rows without a comparison, uses a diverged copy, or gives up a needed one."""

from ackctl.protocol.configuration import Lifecycle, ReplicaRole, WriteMode
from ackctl.protocol.record import VOLUNTARY_CAUSES, ClusterRecord, InstanceRecord
from ackctl.protocol.rows import CheckCause, RowCheck, includes_tables
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.safety.guard.errors import require
from ackctl.protocol.verification import VerificationState


def check_rows(view: ClusterEvidence, after: ClusterRecord) -> None:
    before = view.record
    for name, new in after.instances.items():
        if (old := before.instances.get(name)) is None or new is old:
            continue
        if new.rows != old.rows:
            _check_claims(view, after, old, new)
            _check_difference(view, after, old, new)
        _check_use(before, after, old, new)
        if old.rows.unproved_since or new.rows.unproved_since:
            _check_unproved_copy(view, after, old, new)
        _check_former_primary(view, after, old, new)
        if new.is_leaving and not old.is_leaving:
            _check_removal(view, old)
    _check_switchover(view, after)
    require(
        before.is_verification_waived >= after.is_verification_waived,
        "rule 20: only a command waives a comparison",
    )


def _has_equal_result(view: ClusterEvidence, instance: InstanceRecord) -> bool:
    evidence, comparison = view.get_evidence(instance), instance.rows.comparison
    if evidence is None or comparison is None or (report := evidence.verification) is None:
        return False
    return report.number == comparison.number and report.state is VerificationState.EQUAL


def _check_claims(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    name, comparison = new.name, old.rows.comparison
    is_equal = _has_equal_result(view, old)
    match = comparison.match if comparison and is_equal else None
    require(new.rows.is_cloned >= old.rows.is_cloned, f"rule 20: {name} forgets that it is a clone")
    require(
        new.rows.verified_at == old.rows.verified_at
        or (comparison and is_equal and not comparison.check.tables),
        f"rule 20: {name} is verified without an equal comparison of all tables",
    )
    require(
        all(item in old.rows.matches or item == match for item in new.rows.matches),
        f"rule 20: no comparison shows that {name} equals the primary",
    )
    if new.rows.difference or new is after.primary_instance or view.record.is_verification_waived:
        return
    for check in old.rows.suspicions:
        is_kept = any(_includes_check(other, check) for other in new.rows.suspicions)
        require(
            is_kept or (match and match.satisfies(check)),
            f"rule 20: {name} drops its check of cause={check.cause} without a comparison",
        )


def _check_unproved_copy(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    name, before, role = new.name, view.record, new.configuration.role
    if new.rows.unproved_since is None:
        is_compared = any(
            item.rows.comparison
            and _has_equal_result(view, item)
            and old.rows.is_proved_by(item.rows.comparison.match)
            for item in (view.replicas if old is view.primary else [old])
        )
        is_forced = before.failover and before.failover.accepts_data_loss and new is after.primary_instance
        require(
            is_compared or is_forced or before.is_verification_waived,
            f"rule 20: {name} is proved without an equal comparison of all tables",
        )
    elif isinstance(role, ReplicaRole):
        was_serving = isinstance(old.configuration.role, ReplicaRole) and old.configuration.role.serving
        require(was_serving or not role.serving, f"rule 20: {name} serves unproved rows")
    elif role.write_mode is not WriteMode.READ_ONLY:
        is_uninterrupted = after.primary == before.primary and before.primary_role is not None
        was_writable = before.primary_role and before.primary_role.write_mode is not WriteMode.READ_ONLY
        require(
            is_uninterrupted and (was_writable or before.switchover),
            f"rule 20: {name} takes writes with unproved rows",
        )


def _includes_check(check: RowCheck, other: RowCheck) -> bool:
    return check.since >= other.since and includes_tables(check.tables, other.tables)


def _check_difference(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    name, before = new.name, view.record
    if old.rows.difference and not new.rows.difference:
        comparison = old.rows.comparison if _has_equal_result(view, old) else None
        is_equal = comparison and not comparison.check.tables
        is_forced = before.failover and before.failover.accepts_data_loss and new is after.primary_instance
        require(is_equal or is_forced, f"rule 20: {name} is no longer diverged without an equal comparison")
    if new.rows.difference and new.rows.difference.is_outvoted:
        is_suspect = view.primary is not None and any(
            (check.cause, check.source) == (CheckCause.SUSPECT, view.primary.name)
            for check in old.rows.checks
        )
        has_witness = any(
            _has_equal_result(view, other) and name in (check.source for check in other.rows.checks)
            for other in view.replicas
        )
        require(
            (old.rows.difference and old.rows.difference.is_outvoted)
            or is_suspect
            or has_witness
            or _has_late_report(view, old),
            f"rule 20: no other copy shows that the rows of {name} are the wrong ones",
        )


def _has_late_report(view: ClusterEvidence, instance: InstanceRecord) -> bool:
    difference, primary = instance.rows.difference, view.primary
    observation = view.get_live_observation(primary)
    if not (difference and difference.awaited_report and primary and observation):
        return False
    reporter, sequence = difference.awaited_report
    tables = {
        item.table
        for item in observation.suspect_tables
        if item.sequence > sequence and not item.doubts_reporter
    }
    return reporter == primary.name and (None in tables or frozenset() < difference.tables <= tables)


def _check_use(before: ClusterRecord, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord) -> None:
    name, role = new.name, new.configuration.role
    require(
        old.is_difference_accepted >= new.is_difference_accepted,
        f"rule 20: only a command gives up the rows of {name}",
    )
    if new.rows.difference:
        require(new.defect, f"rule 20: {name} has diverged, but has no defect")
        is_unchanged = old.rows.difference and role == old.configuration.role
        is_withheld = isinstance(role, ReplicaRole) and not role.serving
        require(is_unchanged or is_withheld, f"rule 20: {name} serves diverged rows")
    if new is after.primary_instance and after.primary != before.primary and old.rows.blocks_promotion:
        require(
            before.failover and before.failover.accepts_data_loss,
            f"rule 20: {name} is promoted although it may lack values that clients have seen",
        )
    require(
        not old.has_disputed_rows or new.configuration.lifecycle is old.configuration.lifecycle,
        f"rule 20: {name} is removed although its rows may be the right ones",
    )
    if new.clone_order and not old.clone_order:
        donor = before.instances[new.clone_order.donor.instance]
        require(not donor.rows.difference, f"rule 20: the donor {donor.name} of {name} has diverged")
        require(not donor.rows.unproved_since, f"rule 20: the donor {donor.name} of {name} is unproved")
        require(
            (new.rows.is_cloned or not before.established_ack_count)
            and all(
                any(_includes_check(own, item) for own in new.rows.checks) for item in donor.rows.suspicions
            ),
            f"rule 20: {name} claims more about its rows than a clone of {donor.name} can",
        )


def _check_former_primary(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    if not old.rows.may_hold_original_values or new is after.primary_instance:
        return
    require(
        new.configuration.lifecycle is not Lifecycle.DELETED,
        f"rule 20: {new.name} is deleted although its successor may have computed other values",
    )
    observation = view.get_live_observation(view.primary)
    has_no_table = observation and not (observation.nondeterministic_tables or view.is_table_scan_pending())
    is_resolved = old.is_difference_accepted or old.rows.has_equal_recomputed_tables
    require(
        new.rows.may_hold_original_values or (has_no_table if old.rows.awaits_table_scan else is_resolved),
        f"rule 20: nothing shows that the primary has the generated values of {new.name}",
    )


def _check_removal(view: ClusterEvidence, instance: InstanceRecord) -> None:
    record, name = view.record, instance.name
    is_working = instance.is_caught_up and instance.unhealthy_since is None
    is_planned = instance.replacement_cause in (None, *VOLUNTARY_CAUSES)
    if not (is_planned and is_working) or record.is_verification_waived:
        return
    require(not instance.rows.suspicions, f"rule 20: {name} leaves before its suspect tables are compared")
    verified_count = sum(
        replica is not instance and replica.rows.is_verified and not replica.defect
        for replica in view.get_attachable_replicas()
    )
    require(
        verified_count >= record.spec.ack_count,
        f"rule 20: verified_count={verified_count} is below ack_count={record.spec.ack_count} without {name}",
    )


def _check_switchover(view: ClusterEvidence, after: ClusterRecord) -> None:
    before, primary = view.record, view.primary
    if primary is None or before.switchover is None or before.failover or before.is_verification_waived:
        return
    if after.primary != before.primary and after.primary:
        target, evidence = before.instances[after.primary.instance], view.get_evidence(primary)
        is_recorded = evidence is not None and all(
            suspect.sequence <= primary.rows.suspect_sequence for suspect in evidence.suspect_tables
        )
        require(
            is_recorded and not target.rows.suspicions,
            f"rule 20: {target.name} is promoted before its suspect tables are compared",
        )
    switchover = after.switchover
    is_gating = before.switchover.gated_at is None and switchover and switchover.gated_at is not None
    if switchover and is_gating and switchover.is_automatic and primary.replacement_cause in VOLUNTARY_CAUSES:
        check = RowCheck(CheckCause.SWITCHOVER, primary.rows.departure_version or before.version)
        require(
            before.instances[str(switchover.target)].rows.find_match(check),
            f"rule 20: {switchover.target} has not been compared with {primary.name}, which it replaces",
        )
