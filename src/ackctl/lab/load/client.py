"""One process's client of one cluster: a queue, a connection pool, and the search for the primary."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass, field
from time import monotonic
from typing import Any

from ackctl.lab.load.history import Outcome, Reply, Request
from ackctl.lab.load.sessions import SESSION_ERRORS, Session, open_session
from ackctl.lab.load.workload import ClusterLoad

SILENCE_TIMEOUT = 0.25
"""After this duration without a reply from the primary, the client probes the other instances."""
MIN_PROBE_INTERVAL = 0.01
MAX_PROBE_INTERVAL = 0.1
PROBE_INTERVAL_GROWTH = 1.05

_NO_REPLY = Reply(Outcome.UNKNOWN, "no reply")

RecordWrite = Callable[[Request, str, float, float, Reply], None]
"""Takes the request, the address, the times at which it was sent and finished, and the reply."""


@dataclass
class _Pool:
    address: str
    last_success: float
    idle_waiters: list[asyncio.Future[Request | None]] = field(default_factory=list)


class ClusterClient:
    """Sends each write once. After a failure, writes are queued until some instance commits a probe.

    A probe is an ordinary recorded write, so the checker also sees an instance that wrongly accepts one.
    """

    def __init__(
        self,
        load: ClusterLoad,
        run_id: int,
        write_ids: Iterator[int],
        record_write: RecordWrite,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self.load = load
        self.addresses: list[str] = []
        self._run_id = run_id
        self._write_ids = write_ids
        self._record_write = record_write
        self._task_group = task_group
        self._pool: _Pool | None = None
        self._queue: deque[Request] = deque()
        self._in_flight: dict[asyncio.Task[Any], tuple[Request, float]] = {}
        self._probed_addresses: set[str] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    def submit_write(self, key: int, scheduled: float) -> None:
        request = Request(next(self._write_ids), key, False, scheduled)
        if self._pool and self._pool.idle_waiters:
            self._pool.idle_waiters.pop().set_result(request)
        else:
            self._queue.append(request)

    def has_pending_writes(self) -> bool:
        """Return whether a scheduled write waits for a primary that is known."""
        return self._pool is not None and (
            bool(self._queue) or any(not request.is_probe for request, _ in self._in_flight.values())
        )

    def check_timeouts(self) -> None:
        deadline = monotonic() - self.load.timeout
        self._expire_queue(deadline)
        for task, (_, sent) in self._in_flight.items():
            if sent >= deadline:
                break
            task.cancel()
        self._start_probes()

    def close(self) -> None:
        self.addresses = []
        self._expire_queue(float("inf"))
        self._replace_pool(None)
        for task in self._tasks:
            task.cancel()

    def _expire_queue(self, deadline: float) -> None:
        now = monotonic()
        while self._queue and self._queue[0].scheduled < deadline:
            self._record_write(self._queue.popleft(), "", now, now, Reply(Outcome.NOT_SENT, "not sent"))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._task_group.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _needs_probe(self, address: str) -> bool:
        if self._pool is None:
            return address in self.addresses
        deadline = monotonic() - SILENCE_TIMEOUT
        return (
            self._pool.last_success < deadline
            and address != self._pool.address
            and address in self.addresses
            and (
                (bool(self._queue) and self._queue[0].scheduled < deadline)
                or any(sent < deadline and not request.is_probe for request, sent in self._in_flight.values())
            )
        )

    def _start_probes(self) -> None:
        for address in self.addresses:
            if address not in self._probed_addresses and self._needs_probe(address):
                self._probed_addresses.add(address)
                self._start_task(self._probe_instance(address))

    async def _probe_instance(self, address: str) -> None:
        interval = MIN_PROBE_INTERVAL
        session = None
        try:
            while self._needs_probe(address):
                try:
                    session = session or await open_session(self.load, address, self._run_id)
                except SESSION_ERRORS:
                    pass
                else:
                    request = Request(next(self._write_ids), 0, True, monotonic())
                    outcome = await self._send_request(session, address, request)
                    if outcome is Outcome.SUCCEEDED:
                        self._replace_pool(_Pool(address, monotonic()))
                    elif outcome is Outcome.UNKNOWN:
                        session.close()
                        session = None
                await asyncio.sleep(interval)
                interval = min(interval * PROBE_INTERVAL_GROWTH, MAX_PROBE_INTERVAL)
        finally:
            self._probed_addresses.discard(address)
            if session:
                session.close()

    def _replace_pool(self, pool: _Pool | None) -> None:
        """Writes in flight stay on the previous pool, so that a late success is recorded."""
        if self._pool:
            for waiter in self._pool.idle_waiters:
                waiter.set_result(None)
        self._pool = pool
        if pool:
            for _ in range(self.load.get_connection_count()):
                self._start_task(self._run_connection(pool))
        else:
            self._start_probes()

    async def _run_connection(self, pool: _Pool) -> None:
        loop = asyncio.get_running_loop()
        session = None
        try:
            session = await open_session(self.load, pool.address, self._run_id)
            while self._pool is pool:
                if self._queue:
                    request: Request | None = self._queue.popleft()
                else:
                    pool.idle_waiters.append(waiter := loop.create_future())
                    request = await waiter
                if request is None:
                    break
                if await self._send_request(session, pool.address, request) is not Outcome.SUCCEEDED:
                    break
                pool.last_success = monotonic()
        except SESSION_ERRORS:
            pass
        finally:
            if session:
                session.close()
            if self._pool is pool:
                self._replace_pool(None)

    async def _send_request(self, session: Session, address: str, request: Request) -> Outcome:
        task = asyncio.current_task()
        assert task is not None
        sent = monotonic()
        self._in_flight[task] = (request, sent)
        reply = _NO_REPLY
        try:
            reply = await session.write(request.key, request.write_id)
        except SESSION_ERRORS as error:
            reply = Reply(Outcome.UNKNOWN, str(error))
        finally:
            del self._in_flight[task]
            self._record_write(request, address, sent, monotonic(), reply)
        return reply.outcome
