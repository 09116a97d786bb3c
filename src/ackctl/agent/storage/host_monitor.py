"""Combines the disk usage of a host's instances with the free space of their file systems."""

import asyncio
import contextlib
import math
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import structlog
from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.agent.storage.instance_monitor import InstanceDiskMonitor
from ackctl.agent.timing import align_poll_interval
from ackctl.protocol.disk import DiskPressure, FileSystem, HostDisk, InstanceDisk
from ackctl.protocol.log.purge import LogHold

POLL_INTERVAL = 0.5
REPORT_INTERVAL = 5.0


class HostDiskMonitor:
    def __init__(self, directory: Path, pacer: DeletionPacer) -> None:
        self.report: HostDisk | None = None
        self.listeners: set[Callable[[], None]] = set()
        self._directory = directory
        self._pacer = pacer
        self._monitors: dict[str, InstanceDiskMonitor] = {}
        self._device = _find_device(directory)
        self._reported_at = -math.inf
        self._devices: dict[Path, int | None] = {}
        """Of the instances' directories, since the last report."""

    async def monitor_instance(self, instance: Instance) -> None:
        monitor = self._monitors[instance.name] = InstanceDiskMonitor(instance, self)
        try:
            await monitor.run()
        finally:
            del self._monitors[instance.name]

    def set_log_hold(self, hold: LogHold) -> None:
        if monitor := self._monitors.get(hold.instance):
            monitor.set_hold(hold)

    async def poll_forever(self) -> None:
        while True:
            await asyncio.sleep(align_poll_interval(POLL_INTERVAL))
            try:
                await self.update_report()
            except OSError as error:
                structlog.get_logger().warning("disk_not_measured", error=str(error))
                await asyncio.sleep(REPORT_INTERVAL)

    async def update_report(self) -> None:
        """Replace `report` after REPORT_INTERVAL, or at once if a controller has to act on it."""
        usages = {
            name: await self._add_file_systems(monitor) for name, monitor in list(self._monitors.items())
        }
        file_system = await self._measure_file_system(self._directory)
        # The space of a deleted copy is free or counts as `deleting_size`, and must not count twice.
        usages = {name: usage for name, usage in usages.items() if self._has_files(name)}
        previous, report = self.report, HostDisk(file_system, self._pacer.pending_size, usages)
        is_recent = time.monotonic() < self._reported_at + REPORT_INTERVAL
        if previous and is_recent and _get_urgent_values(previous) == _get_urgent_values(report):
            return
        self.report, self._reported_at = report, time.monotonic()
        self._devices.clear()
        for listener in self.listeners:
            listener()
        if previous and previous.get_max_pressure() < report.get_max_pressure():
            for monitor in self._monitors.values():
                monitor.wakeup.set()

    def _has_files(self, name: str) -> bool:
        monitor = self._monitors.get(name)
        return monitor is not None and (not monitor.usage.is_stopped or monitor.data_directory.exists())

    async def _add_file_systems(self, monitor: InstanceDiskMonitor) -> InstanceDisk:
        """A volume that has vanished is left out."""
        file_system, log_volumes, device = None, {}, _find_device(monitor.data_directory)
        if device not in (None, self._device):
            file_system = await self._measure_file_system(monitor.data_directory)
        for directory in monitor.layout.directories:
            if _find_device(directory) not in (None, device):
                name = str(directory.parent if monitor.layout.is_owned else directory)
                with contextlib.suppress(OSError):
                    log_volumes[name] = await self._measure_file_system(directory)
        return replace(monitor.usage, file_system=file_system, log_volumes=log_volumes)

    async def read_file_system(self, directory: Path) -> FileSystem:
        """Under pressure the result is exact, so that no more is purged than the disk requires."""
        is_reported = _find_device(directory) == self._device
        if is_reported and self.report and self.report.file_system.get_pressure() is DiskPressure.NONE:
            return self.report.file_system
        return await self._measure_file_system(directory)

    def get_max_purgeable_size(self, monitor: InstanceDiskMonitor) -> int:
        """Return the size of the largest log that can shrink on the file system of `monitor`'s log."""
        device = _find_device(monitor.log_directory)
        return max(
            (
                other.usage.log_size
                for other in self._monitors.values()
                if not other.is_purge_blocked and _find_device(other.log_directory) == device
            ),
            default=0,
        )

    async def _measure_file_system(self, path: Path) -> FileSystem:
        _, used_size, free_size = await asyncio.to_thread(shutil.disk_usage, path)
        device = _find_device(path)
        managed_size = sum(
            size
            for monitor in self._monitors.values()
            for directory, size in monitor.list_sizes()
            if size and self._find_cached_device(directory) == device
        )
        # The total would include the blocks that only root may use.
        return FileSystem(used_size + free_size, free_size, managed_size)

    def _find_cached_device(self, directory: Path) -> int | None:
        device = self._devices[directory] = self._devices.get(directory) or _find_device(directory)
        return device


def _find_device(path: Path) -> int | None:
    try:
        return path.stat().st_dev
    except OSError:
        return None


def _get_urgent_values(report: HostDisk) -> object:
    return report.get_max_pressure(), [
        (name, usage.awaits_log_hold, usage.max_log_size, usage.is_stopped, usage.data_size > 0)
        for name, usage in report.instances.items()
    ]
