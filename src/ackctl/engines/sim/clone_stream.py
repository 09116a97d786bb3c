"""The simulator's clone protocol and link, for the relay."""

import asyncio
import contextlib
import hmac
import mmap
import socket
import struct
from collections import deque
from collections.abc import Callable
from time import monotonic

from ackctl.engines.clone_stream import (
    CloneEndpoint,
    CloneStreamError,
    DonorConnection,
    RecipientPort,
    RequestPort,
    SendBytes,
    StreamParser,
    StreamRange,
    accept_connections,
)
from ackctl.engines.threaded_socket import ThreadedSocket

RELAY_RATE = 2**63 - 1
"""Tells the donor that the reader is on its host, and sends over its link by itself."""
RECEIVE_BUFFER_SIZE = 128 * 1024
TIMER_RESOLUTION = 0.001
QUEUE_DURATION = 0.1
_BANDWIDTH, _INSTANCE_IDLE_AT, _RELAY_IDLE_AT = range(3)
"""The floats in the link file of `ackctl.sim.link`."""
_FRAME_HEADER = struct.Struct("<BI8x")
_REFUSAL, _CLONE_FILE, _CLONE_DATA, _CLONE_END = 5, 8, 9, 10
"""The frames of `ackctl.sim.peer`."""


class SimDonorConnection:
    def __init__(self, connection: ThreadedSocket, login: bytes) -> None:
        self.socket = connection
        self._login = login

    async def send_request(self, request: bytes) -> None:
        """The login is the only request."""
        self.socket.queue_bytes(self._login)

    async def close(self) -> None:
        self.socket.close()


def _map_link(path: str) -> "memoryview[float]":
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("d")


class LinkSender:
    """Delays each write as the FIFO queue of the instance's link would, and so delays the instance's acks."""

    def __init__(self, link_path: str, writer: asyncio.StreamWriter) -> None:
        self._link = _map_link(link_path)
        self._writer = writer
        self._queue: deque[tuple[float, bytes]] = deque()

    async def send_bytes(self, data: bytes) -> None:
        link, now = self._link, monotonic()
        sent_at = max(now, link[_INSTANCE_IDLE_AT], link[_RELAY_IDLE_AT]) + len(data) / link[_BANDWIDTH]
        link[_RELAY_IDLE_AT] = sent_at
        self._queue.append((sent_at, data))
        if len(self._queue) == 1:
            self._deliver_writes()
        if sent_at - now > QUEUE_DURATION:
            await asyncio.sleep(sent_at - now - QUEUE_DURATION)
        await self._writer.drain()

    def _deliver_writes(self) -> None:
        deadline = monotonic() + TIMER_RESOLUTION
        while self._queue and self._queue[0][0] <= deadline and not self._writer.is_closing():
            self._writer.write(self._queue.popleft()[1])
        if self._queue and not self._writer.is_closing():
            delay = max(TIMER_RESOLUTION, self._queue[0][0] - deadline)
            asyncio.get_running_loop().call_later(delay, self._deliver_writes)


class SimCloneEndpoint(CloneEndpoint, frozen=True, kw_only=True):
    password: str
    link_path: str

    def _get_login_prefix(self) -> bytes:
        return b"*3\r\n$5\r\nCLONE\r\n$%d\r\n%s\r\n" % (len(self.password), self.password.encode())

    async def connect_to_donor(self, address: str) -> DonorConnection:
        connection = await ThreadedSocket.connect_to(address)
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
        return SimDonorConnection(connection, self._get_login_prefix() + b"$19\r\n%d\r\n" % RELAY_RATE)

    async def serve_recipient(self, listener: socket.socket, port: RecipientPort) -> None:
        sessions: asyncio.Queue[ThreadedSocket] = asyncio.Queue()

        async def authenticate_client(client: ThreadedSocket) -> None:
            expected = self._get_login_prefix()
            if not hmac.compare_digest(await client.read_exactly(len(expected)), expected):
                raise PermissionError("the client's password is wrong")
            sessions.put_nowait(client)

        async def copy_stream() -> None:
            with contextlib.suppress(OSError):
                await port.copy_stream(connection)
                connection.socket.shutdown(socket.SHUT_WR)

        async with asyncio.TaskGroup() as task_group:
            accept_task = task_group.create_task(accept_connections(listener, authenticate_client))
            connection = await sessions.get()
            accept_task.cancel()
            await asyncio.wait([accept_task])
            listener.close()
            port.submit_request(b"")
            copy_task = task_group.create_task(copy_stream())
            with contextlib.suppress(OSError):
                while await connection.read_block(_FRAME_HEADER.size):
                    pass
            copy_task.cancel()

    def parse_stream(self) -> StreamParser:
        path, offset = None, 0
        while True:
            kind, size = _FRAME_HEADER.unpack((yield _FRAME_HEADER.size))
            if kind == _CLONE_FILE:
                path, offset = (yield size).decode(), 0
            elif kind == _CLONE_DATA:
                yield StreamRange(size, path, offset)
                offset += size
            else:
                yield StreamRange(size)

    def request_stream(self, port: RequestPort) -> StreamParser:
        port.submit_request(b"")
        while True:
            kind, size = _FRAME_HEADER.unpack((yield _FRAME_HEADER.size))
            if kind == _REFUSAL:
                raise CloneStreamError((yield size).decode(errors="replace"))
            if kind == _CLONE_END:
                port.end_stream()
            yield StreamRange(size)

    def list_basis_paths(self, path: str) -> list[str]:
        return [f"clone.partial/{path}", f"clone.complete/{path}", path]

    def create_network_sender(self, writer: asyncio.StreamWriter) -> SendBytes:
        return LinkSender(self.link_path, writer).send_bytes

    def create_link_delay_reader(self) -> Callable[[], float]:
        link = _map_link(self.link_path)
        return lambda: max(0.0, max(link[_INSTANCE_IDLE_AT], link[_RELAY_IDLE_AT]) - monotonic())
