"""Tells one process from every other, also across a reuse of its PID, a reboot or a step of the clock."""

import contextlib
import os
import time
from pathlib import Path

import psutil

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def _read_start_ticks(process: psutil.Process) -> int:
    """psutil adds the time of the boot, which is rounded to seconds and moves with the clock."""
    return int(Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b")")[2].split()[19])


def read_process_identity(process: psutil.Process | None) -> str | None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if process:
            return f"{BOOT_ID_PATH.read_text().strip()}:{process.pid}:{_read_start_ticks(process)}"
    return None


def read_start_time(process: psutil.Process) -> float:
    """Return the wall time, rounded up to a clock tick."""
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + (_read_start_ticks(process) + 1) / os.sysconf("SC_CLK_TCK")
