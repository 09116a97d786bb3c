"""The handlers of `backup` and `restore`."""

import asyncio
import secrets
import time

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.backup.catalog import plan_restore
from ackctl.backup.errors import BackupError
from ackctl.backup.leases import write_lease
from ackctl.backup.repository import Repository
from ackctl.backup.sources import find_repository
from ackctl.config.units import format_size
from ackctl.config.validation import ValidationError, check_backup_url, validate_cluster
from ackctl.controller.agents.client import INVENTORY_TIMEOUT
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits, create_command_event
from ackctl.controller.http.commands.host_classes import adapt_restored_spec
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import create_not_found_error
from ackctl.controller.state.schema import NewEvent, StoredCluster
from ackctl.protocol.archive import TIME_RESOLUTION, format_time
from ackctl.protocol.backup import RestoreOrder
from ackctl.protocol.commands import CommandError
from ackctl.protocol.record import ClusterRecord, Recovering
from ackctl.protocol.recovery.modes import declare_new_cluster


async def handle_backup(context: CommandContext, request: api.BackupRequest) -> list[Edit]:
    def request_backup(record: ClusterRecord) -> ClusterRecord:
        if not record.spec.backup:
            if record.name not in request.clusters:
                return record
            raise CommandError(f"{record.name}: it has no backup.url; declare one in the fleet file")
        if record.decommission:
            raise CommandError(f"{record.name}: it is being deleted or released")
        schedule = record.backup_schedule
        return replace(
            record, backups=replace(schedule, request_number=schedule.request_number + 1, failure_count=0)
        )

    return create_cluster_edits(context.cache, "backup", request, request_backup)


async def open_source(context: CommandContext, source: str) -> Repository:
    """`source` is the name of a stored cluster, which may be deleted, or a URL."""
    if "://" in source:
        if problems := list(check_backup_url("source", source)):
            raise ValidationError(*problems)
        if context.is_read_only:
            raise RequestError("forbidden", "a restore from a URL requires role=operator, also for a dry run")
        return await find_repository(context.backup_access, source)
    if (cluster := context.cache.clusters.values.get(source)) is None:
        raise create_not_found_error("cluster", source, context.cache.clusters.values)
    if not (spec := cluster.record.spec.backup):
        raise ValidationError(f"{source}: it has no backup.url; name the URL of its backups instead")
    open_repository = context.backup_access.open_repository
    return await asyncio.to_thread(open_repository, spec.url, source, cluster.record.cluster_id)


async def handle_restore(context: CommandContext, request: api.RestoreRequest) -> list[Edit]:
    cache, name = context.cache, request.cluster
    if request.to_time is not None and request.before_gtid is not None:
        raise ValidationError("a restore takes to_time or before_gtid, but not both")
    target_time = time.time() if request.to_time is None else request.to_time
    try:
        repository = await open_source(context, request.source)
        manifest, plan, archived_until = await plan_restore(repository, request.to_time, request.before_gtid)
    except BackupError as error:
        raise RequestError("invalid", f"cannot restore {request.source}: {error}") from error
    spec, warnings = adapt_restored_spec(cache, manifest.spec, request.source)
    context.warnings.extend(f"{name}: {warning}" for warning in warnings)
    validate_cluster(name, spec)
    if not request.dry_run:
        try:
            await write_lease(repository, plan.backup_id)
        except BackupError as error:
            context.warnings.append(
                f"{name}: backup.retention of {repository.cluster_name} can delete backup {plan.backup_id} "
                f"during the restore, because it has no lease: {error}"
            )
    order = RestoreOrder(
        url=repository.store.url,
        cluster=repository.cluster_name,
        cluster_id=repository.cluster_id,
        plan=plan,
        engine_version=manifest.engine_version,
        data_size=manifest.data_size,
    )
    if archived_until is None:
        context.warnings.append(
            f"{name}: no archive continues backup {plan.backup_id}, so it lacks the commits "
            f"that {manifest.instance} had not applied"
        )
    elif not plan.before_gtid and archived_until + TIME_RESOLUTION < target_time:
        context.warnings.append(
            f"{name}: the archive ends at {format_time(archived_until)}, so it can lack any later commit"
        )
    if request.dry_run:
        context.warnings.append(
            f"{name}: the estimate and the disk space omit the {format_size(manifest.data_size)} "
            f"of backup {plan.backup_id}, and the replay of the archive"
        )
    inventory = await context.agents.read_inventory(cache.hosts.values, INVENTORY_TIMEOUT)
    inventory.compare_with_store(cache.clusters.values)

    def declare_cluster() -> tuple[StoredCluster, NewEvent]:
        stored, found = cache.clusters.values.get(name), inventory.get_inventory(name)
        record = declare_new_cluster(
            name, spec, secrets.token_hex(32), found, stored.record if stored else None
        )
        if cache.get_existing_cluster(name) or isinstance(record.mode, Recovering):
            raise CommandError(
                f"{name}: the cluster exists, and a restore overwrites none; choose a new name"
            )
        arguments: dict[str, object] = {"source": repository.url, "backup_id": plan.backup_id}
        if plan.before_gtid:
            arguments["before_gtid"] = plan.before_gtid
        elif plan.to_time is not None:
            arguments["to_time"] = format_time(plan.to_time)
        return StoredCluster(record=replace(record, restore=order)), create_command_event(
            "restore", record, arguments
        )

    return [Edit("cluster", name, declare_cluster)]
