"""Rule 20: steps for the tables whose values each replica computes again, and possibly differently."""

from typing import ClassVar

from ackctl.protocol import record_updates
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.rows import CheckCause, RowCheck, Tables, describe_tables
from ackctl.protocol.steps.base import Step


class RequestTableScan(Step, frozen=True):
    """Have the primary list its nondeterministic tables anew, before `instance` is demoted or removed."""

    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.configure_primary(record_updates.request_table_scan(record), now)
        return record_updates.update_rows(record, self.instance, has_requested_scan=True)

    def describe(self) -> str:
        return f"scan the definitions of all tables before {self.instance} gives up its role"


class ResetTableScanRequest(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_rows(record, self.instance, has_requested_scan=False)

    def describe(self) -> str:
        return f"the next departure of {self.instance} needs another scan of the definitions"


class RecordListedTables(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str
    tables: Tables | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_rows(record, self.instance, listed_tables=self.tables)

    def describe(self) -> str:
        return f"the nondeterministic tables of {self.instance} have changed"


class RecordRecomputedTables(Step, frozen=True):
    """Keep the former primary `instance` until `tables` are found equal to the primary's."""

    instance: str
    tables: Tables

    @property
    def kind(self) -> str:
        return "values_recomputed"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        check = RowCheck(CheckCause.NONDETERMINISM, record.version, self.tables)
        record = record_updates.add_row_check(record, check, {self.instance})
        return record_updates.update_rows(
            record, self.instance, listed_tables=None, awaits_table_scan=False, recomputed_tables=self.tables
        )

    def describe(self) -> str:
        return (
            f"the primary has computed the generated values of {describe_tables(self.tables)} again, so they "
            f"can differ from those that {self.instance} acknowledged; that copy is kept for a comparison"
        )


class ReleaseFormerPrimary(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if record.instances[self.instance].rows.difference is None:
            record = record_updates.update_instance(record, self.instance, is_difference_accepted=False)
        return record_updates.update_rows(
            record, self.instance, awaits_table_scan=False, recomputed_tables=None
        )

    def describe(self) -> str:
        return f"{self.instance} is no longer kept for its generated values"
