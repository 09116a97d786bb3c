"""The state of a cluster's log archive, and the list of its backups, which is read from the bucket."""

from ackctl.api.archive import BackupsResponse, ListedBackup, RestorableRange
from ackctl.backup.catalog import load_catalog
from ackctl.backup.errors import BackupError
from ackctl.controller.http.commands.backups import open_source
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.errors import RequestError
from ackctl.protocol.archive import merge_intervals


async def list_backups(context: CommandContext, source: str) -> BackupsResponse:
    try:
        repository = await open_source(context, source)
        catalog = await load_catalog(repository)
    except BackupError as error:
        raise RequestError("invalid", f"cannot list the backups of {source}: {error}") from error
    last = catalog.runs[-1].last if catalog.runs else None
    end_times = {interval.backup.backup_id: interval.end_time for interval in catalog.intervals}
    return BackupsResponse(
        cluster=repository.cluster_name,
        url=repository.url,
        intervals=tuple(
            RestorableRange(start_time=start, end_time=end)
            for start, end in merge_intervals(catalog.intervals)
        ),
        backups=tuple(
            ListedBackup(
                backup_id=backup.backup_id,
                instance=backup.instance,
                engine_version=backup.engine_version,
                started_at=backup.started_at,
                finished_at=backup.finished_at,
                data_size=backup.data_size,
                stored_size=backup.stored_size,
                gtid_set=str(backup.gtid_set),
                restorable_until=end_times.get(backup.backup_id),
            )
            for backup in catalog.backups
        ),
        archived_until=(last.end_time or None) if last else None,
        archived_set=str(last.end_set) if last else "",
        errors=tuple(catalog.errors),
    )
