"""Measures the progress of a process that accepts no session, from the kernel's accounting."""

import contextlib
import time

import psutil

MIN_CPU_UTILIZATION = 0.05
"""The timer threads of a hung server use less."""
MIN_CPU_WINDOW = 1.0
MAX_DURATION_WITHOUT_IO = 3600.0
"""Seconds. A process that computes for longer without any read or write is in a busy loop."""


class ProcessWorkMeter:
    def __init__(self) -> None:
        self._window_start = (time.monotonic(), 0.0)
        self._busy_window_count = 0
        self._transferred_bytes = 0
        self._transferred_at = time.monotonic()

    def read_position(self, pid: int | None) -> tuple[int, int]:
        """Return an `ActivitySample.position` that changes while the process computes or does I/O."""
        if pid is not None:
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                self._add_cpu_seconds(sum(process.cpu_times()[:2]), time.monotonic())
                io = process.io_counters()
                # Asynchronous I/O counts only as bytes, and cached I/O only as characters.
                transferred_bytes = io.read_bytes + io.write_bytes + io.read_chars + io.write_chars
                if transferred_bytes != self._transferred_bytes:
                    self._transferred_bytes, self._transferred_at = transferred_bytes, time.monotonic()
        return self._busy_window_count, self._transferred_bytes

    def _add_cpu_seconds(self, cpu_seconds: float, now: float) -> None:
        started_at, start_cpu_seconds = self._window_start
        if (duration := now - started_at) >= MIN_CPU_WINDOW:
            is_busy = cpu_seconds - start_cpu_seconds >= duration * MIN_CPU_UTILIZATION
            self._busy_window_count += is_busy and now - self._transferred_at < MAX_DURATION_WITHOUT_IO
            self._window_start = (now, cpu_seconds)
