"""The `RowHasher` of a reference copy, which its own agent serves."""

import asyncio
import contextlib
import secrets
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Struct

from ackctl.agent.peers import PeerClient, PeerError
from ackctl.agent.resources.allocator import Priority
from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import (
    Key,
    KeyRange,
    RangeHash,
    RowHasher,
    RowReader,
    ScanRefusedError,
    Table,
    TableEntry,
)
from ackctl.protocol.configuration import Peer
from ackctl.protocol.gtid import GtidSet

Result = TypeVar("Result")
Number = Annotated[int, msgspec.Meta(ge=0, le=2**62)]

ROWS_PATH = "/v1/instances/{instance}/rows"
REQUEST_TIMEOUT = 5.0
LIST_TIMEOUT = 300.0
SCAN_TIMEOUT = 3600.0
"""The callers of a reader set shorter timeouts."""


class UnreadableReferenceError(Exception):
    """The reference has had an `UnreadableRowsError`."""


class ListTables(Struct, tag=True):
    pass


class OpenReader(Struct, tag=True):
    priority: Priority


class ReservePosition(Struct, tag=True):
    primary_uuid: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$")]
    min_number: Number
    locked_table: Table | None


class OpenSnapshot(Struct, tag=True):
    pass


class FindRangeEnd(Struct, tag=True):
    table: Table
    key_range: KeyRange
    row_count: Annotated[int, msgspec.Meta(ge=1, le=2**62)]


class HashRange(Struct, tag=True):
    table: Table
    key_range: KeyRange


class CloseReader(Struct, tag=True):
    pass


Call = ListTables | OpenReader | ReservePosition | OpenSnapshot | FindRangeEnd | HashRange | CloseReader


class RowRequest(Struct):
    cluster_id: str | None
    reader_id: str
    call: Call


class RowReply(Struct, omit_defaults=True):
    """It has only the errors that a repetition would have too. Others are HTTP errors."""

    result: Any = None
    read_error: str | None = None
    refusal: str | None = None


class RemoteRowHasher(RowHasher):
    max_reader_count = 1

    def __init__(self, peers: PeerClient, peer: Peer, cluster_id: str | None, priority: Priority) -> None:
        self._peers = peers
        self._peer = peer
        self._cluster_id = cluster_id
        self._priority = priority
        self._closing_tasks: set[asyncio.Task[None]] = set()

    async def send_call(
        self, reader_id: str, call: Call, result_type: type[Result], timeout: float
    ) -> Result:
        path = ROWS_PATH.format(instance=self._peer.instance)
        body = msgspec.json.encode(RowRequest(self._cluster_id, reader_id, call))
        try:
            reply = await self._peers.call_route(
                self._peer.agent_address, path, RowReply, timeout=timeout, body=body
            )
            if reply.read_error:
                raise UnreadableReferenceError(f"on {self._peer.instance} {reply.read_error}")
            if reply.refusal:
                raise ScanRefusedError(reply.refusal)
            return msgspec.convert(reply.result, result_type)
        except (PeerError, msgspec.ValidationError) as error:
            raise EngineError(f"the reference {self._peer.instance} is unavailable: {error}") from error

    async def list_tables(self) -> list[TableEntry]:
        return await self.send_call("", ListTables(), list[TableEntry], LIST_TIMEOUT)

    async def open_reader(self) -> RowReader:
        reader_id = secrets.token_hex(16)
        try:
            await self.send_call(reader_id, OpenReader(self._priority), type(None), REQUEST_TIMEOUT)
        except BaseException:
            self.close_reader(reader_id)
            raise
        return RemoteRowReader(self, reader_id)

    def close_reader(self, reader_id: str) -> None:
        async def send_close() -> None:
            # The reader expires anyway. aiohttp raises RuntimeError once the agent has closed its session.
            with contextlib.suppress(EngineError, RuntimeError):
                await self.send_call(reader_id, CloseReader(), type(None), REQUEST_TIMEOUT)

        self._closing_tasks.add(task := asyncio.create_task(send_close()))
        task.add_done_callback(self._closing_tasks.discard)


class RemoteRowReader(RowReader):
    def __init__(self, hasher: RemoteRowHasher, reader_id: str) -> None:
        self._hasher = hasher
        self._reader_id = reader_id

    async def _send_call(self, call: Call, result_type: type[Result]) -> Result:
        return await self._hasher.send_call(self._reader_id, call, result_type, SCAN_TIMEOUT)

    async def reserve_position(self, primary_uuid: str, min_number: int, locked_table: Table | None) -> int:
        return await self._send_call(ReservePosition(primary_uuid, min_number, locked_table), int)

    async def try_move_position(self, number: int) -> bool:
        return False

    async def open_snapshot(self) -> GtidSet:
        return await self._send_call(OpenSnapshot(), GtidSet)

    async def find_range_end(self, table: Table, key_range: KeyRange, row_count: int) -> Key | None:
        keys = await self._send_call(FindRangeEnd(table, key_range, row_count), list[Key])
        return keys[0] if keys else None

    async def hash_range(self, table: Table, key_range: KeyRange) -> RangeHash:
        return await self._send_call(HashRange(table, key_range), RangeHash)

    def close(self) -> None:
        self._hasher.close_reader(self._reader_id)
