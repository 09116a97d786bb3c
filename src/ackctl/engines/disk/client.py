"""A job's connection to the limiter of its device."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator
from time import monotonic
from typing import TypeVar

import msgspec

from ackctl.engines.disk.budget import START_BANDWIDTH
from ackctl.engines.disk.messages import MAX_MESSAGE_SIZE, Direction, Permit, PermitRequest
from ackctl.engines.disk.service_time import MAX_CHUNK_SIZE, MIN_CHUNK_SIZE

ANSWER_TIMEOUT = 2.0
RECONNECT_INTERVAL = 0.5
FALLBACK_SHARE = 0.5
"""Of the last known rate, while no limiter answers. A job outlives the agent that would restart it."""

AnswerT = TypeVar("AnswerT")


@contextlib.contextmanager
def shorten_socket_path(path: str) -> Iterator[str]:
    """The path through a descriptor fits sun_path, however long `path` is."""
    descriptor = os.open(os.path.dirname(path), os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{os.path.basename(path)}"
    finally:
        os.close(descriptor)


def connect_to_limiter(path: str) -> socket.socket:
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection,
        shorten_socket_path(path) as name,
    ):
        connection.setblocking(False)
        connection.connect(name)
        return connection.dup()


class LimiterConnection:
    """Connects on demand. It serves one caller at a time."""

    def __init__(self, path: str) -> None:
        self.path = path
        self._socket: socket.socket | None = None

    async def exchange_message(self, message: msgspec.Struct, answer_type: type[AnswerT]) -> AnswerT | None:
        """Return None, and close the connection, if the limiter does not answer."""
        answer = None
        try:
            with contextlib.suppress(OSError, msgspec.DecodeError):
                self._socket = self._socket or connect_to_limiter(self.path)
                self._socket.send(msgspec.msgpack.encode(message))
                async with asyncio.timeout(ANSWER_TIMEOUT):
                    packet = await asyncio.get_running_loop().sock_recv(self._socket, MAX_MESSAGE_SIZE)
                answer = msgspec.msgpack.decode(packet, type=answer_type)
        finally:
            if answer is None:
                self.close()
        return answer

    def close(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None


class DiskClient:
    """Admits the transfers of one job in one direction."""

    def __init__(self, direction: Direction, min_request_size: int = 0) -> None:
        self.socket_path = ""
        """Can change at any time. Empty means unlimited."""
        self._direction = direction
        self._connection = LimiterConnection("")
        self._min_request_size = min_request_size
        self._permit = Permit(size=0, chunk_size=MIN_CHUNK_SIZE, rate=START_BANDWIDTH)
        self._permitted_size = 0
        self._reconnect_at = 0.0
        self.wait_seconds = 0.0

    @property
    def chunk_size(self) -> int:
        """The largest write that the job should issue, or 0 for any."""
        return self._permit.chunk_size if self.socket_path else 0

    @property
    def is_device_slow(self) -> bool:
        """Whether commits would notice several large requests in sequence."""
        return 0 < self.chunk_size < MAX_CHUNK_SIZE

    async def acquire(self, size: int) -> None:
        """Return when the job may transfer `size` bytes."""
        if self._connection.path != self.socket_path:
            self._connection.close()
            self._connection = LimiterConnection(self.socket_path)
        if self.socket_path:
            if size > self._permitted_size:
                started_at = monotonic()
                request_size = max(size - self._permitted_size, self._min_request_size)
                self._permitted_size += await self._request_permit(request_size)
                self.wait_seconds += monotonic() - started_at
            self._permitted_size -= size

    def close(self) -> None:
        self._connection.close()

    async def _request_permit(self, size: int) -> int:
        if monotonic() >= self._reconnect_at:
            if permit := await self._connection.exchange_message(
                PermitRequest(self._direction, size), Permit
            ):
                self._permit = permit
                return permit.size
            self._reconnect_at = monotonic() + RECONNECT_INTERVAL
        await asyncio.sleep(size / (FALLBACK_SHARE * self._permit.rate))
        return size
