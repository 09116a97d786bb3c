"""The steps of a base backup."""

from datetime import UTC, datetime
from typing import ClassVar

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.units import format_size
from ackctl.protocol import record_updates
from ackctl.protocol.backup import BackupOrder, BackupReport, CompletedBackup, UnfinishedBackup
from ackctl.protocol.configuration import derive_id
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step


def _withdraw_order(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    return record_updates.configure_member(record, name, now, backup_order=UNSET)


class StartBackup(Step, frozen=True):
    instance: str
    url: str
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        assert record.primary is not None
        schedule = record.backup_schedule
        suffix = derive_id(record.cluster_secret, f"backup/{tuple(record.version)}")[:8]
        unfinished = UnfinishedBackup(
            backup_id=f"{datetime.fromtimestamp(now, UTC):%Y%m%dT%H%M%SZ}-{suffix}",
            url=self.url,
            instance=self.instance,
            started_at=now,
            request_number=schedule.request_number,
        )
        if (earlier := schedule.unfinished) and earlier.url == self.url:
            unfinished = replace(unfinished, backup_id=earlier.backup_id)
        order = BackupOrder(
            backup_id=unfinished.backup_id,
            attempt=schedule.attempt + 1,
            url=self.url,
            term=(record.term.epoch, record.term.number),
            primary_incarnation=record.primary.incarnation,
            spec=record.spec,
        )
        record = replace(record, backups=replace(schedule, attempt=order.attempt, unfinished=unfinished))
        return record_updates.configure_instance(record, self.instance, backup_order=order)

    def describe(self) -> str:
        return f"back up {self.instance}, because {self.cause}"


class UpdateBackup(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    order: BackupOrder

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(record, self.instance, backup_order=self.order)

    def describe(self) -> str:
        return f"update the backup of {self.instance}"


class InterruptBackup(Step, frozen=True):
    instance: str
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return _withdraw_order(record, self.instance, now)

    def describe(self) -> str:
        return f"interrupt the backup of {self.instance}, because {self.cause}"


class FailBackup(Step, frozen=True):
    instance: str
    error: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        schedule = record.backup_schedule
        schedule = replace(
            schedule, failure_count=schedule.failure_count + 1, failed_at=now, error=self.error
        )
        return _withdraw_order(replace(record, backups=schedule), self.instance, now)

    def describe(self) -> str:
        return f"the backup of {self.instance} failed, and will resume: {self.error}"


class CompleteBackup(Step, frozen=True):
    instance: str
    report: BackupReport

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        schedule = record.backup_schedule
        backup = schedule.unfinished
        assert backup is not None
        last = CompletedBackup(
            backup_id=backup.backup_id,
            url=backup.url,
            started_at=backup.started_at,
            instance=self.instance,
            finished_at=now,
        )
        schedule = replace(
            schedule,
            served_request_number=backup.request_number,
            unfinished=None,
            last=last,
            failure_count=0,
            error=None,
        )
        return _withdraw_order(replace(record, backups=schedule), self.instance, now)

    def describe(self) -> str:
        report = self.report
        return (
            f"backup {report.backup_id} of {self.instance} is complete: "
            f"{format_size(report.data_size)}, stored as {format_size(report.stored_size)}"
        )
