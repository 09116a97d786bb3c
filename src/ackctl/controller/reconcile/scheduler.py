"""The order in which clusters are planned when more of them are waiting than the controller can serve.

Several steps need a barrier's evidence within `max_replica_lag` of its request. In a first-come queue that
is longer than this, every cluster misses the deadline and requests another barrier, for ever. So the cluster
that has most recently stored a step goes first, and new work waits
(journal/decisions/control-plane-scale.md).
"""

import asyncio
import contextlib
import heapq
import itertools
import math
import time
from collections import deque
from collections.abc import AsyncIterator

FIFO_PERMIT_INTERVAL = 16
"""One permit in this many goes to the longest waiter, so that no cluster starves."""
CONTINUATION_WINDOW = 2.0
URGENT_PRIORITY = -math.inf


class PassScheduler:
    """Limits the passes in flight: the planning per iteration of the event loop, and the transactions."""

    def __init__(self, max_pass_count: int, reserved_count: int = 0) -> None:
        """Urgent passes have `reserved_count` more permits, since a slow store holds each for seconds."""
        self._reserved_count = reserved_count
        self._free_count = max_pass_count
        self._permit_numbers = itertools.count(1)
        self._sequence_numbers = itertools.count()
        self._by_arrival: deque[asyncio.Future[None]] = deque()
        self._by_priority: list[tuple[float, int, asyncio.Future[None]]] = []
        self._waiters: dict[str, asyncio.Future[None]] = {}

    @contextlib.asynccontextmanager
    async def acquire_permit(
        self, cluster: str, committed_at: float, *, is_urgent: bool
    ) -> AsyncIterator[None]:
        """`committed_at` is the monotonic time of the cluster's last transaction."""
        permit = self._waiters[cluster] = asyncio.get_running_loop().create_future()
        self._by_arrival.append(permit)
        if is_urgent:
            self.prioritize_cluster(cluster)
        elif time.monotonic() - committed_at < CONTINUATION_WINDOW:
            heapq.heappush(self._by_priority, (-committed_at, next(self._sequence_numbers), permit))
        asyncio.get_running_loop().call_soon(self._grant_permits)
        try:
            await permit
            yield
        finally:
            if self._waiters.get(cluster) is permit:
                del self._waiters[cluster]
            if permit.done() and not permit.cancelled():
                self._free_count += 1
                self._grant_permits()

    def prioritize_cluster(self, cluster: str) -> None:
        """Move a waiting cluster ahead of all that are not urgent."""
        if (permit := self._waiters.get(cluster)) and not permit.done():
            heapq.heappush(self._by_priority, (URGENT_PRIORITY, next(self._sequence_numbers), permit))
            asyncio.get_running_loop().call_soon(self._grant_permits)

    def _grant_permits(self) -> None:
        while self._free_count + self._reserved_count:
            while self._by_arrival and self._by_arrival[0].done():
                self._by_arrival.popleft()
            while self._by_priority and self._by_priority[0][2].done():
                heapq.heappop(self._by_priority)
            if not self._by_arrival:
                return
            if self._free_count > 0:
                is_fifo_permit = (
                    next(self._permit_numbers) % FIFO_PERMIT_INTERVAL == 0 or not self._by_priority
                )
            elif self._by_priority and self._by_priority[0][0] == URGENT_PRIORITY:
                is_fifo_permit = False
            else:
                return
            permit = self._by_arrival[0] if is_fifo_permit else self._by_priority[0][2]
            self._free_count -= 1
            permit.set_result(None)
