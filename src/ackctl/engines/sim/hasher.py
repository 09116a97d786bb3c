"""`RowHasher` for the simulator, whose only table has the rows that clients have written."""

import asyncio
import contextlib

import msgspec

from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import Key, KeyRange, RangeHash, RowHasher, RowReader, Table, TableEntry
from ackctl.engines.sim.session import AdminSession
from ackctl.protocol.gtid import GtidSet

TABLE = Table("", "data")
MAX_KEY_TEXT_LENGTH = 64


def _format_bounds(key_range: KeyRange) -> dict[str, str | None]:
    return {
        "lower": key_range.lower.values[0] if key_range.lower else None,
        "upper": key_range.upper.values[0] if key_range.upper else None,
    }


class SimRowReader(RowReader):
    def __init__(self, session: AdminSession, closing_tasks: set[asyncio.Task[None]]) -> None:
        self._session = session
        self._closing_tasks = closing_tasks
        self._view_id = self._number = 0

    async def reserve_position(self, primary_uuid: str, min_number: int, locked_table: Table | None) -> int:
        if not self._view_id:
            self._view_id, self._number = await self._session.call_method(
                "add_view", primary_uuid=primary_uuid
            )
        self._number = max(self._number, min_number)
        return self._number

    async def try_move_position(self, number: int) -> bool:
        self._number = number
        return True

    async def open_snapshot(self) -> GtidSet:
        gtid_set = await self._session.call_method("open_view", view_id=self._view_id, number=self._number)
        return msgspec.convert(gtid_set, GtidSet)

    async def find_range_end(self, table: Table, key_range: KeyRange, row_count: int) -> Key | None:
        key = await self._session.call_method(
            "find_view_key", view_id=self._view_id, row_count=row_count, **_format_bounds(key_range)
        )
        if key is None:
            return None
        return Key((key,), repr(bytes.fromhex(key)[:MAX_KEY_TEXT_LENGTH].decode(errors="replace")))

    async def hash_range(self, table: Table, key_range: KeyRange) -> RangeHash:
        row_count, checksum = await self._session.call_method(
            "hash_view_rows", view_id=self._view_id, **_format_bounds(key_range)
        )
        return RangeHash(definition=TABLE.name, row_count=row_count, checksum=checksum)

    def close(self) -> None:
        self._closing_tasks.add(task := asyncio.create_task(self._close_view()))
        task.add_done_callback(self._closing_tasks.discard)

    async def _close_view(self) -> None:
        with contextlib.suppress(EngineError):
            await self._session.call_method("close_view", view_id=self._view_id)


class SimRowHasher(RowHasher):
    max_reader_count = 1
    """The simulator has one thread."""

    def __init__(self, session: AdminSession) -> None:
        self._session = session
        self._closing_tasks: set[asyncio.Task[None]] = set()

    async def list_tables(self) -> list[TableEntry]:
        try:
            size, row_count = await self._session.call_method("measure_table")
        except EngineError as error:
            if "unknown method" in str(error):
                raise EngineError(
                    f"{error}; `ackctl restart` gives it a process that can hash rows, "
                    "and `ackctl verify --skip` lets a pending change proceed first"
                ) from error
            raise
        return [TableEntry(TABLE, size, row_count)]

    async def open_reader(self) -> RowReader:
        return SimRowReader(self._session, self._closing_tasks)
