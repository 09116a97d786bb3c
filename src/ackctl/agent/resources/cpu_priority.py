"""On a host short of CPU, a resize slows down before a write does (journal/decisions/cpu-pressure.md)."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import psutil

from ackctl.agent.resources.allocator import compute_core_budget
from ackctl.agent.resources.meters import read_idle_seconds
from ackctl.engines.process_identity import BOOT_ID_PATH
from ackctl.protocol.messages import CpuShortage

BACKGROUND_NICE = 10
"""A tenth of a database's weight. The idle class would starve a repair on a saturated host."""
LOWEST_IO_PRIORITY = 7
AUTOGROUP_ATTEMPT_COUNT = 20
AUTOGROUP_RETRY_DELAY = 0.1
"""Without CAP_SYS_ADMIN, the kernel accepts one change of an autogroup in this time."""
SAMPLE_INTERVAL = 2.0
SAMPLE_WEIGHT = 0.2
CLONES_PER_IDLE_CORE = 2


def lower_cpu_priority(pid: int) -> None:
    """Rank the CPU and disk work of a process below the databases', for the rest of its life. This blocks.

    New threads inherit the priority. A process that has exited is ignored.
    """
    with contextlib.suppress(psutil.NoSuchProcess):
        for thread in psutil.Process(pid).threads():
            with contextlib.suppress(ProcessLookupError, PermissionError, psutil.Error):
                # A thread of this class never preempts another when it wakes.
                os.sched_setscheduler(thread.id, os.SCHED_BATCH, os.sched_param(0))
                os.setpriority(os.PRIO_PROCESS, thread.id, BACKGROUND_NICE)
                psutil.Process(thread.id).ionice(psutil.IOPRIO_CLASS_BE, LOWEST_IO_PRIORITY)
    # Outside a CPU cgroup each session has an autogroup, between which the threads' values have no effect.
    for _ in range(AUTOGROUP_ATTEMPT_COUNT):
        with contextlib.suppress(OSError):
            try:
                if os.getsid(pid) == pid:
                    Path(f"/proc/{pid}/autogroup").write_text(str(BACKGROUND_NICE))
            except BlockingIOError:
                time.sleep(AUTOGROUP_RETRY_DELAY)
                continue
        return


def assess_cpu_usage(busy_percent: float, shortage_percent: float, core_count: int) -> CpuShortage | None:
    """One clone is always admitted, so that a resize finishes at any load."""
    if busy_percent <= shortage_percent:
        return None
    clone_count = int(CLONES_PER_IDLE_CORE * core_count * (100 - busy_percent) / 100)
    return CpuShortage(BOOT_ID_PATH.read_text().strip(), max(1, clone_count))


class CpuMonitor:
    def __init__(self, shortage_percent: float) -> None:
        self.shortage: CpuShortage | None = None
        self.spare_core_count: float | None = None
        """The moving average of the allocator's budget."""
        self._shortage_percent = shortage_percent

    async def poll_forever(self) -> None:
        while True:
            started_at, (_, start_seconds) = time.monotonic(), read_idle_seconds()
            await asyncio.sleep(SAMPLE_INTERVAL)
            core_count, idle_seconds = read_idle_seconds()
            idle_share = (idle_seconds - start_seconds) / (time.monotonic() - started_at) / core_count
            busy_percent = 100 * (1 - max(0.0, idle_share))
            self.shortage = assess_cpu_usage(busy_percent, self._shortage_percent, core_count)
            budget = compute_core_budget(core_count, idle_share * core_count)
            average = self.spare_core_count or budget
            self.spare_core_count = average + SAMPLE_WEIGHT * (budget - average)
