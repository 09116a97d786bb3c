"""A socket for bulk data, whose system calls run in order in its own thread.

TLS runs in the event loop: it releases the GIL for each record of 16 KiB, which is cheap only while no other
thread does so too. asyncio's own TLS copies each byte five more times.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from concurrent.futures import Future, ThreadPoolExecutor
from time import monotonic
from typing import Self, cast

from ackctl.transport.addresses import parse_address

FILL_TIMEOUT = 0.005
"""Seconds that a read waits for more bytes once it has some."""
MAX_RECORD_SIZE = 16 * 1024
MIN_TLS_READ_SIZE = 2 * MAX_RECORD_SIZE

Buffer = bytes | bytearray | memoryview


class ThreadedSocket:
    """A cancelled read can lose bytes. A blocked write delays every later call."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = connection
        self._executor = ThreadPoolExecutor(1)
        self._is_closed = False
        self._tls: ssl.SSLObject | None = None
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._read_ahead: Future[bytearray] | None = None

    @classmethod
    async def connect_to(cls, address: str) -> Self:
        return cls(await asyncio.to_thread(socket.create_connection, parse_address(address)))

    async def start_tls(self, context: ssl.SSLContext, *, is_server: bool) -> None:
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server)
        while True:
            try:
                return self._tls.do_handshake()
            except ssl.SSLWantReadError:
                pass
            finally:
                self.queue_bytes(b"")
            if not await self._receive_records(1):
                raise ConnectionResetError("the peer closed the connection in the TLS handshake")

    async def read_block(self, max_size: int, *, reads_ahead: bool = False) -> bytearray:
        """Return at least one byte, or none at the end of the stream.

        With `reads_ahead`, the thread receives the next TLS records while the event loop decrypts these.
        That can delay a write by twice `FILL_TIMEOUT`.
        """
        if self._tls is None:
            return await self._receive_when_readable(max_size, max_size)
        # The records must fit one block together with the partial record of the last read.
        fill_size = max_size - MAX_RECORD_SIZE if max_size > MIN_TLS_READ_SIZE else max_size
        has_records = self._incoming.pending or self._tls.pending()
        while not has_records or (block := _decrypt_records(self._tls, max_size)) is None:
            if not (has_records := await self._receive_records(fill_size, reads_ahead)):
                return bytearray()
        return block

    async def read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (block := await self.read_block(size - len(data))):
                raise ConnectionResetError("the peer closed the connection")
            data += block
        return data

    def write_bytes(self, data: Buffer) -> asyncio.Future[None]:
        """Writes are sent in the order of the calls."""
        return asyncio.wrap_future(self.queue_bytes(data))

    def queue_bytes(self, data: Buffer) -> Future[None]:
        """Write without waiting. A failure also shows in the next read."""
        self._raise_if_closed()
        if self._tls:
            view = memoryview(data)
            while view:
                view = view[self._tls.write(view) :]
            data = self._outgoing.read()
        return self._executor.submit(self._send_bytes, data)

    def close(self) -> None:
        """Queued bytes are sent first."""
        if not self._is_closed:
            self._is_closed = True
            self._executor.submit(self._close_socket)
            self._executor.shutdown(wait=False)

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            raise ConnectionResetError("the connection is closed")

    async def _receive_records(self, fill_size: int, reads_ahead: bool = False) -> bool:
        """Return False at the end of the stream."""
        max_size = max(fill_size, MIN_TLS_READ_SIZE)
        records = await self._receive_when_readable(fill_size, max_size)
        if reads_ahead and len(records) >= fill_size and not self._is_closed:
            self._read_ahead = self._executor.submit(self._receive_block, fill_size, max_size)
        return self._incoming.write(records) > 0

    async def _receive_when_readable(self, fill_size: int, max_size: int) -> bytearray:
        """The event loop does the long waits, so that the thread is free to write."""
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        while True:
            self._raise_if_closed()
            read = self._read_ahead or self._executor.submit(self._receive_block, fill_size, max_size)
            self._read_ahead = None
            try:
                return await asyncio.wrap_future(read)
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

    def _receive_block(self, fill_size: int, max_size: int) -> bytearray:
        self.socket.settimeout(FILL_TIMEOUT)
        block = bytearray(max_size)
        with memoryview(block) as view:
            size, deadline = self.socket.recv_into(view), monotonic() + FILL_TIMEOUT
            with contextlib.suppress(OSError):
                while (
                    size < fill_size
                    and monotonic() < deadline
                    and (count := self.socket.recv_into(view[size:]))
                ):
                    size += count
        del block[size:]
        return block

    def _send_bytes(self, data: Buffer) -> None:
        self.socket.settimeout(None)
        self.socket.sendall(data)

    def _close_socket(self) -> None:
        # This also wakes a read that waits on a duplicate of the descriptor.
        with contextlib.closing(self.socket), contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)


def _decrypt_records(tls: ssl.SSLObject, max_size: int) -> bytearray | None:
    """Return None if no record is complete."""
    block, size = bytearray(max_size), 0
    try:
        with memoryview(block) as view:
            while size < max_size and (count := cast(int, tls.read(max_size - size, view[size:]))):
                size += count
    except ssl.SSLWantReadError:
        if not size:
            return None
    del block[size:]
    return block
