"""The status of a cluster's base backups, log archive and restore."""

from ackctl.api.archive import ArchiveSummary
from ackctl.api.types import BackupStatus, CloneStatus, LimitStatus
from ackctl.protocol.backup import BackupProgress
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.observation import CloneProgress
from ackctl.protocol.planner.backup import get_backup_report, get_next_start
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView


def create_backup_status(view: ClusterView) -> BackupStatus | None:
    record, schedule = view.record, view.record.backup_schedule
    if not record.spec.backup:
        return None
    instance = next((item for item in view.instances if item.configuration.backup_order), None)
    observation = view.observations[instance.name] if instance and get_backup_report(view, instance) else None
    progress = (observation and observation.backup_progress) or BackupProgress(0, 0)
    last = schedule.last if schedule.last and schedule.last.url == record.spec.backup.url else None
    return BackupStatus(
        last_backup_id=last.backup_id if last else None,
        last_finished_at=last.finished_at if last else None,
        next_start_at=None if instance else get_next_start(view)[0] or None,
        is_requested=schedule.is_requested,
        instance=instance.name if instance else None,
        copied_bytes=progress.copied_bytes,
        stored_bytes=progress.stored_bytes,
        total_bytes=max(observation.data_size, progress.copied_bytes) if observation else 0,
        failure_count=schedule.failure_count,
        error=progress.blocker or schedule.error,
    )


def create_restore_status(
    instance: InstanceRecord, progress: CloneProgress | None, limit: LimitStatus | None
) -> CloneStatus | None:
    """A restore's copy appears as a clone whose donor is the backup."""
    order = instance.configuration.provisioning
    if not (isinstance(order, Bootstrap) and order.restore and progress and progress.rate):
        return None
    return CloneStatus(
        donor=f"backup {order.restore.plan.backup_id}",
        attempt=1,
        copied_bytes=progress.copied_bytes,
        total_bytes=progress.total_bytes,
        rate=progress.rate,
        link_bytes=progress.link_bytes,
        link_rate=progress.link_rate,
        limited_by=limit,
        remaining_seconds=(progress.total_bytes - progress.copied_bytes) / progress.rate,
    )


def create_archive_summary(view: ClusterView) -> ArchiveSummary | None:
    if not view.record.spec.backup or view.record.decommission:
        return None
    if (status := view.primary_observation.archive if view.primary_observation else None) is None:
        return ArchiveSummary()
    return ArchiveSummary(**{name: getattr(status, name) for name in ArchiveSummary.__struct_fields__})
