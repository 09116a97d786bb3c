"""Gives the first instance of a cluster the data of a backup. It is `provisioning` until the end."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from ackctl.agent.archive.replay import replay_archive
from ackctl.agent.instance.clone_timer import CopyMeter
from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.jobs.relay_job import RelayJob
from ackctl.agent.jobs.scheduler import JobKind
from ackctl.agent.provisioning.clone_check import find_clone_damage
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.provisioning.storage_relay import start_storage_relay
from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.agent.resources.meters import read_cpu_seconds
from ackctl.agent.resources.relay_process import MEMBER_DIRECTORY_NAME, RelayProcess
from ackctl.backup.errors import BackupError, InvalidObjectError, ObjectNotFoundError, StorageError
from ackctl.backup.leases import renew_lease_forever
from ackctl.backup.manifest import read_manifest
from ackctl.backup.repository import Repository
from ackctl.engines.interface import EngineError
from ackctl.engines.restored_copy import get_restore_marker_path
from ackctl.engines.transaction_log import ReplayError
from ackctl.protocol.backup import UNUSABLE_BACKUP_PREFIX, RestoreOrder, find_unrecorded_set
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.observation import CloneProgress, InstanceState
from ackctl.relay.messages import RelayLimits, StorageTask
from ackctl.transport.files import write_private_file

POLL_INTERVAL = 0.1
RETRY_DELAY = 1.0
PASSWORD_TIMEOUT = 120.0
MAX_START_COUNT = 6
"""A start can have two preparatory runs."""
UNLIMITED_RATE = 2**40
LIMITS = RelayLimits(version=(0, 0), max_rate=UNLIMITED_RATE, stall_timeout=0.0, members=())

ResultT = TypeVar("ResultT")


class Restore:
    def __init__(self, instance: Instance, order: RestoreOrder) -> None:
        self._instance = instance
        self._order = order
        self._task = StorageTask(
            access=instance.host.settings.backup.resolve_paths(),
            url=order.url,
            cluster=order.cluster,
            cluster_id=order.cluster_id,
            backup_id=order.plan.backup_id,
            is_restore=True,
        )
        self._relay = RelayProcess(instance.engine.context.runtime_directory, MEMBER_DIRECTORY_NAME)
        self._progress = CloneProgress(attempt=0, total_bytes=order.data_size)
        self._start_count = 0
        self._replay_error: str | None = None

    async def run(self) -> str | None:
        """Resume from the state of the files. Return the cause of a failure."""
        instance = self._instance
        renewal = asyncio.create_task(renew_lease_forever(self._task.open_repository, self._task.backup_id))
        try:
            if not (marker_path := get_restore_marker_path(instance.engine.context)).exists():
                if not instance.engine.has_complete_clone():
                    await self._copy_backup()
                await instance.stop_process()
                if damage := await find_clone_damage(instance):
                    raise InvalidObjectError(damage)
                await asyncio.to_thread(write_private_file, marker_path, "", is_durable=True)
            while not await self._try_to_complete_data():
                await instance.stop_process()
        except (InvalidObjectError, ObjectNotFoundError) as error:
            return f"{UNUSABLE_BACKUP_PREFIX}{await self._explain_expiry()}{error}"
        except (BackupError, *OPERATION_ERRORS) as error:
            return describe_error(error)
        finally:
            renewal.cancel()
        return None

    async def _explain_expiry(self) -> str:
        """Retention deletes the manifest before the backup's chunks and segments."""
        try:
            await read_manifest(await asyncio.to_thread(self._task.open_repository), self._task.backup_id)
        except ObjectNotFoundError:
            return (
                f"it was deleted during the restore, as backup.retention of {self._order.cluster} does "
                "without a lease; raise that setting, and restore a time that `ackctl backups` still lists: "
            )
        except BackupError:
            pass  # The caller reports the original error.
        return ""

    def _publish_activity(self, detail: str, blocker: str | None = None) -> None:
        state = ActivityState.BLOCKED if blocker else ActivityState.PROGRESSING
        self._instance.publish_observation(
            InstanceState.PROVISIONING,
            clone=self._progress,
            activities={ActivityKind.CLONE: Activity(state, blocker or detail)},
        )

    async def _connect_to_server(self, detail: str) -> None:
        """A recovery takes as long as it needs."""
        instance = self._instance
        while True:
            self._publish_activity(detail)
            if not instance.has_process():
                if self._start_count >= MAX_START_COUNT:
                    raise EngineError(f"the server does not start: {instance.engine.read_last_error()}")
                self._start_count += 1
                await instance.engine.disconnect()
                await instance.prepare_engine()
                await instance.engine.start()
            with contextlib.suppress(*OPERATION_ERRORS):
                async with asyncio.timeout(OPERATION_TIMEOUT):
                    return await instance.engine.connect()
            await asyncio.sleep(POLL_INTERVAL)

    async def _copy_backup(self) -> None:
        instance = self._instance
        if self._relay.is_started() and not instance.has_process():
            raise EngineError("the server exited during the copy")
        await self._connect_to_server("starting an empty server")
        engine = instance.engine
        if await engine.read_clone_status() is None:
            await self._relay.stop()
            start_storage_relay(instance, self._relay, self._task, LIMITS)
            if process := engine.find_process():
                # This process never serves: another one starts on the copy.
                await asyncio.to_thread(lower_cpu_priority, process.pid)
            await engine.start_clone(self._relay.read_settings().engine_address, UNLIMITED_RATE)
        with instance.pacing.open_job(JobKind.MEMBER) as job:
            relay_job, meter = RelayJob(job, self._relay), CopyMeter(time.monotonic())
            while not await self._poll_copy(relay_job, meter):
                await asyncio.sleep(POLL_INTERVAL)

    async def _poll_copy(self, relay_job: RelayJob, meter: CopyMeter) -> bool:
        """Return whether the copy is complete."""
        instance, engine = self._instance, self._instance.engine
        has_process, clone = instance.has_process(), None
        with contextlib.suppress(*OPERATION_ERRORS):
            clone = await engine.read_clone_status()
        if (clone and clone.is_complete) or (not has_process and engine.has_complete_clone()):
            return True
        cpu_seconds = read_cpu_seconds(engine.find_process())
        status = await relay_job.exchange_update(ensure_disk_limiter(instance), None, cpu_seconds)
        if status and status.error and status.storage and status.storage.is_unusable:
            raise InvalidObjectError(status.error)
        error = (clone and clone.error) or (None if has_process else "the server exited")
        if status and status.error and not engine.has_complete_clone():
            error = status.error
        if error:
            raise EngineError(f"the copy of the backup failed: {error}")
        if status:
            meter.add_sample(status.offset, status.link_bytes, UNLIMITED_RATE, time.monotonic())
            self._progress = replace(
                self._progress,
                copied_bytes=status.offset,
                link_bytes=status.link_bytes,
                rate=meter.rate,
                link_rate=meter.link_rate,
            )
            self._publish_activity("copying the backup", status.storage.blocker if status.storage else None)
        return False

    async def _try_to_complete_data(self) -> bool:
        """Return False if the server must start again, which does not cost the copy."""
        try:
            await self._complete_data()
        except ReplayError as error:
            # A shutdown also stops the applier. An error that recurs after a restart would do so on any host.
            if str(error) == self._replay_error:
                raise InvalidObjectError(str(error)) from error
            self._replay_error = str(error)
            return False
        except EngineError:
            await asyncio.sleep(RETRY_DELAY)  # Its sessions end before its process.
            if self._instance.has_process() or self._start_count >= MAX_START_COUNT:
                raise
            return False
        return True

    async def _complete_data(self) -> None:
        self._progress = CloneProgress(
            attempt=0, copied_bytes=(size := self._order.data_size), total_bytes=size
        )
        await self._connect_to_server("recovering the copy")
        engine, detail = self._instance.engine, "applying the log archive"
        if defect := await engine.find_clone_defect():
            raise InvalidObjectError(defect)
        engine.declare_secrets(self._instance.configuration.list_accepted_secrets())
        async with asyncio.timeout(PASSWORD_TIMEOUT):
            while engine.has_pending_passwords():
                await engine.update_passwords()
                await asyncio.sleep(POLL_INTERVAL)
        manifest = await self._repeat_step(
            detail, lambda repository: read_manifest(repository, self._order.plan.backup_id)
        )
        if unrecorded_set := find_unrecorded_set(manifest, (await engine.read_status()).applied_set):
            await engine.add_purged_set(unrecorded_set)
        try:
            await self._repeat_step(
                detail, lambda repository: replay_archive(engine, repository, self._order.plan)
            )
        except BackupError as error:
            raise InvalidObjectError(str(error)) from error

    async def _repeat_step(
        self, detail: str, run_step: Callable[[Repository], Awaitable[ResultT]]
    ) -> ResultT:
        """An outage of the storage does not cost the copy."""
        self._publish_activity(detail)
        while True:
            try:
                return await run_step(await asyncio.to_thread(self._task.open_repository))
            except ObjectNotFoundError:
                raise
            except StorageError as error:
                self._publish_activity(detail, str(error))
                await asyncio.sleep(RETRY_DELAY)
