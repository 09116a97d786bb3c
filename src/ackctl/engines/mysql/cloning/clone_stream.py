"""The clone plugin's protocol, for the relay.

A recipient with one clone thread opens two connections. On the first it sends INIT and EXECUTE, whose replies
are the stream. On the second it sends an ACK at the end of each stage. The donor's data depends on nothing
else, so one stream is valid for all recipients that send the same INIT.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

from ackctl.engines.clone_stream import (
    CloneEndpoint,
    CloneStreamError,
    DonorConnection,
    PageFile,
    RecipientPort,
    RequestPort,
    SplitBlocks,
    StreamParser,
    StreamRange,
    accept_connections,
)
from ackctl.engines.mysql.cloning.block_splitter import BlockSplitter
from ackctl.engines.mysql.cloning.clone_requests import (
    ACK,
    COMPLETE,
    DATA,
    DESCRIPTOR,
    EMPTY_LOCATOR,
    EXECUTE,
    EXIT,
    INIT,
    check_packet,
    create_ack_request,
    create_start_request,
    parse_ended_stage,
    parse_locator,
)
from ackctl.engines.mysql.connection.wire import (
    HEADER_SIZE,
    OK_PACKET,
    PacketConnection,
    accept_login,
    check_reply,
    encode_packet,
    log_in,
)
from ackctl.engines.mysql.formats.redo_blocks import REDO_SPACE_ID
from ackctl.engines.threaded_socket import ThreadedSocket

MAX_NETWORK_TIMEOUT = 2_000_000
"""Seconds. The planner decides when a clone has stalled. MySQL converts this to milliseconds in 31 bits."""
EXIT_TIMEOUT = 0.5
KILL_TIMEOUT = 10.0
KILL_INTERVAL = 0.01
CANCELLATION_TIMEOUT = 1.0
"""Seconds that a cancelled caller still waits for the donor. Its commands continue after that."""
FILE_STAGE, PAGE_STAGE, REDO_STAGE = 2, 3, 4
"""The later two send pages and redo that were written during the clone, which no basis holds."""
UNKNOWN_FILE = PageFile(0, 0, 0, 0)
"""Stands for a file that the stream has not described."""

_COM_QUERY, _COM_CLONE = b"\x03", b"\x20"
_NETWORK_ERRORS = range(1158, 1162)
"""ER_NET_READ_ERROR to ER_NET_WRITE_INTERRUPTED, which a recipient reports when its stream ends early."""
_MAX_PAYLOAD_SIZE = 2**24 - 1
"""A payload of this size continues in the next packet."""

_FILE_DESCRIPTOR = struct.Struct(">10xII16xI6xII8xI")
"""InnoDB's descriptor type, stage, flags, space ID, file index, and the size of the name that follows."""
_DATA_DESCRIPTOR = struct.Struct(">10xII12xI4xQ")
"""InnoDB's descriptor type, stage, file index, and the offset of the next data packet."""
_FILE_TYPE, _DATA_TYPE = 4, 5

ResultT = TypeVar("ResultT")


class _File(NamedTuple):
    path: str
    space_id: int
    flags: int


class MysqlDonorConnection:
    def __init__(self, data_connection: PacketConnection, ack_connection: PacketConnection) -> None:
        self.socket = data_connection.socket
        self._data_connection = data_connection
        self._ack_connection = ack_connection
        self._last_commands: asyncio.Task[object] | None = None

    async def send_request(self, request: bytes) -> None:
        if not request.startswith(ACK):
            self._data_connection.send_packet(request)
        elif (reply := await self._run_shielded(self._ack_connection.run_command(request))) != COMPLETE:
            raise CloneStreamError(f"the donor refused an ACK: {reply[5:].decode(errors='replace')}")

    async def close(self) -> None:
        """Return when the donor's session has ended, so that the donor accepts another clone.

        A session that only loses its connection archives redo and blocks DDL for 30 more minutes.
        """
        await self._run_shielded(self._end_session())

    async def _run_shielded(self, commands: Awaitable[ResultT]) -> ResultT:
        """Run `commands` after the earlier ones. Cancelling them would lose a reply, or skip the KILL."""

        async def run_commands(previous_task: asyncio.Task[object] | None) -> ResultT:
            if previous_task:
                await asyncio.wait([previous_task])
            return await commands

        self._last_commands = task = asyncio.create_task(run_commands(self._last_commands))
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            await asyncio.wait([task], timeout=CANCELLATION_TIMEOUT)
            raise

    async def _end_session(self) -> None:
        with contextlib.suppress(OSError, CloneStreamError):
            await self._ack_connection.run_command(EXIT)
            await self._exit_clone()
            # This connection reaches the same server process, so the thread ID cannot have been reused.
            statement = b"KILL %d" % self._data_connection.thread_id
            async with asyncio.timeout(KILL_TIMEOUT):
                while await self._ack_connection.run_command(_COM_QUERY + statement):
                    await asyncio.sleep(KILL_INTERVAL)
        self._data_connection.socket.close()
        self._ack_connection.socket.close()

    async def _exit_clone(self) -> None:
        with contextlib.suppress(OSError):
            self._data_connection.send_packet(EXIT)
            async with asyncio.timeout(EXIT_TIMEOUT):
                await self.socket.read_exactly(len(encode_packet(COMPLETE)))


class MysqlCloneEndpoint(CloneEndpoint, frozen=True, kw_only=True):
    user: str
    password: str
    authority_path: str
    certificate_path: str
    key_path: str
    keyring_path: str = ""
    redo_directory: str = ""

    def create_client_context(self) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=self.authority_path)
        tls.check_hostname, tls.verify_flags = False, ssl.VERIFY_DEFAULT
        return tls

    async def connect_to_donor(self, address: str) -> DonorConnection:
        tls = self.create_client_context()
        timeouts = (f"{name}_timeout = {MAX_NETWORK_TIMEOUT}" for name in ("wait", "net_read", "net_write"))
        statement = f"SET {', '.join(timeouts)}".encode()

        async def open_connection() -> PacketConnection:
            connection = await log_in(
                address, tls, self.user, self.password.encode(), has_small_segments=True
            )
            cleanup.callback(connection.socket.close)
            await connection.run_command(_COM_QUERY + statement)
            await connection.run_command(_COM_CLONE)
            return connection

        with contextlib.ExitStack() as cleanup:
            donor = MysqlDonorConnection(await open_connection(), await open_connection())
            cleanup.pop_all()
        return donor

    def parse_stream(self) -> StreamParser:
        files: dict[int, _File] = {}
        location, size = StreamRange(0), 0
        while True:
            is_continuation = size == _MAX_PAYLOAD_SIZE
            size = int.from_bytes((yield HEADER_SIZE)[:3], "little")
            kind = b"" if is_continuation or not size else (yield 1)
            if kind == DESCRIPTOR:
                location = _parse_descriptor((yield size - 1), files)
            elif kind == DATA or is_continuation:
                _, path, offset, page_file = location
                yield StreamRange(size - len(kind), path, offset, page_file)
                location = StreamRange(0, path, offset + size - len(kind), page_file)
            else:
                yield StreamRange(size - len(kind))

    def request_stream(self, port: RequestPort) -> StreamParser:
        port.submit_request(create_start_request(INIT, EMPTY_LOCATOR))
        locator, is_executing, size = b"", False, 0
        while True:
            is_continuation = size == _MAX_PAYLOAD_SIZE
            size = int.from_bytes((yield HEADER_SIZE)[:3], "little")
            kind = b"" if is_continuation or not size else (yield 1)
            if kind in (b"", DATA):
                yield StreamRange(size - len(kind))
                continue
            packet = check_packet(check_reply(kind + ((yield size - 1) if size > 1 else b"")))
            locator = parse_locator(packet) or locator
            if parse_ended_stage(packet) is not None:
                port.submit_request(create_ack_request(locator, packet))
            elif packet == COMPLETE and is_executing:
                port.end_stream()
            elif packet == COMPLETE:
                is_executing = True
                port.submit_request(EXECUTE)

    def create_block_splitter(self) -> SplitBlocks:
        return BlockSplitter().split_blocks

    def list_basis_paths(self, path: str) -> list[str]:
        """A recipient adds the suffix to the files that it already has, until it restarts."""
        return [f"{path}.#clone", path]

    async def serve_recipient(self, listener: socket.socket, port: RecipientPort) -> None:
        connections: asyncio.Queue[PacketConnection] = asyncio.Queue()
        end_cause = "the recipient lost its connection to its relay"

        async def copy_stream(connection: PacketConnection) -> None:
            nonlocal end_cause
            with contextlib.suppress(OSError), contextlib.closing(connection.socket):
                end_cause = await port.copy_stream(connection.socket)

        async with asyncio.TaskGroup() as task_group:
            tasks: list[asyncio.Task[object]] = [
                task_group.create_task(self._accept_connections(listener, connections))
            ]
            data_connection = await connections.get()
            ack_connection = await connections.get()
            tasks.append(task_group.create_task(_serve_commands(ack_connection, port, lambda: end_cause)))
            tasks.append(task_group.create_task(copy_stream(data_connection)))
            if not await _serve_commands(data_connection, port, lambda: end_cause):
                # A recipient that lacks data connects again, and would keep doing so for 30 minutes.
                await connections.get()
                raise CloneStreamError(end_cause)
            for task in tasks:
                task.cancel()

    async def _accept_connections(
        self, listener: socket.socket, connections: asyncio.Queue[PacketConnection]
    ) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.certificate_path, self.key_path)

        async def authenticate_client(client: ThreadedSocket) -> None:
            await accept_login(connection := PacketConnection(client), tls, self.password.encode())
            if await connection.read_packet() != _COM_CLONE:
                raise ConnectionAbortedError("the client's first command is not COM_CLONE")
            connection.send_reply(OK_PACKET)
            connections.put_nowait(connection)

        await accept_connections(listener, authenticate_client)


def _parse_descriptor(descriptor: bytes, files: dict[int, _File]) -> StreamRange:
    """Add a file to `files`, or return the location of the next data packet."""
    with contextlib.suppress(struct.error):
        kind, stage, index, offset = _DATA_DESCRIPTOR.unpack_from(descriptor)
        if (kind, stage) == (_DATA_TYPE, REDO_STAGE):
            return StreamRange(0, None, offset, PageFile(stage, index, REDO_SPACE_ID, 0))
        if kind == _DATA_TYPE and (file := files.get(index)):
            page_file = PageFile(stage, index, file.space_id, file.flags)
            return StreamRange(0, file.path if stage == FILE_STAGE else None, offset, page_file)
        if kind == _FILE_TYPE and stage != REDO_STAGE:
            *_, flags, space_id, index, name_size = _FILE_DESCRIPTOR.unpack_from(descriptor)
            if name := descriptor[_FILE_DESCRIPTOR.size :][:name_size].rstrip(b"\0"):
                files[index] = _File(os.path.normpath(name.decode(errors="replace")), space_id, flags)
    return StreamRange(0, page_file=UNKNOWN_FILE)


async def _serve_commands(
    connection: PacketConnection, port: RecipientPort, get_end_cause: Callable[[], str]
) -> bool:
    """Return, once the connection is closed, whether the recipient had left the clone protocol."""
    command = b""
    with contextlib.suppress(OSError):
        while (command := await connection.read_packet()) != EXIT:
            # The donor would abort the clone of every recipient.
            if command.startswith(ACK) and (code := int.from_bytes(command[1:5], "little")):
                if code in _NETWORK_ERRORS:
                    raise CloneStreamError(get_end_cause())
                raise CloneStreamError(f"the recipient cannot store the data: MySQL error {code}")
            if not command.startswith((INIT, EXECUTE, ACK)):
                raise CloneStreamError(f"the recipient sent the unexpected clone command {command[:1].hex()}")
            port.submit_request(command)
            if command.startswith(ACK):
                connection.send_packet(COMPLETE)
        connection.send_packet(COMPLETE)
        # COM_RESET_CONNECTION and COM_QUIT follow.
        await connection.read_packet()
        connection.send_reply(OK_PACKET)
        await connection.read_packet()
    return command == EXIT
