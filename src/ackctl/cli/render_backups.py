"""The text of a cluster's backup status."""

import time

from ackctl.api.types import BackupStatus
from ackctl.config.units import format_duration, format_size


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
        parts.append(
            "the next awaits its retry" if backup.failure_count else "the next awaits a free replica"
        )
    if backup.error:
        parts.append(f"last error: {backup.error}")
    return "; ".join(parts)
