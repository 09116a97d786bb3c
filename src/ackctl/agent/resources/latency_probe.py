"""Times one synced write, and separates the wait for the device from waits for a CPU or the GIL."""

import asyncio
import contextlib
import os
import tempfile
import threading
import time
from pathlib import Path

from ackctl.engines.disk.device import SECTOR_SIZE, get_counters_path
from ackctl.engines.disk.service_time import PROBE_SIZE
from ackctl.protocol.node.disk_latency import SLOW_LATENCY, DeviceWork

SAMPLE_INTERVAL = 0.02
MAX_MEAN_SAMPLE_INTERVAL = 0.05
"""If timers are later, the kernel's threads that complete a request may be waiting for a CPU too."""


def read_device_work(device_number: int) -> DeviceWork | None:
    """Return None for a file system that has no counters."""
    try:
        fields = get_counters_path(device_number).read_bytes().split()
    except OSError:
        return None
    read_count, read_sectors, write_count, write_sectors = map(int, fields[:7:2])
    return DeviceWork((read_sectors + write_sectors) * SECTOR_SIZE, read_count + write_count)


class _SyncedWrite:
    def __init__(self) -> None:
        self._thread_and_descriptor: tuple[int, int] | None = None

    def run(self, directory: Path) -> float:
        """Return the elapsed seconds. The file has no name, and no descriptor keeps its volume mounted."""
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            if (elapsed_seconds := self._write_page(file.fileno())) < SLOW_LATENCY:
                return elapsed_seconds
            # Unlike the allocation, an overwrite waits for no commit of the file system's journal.
            self._thread_and_descriptor = threading.get_native_id(), file.fileno()
            try:
                return self._write_page(file.fileno())
            finally:
                self._thread_and_descriptor = None

    @staticmethod
    def _write_page(descriptor: int) -> float:
        content, started_at = os.urandom(PROBE_SIZE), time.monotonic()
        os.pwrite(descriptor, content, 0)
        os.fdatasync(descriptor)
        return time.monotonic() - started_at

    def is_blocked(self) -> bool:
        """A runnable thread shows no arguments, and one that waits for the GIL shows a futex."""
        if (identifiers := self._thread_and_descriptor) is None:
            return False
        with contextlib.suppress(OSError):
            call = Path(f"/proc/self/task/{identifiers[0]}/syscall").read_text().split()
            return call[1:2] == [hex(identifiers[1])]
        return False


async def measure_latency(directory: Path) -> tuple[float, float]:
    """Return `Probe.elapsed_seconds` and `Probe.blocked_seconds` for the volume of `directory`."""
    write, blocked_times = _SyncedWrite(), list[float]()
    task = asyncio.create_task(asyncio.to_thread(write.run, directory))
    try:
        while not (await asyncio.wait([task], timeout=SAMPLE_INTERVAL))[0]:
            if write.is_blocked():
                blocked_times.append(time.monotonic())
    finally:
        task.cancel()
    blocked_seconds = blocked_times[-1] - blocked_times[0] if blocked_times else 0.0
    is_timely = blocked_seconds <= (len(blocked_times) - 1) * MAX_MEAN_SAMPLE_INTERVAL
    return task.result(), blocked_seconds if is_timely else 0.0
