"""Carries out the `BackupOrder` of one instance. Its relay continues while the agent restarts."""

import asyncio
import contextlib
import time

import msgspec
from msgspec.structs import replace

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.jobs.relay_job import RelayJob
from ackctl.agent.jobs.scheduler import JobKind
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.provisioning.storage_relay import start_storage_relay
from ackctl.agent.resources.relay_process import (
    BACKUP_DIRECTORY_NAME,
    SOURCE_DIRECTORY_PREFIX,
    RelayProcess,
    list_relays,
)
from ackctl.agent.timing import align_poll_interval
from ackctl.backup.errors import BackupError, ObjectExistsError
from ackctl.backup.layout import get_manifest_name
from ackctl.backup.manifest import check_chunks, delete_unfinished_backups
from ackctl.engines.interface import EngineError, get_wall_time
from ackctl.protocol.backup import BackupManifest, BackupOrder, BackupProgress, BackupReport
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState
from ackctl.relay.messages import RelayLimits, RelayStatus, StorageTask
from ackctl.relay.tasks import run_until_first_exit

POLL_INTERVAL = 0.25
STALL_TIMEOUT_FACTOR = 40
"""Multiplies `clone_stall_timeout`. The relay's own timeouts are shorter, and name the cause."""


def _get_order(instance: Instance) -> BackupOrder | None:
    """The GTID set of a replica that omits fsyncs need not match its data."""
    configuration = instance.state_file.current.configuration
    role = configuration.role
    is_usable = configuration.is_supervised and isinstance(role, ReplicaRole) and not role.skips_fsync
    return (configuration.backup_order or None) if is_usable else None


async def follow_backup_orders(instance: Instance) -> None:
    relay = RelayProcess(instance.engine.context.runtime_directory, BACKUP_DIRECTORY_NAME)
    await instance.is_observed.wait()
    while True:
        if order := _get_order(instance):
            await run_until_first_exit(
                BackupAttempt(instance, order, relay).run(), _wait_for_change(instance, order)
            )
        else:
            with contextlib.suppress(OSError):
                await relay.stop()
            await _wait_for_change(instance, None)
        instance.publish_backup(None, None)


async def _wait_for_change(instance: Instance, order: BackupOrder | None) -> None:
    while _get_order(instance) == order:
        instance.has_new_configuration.clear()
        await instance.has_new_configuration.wait()


class BackupAttempt:
    def __init__(self, instance: Instance, order: BackupOrder, relay: RelayProcess) -> None:
        self._instance = instance
        self._order = order
        self._relay = relay
        self._report = BackupReport(backup_id=order.backup_id, attempt=order.attempt)
        self._limits = RelayLimits(
            version=(0, 0),
            max_rate=order.spec.max_clone_rate,
            stall_timeout=order.spec.clone_stall_timeout,
            members=(),
        )

    async def run(self) -> None:
        """Report the result until the order changes."""
        instance = self._instance
        try:
            task = await self._ensure_relay()
            status = await self._wait_for_relay()
            await self._write_manifest(task, status)
            report = replace(
                self._report, is_complete=True, data_size=status.offset, stored_size=status.link_bytes
            )
        except Exception as error:
            is_expected = isinstance(error, (BackupError, *OPERATION_ERRORS))
            instance.log.warning("backup_failed", error=describe_error(error), exc_info=not is_expected)
            report = replace(self._report, error=describe_error(error))
            await self._release_server()
        instance.publish_backup(report, None)
        await asyncio.Future()

    def _has_recipients(self) -> bool:
        directory = self._instance.engine.context.runtime_directory
        return any(relay.is_running() for relay in list_relays(directory, SOURCE_DIRECTORY_PREFIX))

    async def _release_server(self) -> None:
        """The session of a killed relay would archive redo and block DDL for 30 minutes."""
        with contextlib.suppress(*OPERATION_ERRORS):
            await self._relay.stop()
            if not self._has_recipients():
                async with asyncio.timeout(OPERATION_TIMEOUT):
                    await self._instance.engine.abort_donor_sessions()

    async def _ensure_relay(self) -> StorageTask:
        instance, order = self._instance, self._order
        task = self._relay.read_settings().storage if self._relay.is_started() else None
        if task and (task.backup_id, task.attempt) == (order.backup_id, order.attempt):
            return task
        await self._relay.stop()
        observation, configuration = instance.observation, instance.state_file.current.configuration
        if observation is None or observation.state is not InstanceState.RUNNING:
            raise EngineError(f"{instance.name} is not running")
        if self._has_recipients():
            raise EngineError(f"{instance.name} is the donor of a clone")
        task = StorageTask(
            access=instance.host.settings.backup.resolve_paths(),
            url=order.url,
            cluster=configuration.cluster,
            cluster_id=configuration.cluster_id or "",
            backup_id=order.backup_id,
            attempt=order.attempt,
            applied_set=observation.applied_set,
            started_at=get_wall_time(),
        )
        start_storage_relay(instance, self._relay, task, self._limits)
        return task

    async def _wait_for_relay(self) -> RelayStatus:
        instance, offset, progressed_at = self._instance, 0, time.monotonic()
        timeout = STALL_TIMEOUT_FACTOR * self._limits.stall_timeout
        with instance.pacing.open_job(JobKind.BACKUP) as job:
            relay_job = RelayJob(job, self._relay)
            while time.monotonic() - progressed_at < timeout:
                is_running = self._relay.is_running()
                status = await relay_job.exchange_update(ensure_disk_limiter(instance), self._limits)
                if status and status.storage and status.storage.is_complete:
                    return status
                if not is_running:
                    raise BackupError((status and status.error) or "its relay was stopped")
                if status and status.storage:
                    if status.offset > offset:
                        offset, progressed_at = status.offset, time.monotonic()
                    # Before its first chunk the relay waits for the storage without a timeout.
                    if (
                        status.storage.blocker
                        and time.monotonic() - progressed_at > self._limits.stall_timeout
                    ):
                        raise BackupError(status.storage.blocker)
                    progress = BackupProgress(status.offset, status.link_bytes, status.storage.blocker)
                    instance.publish_backup(self._report, progress)
                await asyncio.sleep(align_poll_interval(POLL_INTERVAL))
        raise BackupError(f"no chunk was stored for {timeout:g} s")

    async def _read_engine_status(self) -> EngineStatus:
        """A new agent may not have connected yet."""
        async with asyncio.timeout(self._limits.stall_timeout + OPERATION_TIMEOUT):
            while True:
                with contextlib.suppress(EngineError):
                    return await self._instance.engine.read_status()
                await asyncio.sleep(POLL_INTERVAL)

    async def _write_manifest(self, task: StorageTask, status: RelayStatus) -> None:
        assert status.storage is not None
        order, engine_status = self._order, await self._read_engine_status()
        manifest = BackupManifest(
            backup_id=order.backup_id,
            cluster=task.cluster,
            cluster_id=task.cluster_id,
            instance=self._instance.name,
            term=order.term,
            primary_incarnation=order.primary_incarnation,
            spec=order.spec,
            engine_version=engine_status.engine_version,
            gtid_set=task.applied_set,
            # The applied set follows a commit in the storage engine with a delay.
            max_gtid_set=engine_status.held_set,
            started_at=task.started_at,
            finished_at=get_wall_time(),
            run_id=status.storage.run_id,
            chunk_count=status.storage.chunk_count,
            data_size=status.offset,
            stored_size=status.link_bytes,
        )
        name, timeout = get_manifest_name(order.backup_id), self._limits.stall_timeout
        try:
            async with asyncio.timeout(timeout):
                repository = await asyncio.to_thread(task.open_repository)
                await check_chunks(repository, manifest)
                with contextlib.suppress(ObjectExistsError):
                    await repository.write(name, msgspec.msgpack.encode(manifest), is_exclusive=True)
        except TimeoutError:
            raise BackupError(f"the upload of {name} took {timeout:g} s") from None
        with contextlib.suppress(BackupError, TimeoutError):
            async with asyncio.timeout(timeout):
                await delete_unfinished_backups(repository, order.backup_id)
