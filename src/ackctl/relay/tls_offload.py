"""Moves the engine's TLS to a process when a relay's event loop is busy."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator

from ackctl.engines.threaded_socket import ThreadedSocket

MAX_LOOP_UTILIZATION = 0.5
MIN_CORE_COUNT = 2.0
SAMPLE_DURATION = 0.25

Offload = Callable[[ThreadedSocket], None]


class TlsOffloader:
    """The process costs two more copies of each byte, so a slow clone does without it."""

    def __init__(self, offload_tls: Offload, get_core_count: Callable[[], float]) -> None:
        """`offload_tls` is the method of `ThreadedSocket` for the stream's direction."""
        self._offload_tls = offload_tls
        self._get_core_count = get_core_count
        self._connection: ThreadedSocket | None = None

    def get_cpu_seconds(self) -> float:
        return self._connection.get_offloaded_cpu_seconds() if self._connection else 0.0

    @contextlib.contextmanager
    def monitor_connection(self, connection: ThreadedSocket) -> Iterator[None]:
        self._connection, task = connection, asyncio.create_task(self._offload_when_busy(connection))
        try:
            yield
        finally:
            task.cancel()

    async def _offload_when_busy(self, connection: ThreadedSocket) -> None:
        while True:
            started_at, cpu_seconds = time.monotonic(), time.thread_time()
            await asyncio.sleep(SAMPLE_DURATION)
            utilization = (time.thread_time() - cpu_seconds) / (time.monotonic() - started_at)
            if utilization >= MAX_LOOP_UTILIZATION and self._get_core_count() >= MIN_CORE_COUNT:
                return self._offload_tls(connection)
