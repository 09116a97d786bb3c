"""Measures the files of one instance and purges its log. It runs beside the instance's supervisor."""

import asyncio
import os
import time
from collections import deque
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.resources.files import measure_directory
from ackctl.agent.timing import align_poll_interval, wait_for_event
from ackctl.config.units import format_size
from ackctl.engines.interface import EngineError, LogFile, LogInventory
from ackctl.engines.log_volumes import LogLayout, load_layout
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.disk import DiskPressure, FileSystem, InstanceDisk
from ackctl.protocol.log import purge
from ackctl.protocol.log.purge import LogFacts, LogHold, PurgeDecision
from ackctl.protocol.observation import InstanceState, Observation

BUSY_SCAN_INTERVAL = 1.0
IDLE_SCAN_INTERVAL = 5.0
BUSY_LOG_RATE = 10_000
SCANNED_FILES_PER_SECOND = 1000
GROWTH_WINDOW = 300.0
NOTICE_INTERVAL = 3600.0

_NOTICES = {
    PurgeDecision.PURGE_EARLY: ("log_retention_shortened", "before its size limit and its expiry"),
    PurgeDecision.PURGE_HELD: ("log_hold_ended", "that another member may need"),
}


class SharedDisk(Protocol):
    async def read_file_system(self, directory: Path) -> FileSystem: ...

    def get_max_purgeable_size(self, monitor: "InstanceDiskMonitor") -> int: ...


class GrowthMeter:
    """The mean growth of a value per second over the last GROWTH_WINDOW seconds."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque()

    def add_sample(self, now: float, value: int) -> int:
        self._samples.append((now, value))
        while self._samples[0][0] < now - GROWTH_WINDOW:
            self._samples.popleft()
        start_time, start_value = self._samples[0]
        return round((value - start_value) / max(now - start_time, BUSY_SCAN_INTERVAL))


class InstanceDiskMonitor:
    def __init__(self, instance: Instance, disk: SharedDisk) -> None:
        self.usage = InstanceDisk(cluster=instance.cluster)
        self.data_directory = instance.engine.context.data_directory
        self.layout = LogLayout()
        self.is_purge_blocked = False
        self.wakeup = asyncio.Event()
        self._instance = instance
        self._disk = disk
        self._hold: LogHold | None = None
        self._awaited_since: float | None = None
        self._newest_file: LogFile | None = None
        self._written_size = 0
        self._log_meter, self._data_meter = GrowthMeter(), GrowthMeter()
        self._notice_deadlines: dict[PurgeDecision, float] = {}

    @property
    def log_directory(self) -> Path:
        return self.data_directory / Path(self.layout.log_base).parent

    @property
    def relay_log_directory(self) -> Path:
        return self.data_directory / Path(self.layout.relay_log_base).parent

    def list_sizes(self) -> list[tuple[Path, int]]:
        """Divide `total_size` among the directories."""
        usage = self.usage
        return [
            (self.data_directory, usage.total_size - usage.log_size - usage.relay_log_size),
            (self.log_directory, usage.log_size),
            (self.relay_log_directory, usage.relay_log_size),
        ]

    def set_hold(self, hold: LogHold) -> None:
        self._hold = purge.select_hold(self._hold, hold)
        self.usage = replace(self.usage, max_log_size=self._hold.max_size)
        self.wakeup.set()

    async def run(self) -> None:
        """Return when the instance is deleted."""
        instance, last_error = self._instance, None
        await instance.is_observed.wait()
        while (observation := instance.observation) and observation.state is not InstanceState.DELETED:
            self.wakeup.clear()
            try:
                interval = await self._scan_files(observation)
            except OPERATION_ERRORS as error:
                interval, self.is_purge_blocked = IDLE_SCAN_INTERVAL, True
                if last_error != (last_error := describe_error(error)):
                    instance.log.warning("log_maintenance_failed", error=last_error)
            await wait_for_event(self.wakeup, align_poll_interval(interval))

    async def _measure_log(self, base: str) -> int:
        """Both logs and the redo can share a directory. A log without a `base` counts as data."""
        path = self.data_directory / base
        return await asyncio.to_thread(measure_directory, path.parent, f"{path.name}.") if base else 0

    async def _scan_files(self, observation: Observation) -> float:
        """Return the seconds until the next scan."""
        instance = self._instance
        self.layout = load_layout(instance.engine.context.runtime_directory)
        if observation.state is not InstanceState.RUNNING:
            self.is_purge_blocked = True
            is_stopped = observation.state is InstanceState.STOPPED
            if not (is_stopped and self.usage.is_stopped):
                size = await asyncio.to_thread(measure_directory, self.data_directory)
                usage = InstanceDisk(cluster=instance.cluster) if is_stopped else self.usage
                if directories := self.layout.owned_directories:
                    size += await asyncio.to_thread(sum, map(measure_directory, directories))
                    usage = replace(
                        usage,
                        log_size=await self._measure_log(self.layout.log_base),
                        relay_log_size=await self._measure_log(self.layout.relay_log_base),
                    )
                self.usage = replace(usage, total_size=size, is_stopped=is_stopped, awaits_log_hold=False)
            return IDLE_SCAN_INTERVAL
        async with asyncio.timeout(OPERATION_TIMEOUT):
            if instance.is_receiver_paused and observation.held_set == observation.applied_set:
                await instance.engine.purge_relay_log()
            inventory = await instance.engine.read_log_inventory()
        self._record_sizes(observation, inventory)
        file_system = await self._disk.read_file_system(self.log_directory)
        relay_file_system = await self._disk.read_file_system(self.relay_log_directory)
        instance.is_receiver_paused = purge.should_pause_receiver(
            inventory.backlog_size, relay_file_system, is_paused=instance.is_receiver_paused
        )
        decision = await self._purge_files(inventory, file_system)
        is_awaiting = decision in (PurgeDecision.AWAIT_HOLD, PurgeDecision.PURGE_HELD)
        self._awaited_since = (self._awaited_since or time.monotonic()) if is_awaiting else None
        self.usage = replace(self.usage, awaits_log_hold=is_awaiting)
        is_busy = (
            self.usage.log_write_rate > BUSY_LOG_RATE
            or file_system.get_pressure()
            or relay_file_system.get_pressure()
        )
        interval = BUSY_SCAN_INTERVAL if is_busy else IDLE_SCAN_INTERVAL
        return max(interval, len(inventory.files) / SCANNED_FILES_PER_SECOND)

    def _record_sizes(self, observation: Observation, inventory: LogInventory) -> None:
        files, now = inventory.files, time.monotonic()
        if previous := self._newest_file:
            for file in reversed(files):
                self._written_size += file.size
                if file.path == previous.path:
                    self._written_size -= min(previous.size, file.size)
                    break
        self._newest_file = files[-1] if files else None
        log_size = sum(file.size for file in files)
        data_size = observation.data_size + observation.recovery_size
        self.usage = replace(
            self.usage,
            total_size=data_size + log_size + inventory.relay_log_size,
            data_size=data_size,
            data_growth_rate=self._data_meter.add_sample(now, observation.data_size),
            log_size=log_size,
            log_write_rate=self._log_meter.add_sample(now, self._written_size),
            log_seconds=max(0, round(time.time() - files[0].modified_at)) if files else 0,
            relay_log_size=inventory.relay_log_size,
            is_stopped=False,
        )

    async def _purge_files(self, inventory: LogInventory, file_system: FileSystem) -> PurgeDecision:
        """Purge one file at a time. Return the decision about the oldest file that remains."""
        files = inventory.files
        for index, file in enumerate(files[:-1]):
            decision = await self._decide_purge(inventory, index, file_system.get_pressure())
            self.is_purge_blocked = decision is PurgeDecision.AWAIT_HOLD or (
                decision is PurgeDecision.KEEP and file_system.get_pressure() >= DiskPressure.HIGH
            )
            if decision in (PurgeDecision.KEEP, PurgeDecision.AWAIT_HOLD):
                return decision
            if purge.yields_to_larger_log(
                decision, self.usage.log_size, self._disk.get_max_purgeable_size(self)
            ):
                return decision
            try:
                is_purged = await self._purge_file(file, files[index + 1])
            except EngineError:
                await self._end_log_holders(file_system)
                raise
            if not is_purged:
                await self._end_log_holders(file_system)
                self.is_purge_blocked = True
                return decision
            self._report_purge(decision, file_system)
            file_system = await self._disk.read_file_system(self.log_directory)
        self.is_purge_blocked = True
        return PurgeDecision.KEEP

    async def _decide_purge(
        self, inventory: LogInventory, index: int, pressure: DiskPressure
    ) -> PurgeDecision:
        instance, file, now = self._instance, inventory.files[index], time.monotonic()
        log = LogFacts(
            hold=self._hold,
            pressure=pressure,
            later_file_count=len(inventory.files) - index - 1,
            later_size=self.usage.log_size - file.size,
            age=time.time() - file.modified_at,
            expiry=inventory.expiry,
            wait_duration=now - (self._awaited_since or now),
        )
        if not (log.is_due or log.is_space_needed):
            return PurgeDecision.KEEP
        async with asyncio.timeout(OPERATION_TIMEOUT):
            end_set = await instance.engine.read_previous_set(inventory.files[index + 1])
            file_set = end_set - await instance.engine.read_previous_set(file)
        return purge.decide_purge(file_set, log, instance.configuration)

    async def _purge_file(self, file: LogFile, next_file: LogFile) -> bool:
        """Return False if the engine keeps the file for a connected reader."""
        # While the file is open here, the engine's unlink frees no block, so it holds its locks only briefly.
        with await asyncio.to_thread(open, file.path, "rb") as open_file:
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await self._instance.engine.purge_log(next_file)
            if await asyncio.to_thread(os.path.exists, file.path):
                return False
            await self._instance.host.deletion_pacer.close_purged_file(open_file, file.size)
        usage = self.usage
        self.usage = replace(
            usage, log_size=usage.log_size - file.size, total_size=usage.total_size - file.size
        )
        return True

    async def _end_log_holders(self, file_system: FileSystem) -> None:
        instance = self._instance
        if not purge.should_end_log_holders(file_system):
            return
        is_primary = isinstance(instance.configuration.role, PrimaryRole)
        async with asyncio.timeout(OPERATION_TIMEOUT):
            count = await instance.engine.end_log_holders(includes_backups=is_primary)
        if count:
            free_size = format_size(file_system.free_size)
            instance.add_notice(
                "log_holders_ended", f"ended {count} sessions that held log: {free_size} is free"
            )

    def _report_purge(self, decision: PurgeDecision, file_system: FileSystem) -> None:
        now = time.monotonic()
        if decision in _NOTICES and now >= self._notice_deadlines.get(decision, now):
            self._notice_deadlines[decision] = now + NOTICE_INTERVAL
            kind, detail = _NOTICES[decision]
            free_size, capacity = format_size(file_system.free_size), format_size(file_system.capacity)
            self._instance.add_notice(kind, f"purging log {detail}: {free_size} of {capacity} is free")
