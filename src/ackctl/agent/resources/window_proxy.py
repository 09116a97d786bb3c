"""A loopback TCP proxy that bounds how many bytes its upstream can have in flight, and their rate.

Bytes in flight bound the queue that a connection builds on the upstream's link, whatever the link's capacity.
The proxy copies bytes only: TLS and the login stay between the two engines.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable

from ackctl.engines.clone_stream import write_bytes
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import format_address, parse_address

MAX_WINDOW_SIZE = 192 * 1024
"""Within the receive buffer that Linux grants by default (net.core.rmem_max)."""
MIN_WINDOW_SIZE = 3 * 1024
LONG_ROUND_TRIP_TIME = 0.004
"""On a longer path the largest window grows with the round trip, so that it still permits 49 MB/s."""
ROUND_TRIP_TIME_FIELD = struct.Struct("=68xI")
"""`tcpi_rtt` of Linux's `struct tcp_info`, in microseconds."""
MAX_SEGMENT_SIZE = 1400
"""A sender whose segment exceeds the window sends only when its persist timer fires."""
MIN_ROUND_TRIP_TIME = 0.002
"""One window is read in this time at most. On a shorter path even the smallest would limit no CPU or disk."""
MAX_BURST_DURATION = 0.01
PAUSE_POLL_INTERVAL = 0.02
MIN_STREAM_SIZE = 32 * 1024
"""More than the replies to a TLS handshake and a login."""


def read_round_trip_time(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, ROUND_TRIP_TIME_FIELD.size)
    return float(ROUND_TRIP_TIME_FIELD.unpack(info)[0]) / 1e6


class WindowProxy:
    _server: asyncio.Server

    def __init__(
        self,
        upstream_address: str,
        get_share: Callable[[], float],
        is_paused: Callable[[], bool] = lambda: False,
    ) -> None:
        """`get_share` returns the current window as a part of `MAX_WINDOW_SIZE`."""
        self.has_stream = asyncio.Event()
        """Set once a connection has carried `MIN_STREAM_SIZE` bytes."""
        self._upstream_address = upstream_address
        self._get_share = get_share
        self._is_paused = is_paused
        self._window_factor = 1.0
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
            read_at, total_size = loop.time(), 0
            while data := await loop.sock_recv(
                upstream,
                MAX_SEGMENT_SIZE if self._is_paused() else min(MAX_WINDOW_SIZE, self._get_window_size()),
            ):
                # The kernel resets the limit whenever it revises its estimate of the buffer's overhead.
                self._limit_window(upstream)
                if (total_size := total_size + len(data)) >= MIN_STREAM_SIZE:
                    self.has_stream.set()
                write_bytes(writer, data)
                await writer.drain()
                duration = MIN_ROUND_TRIP_TIME * len(data) / (MAX_WINDOW_SIZE * self._get_share())
                read_at = max(read_at, loop.time() - MAX_BURST_DURATION) + duration
                # Neither call above yields while data is ready, which would starve the agent.
                await asyncio.sleep(PAUSE_POLL_INTERVAL if self._is_paused() else read_at - loop.time())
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
                    self._window_factor = max(1.0, read_round_trip_time(upstream) / LONG_ROUND_TRIP_TIME)
                    if self._window_factor == 1:
                        # This turns off the kernel's own tuning, which alone can exceed net.core.rmem_max.
                        upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MAX_WINDOW_SIZE)
                    self._limit_window(upstream)
                    exit_stack.pop_all()
                    return upstream
        raise ConnectionError(f"cannot connect to upstream_address={self._upstream_address}")

    def _get_window_size(self) -> int:
        """The factor hardly affects a low share, because a queue can have prolonged the round trip."""
        share = self._get_share()
        return max(MIN_WINDOW_SIZE, int(MAX_WINDOW_SIZE * share * self._window_factor**share))

    def _limit_window(self, upstream: socket.socket) -> None:
        if hasattr(socket, "TCP_WINDOW_CLAMP"):
            upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, self._get_window_size())
