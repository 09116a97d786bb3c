"""A socket for bulk data, whose calls run in order in its own thread.

With TLS, asyncio's streams copy each byte five more times, and keep the event loop busy for each record.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from time import monotonic
from typing import Self, TypeVar, TypeVarTuple

from ackctl.transport.addresses import parse_address

FILL_TIMEOUT = 0.005
"""Seconds that a read waits for more bytes once it has some."""

Buffer = bytes | bytearray | memoryview
ResultT = TypeVar("ResultT")
Arguments = TypeVarTuple("Arguments")


class ThreadedSocket:
    """A cancelled read can lose bytes. A blocked write delays every later call."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = connection
        self._executor = ThreadPoolExecutor(1)
        self._is_closed = False

    @classmethod
    async def connect_to(cls, address: str) -> Self:
        return cls(await asyncio.to_thread(socket.create_connection, parse_address(address)))

    def run_in_thread(
        self, function: Callable[[*Arguments], ResultT], *arguments: *Arguments
    ) -> asyncio.Future[ResultT]:
        self._raise_if_closed()
        return asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    async def start_tls(self, context: ssl.SSLContext, *, is_server: bool) -> None:
        def wrap_socket() -> ssl.SSLSocket:
            self.socket = context.wrap_socket(self.socket, is_server, do_handshake_on_connect=False)
            return self.socket

        await self._retry_when_readable((await self.run_in_thread(wrap_socket)).do_handshake)

    async def read_block(self, max_size: int) -> bytearray:
        """Return at least one byte, or none at the end of the stream."""
        return await self._retry_when_readable(lambda: self._receive_block(max_size))

    async def read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (block := await self.read_block(size - len(data))):
                raise ConnectionResetError("the peer closed the connection")
            data += block
        return data

    async def write_bytes(self, data: Buffer) -> None:
        await self.run_in_thread(self._send_bytes, data)

    def queue_bytes(self, data: Buffer) -> None:
        """Write without waiting. A failure shows in the next read."""
        self._raise_if_closed()
        self._executor.submit(self._send_bytes, data)

    def close(self) -> None:
        """Queued bytes are sent first."""
        if not self._is_closed:
            self._is_closed = True
            self._executor.submit(self._close_socket)
            self._executor.shutdown(wait=False)

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            raise ConnectionResetError("the connection is closed")

    async def _retry_when_readable(self, function: Callable[[], ResultT]) -> ResultT:
        """The event loop does the long waits, so that the thread is free to write."""

        def call_with_timeout() -> ResultT:
            self.socket.settimeout(FILL_TIMEOUT)
            return function()

        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        while True:
            try:
                return await self.run_in_thread(call_with_timeout)
            except TimeoutError as error:
                if error.errno is not None:
                    raise
            self._raise_if_closed()
            with contextlib.ExitStack() as stack:
                stack.callback(os.close, descriptor := os.dup(self.socket.fileno()))
                stack.callback(loop.remove_reader, descriptor)
                is_readable.clear()
                loop.add_reader(descriptor, is_readable.set)
                await is_readable.wait()

    def _receive_block(self, max_size: int) -> bytearray:
        block = bytearray(max_size)
        with memoryview(block) as view:
            size, deadline = self.socket.recv_into(view), monotonic() + FILL_TIMEOUT
            with contextlib.suppress(OSError):
                while (
                    size < max_size
                    and monotonic() < deadline
                    and (count := self.socket.recv_into(view[size:]))
                ):
                    size += count
        return block if size == max_size else block[:size]

    def _send_bytes(self, data: Buffer) -> None:
        self.socket.settimeout(None)
        self.socket.sendall(data)

    def _close_socket(self) -> None:
        # This also wakes a read that waits on a duplicate of the descriptor.
        with contextlib.closing(self.socket), contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
