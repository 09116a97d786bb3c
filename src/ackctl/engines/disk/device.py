"""Observes a block device without privileges: through its counters, and through requests like a commit's."""

import contextlib
import mmap
import os
import queue
import tempfile
import threading
from collections import deque
from pathlib import Path
from time import monotonic

from ackctl.engines.disk.budget import Sample
from ackctl.engines.disk.messages import Direction
from ackctl.engines.disk.service_time import (
    MAX_CHUNK_SIZE,
    MIN_LATE_AGE,
    PROBE_INTERVAL,
    PROBE_SIZE,
    ServiceTimeEstimator,
)

SECTOR_SIZE = 512


def get_counters_path(device_number: int) -> Path:
    """It does not exist for tmpfs, overlays and network file systems."""
    return Path(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}/stat")


class Probe:
    """Runs one direct request at a time in its own thread, on a file without a name."""

    def __init__(self, directory: Path, direction: Direction) -> None:
        self.results: deque[tuple[int, float]] = deque(maxlen=16)
        """The size and the latency of each completed request."""
        self.is_busy = False
        self.submitted_at = 0.0
        self._started_at: float | None = None
        self._sizes: queue.SimpleQueue[int] = queue.SimpleQueue()
        thread = threading.Thread(target=self._run_requests, args=(directory, direction), daemon=True)
        thread.start()
        self._state_path = Path(f"/proc/self/task/{thread.native_id}/stat")

    def submit_request(self, size: int, now: float) -> None:
        self.is_busy, self.submitted_at = True, now
        self._sizes.put(size)

    def measure_wait(self, now: float, min_age: float) -> float:
        """Return 0 unless the request is older than `min_age` and waits for the device, not for a CPU."""
        if (started_at := self._started_at) is None or now - started_at < min_age:
            return 0.0
        return now - started_at if self._state_path.read_bytes().rpartition(b") ")[2][:1] == b"D" else 0.0

    def _run_requests(self, directory: Path, direction: Direction) -> None:
        buffer, descriptor = memoryview(mmap.mmap(-1, MAX_CHUNK_SIZE)), None
        buffer[:] = os.urandom(MAX_CHUNK_SIZE)
        transfer = os.pwritev if direction is Direction.WRITE else os.preadv
        while size := self._sizes.get():
            # On a full disk, the budget continues without probes.
            with contextlib.suppress(OSError):
                descriptor = descriptor or _create_probe_file(directory, buffer)
                self._started_at = started_at = monotonic()
                transfer(descriptor, [buffer[:size]], 0)
                self.results.append((size, monotonic() - started_at))
            self._started_at, self.is_busy = None, False


def _create_probe_file(directory: Path, content: memoryview) -> int:
    with tempfile.TemporaryFile(dir=directory) as file, contextlib.ExitStack() as stack:
        descriptor = os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDWR | os.O_DIRECT | os.O_NOATIME)
        stack.callback(os.close, descriptor)
        os.pwritev(descriptor, [content], 0)
        return os.dup(descriptor)


class Device:
    def __init__(self, directory: Path) -> None:
        self.number = directory.stat().st_dev
        self._counters = os.open(get_counters_path(self.number), os.O_RDONLY)
        self._probes = [Probe(directory, direction) for direction in Direction]

    def read_sample(self, base_latency: float = 0.0) -> Sample:
        now, fields = monotonic(), os.pread(self._counters, 256, 0).split()
        read_count, read_sectors, write_count, write_sectors, in_flight_count = map(int, fields[:9:2])
        counters = read_sectors * SECTOR_SIZE, read_count, write_sectors * SECTOR_SIZE, write_count
        read_age, write_age = (item.measure_wait(now, MIN_LATE_AGE + base_latency) for item in self._probes)
        return Sample(now, counters, in_flight_count, (read_age, write_age))

    def submit_probes(self, estimator: ServiceTimeEstimator, now: float, *, has_reader: bool) -> None:
        """Pass the latencies of the completed writes to `estimator`, and start the probes that are due."""
        read_probe, write_probe = self._probes
        while write_probe.results:
            estimator.add_latency(*write_probe.results.popleft())
        if has_reader and not read_probe.is_busy and now - read_probe.submitted_at >= PROBE_INTERVAL:
            read_probe.submit_request(PROBE_SIZE, now)
        if not write_probe.is_busy and now - write_probe.submitted_at >= PROBE_INTERVAL:
            write_probe.submit_request(estimator.choose_probe_size(now), now)
