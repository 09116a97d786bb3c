"""Probes an instance's volumes: on a primary once a commit is slow, and on its replicas while that lasts."""

import asyncio
import contextlib
import math
import time
from pathlib import Path

from ackctl.agent.instance.instance import Instance
from ackctl.agent.resources.latency_probe import measure_latency, read_device_work
from ackctl.engines.interface import EngineError
from ackctl.engines.log_volumes import load_layout
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.node.disk_latency import SLOW_LATENCY, DeviceWork, Probe, VolumeAssessor
from ackctl.protocol.node.engine_status import EngineStatus

PROBE_INTERVAL = 0.5
IDLE_INTERVAL = 1.0


class DiskLatencyMonitor:
    """Valid for one incarnation."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._assessors: dict[int, VolumeAssessor] = {}
        """By device number."""
        self._task: asyncio.Task[None] | None = None
        self._is_primary = self._is_probe_due = False
        self._pending_commit_count: int | None = None
        """The commit count of the last status, if that showed a write to the log."""
        self._engine_size = 0.0
        """The bytes that the engine has written. They replace the counters of a volume that has none."""
        self._status_at = math.inf

    @property
    def is_suspect(self) -> bool:
        return self._is_primary and any(item.is_suspect for item in self._assessors.values())

    def is_slow(self, now: float) -> bool:
        return self._is_primary and any(item.is_slow(now) for item in self._assessors.values())

    def is_fast(self, now: float) -> bool:
        assessors = self._assessors.values()
        return not self._is_primary and bool(assessors) and all(item.is_fast(now) for item in assessors)

    def add_status(
        self, status: EngineStatus, read_at: float, *, is_primary: bool, is_source_suspect: bool
    ) -> None:
        """`read_at` is when the read of `status` began. An engine can answer late because of an fsync."""
        now, commit_count = time.monotonic(), len(status.applied_set)
        has_slow_commit = commit_count == self._pending_commit_count or now - read_at >= SLOW_LATENCY
        self._pending_commit_count = commit_count if ActivityKind.LOG_WRITE in status.activities else None
        self._engine_size += (status.redo_rate + status.page_write_rate) * max(0.0, now - self._status_at)
        self._status_at, self._is_primary = now, is_primary
        self._is_probe_due = (self._is_probe_due or has_slow_commit) if is_primary else is_source_suspect
        is_needed = (is_primary or is_source_suspect) and self._instance.host.settings.detects_slow_disk
        if not is_needed:
            self.cancel_probes()
        elif self._task is None:
            self._task = asyncio.create_task(self._monitor_volumes())

    def cancel_probes(self) -> None:
        if self._task:
            self._task.cancel()
        self._task, self._assessors = None, {}

    def _list_volumes(self) -> dict[int, Path]:
        context = self._instance.engine.context
        directories = context.data_directory, *load_layout(context.runtime_directory).directories
        return {directory.stat().st_dev: directory for directory in directories}

    async def _monitor_volumes(self) -> None:
        while True:
            # A volume that is full or gone has other symptoms, and gives no verdict.
            with contextlib.suppress(OSError, EngineError):
                volumes = await asyncio.to_thread(self._list_volumes)
                self._assessors = {number: VolumeAssessor() for number in volumes}
                while True:
                    await self._sample_volumes(volumes)
            self._assessors = {}
            await asyncio.sleep(IDLE_INTERVAL)

    async def _sample_volumes(self, volumes: dict[int, Path]) -> None:
        for number, assessor in self._assessors.items():
            assessor.add_work(self._read_work(number), time.monotonic())
        if self._is_probe_due or self.is_suspect:
            self._is_probe_due &= not self._is_primary
            await asyncio.gather(*(self._probe_volume(*volume) for volume in volumes.items()))
        await asyncio.sleep(PROBE_INTERVAL if self.is_suspect or not self._is_primary else IDLE_INTERVAL)

    def _read_work(self, device_number: int) -> DeviceWork:
        return read_device_work(device_number) or DeviceWork(self._engine_size)

    async def _probe_volume(self, device_number: int, directory: Path) -> None:
        assessor, host = self._assessors[device_number], self._instance.host
        latencies = await measure_latency(directory)
        assessor.add_probe(
            Probe(time.monotonic(), *latencies, self._read_work(device_number)),
            has_background_job=host.jobs.has_job() or host.deletion_pacer.pending_size > 0,
        )
