"""Rule 20: steps that require comparisons of rows, order them and record their results."""

from collections.abc import Callable
from typing import Any, ClassVar

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import Peer, ReplicaRole, VerificationOrder, Version
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.findings import SuspectTable
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.record_updates import update_rows
from ackctl.protocol.rows import (
    ALL_TABLES,
    CheckCause,
    Comparison,
    Match,
    RowCheck,
    RowDifference,
    Tables,
    Verification,
    describe_tables,
    includes_tables,
)
from ackctl.protocol.steps.base import Step


def _update_verification(record: ClusterRecord, **changes: Any) -> ClusterRecord:
    return replace(record, verification=record.verification and replace(record.verification, **changes))


def _drop_checks(record: ClusterRecord, name: str, is_dropped: Callable[[RowCheck], bool]) -> ClusterRecord:
    checks = tuple(check for check in record.instances[name].rows.checks if not is_dropped(check))
    return update_rows(record, name, checks=checks)


def _withdraw_order(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    if record.instances[name].configuration.verification is UNSET:
        return record
    return record_updates.configure_member(record, name, now, verification=UNSET)


def _end_comparison(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    return update_rows(_withdraw_order(record, name, now), name, comparison=None)


def _may_share_faults(record: ClusterRecord, name: str) -> bool:
    """Return whether a clone can have given the replica `name` and the primary the same wrong rows."""
    rows, primary = record.instances[name].rows, record.primary_instance
    if primary is None or primary.name in rows.ancestors or (rows.is_cloned and not rows.ancestors):
        return True
    is_related = not primary.rows.ancestors or not {name, *rows.ancestors}.isdisjoint(primary.rows.ancestors)
    return is_related and not primary.rows.is_verified


class RecordSuspectTable(Step, frozen=True):
    instance: str
    suspect: SuspectTable
    is_unproved: bool = False

    @property
    def kind(self) -> str:
        return "suspect_table"

    @property
    def tables(self) -> Tables:
        return ALL_TABLES if self.suspect.table is None else frozenset({self.suspect.table})

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        # The operator's waiver covers only the comparisons that were known when it was given.
        record = replace(record, is_verification_waived=False)
        record = update_rows(record, self.instance, suspect_sequence=self.suspect.sequence)
        if self.is_unproved:
            record = update_rows(record, self.instance, unproved_since=record.version)
        check = RowCheck(CheckCause.SUSPECT, record.version, self.tables, "", self.suspect.blocks_promotion)
        if record.primary is None or record.primary.instance != self.instance:
            return record_updates.add_row_check(record, check, {self.instance})
        if self.suspect.doubts_reporter:
            # The replicas are not in doubt, so each may still be promoted.
            check = replace(check, cause=CheckCause.DIFFERENCE, blocks_promotion=False)
            return record_updates.add_row_check(record, check)
        return record_updates.add_row_check(record, replace(check, source=self.instance))

    def describe(self) -> str:
        return (
            f"{self.instance} reports that {describe_tables(self.tables)} may differ: {self.suspect.reason}"
        )


class BeginDeparture(Step, frozen=True):
    """From here on, comparisons count for the planned removal or demotion of `instance`."""

    is_reported: ClassVar[bool] = False
    instance: str
    nondeterministic_tables: Tables | None = None
    """The step is repeated if the primary names another one."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if (tables := self.nondeterministic_tables) is not None:
            check = RowCheck(CheckCause.NONDETERMINISM, record.version, tables)
            record = record_updates.add_row_check(record, check)
        version = record.instances[self.instance].rows.departure_version or record.version
        return update_rows(record, self.instance, departure_version=version, departure_tables=tables)

    def describe(self) -> str:
        return f"rows are compared before {self.instance} gives up its role"


class EndDeparture(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return update_rows(record, self.instance, departure_version=None, departure_tables=None)

    def describe(self) -> str:
        return f"{self.instance} keeps its role"


class ScheduleVerification(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    due_at: float | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, verification_due_at=self.due_at)

    def describe(self) -> str:
        return f"the next periodic verification has due_at={self.due_at}"


class StartVerification(Step, frozen=True):
    tables: Tables = ALL_TABLES
    is_periodic: bool = False

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if self.is_periodic:
            record = replace(record, verification=Verification(requested_at=now))
        record = _update_verification(replace(record, verification_error=None), is_started=True)
        check = RowCheck(CheckCause.REQUEST, record.version, self.tables)
        names = {name for name, item in record.instances.items() if item.has_data and not item.is_removed}
        return record_updates.add_row_check(record, check, names)

    def describe(self) -> str:
        cause = ", because verify_interval has passed" if self.is_periodic else ""
        return f"verify {describe_tables(self.tables)} on every replica{cause}"


class FinishVerification(Step, frozen=True):
    differences: dict[str, str]
    error: str | None = None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            record = _drop_checks(record, name, lambda check: check.cause is CheckCause.REQUEST)
            if instance.rows.comparison and instance.rows.comparison.check.cause is CheckCause.REQUEST:
                record = _end_comparison(record, name, now)
        if record.verification and not record.verification.tables:
            record = replace(record, verification_due_at=None)
        return _update_verification(
            record, is_started=True, finished_at=now, differences=self.differences, error=self.error
        )

    def describe(self) -> str:
        results = [f"{name} differs" for name in self.differences] + ([self.error] if self.error else [])
        return f"the verification has ended: {'; '.join(results) or 'every replica equals the primary'}"


class CompareRows(Step, frozen=True):
    instance: str
    reference: Peer
    primary: Peer
    check: RowCheck
    reference_version: Version | None = None
    """Since when a replica that is the reference is known to equal the primary."""

    def _create_comparison(self, version: Version) -> Comparison:
        match_version = version if self.reference == self.primary else self.reference_version
        return Comparison(
            # A recovery raises the epoch by more than the numbers that the previous epoch has used.
            number=version.epoch + version.number,
            check=self.check,
            references=frozenset({self.reference.instance}),
            match=match_version and Match(match_version, self.check.tables),
        )

    def _store_comparison(self, record: ClusterRecord, comparison: Comparison) -> ClusterRecord:
        order = VerificationOrder(
            number=comparison.number,
            reference=self.reference,
            primary=self.primary,
            tables=tuple(sorted(self.check.tables)),
            includes_accounts=any(
                record.instances[name].rows.unproved_since for name in (self.instance, self.primary.instance)
            ),
        )
        record = record_updates.configure_instance(record, self.instance, verification=order)
        return update_rows(record, self.instance, comparison=comparison)

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        version = record_updates.issue_version(record).version
        return self._store_comparison(record, self._create_comparison(version))

    def describe(self) -> str:
        tables, reference = describe_tables(self.check.tables), self.reference.instance
        return f"compare {tables} of {self.instance} with {reference} ({self.check.cause})"


class ResumeComparison(CompareRows, frozen=True):
    """The result then proves only what it would with the weakest of its references."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        old, new = record.instances[self.instance].rows.comparison, self._create_comparison(record.version)
        if old is None:
            return super().apply(record, now)
        match = old.match and new.match and min(old.match, new.match, key=lambda item: item.version)
        comparison = replace(old, references=old.references | new.references, match=match)
        return self._store_comparison(record, comparison)

    def describe(self) -> str:
        return f"continue the comparison of {self.instance} with {self.reference.instance}"


class CancelComparison(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return _end_comparison(record, self.instance, now)

    def describe(self) -> str:
        return f"end the comparison of {self.instance}"


class SuspendComparison(CancelComparison, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return _withdraw_order(record, self.instance, now)

    def describe(self) -> str:
        return f"suspend the comparison of {self.instance}"


class ConfirmRows(Step, frozen=True):
    """Record an equal result."""

    instance: str
    comparison: Comparison

    @property
    def kind(self) -> str:
        return "rows_verified"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        name, match = self.instance, self.comparison.match
        if not self.comparison.check.tables:
            record = update_rows(record, name, verified_at=now)
        if match:
            rows = record.instances[name].rows
            full_matches = tuple(item for item in rows.matches if match.tables and not item.tables)
            record = update_rows(record, name, matches=(*full_matches, match))
            if rows.difference and not match.tables:
                record = record_updates.clear_row_difference(record, name)
            for check in filter(match.satisfies, rows.checks):
                record = self._outvote_copy(record, check)
            record = _drop_checks(record, name, match.satisfies)
            for copy in (record.instances[name], record.primary_instance):
                if copy and copy.rows.is_proved_by(match):
                    record = update_rows(record, copy.name, unproved_since=None)
        return _end_comparison(record, name, now)

    def _outvote_copy(self, record: ClusterRecord, check: RowCheck) -> ClusterRecord:
        copy = record.instances.get(check.source) if check.cause is CheckCause.DIFFERENCE else None
        if copy is None or copy.rows.difference is None or _may_share_faults(record, self.instance):
            return record
        return update_rows(record, copy.name, difference=replace(copy.rows.difference, is_outvoted=True))

    def describe(self) -> str:
        tables, references = self.comparison.check.tables, ", ".join(sorted(self.comparison.references))
        return f"{self.instance} equals {references} in {describe_tables(tables)}"


class MarkDiverged(Step, frozen=True):
    """The first confirmed difference takes the replica out of service. Its comparison continues."""

    instance: str
    tables: Tables
    detail: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        instance = record.instances[self.instance]
        if not instance.is_defective:
            defect = Defect(DefectKind.DIVERGED, may_still_ack=True)
            record = record_updates.record_defect(record, self.instance, defect, now)
        if isinstance(role := instance.configuration.role, ReplicaRole):
            role = replace(role, serving=False, draining=False, max_lag=None)
            record = record_updates.configure_instance(record, self.instance, role=role)
        if comparison := instance.rows.comparison:
            # The check of a switchover or a removal is otherwise no longer due for this replica.
            record = record_updates.add_row_check(record, comparison.check, {self.instance})
        difference = RowDifference(tables=self.tables, detail=self.detail)
        is_own_suspect = any(
            (check.cause, check.source) == (CheckCause.SUSPECT, "")
            and includes_tables(check.tables, self.tables)
            for check in instance.rows.checks
        )
        if is_own_suspect and (primary := record.primary_instance):
            difference = replace(difference, awaited_report=(primary.name, primary.rows.suspect_sequence))
        return update_rows(record, self.instance, difference=difference, matches=())

    def describe(self) -> str:
        return f"{self.instance} has diverged: {self.detail}"


class RecordRowDifference(Step, frozen=True):
    """Record the end of a comparison of a diverged replica, and have the others show who is right."""

    is_reported: ClassVar[bool] = False
    instance: str
    tables: Tables
    detail: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        name, rows = self.instance, record.instances[self.instance].rows
        difference = rows.difference or RowDifference(tables=self.tables, detail=self.detail)
        if not difference.is_complete:
            difference = RowDifference(
                tables=self.tables,
                detail=self.detail,
                is_complete=True,
                awaited_report=difference.awaited_report,
            )
            checks = [check for check in rows.checks if includes_tables(check.tables, self.tables)]
            reporters = {check.source for check in checks if check.cause is CheckCause.SUSPECT}
            is_primary_doubted = any(
                (item.cause, item.source) == (CheckCause.DIFFERENCE, "") for item in checks
            )
            if record.primary and record.primary.instance in reporters and not is_primary_doubted:
                # Clients have seen the rows of the primary that ran the suspect transaction.
                difference = replace(difference, is_outvoted=True)
            elif name not in reporters and CheckCause.NONDETERMINISM not in (item.cause for item in checks):
                check = RowCheck(CheckCause.DIFFERENCE, record.version, self.tables, name)
                record = record_updates.add_row_check(record, check)
        record = update_rows(record, name, difference=difference, checks=())
        if record.verification and record.verification.finished_at is None:
            differences = record.verification.differences | {name: self.detail}
            record = _update_verification(record, differences=differences)
        return _end_comparison(record, name, now)

    def describe(self) -> str:
        return f"the comparison of {self.instance} has ended: {self.detail}"


class OutvoteReplica(Step, frozen=True):
    """The primary has reported the tables in which the replica was already found to differ."""

    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        difference = record.instances[self.instance].rows.difference
        return update_rows(
            record, self.instance, difference=difference and replace(difference, is_outvoted=True)
        )

    def describe(self) -> str:
        return f"clients have seen the primary's rows, not those of {self.instance}"


class RecheckRows(Step, frozen=True):
    """End a comparison that shows a fault in one of `replicas`, but not in which."""

    instance: str
    replicas: frozenset[str]
    tables: Tables
    detail: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        check = RowCheck(CheckCause.DIFFERENCE, record.version, self.tables)
        return _end_comparison(record_updates.add_row_check(record, check, self.replicas), self.instance, now)

    def describe(self) -> str:
        return f"compare {', '.join(sorted(self.replicas))} with the primary: {self.instance}: {self.detail}"


class WidenRowCheck(Step, frozen=True):
    instance: str
    check: RowCheck

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.add_row_check(record, self.check, {self.instance})
        return _end_comparison(record, self.instance, now)

    def describe(self) -> str:
        return f"a table to compare no longer exists, so all tables of {self.instance} are compared"


class FailVerification(Step, frozen=True):
    """No comparison starts until the next request or promotion. A retry could crash the primary again."""

    instance: str
    error: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        error = f"{self.instance}: {self.error}"
        return _end_comparison(replace(record, verification_error=error), self.instance, now)

    def describe(self) -> str:
        return f"the rows of {self.instance} cannot be verified: {self.error}"


class SkipVerification(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name in record.instances:
            record = update_rows(record, name, checks=(), unproved_since=None)
        return replace(record, verification_error=None)

    def describe(self) -> str:
        return "an operator has waived the pending comparisons of rows"


class EndVerificationWaiver(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, is_verification_waived=False)

    def describe(self) -> str:
        return "planned removals and switchovers wait for comparisons of rows again"
