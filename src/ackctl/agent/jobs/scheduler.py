"""The background jobs of a host."""

import asyncio
import collections
import time
from collections.abc import Callable, Coroutine
from contextlib import AbstractAsyncContextManager
from enum import IntEnum
from typing import Any

import structlog

from ackctl.agent.jobs.workers import WorkerPool
from ackctl.protocol.grant import Grant, Usage

RATE_WINDOW = 30.0
BLOCKER_DELAY = 3.0
"""A failed step that is repeated with success within this time is not reported."""


class Priority(IntEnum):
    URGENT = 0
    """An operation on a cluster is blocked until the job ends."""
    NORMAL = 1


class Progress:
    """The sizes are in bytes."""

    def __init__(self) -> None:
        self.completed_size = 0
        self.total_size = 0
        self._samples: collections.deque[tuple[float, int]] = collections.deque()
        self._advanced_at = time.monotonic()
        self._blocker: str | None = None

    def set_sizes(self, completed_size: int, total_size: int) -> None:
        """Call after each successful step."""
        self.completed_size, self.total_size = completed_size, total_size
        self._advanced_at, self._blocker = time.monotonic(), None

    def set_blocker(self, blocker: str | None) -> None:
        self._blocker = blocker

    def get_blocker(self) -> str | None:
        return self._blocker if time.monotonic() - self._advanced_at >= BLOCKER_DELAY else None

    def measure_rate(self) -> float:
        """Return the bytes per second since the oldest call within `RATE_WINDOW`."""
        now = time.monotonic()
        if self.total_size:
            self._samples.append((now, self.completed_size))
        while self._samples and self._samples[0][0] < now - RATE_WINDOW:
            self._samples.popleft()
        start_time, start_size = self._samples[0] if self._samples else (now, 0)
        return max(0.0, (self.completed_size - start_size) / (now - start_time)) if now > start_time else 0.0


JobFunction = Callable[["Job"], Coroutine[Any, Any, None]]


class Job:
    def __init__(self, name: str, priority: Priority, workers: WorkerPool, function: JobFunction) -> None:
        self.name = name
        self.priority = priority
        self.progress = Progress()
        self.grant = Grant()
        """The scheduler replaces this."""
        self.usage = Usage()
        """The job replaces this."""
        self._workers = workers
        self.task = asyncio.create_task(function(self), name=name)

    def acquire_worker(self) -> AbstractAsyncContextManager[None]:
        """Enclose each step that keeps a core or a disk of this host busy."""
        return self._workers.acquire_worker(self.priority)

    def cancel(self) -> None:
        self.task.cancel()


class JobScheduler:
    def __init__(self) -> None:
        self.workers = WorkerPool()
        self._jobs: set[Job] = set()

    def start_job(self, name: str, priority: Priority, function: JobFunction) -> Job:
        self._jobs.add(job := Job(name, priority, self.workers, function))
        job.task.add_done_callback(lambda _: self._remove_job(job))
        return job

    def _remove_job(self, job: Job) -> None:
        self._jobs.remove(job)
        if not job.task.cancelled() and (error := job.task.exception()):
            structlog.get_logger().error("job_failed", job=job.name, exc_info=error)

    async def run(self) -> None:
        """Its cancellation cancels every job, and waits for their ends."""
        try:
            await self.workers.adjust_limit_forever()
        finally:
            for job in self._jobs:
                job.cancel()
            await asyncio.gather(*(job.task for job in self._jobs), return_exceptions=True)
