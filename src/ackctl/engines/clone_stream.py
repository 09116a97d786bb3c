"""An engine's clone protocol as a relay sees it: a few requests to the donor, and one byte stream back.

Relay processes import these modules, so they must stay cheap to import.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Generator
from typing import NamedTuple, Protocol

from msgspec import Struct

from ackctl.engines.threaded_socket import Buffer, ThreadedSocket

SendBytes = Callable[[bytes], Awaitable[None]]
SplitBlocks = Callable[[Buffer, int], Buffer]


class PageFile(Struct, frozen=True, array_like=True, gc=False):
    """A file of InnoDB in one stage of a clone."""

    stage: int
    index: int
    space_id: int
    flags: int


class StreamRange(NamedTuple):
    """The next `size` bytes of the stream. With `path` or `page_file`, a file's content from `offset`."""

    size: int
    path: str | None = None
    """Only for content that a basis can hold."""
    offset: int = 0
    page_file: PageFile | None = None

    def has_file(self) -> bool:
        return bool(self.path or self.page_file)


StreamParser = Generator[int | StreamRange, bytes, None]
"""Yields a size to receive that many bytes, or a `StreamRange` to skip it."""


class CloneStreamError(Exception):
    """The clone cannot continue."""


def write_bytes(writer: asyncio.StreamWriter, data: bytes) -> None:
    """uvloop would raise `RuntimeError` for a closed connection."""
    if writer.is_closing():
        raise ConnectionResetError("the connection is closed")
    writer.write(data)


async def accept_connections(
    listener: socket.socket, authenticate_client: Callable[[ThreadedSocket], Awaitable[None]]
) -> None:
    """Run until cancelled. A connection is closed if `authenticate_client` raises `OSError`."""

    async def serve_connection(connection: ThreadedSocket) -> None:
        try:
            await authenticate_client(connection)
        except OSError:
            connection.close()

    listener.setblocking(False)
    async with asyncio.TaskGroup() as task_group:
        while True:
            raw_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
            task_group.create_task(serve_connection(ThreadedSocket(raw_socket)))


class DonorConnection(Protocol):
    socket: ThreadedSocket
    """The stream that every recipient gets."""

    async def send_request(self, request: bytes) -> None: ...

    async def close(self) -> None:
        """Release the donor, also in the middle of the stream."""


class RecipientPort(Protocol):
    """The relay's side of a recipient's session."""

    def submit_request(self, request: bytes) -> None:
        """The donor gets the n-th request once every recipient has submitted its n-th."""

    async def copy_stream(self, connection: ThreadedSocket) -> str:
        """Return why the donor's connection ended, after its last byte has been written."""


class RequestPort(Protocol):
    """A relay that reads the donor's stream without a recipient."""

    def submit_request(self, request: bytes) -> None: ...

    def end_stream(self) -> None: ...


class CloneEndpoint(Struct, frozen=True, kw_only=True, tag=True):
    """What the relay beside an instance needs to know of it."""

    has_keyring: bool = False
    check_result_path: str = ""
    """Where a recipient's relay saves the result of its page check."""

    async def connect_to_donor(self, address: str) -> DonorConnection:
        raise NotImplementedError

    async def serve_recipient(self, listener: socket.socket, port: RecipientPort) -> None:
        """Act as the donor of one authenticated recipient. On return, the recipient reports the outcome."""
        raise NotImplementedError

    def parse_stream(self) -> StreamParser:
        """Locate file content in the donor's stream. A wrong location only costs link bytes."""
        raise NotImplementedError

    def request_stream(self, port: RequestPort) -> StreamParser:
        """Submit the requests of a recipient. Raise `CloneStreamError` if the donor reports a failure."""
        raise NotImplementedError

    def list_basis_paths(self, path: str) -> list[str]:
        """Return where a partial or a complete data directory holds the donor's file `path`."""
        raise NotImplementedError

    def create_block_splitter(self) -> SplitBlocks:
        """Return the function that bounds the recipient's writes of consecutive blocks by a chunk size."""
        return lambda data, chunk_size: data

    def create_network_sender(self, writer: asyncio.StreamWriter) -> SendBytes:
        """Return the function that sends to another host over the instance's link."""

        async def send_bytes(data: bytes) -> None:
            write_bytes(writer, data)
            await writer.drain()

        return send_bytes

    def create_link_delay_reader(self) -> Callable[[], float]:
        """Return the function that tells for how many seconds that sender now holds data back."""
        return lambda: 0.0
