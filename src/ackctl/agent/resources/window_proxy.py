"""A loopback TCP proxy that bounds how many bytes its upstream can have in flight, and their rate.

Bytes in flight bound the queue that a connection builds on the upstream's link, whatever the link's capacity.
The proxy copies bytes only: TLS and the login stay between the two engines.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable

from ackctl.agent.resources.catch_up_window import LONG_ROUND_TRIP_TIME, MAX_WINDOW_SIZE, CatchUpWindow
from ackctl.engines.clone_stream import write_bytes
from ackctl.protocol.grant import Grant
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import format_address, parse_address

ROUND_TRIP_TIME_FIELD = struct.Struct("=68xI")
"""`tcpi_rtt` of Linux's `struct tcp_info`, in microseconds."""
MAX_SEGMENT_SIZE = 1400
"""A sender whose segment exceeds the window sends only when its persist timer fires."""
MAX_RATE = 98e6
"""The proxy shares the agent's event loop."""
MIN_RATE = 64e3
MAX_BURST_DURATION = 0.01


def read_round_trip_time(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, ROUND_TRIP_TIME_FIELD.size)
    return float(ROUND_TRIP_TIME_FIELD.unpack(info)[0]) / 1e6


class WindowProxy:
    _server: asyncio.Server

    def __init__(self, upstream_address: str, get_grant: Callable[[], Grant]) -> None:
        self.window = CatchUpWindow()
        self.received_size = 0
        self._upstream_address = upstream_address
        self._get_grant = get_grant
        self._tasks: set[asyncio.Task[None]] = set()

    async def start_listening(self) -> str:
        """Return the host:port that leads to the upstream."""
        self._server = await asyncio.start_server(self._accept_connection, "127.0.0.1", 0)
        return format_address(*self._server.sockets[0].getsockname())

    def close(self) -> None:
        self._server.close()
        for task in self._tasks:
            task.cancel()

    def _accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(self._forward_connection(reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: writer.close())
        if not self._server.is_serving():
            task.cancel()

    async def _forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """The receiver sees every failure as a closed connection, and reports it."""
        loop = asyncio.get_running_loop()

        async def forward_requests(upstream: socket.socket) -> None:
            while data := await reader.read(MAX_WINDOW_SIZE):
                await loop.sock_sendall(upstream, data)
            raise EOFError

        async def forward_replies(upstream: socket.socket) -> None:
            read_at = loop.time()
            while data := await loop.sock_recv(
                upstream, min(MAX_WINDOW_SIZE, int(self._get_rate() * MAX_BURST_DURATION))
            ):
                self.received_size += len(data)
                self.window.add_delivery(self.received_size, loop.time())
                # The kernel resets the limit whenever it revises its estimate of the buffer's overhead.
                self._limit_window(upstream)
                write_bytes(writer, data)
                await writer.drain()
                read_at = max(read_at, loop.time() - MAX_BURST_DURATION) + len(data) / self._get_rate()
                # Neither call above yields while data is ready, which would starve the agent.
                await asyncio.sleep(read_at - loop.time())
            raise EOFError

        try:
            with await self._connect_upstream() as upstream:
                async with asyncio.TaskGroup() as task_group:
                    task_group.create_task(forward_requests(upstream))
                    task_group.create_task(forward_replies(upstream))
        except* (OSError, EOFError):
            pass

    async def _connect_upstream(self) -> socket.socket:
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(TIMEOUTS.replication):
            host, port = parse_address(self._upstream_address)
            for family, _, _, _, address in await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM):
                with contextlib.suppress(OSError), contextlib.ExitStack() as exit_stack:
                    upstream = exit_stack.enter_context(socket.socket(family))
                    upstream.setblocking(False)
                    upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, MAX_SEGMENT_SIZE)
                    await loop.sock_connect(upstream, address)
                    self.window.round_trip_time = read_round_trip_time(upstream)
                    if self.window.round_trip_time <= LONG_ROUND_TRIP_TIME:
                        # This turns off the kernel's own tuning, which alone can exceed net.core.rmem_max.
                        upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MAX_WINDOW_SIZE)
                    self._limit_window(upstream)
                    exit_stack.pop_all()
                    return upstream
        raise ConnectionError(f"cannot connect to upstream_address={self._upstream_address}")

    def _get_rate(self) -> float:
        return min(max(self._get_grant().rate or MAX_RATE, MIN_RATE), MAX_RATE)

    def _limit_window(self, upstream: socket.socket) -> None:
        size = self.window.get_size()
        if self._get_grant().ignores_link_queue:
            size = max(size, MAX_WINDOW_SIZE)
        upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, size)
