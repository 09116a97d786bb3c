"""Fetches a server's clear tablespace keys over TLS, whatever its keyring.

The page stage of a clone sends the first page of each encrypted tablespace with its key in the clear. A clone
that reconnects and reports its file stage as received gets there at once. This behavior is undocumented.
"""

import asyncio
import contextlib
import random
import resource
import struct
from pathlib import Path

from ackctl.engines.clone_stream import CloneEndpoint, CloneStreamError, DonorConnection
from ackctl.engines.mysql.cloning.clone_requests import (
    COMPLETE,
    DATA,
    DESCRIPTOR_VERSION,
    EMPTY_LOCATOR,
    EXECUTE,
    INIT,
    REINIT,
    check_packet,
    create_ack_request,
    create_start_request,
    parse_ended_stage,
    parse_locator,
    parse_state,
)
from ackctl.engines.mysql.cloning.clone_stream import FILE_STAGE, PAGE_STAGE, MysqlCloneEndpoint
from ackctl.engines.mysql.connection.wire import PacketConnection
from ackctl.engines.mysql.formats.key_record import TablespaceKey, decrypt_key_record, parse_clear_key_record
from ackctl.engines.mysql.formats.pages import Tablespace
from ackctl.engines.mysql.formats.redo_blocks import KEY_RECORD, REDO_SPACE_ID

FETCH_TIMEOUT = 120.0
START_TIMEOUT = 10.0
"""A server donates one clone at a time, and the recipients of a chain can all fetch their keys at once.

A new clone also evicts one that is reconnecting.
"""
START_INTERVAL = 0.1


def disable_core_dumps() -> None:
    """Call in each process that holds keys or clear pages."""
    Path("/proc/self/coredump_filter").write_text("0")
    # Linux ignores every limit but 1 if it pipes the dump to a program.
    limit = 1 if resource.getrlimit(resource.RLIMIT_CORE)[1] else 0
    resource.setrlimit(resource.RLIMIT_CORE, (limit, limit))


class _CloneSession:
    def __init__(self, connection: DonorConnection) -> None:
        self.connection = connection
        self.locator = b""
        self._packets = PacketConnection(connection.socket)

    async def start_clone(self, command: bytes, locator: bytes) -> None:
        await self.connection.send_request(create_start_request(command, locator))
        while (packet := await self.read_packet()) != COMPLETE:
            self.locator = parse_locator(packet) or self.locator
        await self.connection.send_request(EXECUTE)

    async def read_packet(self) -> bytes:
        """Acknowledge the end of each stage before the page stage."""
        packet = check_packet(await self._packets.read_packet())
        if parse_ended_stage(packet) not in (None, PAGE_STAGE):
            await self.connection.send_request(create_ack_request(self.locator, packet))
        return packet


def _create_resume_locator(locator: bytes, chunk_count: int) -> bytes:
    """Append the file stage, one task, no partial chunk, and a bitmap in which every chunk is received."""
    words = [2 ** min(32, chunk_count - first) - 1 for first in range(0, chunk_count, 32)]
    progress = struct.pack(f">BBII{len(words)}I", FILE_STAGE, 1, 0, len(words), *words)
    return struct.pack(">II", DESCRIPTOR_VERSION, 32 + len(progress)) + locator[8:32] + progress


async def _attempt_fetch(endpoint: CloneEndpoint, address: str) -> dict[int, TablespaceKey]:
    keys = {}
    async with contextlib.AsyncExitStack() as cleanup:

        async def open_session() -> _CloneSession:
            cleanup.push_async_callback((connection := await endpoint.connect_to_donor(address)).close)
            # The donor could be in the middle of a stage, and would not answer a request to exit.
            cleanup.callback(connection.socket.close)
            return _CloneSession(connection)

        await (first := await open_session()).start_clone(INIT, EMPTY_LOCATOR)
        second = await open_session()
        while not (state := parse_state(packet := await first.read_packet())) or state[0] != FILE_STAGE:
            if packet == COMPLETE:
                raise CloneStreamError(f"the clone from {address} has no file stage")
        first.connection.socket.close()
        await second.start_clone(REINIT, _create_resume_locator(first.locator, state[1]))
        # The redo stage would block XA until the server has copied all redo since its checkpoint.
        while parse_ended_stage(packet := await second.read_packet()) != PAGE_STAGE:
            if packet.startswith(DATA) and not any(packet[5:9]):
                tablespace = Tablespace.from_first_page(page := packet[1:])
                if key := parse_clear_key_record(tablespace.get_key_record(page)):
                    keys[tablespace.space_id] = key
    return keys


async def fetch_tablespace_keys(endpoint: CloneEndpoint, address: str) -> dict[int, TablespaceKey]:
    """Return the keys of the server at `address` by space ID, or raise `CloneStreamError` or `OSError`.

    The server must not be donating. A rotation of the master key changes none of these keys, but a tablespace
    can get a new one: compare each with `TablespaceKey.matches_record`. Call `disable_core_dumps` first.
    """
    deadline = asyncio.get_running_loop().time() + START_TIMEOUT
    async with asyncio.timeout(FETCH_TIMEOUT):
        while True:
            try:
                return await _attempt_fetch(endpoint, address)
            except CloneStreamError:
                if asyncio.get_running_loop().time() >= deadline:
                    raise
            await asyncio.sleep(START_INTERVAL * random.uniform(1, 2))


def _read_redo_key(endpoint: MysqlCloneEndpoint) -> dict[int, TablespaceKey]:
    """All redo files have one key. Only a keyring file reveals it before a clone's last bytes."""
    for path in Path(endpoint.redo_directory).glob("#innodb_redo/#ib_redo*[0-9]"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            record = file.read(KEY_RECORD.stop)[KEY_RECORD]
            if key := decrypt_key_record(record, Path(endpoint.keyring_path)):
                return {REDO_SPACE_ID: key}
    return {}


async def fetch_stream_keys(endpoint: CloneEndpoint, address: str) -> dict[int, TablespaceKey]:
    """Return the keys for a clone from the server of `endpoint`, which is at `address` on this host."""
    if not (isinstance(endpoint, MysqlCloneEndpoint) and endpoint.has_keyring):
        return {}
    return await fetch_tablespace_keys(endpoint, address) | await asyncio.to_thread(_read_redo_key, endpoint)
