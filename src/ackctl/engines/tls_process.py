"""One direction of an established TLS connection, continued by a forked process.

Each direction has its own key and sequence number. The parent must never use the child's direction again.
The clear bytes pass through a socket pair, which has no address that another process could reach.
"""

import contextlib
import mmap
import os
import signal
import socket
import ssl
import time
from collections.abc import Callable
from typing import cast

from ackctl.engines.forked_process import fork_process

CHUNK_SIZE = 256 * 1024
"""Fits a core's cache."""
SOCKET_BUFFER_SIZE = 1024**2
BLOCKING_TIMEOUT = 1e6
"""Instead of None, which would clear O_NONBLOCK also for the other process."""


class TlsSession:
    """TLS without I/O."""

    def __init__(self, context: ssl.SSLContext, *, is_server: bool) -> None:
        self.incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.state = context.wrap_bio(self.incoming, self._outgoing, is_server)

    def encrypt_bytes(self, data: bytes | bytearray | memoryview) -> bytes:
        view = memoryview(data)
        while view:
            view = view[self.state.write(view) :]
        return self._outgoing.read()

    def decrypt_records(self, max_size: int) -> bytearray | None:
        """Return None if `incoming` has no complete record."""
        if not (self.incoming.pending or self.state.pending()):
            return None
        block, size = bytearray(max_size), 0
        try:
            with memoryview(block) as view:
                while size < max_size and (count := cast(int, self.state.read(max_size - size, view[size:]))):
                    size += count
        except ssl.SSLWantReadError:
            if not size:
                return None
        del block[size:]
        return block

    def forward_reads(self, connection: socket.socket, clear_socket: socket.socket) -> bool:
        """Forward one chunk, and return False at the end of the stream."""
        if (block := self.decrypt_records(CHUNK_SIZE + CHUNK_SIZE // 8)) is None:
            return self.incoming.write(connection.recv(CHUNK_SIZE)) > 0
        clear_socket.sendall(block)
        return bool(block)

    def forward_writes(self, connection: socket.socket, clear_socket: socket.socket) -> bool:
        """Forward one chunk, and return False at the end of the stream."""
        connection.sendall(self.encrypt_bytes(data := clear_socket.recv(CHUNK_SIZE)))
        return bool(data)


class TlsProcess:
    def __init__(
        self, forward_chunk: Callable[[socket.socket, socket.socket], bool], connection: socket.socket
    ) -> None:
        """`forward_chunk` is a method of `TlsSession`. The process exits at the first error."""
        self._cpu_seconds = memoryview(mmap.mmap(-1, mmap.PAGESIZE)).cast("d")

        def forward_stream(clear_socket: socket.socket) -> None:
            clear_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_SIZE)
            connection.settimeout(BLOCKING_TIMEOUT)
            while forward_chunk(connection, clear_socket):
                self._cpu_seconds[0] = time.process_time()

        self._pid, self.socket = fork_process(forward_stream, socket.SOCK_STREAM, [connection.fileno()])
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_SIZE)

    def get_cpu_seconds(self) -> float:
        return self._cpu_seconds[0]

    def close(self, *, flushes: bool) -> None:
        """Block until the process has exited. With `flushes`, it first forwards all writes."""
        with contextlib.closing(self.socket), contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        if not flushes:
            os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)
