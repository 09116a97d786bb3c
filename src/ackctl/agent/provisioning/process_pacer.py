"""Keeps a process that no client depends on within the budgets of its disk and of the host's CPUs."""

import asyncio
import contextlib
import math
from pathlib import Path

import psutil

from ackctl.agent.instance.instance import Instance
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.engines.disk.client import LimiterConnection
from ackctl.engines.disk.messages import DUTY_CYCLE_PERIOD, MIN_RUNNING_SHARE, DiskReport, ProcessJob

POLL_INTERVAL = 0.05
PROGRESS_INTERVAL = 10.0
MIN_BACKLOG_DURATION = 2.0


class CatchUpProgress:
    """Raises the running share of a replica whose lag does not fall, because it would never finish."""

    def __init__(self) -> None:
        self.min_running_share = MIN_RUNNING_SHARE
        self._lag_seconds, self._checked_at = math.inf, -math.inf

    def add_lag(self, lag_seconds: float | None, now: float) -> None:
        if lag_seconds is not None and now - self._checked_at >= PROGRESS_INTERVAL:
            if lag_seconds >= max(MIN_BACKLOG_DURATION, self._lag_seconds):
                self.min_running_share = min(1.0, 2 * self.min_running_share)
            self._lag_seconds, self._checked_at = lag_seconds, now


class ProcessPacer:
    """The disk's limiter suspends the process. Without one, the agent does so for the CPU budget."""

    def __init__(self, instance: Instance, marker_path: Path) -> None:
        """`marker_path` has the PID of a process that may be suspended, for the next agent."""
        self._instance = instance
        self._marker_path = marker_path
        self._connection = LimiterConnection("")
        self._process: psutil.Process | None = None

    async def pace_process(self, job: ProcessJob | None) -> None:
        """Apply `job` for one interval. None releases the process."""
        socket_path = ensure_disk_limiter(self._instance) if job else ""
        if socket_path != self._connection.path or (
            self._process and (not job or job.pid != self._process.pid)
        ):
            self.close()
            self._connection = LimiterConnection(socket_path)
        if job and (socket_path or job.max_running_share < 1):
            with contextlib.suppress(psutil.Error, OSError):
                if self._process is None:
                    self._marker_path.write_text(str(job.pid))
                    self._process = psutil.Process(job.pid)
                    self._process.suspend()  # The limiter may still be starting.
                if not socket_path:
                    self._process.suspend()
                    await asyncio.sleep(DUTY_CYCLE_PERIOD * (1 - job.max_running_share))
                    self._process.resume()
                    await asyncio.sleep(DUTY_CYCLE_PERIOD * job.max_running_share)
                    return
                report = await self._connection.exchange_message(job, DiskReport)
                is_limited = report is not None and report.is_limiting and not job.has_permits
                self._instance.pacing.is_process_disk_limited = is_limited
                if report is None:
                    self._process.resume()
        await asyncio.sleep(POLL_INTERVAL)

    def close(self) -> None:
        """The limiter also resumes the process when the connection ends, unless it has been killed."""
        self._connection.close()
        if self._process:
            self._instance.pacing.is_process_disk_limited = False
            with contextlib.suppress(psutil.Error, OSError):
                self._process.resume()
            self._process = None
            with contextlib.suppress(OSError):
                self._marker_path.unlink()
