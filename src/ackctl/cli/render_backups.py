"""The text of a cluster's backup status."""

import time

from ackctl.api.archive import ArchiveSummary
from ackctl.api.types import BackupStatus
from ackctl.config.units import format_duration, format_size
from ackctl.protocol.archive import format_time


def format_backup(backup: BackupStatus | None) -> str:
    if backup is None:
        return "it has no backup.url"
    parts = ["no complete backup"]
    if backup.last_finished_at is not None:
        age = format_duration(max(0, round(time.time() - backup.last_finished_at)))
        parts = [f"backup {backup.last_backup_id} finished {age} ago"]
    if backup.instance:
        sizes = f"{format_size(backup.copied_bytes)} of {format_size(backup.total_bytes)}"
        parts.append(f"{backup.instance} has stored {sizes}")
    elif backup.next_start_at is None:
        parts.append("the next awaits its retry" if backup.failure_count else "the next is due")
    if backup.error:
        parts.append(f"last error: {backup.error}")
    return "; ".join(parts)


def format_archive(archive: ArchiveSummary) -> str:
    if archive.archived_until is None:
        text = "its end is unknown"
    elif archive.restorable_since is None:
        text = f"ends at {format_time(archive.archived_until)}"
    else:
        end_time = max(archive.restorable_since, archive.archived_until)
        text = f"restores {format_time(archive.restorable_since)} to {format_time(end_time)}"
    gap = "the present cannot be restored until a backup completes" if archive.needs_backup else None
    return "; ".join(filter(None, (text, gap, archive.error and f"error: {archive.error}")))
