"""Limits how many steps of background jobs run at once on a host, to the cores that they are granted."""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator

MAX_REST_DURATION = 1.0


class WorkerPool:
    """A waiter with a lower `rank` gets the next free worker. Equal ranks are served in their order."""

    def __init__(self) -> None:
        self._core_count = 1.0
        self._busy_count = 0
        self._waiters: list[tuple[int, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    def set_core_count(self, core_count: float) -> None:
        """With less than one core, the only worker rests after each step."""
        self._core_count = core_count
        self._grant_workers()

    @contextlib.asynccontextmanager
    async def acquire_worker(self, rank: int) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        grant, started_at = loop.create_future(), None
        heapq.heappush(self._waiters, (rank, next(self._sequence), grant))
        self._grant_workers()
        try:
            await grant
            started_at = loop.time()
            yield
        finally:
            if started_at is not None and self._core_count < 1:
                rest_duration = (loop.time() - started_at) * (1 / self._core_count - 1)
                loop.call_later(min(MAX_REST_DURATION, rest_duration), self._release_worker)
            elif not grant.cancelled():
                self._release_worker()

    def _release_worker(self) -> None:
        self._busy_count -= 1
        self._grant_workers()

    def _grant_workers(self) -> None:
        while self._waiters and self._busy_count < max(1, int(self._core_count)):
            *_, grant = heapq.heappop(self._waiters)
            if not grant.cancelled():
                self._busy_count += 1
                grant.set_result(None)
