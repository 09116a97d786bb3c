"""The background jobs of a host, and the loop that renews their grants."""

import asyncio
import collections
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from enum import Enum
from typing import Any

import structlog

from ackctl.agent.jobs.workers import WorkerPool
from ackctl.agent.resources.allocator import Demand, Direction, JobLoad, Priority, allocate_resources
from ackctl.agent.resources.meters import HostMeter, JobMeter
from ackctl.agent.timing import align_poll_interval
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction as DiskDirection
from ackctl.engines.disk.messages import DiskCapacity
from ackctl.protocol.grant import Grant, Usage
from ackctl.protocol.pacing import DeclaredCapacity, HostCapacity, Limit

RATE_WINDOW = 30.0
BLOCKER_DELAY = 3.0
"""A failed step that is repeated with success within this time is not reported."""
ALLOCATION_INTERVAL = 0.25
STEP_READ_SIZE = 1024**2
"""An estimate. The limiter charges what a step really reads to the next permit."""


class JobKind(Enum):
    SOURCE = "source"
    MEMBER = "member"
    PAGE_CHECK = "page_check"
    FIRST_START = "first_start"
    CATCH_UP = "catch_up"
    VERIFICATION = "verification"
    BACKUP = "backup"


_DIRECTIONS = {
    JobKind.SOURCE: Direction.SEND,
    JobKind.BACKUP: Direction.SEND,
    JobKind.MEMBER: Direction.RECEIVE,
    JobKind.CATCH_UP: Direction.RECEIVE,
}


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


class Job:
    def __init__(self, kind: JobKind, priority: Priority, create_demand: Callable[[], Demand]) -> None:
        """`create_demand` gives what the job's cluster and operator need."""
        self.kind = kind
        self.priority = priority
        self.grant = Grant()
        self.min_rate_factor = 0.0
        """The job must be granted this multiple of its recent rate, or it would never finish."""
        self.chain_limit: Limit | None = None
        """What limits the stream that the job shares with other hosts."""
        self._create_demand = create_demand
        self._meter = JobMeter()

    def report_usage(self, usage: Usage) -> None:
        """Call about twice a second."""
        self._meter.add_usage(usage, time.monotonic())

    def get_load(self) -> JobLoad:
        return self._meter.get_load(time.monotonic())

    def measure_demand(self) -> Demand:
        demand, load = self._create_demand(), self.get_load()
        return demand._replace(
            priority=Priority.BACKGROUND
            if self.kind is JobKind.BACKUP
            else min(demand.priority, self.priority),
            direction=_DIRECTIONS.get(self.kind),
            min_rate=self.min_rate_factor * load.rate,
            load=load,
        )


JobFunction = Callable[["WorkerJob"], Coroutine[Any, Any, None]]


class WorkerJob(Job):
    """A task whose steps run in a database. Each step counts as one busy core."""

    def __init__(
        self,
        name: str,
        priority: Priority,
        create_demand: Callable[[], Demand],
        workers: WorkerPool,
        function: JobFunction,
    ) -> None:
        super().__init__(JobKind.VERIFICATION, priority, create_demand)
        self.name = name
        self.progress = Progress()
        self._workers = workers
        self._step_seconds = 0.0
        self.get_disk_socket: Callable[[], str] = str
        """Returns the path of the limiter of the disk that the steps read, or "" for no limit."""
        self._disk, self._disk_lock = DiskClient(DiskDirection.READ), asyncio.Lock()
        self.task = asyncio.create_task(function(self), name=name)
        self.task.add_done_callback(lambda _: self._disk.close())

    @contextlib.asynccontextmanager
    async def acquire_worker(self) -> AsyncIterator[None]:
        """Enclose each step that keeps a core or a disk of this host busy."""
        async with self._workers.acquire_worker(self.priority):
            async with self._disk_lock:
                self._disk.socket_path = self.get_disk_socket()
                await self._disk.acquire(STEP_READ_SIZE)
            started_at = time.monotonic()
            try:
                yield
            finally:
                self._step_seconds += time.monotonic() - started_at

    def measure_demand(self) -> Demand:
        self.report_usage(Usage(cpu_seconds=self._step_seconds, disk_wait_seconds=self._disk.wait_seconds))
        return super().measure_demand()

    def cancel(self) -> None:
        self.task.cancel()


class JobScheduler:
    def __init__(
        self,
        get_learned_capacity: Callable[[], DiskCapacity] = DiskCapacity,
        get_write_rate: Callable[[], float] = lambda: math.inf,
    ) -> None:
        """`get_write_rate` returns `HostLoad.write_rate`."""
        self._get_write_rate = get_write_rate
        self._get_learned_capacity = get_learned_capacity
        self.workers = WorkerPool()
        self.declared_capacity = DeclaredCapacity()
        self.job_core_count: int | None = None
        """The whole cores that all paced jobs share, or None if no database needs idle ones."""
        self._jobs: list[Job] = []
        self._has_job = asyncio.Event()
        self._meter = HostMeter()

    def has_job(self) -> bool:
        return bool(self._jobs)

    def get_capacity(self) -> HostCapacity | None:
        declared, learned = self.declared_capacity, self._get_learned_capacity()
        capacity = HostCapacity(
            disk_read_bandwidth=declared.disk_bandwidth or learned.read_bandwidth or None,
            disk_write_bandwidth=declared.disk_bandwidth or learned.write_bandwidth or None,
            disk_read_iops=declared.disk_iops or learned.read_iops or None,
            disk_write_iops=declared.disk_iops or learned.write_iops or None,
            link_bandwidth=declared.link_bandwidth,
        )
        return None if capacity == HostCapacity() else capacity

    @contextlib.contextmanager
    def open_job(self, kind: JobKind, create_demand: Callable[[], Demand]) -> Iterator[Job]:
        self._add_job(job := Job(kind, Priority.NORMAL, create_demand))
        try:
            yield job
        finally:
            self._jobs.remove(job)

    def start_job(
        self,
        name: str,
        priority: Priority,
        function: JobFunction,
        create_demand: Callable[[], Demand] = Demand,
    ) -> WorkerJob:
        self._add_job(job := WorkerJob(name, priority, create_demand, self.workers, function))
        job.task.add_done_callback(lambda _: self._end_job(job))
        return job

    def _add_job(self, job: Job) -> None:
        if not self._jobs:
            self._meter = HostMeter()  # The load since the last job is no longer current.
        self._jobs.append(job)
        self._has_job.set()
        self._renew_grants()

    def _end_job(self, job: WorkerJob) -> None:
        self._jobs.remove(job)
        if not job.task.cancelled() and (error := job.task.exception()):
            structlog.get_logger().error("job_failed", job=job.name, exc_info=error)

    def _renew_grants(self) -> None:
        load = self._meter.measure_load(self.declared_capacity.link_bandwidth, time.monotonic())
        load = load._replace(write_rate=self._get_write_rate())
        grants = allocate_resources(load, [job.measure_demand() for job in self._jobs])
        for job, grant in zip(self._jobs, grants, strict=True):
            job.grant = grant
        budget = sum(grant.core_count for grant in grants if grant.is_paced)
        self.job_core_count = max(1, round(budget)) if budget and load.needs_idle_cores else None

    def _list_worker_jobs(self) -> list[WorkerJob]:
        return [job for job in self._jobs if isinstance(job, WorkerJob)]

    async def run(self) -> None:
        """Its cancellation cancels every task, and waits for their ends."""
        try:
            while True:
                if not self._jobs:
                    self._has_job.clear()
                    await self._has_job.wait()
                self._renew_grants()
                self.workers.set_core_count(
                    sum(job.grant.core_count for job in self._list_worker_jobs()) or 1
                )
                await asyncio.sleep(align_poll_interval(ALLOCATION_INTERVAL))
        finally:
            for job in self._list_worker_jobs():
                job.cancel()
            await asyncio.gather(*(job.task for job in self._list_worker_jobs()), return_exceptions=True)
