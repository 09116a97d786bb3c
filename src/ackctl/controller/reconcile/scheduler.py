"""The order in which clusters are planned when more of them are waiting than the controller can serve.

Several steps need a barrier's evidence within `max_replica_lag` of its request. In a first-come queue that
is longer than this, every cluster misses the deadline and requests another barrier, for ever. So the cluster
that has most recently stored a step goes first, and new work waits (journal/control-plane-scale.md).
"""

import asyncio
import contextlib
import heapq
import itertools
import math
import time
from collections import deque
from collections.abc import AsyncIterator

FIFO_TURN_INTERVAL = 16
"""One turn in this many goes to the longest waiter, so that no cluster starves."""
CONTINUATION_WINDOW = 2.0


class PassScheduler:
    """Limits the passes in flight: the planning per iteration of the event loop, and the transactions."""

    def __init__(self, max_pass_count: int) -> None:
        self._free_count = max_pass_count
        self._turn_numbers = itertools.count(1)
        self._sequence_numbers = itertools.count()
        self._by_arrival: deque[asyncio.Future[None]] = deque()
        self._by_priority: list[tuple[float, int, asyncio.Future[None]]] = []
        self._waiters: dict[str, asyncio.Future[None]] = {}

    @contextlib.asynccontextmanager
    async def acquire_permit(
        self, cluster: str, committed_at: float, *, is_urgent: bool
    ) -> AsyncIterator[None]:
        """`committed_at` is the monotonic time of the cluster's last transaction."""
        turn = self._waiters[cluster] = asyncio.get_running_loop().create_future()
        self._by_arrival.append(turn)
        if is_urgent:
            self.expedite_turn(cluster)
        elif time.monotonic() - committed_at < CONTINUATION_WINDOW:
            heapq.heappush(self._by_priority, (-committed_at, next(self._sequence_numbers), turn))
        asyncio.get_running_loop().call_soon(self._grant_turns)
        try:
            await turn
            yield
        finally:
            if self._waiters.get(cluster) is turn:
                del self._waiters[cluster]
            if turn.done() and not turn.cancelled():
                self._free_count += 1
                self._grant_turns()

    def expedite_turn(self, cluster: str) -> None:
        """Move a waiting cluster ahead of all that are not urgent."""
        if (turn := self._waiters.get(cluster)) and not turn.done():
            heapq.heappush(self._by_priority, (-math.inf, next(self._sequence_numbers), turn))

    def _grant_turns(self) -> None:
        while self._free_count:
            while self._by_arrival and self._by_arrival[0].done():
                self._by_arrival.popleft()
            while self._by_priority and self._by_priority[0][2].done():
                heapq.heappop(self._by_priority)
            if not self._by_arrival:
                return
            is_fifo_turn = next(self._turn_numbers) % FIFO_TURN_INTERVAL == 0 or not self._by_priority
            turn = self._by_arrival[0] if is_fifo_turn else self._by_priority[0][2]
            self._free_count -= 1
            turn.set_result(None)
