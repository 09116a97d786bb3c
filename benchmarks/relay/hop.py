"""One host of a relay chain: it stores a staged copy, and serves what it has stored while it still receives.

The stream is the concatenation of the files in the manifest. A hop serves from its disk, so a slow or failed
downstream hop never delays it. A hop whose upstream fails resumes at its offset from the next upstream.
The prototype listens on loopback and has a shared token but no TLS.
"""

import contextlib
import hashlib
import hmac
import os
import socket
import struct
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

CHUNK_SIZE = 64 * 1024
SYNC_INTERVAL = 1024**2
MAX_BURST_DURATION = 0.01
STALL_TIMEOUT = 30.0
REQUEST = struct.Struct("<32sQQ")
"""The token, the offset in the stream and the downstream hop's rate limit."""


class HopOrder(msgspec.Struct, frozen=True, kw_only=True):
    directory: str
    manifest: list[tuple[str, int]]
    """The relative path and the size of each file."""
    subdirectories: list[str]
    """MySQL does not start without its empty directories."""
    upstream_ports: list[int]
    """Nearest first. Empty for the donor, whose directory already holds the copy."""
    listener_descriptor: int
    rate_limit: int
    token: bytes


class Hop:
    def __init__(self, order: HopOrder) -> None:
        self._order = order
        self._directory = Path(order.directory)
        self._stored_size = 0 if order.upstream_ports else sum(size for _, size in order.manifest)
        self._progress = threading.Condition()

    def serve_forever(self) -> None:
        listener = socket.socket(fileno=self._order.listener_descriptor)
        while True:
            threading.Thread(target=self._send_stream, args=(listener.accept()[0],), daemon=True).start()

    def store_copy(self) -> str:
        """Return the SHA-256 of the stream, once every file is durable."""
        digest = hashlib.sha256()
        for chunk in self._receive_files() if self._order.upstream_ports else self._read_stream(0):
            digest.update(chunk)
        return digest.hexdigest()

    def _read_stream(self, offset: int) -> Iterator[bytes]:
        file_start = 0
        for name, size in self._order.manifest:
            while offset < file_start + size:
                with self._progress:
                    while self._stored_size <= offset:
                        self._progress.wait()
                    chunk_size = min(CHUNK_SIZE, self._stored_size - offset, file_start + size - offset)
                with (self._directory / name).open("rb", buffering=0) as file:
                    chunk = os.pread(file.fileno(), chunk_size, offset - file_start)
                if not chunk:
                    raise EOFError(f"{name} is shorter than its size={size} in the manifest")
                offset += len(chunk)
                yield chunk
            file_start += size

    def _send_stream(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError, struct.error):
            token, offset, rate_limit = REQUEST.unpack(connection.recv(REQUEST.size, socket.MSG_WAITALL))
            if not hmac.compare_digest(token, self._order.token):
                return
            rate_limit = min(rate_limit, self._order.rate_limit)
            paced_until = time.monotonic()
            for chunk in self._read_stream(offset):
                paced_until = max(paced_until, time.monotonic() - MAX_BURST_DURATION)
                paced_until += len(chunk) / rate_limit
                time.sleep(max(0.0, paced_until - time.monotonic()))
                connection.sendall(chunk)

    def _receive_chunks(self) -> Iterator[bytes]:
        offset = 0
        for port in self._order.upstream_ports:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", port), STALL_TIMEOUT) as connection,
            ):
                connection.sendall(REQUEST.pack(self._order.token, offset, self._order.rate_limit))
                while chunk := connection.recv(CHUNK_SIZE):
                    offset += len(chunk)
                    yield chunk
        raise ConnectionError(f"every upstream hop has failed at offset={offset}")

    def _receive_files(self) -> Iterator[bytes]:
        chunks, pending = self._receive_chunks(), b""
        for name in self._order.subdirectories:
            (self._directory / name).mkdir(parents=True, exist_ok=True)
        for name, size in self._order.manifest:
            with (self._directory / name).open("wb") as file:
                synced_size = 0
                while remaining_size := size - file.tell():
                    pending = pending or next(chunks)
                    chunk, pending = pending[:remaining_size], pending[remaining_size:]
                    file.write(chunk)
                    file.flush()
                    with self._progress:
                        self._stored_size += len(chunk)
                        self._progress.notify_all()
                    yield chunk
                    if file.tell() - synced_size >= SYNC_INTERVAL:
                        os.fdatasync(file.fileno())
                        synced_size = file.tell()
                os.fsync(file.fileno())


def main() -> None:
    """Read the order from stdin, print the digest when the copy is stored, and serve until stdin closes."""
    hop = Hop(msgspec.json.decode(sys.stdin.readline(), type=HopOrder))
    threading.Thread(target=hop.serve_forever, daemon=True).start()
    print(hop.store_copy(), flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    main()
