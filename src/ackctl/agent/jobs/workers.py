"""Limits how many steps of background jobs run at once on a host, to the cores that are idle."""

import asyncio
import contextlib
import heapq
import itertools
import os
from collections.abc import AsyncIterator

import psutil

SAMPLE_INTERVAL = 0.25
MIN_IDLE_SHARE = 0.25
"""A commit passes several threads, and each of them should find an idle core."""


def adjust_worker_limit(limit: int, idle_core_count: float, core_count: int) -> int:
    """One worker always runs, so that a job finishes at any load."""
    spare_core_count = idle_core_count - MIN_IDLE_SHARE * core_count
    if spare_core_count < 0:
        return max(1, limit - max(1, limit // 4))
    return min(core_count, limit + int(spare_core_count))


def _list_cores() -> set[int]:
    return os.sched_getaffinity(0)


def _read_idle_seconds(cores: set[int]) -> float:
    return sum(
        times.idle + times.iowait for core, times in enumerate(psutil.cpu_times(True)) if core in cores
    )


class WorkerPool:
    """A waiter with a lower `rank` gets the next free worker. Equal ranks are served in their order."""

    def __init__(self) -> None:
        self.limit = 1
        self._busy_count = 0
        self._waiters: list[tuple[int, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()
        self._is_used = asyncio.Event()

    @contextlib.asynccontextmanager
    async def acquire_worker(self, rank: int) -> AsyncIterator[None]:
        grant = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (rank, next(self._sequence), grant))
        self._is_used.set()
        self._grant_workers()
        try:
            await grant
            yield
        finally:
            if not grant.cancelled():
                self._busy_count -= 1
                self._grant_workers()

    def _grant_workers(self) -> None:
        while self._waiters and self._busy_count < self.limit:
            *_, grant = heapq.heappop(self._waiters)
            if not grant.cancelled():
                self._busy_count += 1
                grant.set_result(None)

    async def adjust_limit_forever(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            if not self._busy_count:
                await self._is_used.wait()
            self._is_used.clear()
            cores = _list_cores()
            start_time, start_seconds = loop.time(), _read_idle_seconds(cores)
            await asyncio.sleep(SAMPLE_INTERVAL)
            idle_core_count = (_read_idle_seconds(cores) - start_seconds) / (loop.time() - start_time)
            self.limit = adjust_worker_limit(self.limit, idle_core_count, len(cores))
            self._grant_workers()
