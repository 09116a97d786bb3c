"""Runs a relay's CPU-bound jobs in one thread, or in as many worker processes as their load needs.

See journal/decisions/relay-workers.md.
"""

import asyncio
import contextlib
import math
import os
import pickle
import signal
import socket
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, ParamSpec, TypeVar

from ackctl.relay.shared_memory import SharedMemory
from ackctl.relay.worker import REPLY, JobFunction, create_request, fork_worker

MAX_WORKER_COUNT = 8
JOB_CORE_SHARE = 0.8
"""The event loop and its sockets need the rest of the granted cores."""
QUEUE_DEPTH = 2
"""A worker has its next job while the event loop is busy."""
MIN_WORKER_LOAD = 0.4
"""Jobs that use fewer cores than this run in the thread."""
TARGET_UTILIZATION = 0.6
SAMPLE_CPU_SECONDS = 0.1
SAMPLE_DURATION = 1.0
"""The load is measured when the jobs have reached either value."""
JOB_TIMEOUT = 2.0
"""Seconds without a reply after which a worker is killed. A job takes milliseconds and does no I/O."""
IDLE_TIMEOUT = 5.0
MONITOR_INTERVAL = 0.5

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")


class Job(NamedTuple):
    function: JobFunction
    result: asyncio.Future[Any]


@dataclass(eq=False)
class Worker:
    pid: int
    connection: socket.socket
    jobs: deque[tuple[Job, memoryview]] = field(default_factory=deque)
    """With the buffers for their results. These references keep the slots allocated, also if cancelled."""
    active_at: float = field(default_factory=time.monotonic)
    is_killed: bool = False


class WorkerPool:
    def __init__(self, get_core_count: Callable[[], float]) -> None:
        """`get_core_count` returns how many cores the whole relay may keep busy."""
        self.memory = SharedMemory()
        self._get_core_count = get_core_count
        # This thread also forks the workers, so that none inherits a lock that a job holds.
        self._executor = ThreadPoolExecutor(1)
        self._thread_job_count = 0
        self._queue: deque[Job] = deque()
        self._workers: list[Worker] = []
        self._tasks: set[asyncio.Task[None]] = set()
        """One for each worker, from before its fork until its exit."""
        self._load = self._cpu_seconds = self._worker_cpu_seconds = 0.0
        self._sampled_at = time.monotonic()

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of this process and of the jobs of all its workers."""
        return time.process_time() + self._worker_cpu_seconds

    def get_idle_core_count(self) -> float:
        """Return how many more cores the jobs may use."""
        return max(0.0, self._get_job_core_count() - self._load)

    def get_job_capacity(self) -> int:
        """Return how many unfinished jobs keep every worker busy."""
        return QUEUE_DEPTH * max(1, len(self._workers))

    def run_job(
        self, function: Callable[Parameters, ResultT], *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> asyncio.Future[ResultT]:
        """`function` can run twice, in any process, and its first run can end anywhere.

        Its only side effect may be to write to `memoryview` arguments. The others must be picklable.
        """
        job = Job(partial(function, *args, **kwargs), asyncio.get_running_loop().create_future())
        self._queue.append(job)
        self._dispatch_jobs()
        return job.result

    def add_workers(self, worker_count: int) -> None:
        """Start workers until there are `worker_count`, within the core limit. Idle ones exit."""
        while len(self._tasks) < min(worker_count, self._get_max_worker_count()):
            self._tasks.add(task := asyncio.create_task(self._run_worker()))
            task.add_done_callback(self._tasks.remove)

    def _get_job_core_count(self) -> float:
        return min(self._get_core_count() * JOB_CORE_SHARE, MAX_WORKER_COUNT)

    def _get_max_worker_count(self) -> int:
        """The granted rate enforces the fraction of a core. With less than one, the thread suffices."""
        return math.ceil(core_count) if (core_count := self._get_job_core_count()) > 1 else 0

    def _dispatch_jobs(self) -> None:
        workers = [worker for worker in self._workers if not worker.is_killed]
        del workers[self._get_max_worker_count() :]
        while self._queue:
            worker = min(workers, key=lambda worker: len(worker.jobs), default=None)
            if (len(worker.jobs) if worker else self._thread_job_count) >= QUEUE_DEPTH:
                return
            job = self._queue.popleft()
            if not (job.result.cancelled() or (worker and self._send_job(job, worker))):
                self._run_in_thread(job)

    def _run_in_thread(self, job: Job) -> None:
        def finish_job(future: asyncio.Future[tuple[object, float]]) -> None:
            self._thread_job_count -= 1
            if (error := future.exception()) is None:
                self._finish_job(job, *future.result())
            elif not job.result.cancelled():
                job.result.set_exception(error)
            self._dispatch_jobs()

        self._thread_job_count += 1
        future = asyncio.get_running_loop().run_in_executor(self._executor, _measure_job, job.function)
        future.add_done_callback(finish_job)

    def _finish_job(self, job: Job, result: object, cpu_seconds: float) -> None:
        """The load counts CPU time, so it does not rise on a host that has no core for another worker."""
        if not job.result.cancelled():
            job.result.set_result(result)
        self._cpu_seconds += cpu_seconds
        duration = (now := time.monotonic()) - self._sampled_at
        if self._cpu_seconds >= SAMPLE_CPU_SECONDS or duration >= SAMPLE_DURATION:
            self._load, self._cpu_seconds, self._sampled_at = self._cpu_seconds / duration, 0.0, now
            if self._load >= MIN_WORKER_LOAD:
                self.add_workers(math.ceil(self._load / TARGET_UTILIZATION))

    def _send_job(self, job: Job, worker: Worker) -> bool:
        if (request := create_request(job.function, self.memory)) is None:
            return False
        try:
            worker.connection.send(request.datagram)
        except OSError:
            return False
        if not worker.jobs:
            worker.active_at = time.monotonic()
        worker.jobs.append((job, request.buffer))
        return True

    def _read_reply(self, worker: Worker, has_exited: asyncio.Event) -> None:
        try:
            reply = worker.connection.recv(REPLY.size)
        except BlockingIOError:
            return
        except ConnectionError:
            reply = b""
        if not reply:
            has_exited.set()
            return
        (job, buffer), (size, cpu_seconds) = worker.jobs.popleft(), REPLY.unpack(reply)
        worker.active_at = time.monotonic()
        self._worker_cpu_seconds += cpu_seconds
        if size:
            self._finish_job(job, pickle.loads(buffer[:size]), cpu_seconds)
        else:
            self._run_in_thread(job)
        self._dispatch_jobs()

    async def _run_worker(self) -> None:
        loop, has_exited = asyncio.get_running_loop(), asyncio.Event()
        try:
            worker = Worker(*await loop.run_in_executor(self._executor, fork_worker, self.memory))
        except OSError:
            return  # The host is out of processes or memory. The jobs run where they have run so far.
        self._workers.append(worker)
        loop.add_reader(worker.connection.fileno(), self._read_reply, worker, has_exited)
        try:
            self._dispatch_jobs()
            await _monitor_worker(worker, has_exited)
        finally:
            loop.remove_reader(worker.connection.fileno())
            worker.connection.close()
            self._workers.remove(worker)
            self._executor.submit(os.waitpid, worker.pid, 0)
        # Only its exit closes a worker's socket, so it writes no more to the buffers of these jobs.
        for job, _ in worker.jobs:
            self._run_in_thread(job)
        self._dispatch_jobs()


async def _monitor_worker(worker: Worker, has_exited: asyncio.Event) -> None:
    """Return when `worker` has exited. Kill it if it is idle or unresponsive, or on cancellation."""
    try:
        while not has_exited.is_set():
            if time.monotonic() - worker.active_at > (JOB_TIMEOUT if worker.jobs else IDLE_TIMEOUT):
                _kill_worker(worker)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MONITOR_INTERVAL):
                    await has_exited.wait()
    finally:
        _kill_worker(worker)


def _kill_worker(worker: Worker) -> None:
    """The PID cannot have been reused, because the worker is reaped only after this."""
    worker.is_killed = True
    os.kill(worker.pid, signal.SIGKILL)


def _measure_job(function: JobFunction) -> tuple[object, float]:
    started_at = time.thread_time()
    return function(), time.thread_time() - started_at
