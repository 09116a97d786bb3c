"""A socket for bulk data, whose system calls run in order in its own thread.

TLS runs in the event loop: it releases the GIL for each record of 16 KiB, which is cheap only while no other
thread does so too. asyncio's own TLS copies each byte five more times. A process can take over one direction.
"""

import asyncio
import contextlib
import os
import socket
import ssl
from concurrent.futures import Future, ThreadPoolExecutor
from time import monotonic
from typing import Any, Self

from ackctl.engines.tls_process import BLOCKING_TIMEOUT, TlsProcess, TlsSession
from ackctl.transport.addresses import parse_address

FILL_TIMEOUT = 0.005
MAX_FILL_DURATION = 0.02
"""Seconds that a read waits for more bytes once it has some: for the next ones, and in total."""
MAX_RECORD_SIZE = 16 * 1024
MIN_TLS_READ_SIZE = 2 * MAX_RECORD_SIZE
SMALL_SEGMENT_SIZE, SMALL_BUFFER_SIZE, LARGE_BUFFER_SIZE = 8000, 48 * 1024, 4 * 1024**2
"""The peer's kernel sizes its send buffer by the segments in flight, and never shrinks it."""

Buffer = bytes | bytearray | memoryview


class ThreadedSocket:
    """A cancelled read can lose bytes. A blocked write delays every later call."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = connection
        self._executor = ThreadPoolExecutor(1)
        self._is_closed = False
        self._tls: TlsSession | None = None
        self._read_ahead: Future[bytearray] | None = None
        self._unread = bytearray()
        """The end of a read-ahead that exceeded the next read."""
        self._read_process: TlsProcess | None = None
        self._write_process: TlsProcess | None = None
        self._needs_read_process = self._is_window_small = False

    @classmethod
    async def connect_to(cls, address: str, *, has_small_segments: bool = False) -> Self:
        connect = _connect_with_small_segments if has_small_segments else socket.create_connection
        return cls(await asyncio.to_thread(connect, parse_address(address)))

    def set_small_window(self, is_small: bool) -> None:
        """With small segments, a small window wakes the peer's writer for less than 1 MiB at a time."""
        if is_small == self._is_window_small or self._is_closed:
            return
        self._is_window_small, size = is_small, SMALL_BUFFER_SIZE if is_small else LARGE_BUFFER_SIZE
        if self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= SMALL_SEGMENT_SIZE:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, size)

    async def start_tls(self, context: ssl.SSLContext, *, is_server: bool) -> None:
        self._tls = TlsSession(context, is_server=is_server)
        while True:
            try:
                return self._tls.state.do_handshake()
            except ssl.SSLWantReadError:
                pass
            finally:
                self.queue_bytes(b"")
            if not await self._receive_records(self._tls, 1):
                raise ConnectionResetError("the peer closed the connection in the TLS handshake")

    def offload_reads(self) -> None:
        """Let a process decrypt, from the next read on. If it is killed, the stream ends."""
        self._needs_read_process = True

    def offload_writes(self) -> None:
        """Let a process encrypt all later writes. If it is killed, they fail."""
        if self._tls and not (self._write_process or self._is_closed):
            with contextlib.suppress(OSError):
                self._write_process = TlsProcess(self._tls.forward_writes, self.socket)

    def get_offloaded_cpu_seconds(self) -> float:
        return sum(item.get_cpu_seconds() for item in (self._read_process, self._write_process) if item)

    async def read_block(self, max_size: int, *, reads_ahead: bool = False) -> bytearray:
        """Return at least one byte, or none at the end of the stream.

        With `reads_ahead`, the thread receives the next bytes while the event loop handles these.
        That can delay a write by twice `MAX_FILL_DURATION`.
        """
        if self._needs_read_process and self._tls and not (self._read_process or self._read_ahead):
            self._raise_if_closed()
            self._needs_read_process = False
            with contextlib.suppress(OSError):
                self._read_process = TlsProcess(self._tls.forward_reads, self.socket)
        if self._tls is None or self._read_process:
            # A process reads ahead by itself, but only into a socket buffer that the kernel may keep small.
            reads_ahead = bool(self._read_process)
            block = self._unread or await self._receive_when_readable(max_size, max_size, reads_ahead)
            self._unread = block[max_size:]
            del block[max_size:]
            return block
        # The records must fit one block together with the partial record of the last read.
        fill_size = max_size - MAX_RECORD_SIZE if max_size > MIN_TLS_READ_SIZE else max_size
        while (decrypted := self._tls.decrypt_records(max_size)) is None:
            if not await self._receive_records(
                self._tls, fill_size, reads_ahead and not self._needs_read_process
            ):
                return bytearray()
        return decrypted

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
        if self._write_process:
            return self._executor.submit(_send_bytes, self._write_process.socket, data)
        return self._executor.submit(
            _send_bytes, self.socket, self._tls.encrypt_bytes(data) if self._tls else data
        )

    def close(self) -> None:
        """Queued bytes are sent first."""
        if not self._is_closed:
            self._is_closed = True
            self._executor.submit(self._close_socket)
            self._executor.shutdown(wait=False)

    def _raise_if_closed(self) -> None:
        if self._is_closed:
            raise ConnectionResetError("the connection is closed")

    async def _receive_records(self, tls: TlsSession, fill_size: int, reads_ahead: bool = False) -> bool:
        """Return False at the end of the stream."""
        records = await self._receive_when_readable(fill_size, max(fill_size, MIN_TLS_READ_SIZE), reads_ahead)
        return tls.incoming.write(records) > 0

    async def _receive_when_readable(self, fill_size: int, max_size: int, reads_ahead: bool) -> bytearray:
        """The event loop does the long waits, so that the thread is free to write."""
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        connection = self._read_process.socket if self._read_process else self.socket
        while True:
            self._raise_if_closed()
            read = self._read_ahead or self._executor.submit(_receive_block, connection, fill_size, max_size)
            self._read_ahead = None
            try:
                block = await asyncio.wrap_future(read)
            except TimeoutError as error:
                if error.errno is not None:
                    raise
            else:
                if reads_ahead and len(block) >= fill_size and not self._is_closed:
                    self._read_ahead = self._executor.submit(_receive_block, connection, fill_size, max_size)
                return block
            self._raise_if_closed()
            with contextlib.ExitStack() as stack:
                stack.callback(os.close, descriptor := os.dup(connection.fileno()))
                stack.callback(loop.remove_reader, descriptor)
                is_readable.clear()
                loop.add_reader(descriptor, is_readable.set)
                await is_readable.wait()

    def _close_socket(self) -> None:
        for process in filter(None, (self._read_process, self._write_process)):
            process.close(flushes=process is self._write_process)
        # This also wakes a read that waits on a duplicate of the descriptor.
        with contextlib.closing(self.socket), contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)


def _connect_with_small_segments(address: tuple[str, int]) -> socket.socket:
    """`socket.create_connection` cannot set an option before the handshake."""
    *other_entries, last_entry = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)

    def connect_to_entry(entry: tuple[Any, ...]) -> socket.socket:
        with socket.socket(*entry[:3]) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SMALL_SEGMENT_SIZE)
            connection.connect(entry[4])
            return connection.dup()

    for entry in other_entries:
        with contextlib.suppress(OSError):
            return connect_to_entry(entry)
    return connect_to_entry(last_entry)


def _receive_block(connection: socket.socket, fill_size: int, max_size: int) -> bytearray:
    connection.settimeout(FILL_TIMEOUT)
    block = bytearray(max_size)
    with memoryview(block) as view:
        size, deadline = connection.recv_into(view), monotonic() + MAX_FILL_DURATION
        with contextlib.suppress(OSError):
            while (
                size < fill_size and monotonic() < deadline and (count := connection.recv_into(view[size:]))
            ):
                size += count
    del block[size:]
    return block


def _send_bytes(connection: socket.socket, data: Buffer) -> None:
    connection.settimeout(BLOCKING_TIMEOUT)
    connection.sendall(data)
