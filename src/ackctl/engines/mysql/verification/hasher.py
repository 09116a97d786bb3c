"""`RowHasher` for MySQL."""

import contextlib
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Row, Session
from ackctl.engines.mysql.verification import definitions
from ackctl.engines.mysql.verification.accounts import ACCOUNT_TABLES
from ackctl.engines.mysql.verification.damage import MAX_SCAN_DURATION, classify_failure
from ackctl.engines.mysql.verification.lock_watcher import LockWatcher
from ackctl.engines.mysql.verification.snapshots import ApplierPause, View, open_primary_view
from ackctl.engines.mysql.verification.statements import Scan, plan_scan
from ackctl.engines.row_hasher import (
    Key,
    KeyRange,
    RangeHash,
    RowHasher,
    RowReader,
    Table,
    TableEntry,
    get_position,
)
from ackctl.protocol.gtid import GtidSet

VIEW_EXPIRY = 120
"""Seconds after which the server ends the idle view of an agent that is suspended."""

_SESSION_SETTINGS = (
    "SET SESSION transaction_isolation = 'REPEATABLE-READ', sql_mode = 'ALLOW_INVALID_DATES', "
    "time_zone = '+00:00', div_precision_increment = 4, lc_time_names = 'en_US', default_week_format = 0, "
    "optimizer_switch = 'default,use_invisible_indexes=on', lock_wait_timeout = 1, "
    f"long_query_time = {2 * MAX_SCAN_DURATION}, max_execution_time = {MAX_SCAN_DURATION * 1000}, "
    f"wait_timeout = {VIEW_EXPIRY}"
)
"""Virtual columns are computed with these, so they must not follow a server's defaults."""


class MysqlRowReader(RowReader):
    def __init__(
        self, connector: Connector, session: Session, watcher: LockWatcher, error_log_path: Path
    ) -> None:
        self._connector = connector
        self._session = session
        self._watcher = watcher
        self._error_log_path = error_log_path
        self._pause: ApplierPause | None = None
        self._view: View | None = None
        self._locked_table: Table | None = None
        self._definitions: dict[tuple[str, str], definitions.TableDefinition | None] = {}
        self._part_counts: dict[Table, int] = {}

    async def reserve_position(self, primary_uuid: str, min_number: int, locked_table: Table | None) -> int:
        self._locked_table = locked_table
        if locked_table:
            self._watcher.add_session(self._session, locked_table)
        if primary_uuid == self._connector.server_uuid:
            self._view = await open_primary_view(self._session, primary_uuid, min_number, locked_table)
            return get_position(self._view.gtid_set, primary_uuid)
        self._pause = self._pause or ApplierPause(self._connector, primary_uuid)
        await self._pause.move_past_received(self._session, min_number)
        return self._pause.last_number

    async def try_move_position(self, number: int) -> bool:
        return self._pause is not None and await self._pause.try_move(number)

    async def open_snapshot(self) -> GtidSet:
        if self._pause and self._pause.last_number >= 0:
            self._view = await self._pause.open_view(self._session, self._locked_table)
        if self._view is None:
            raise EngineError("the reader has reserved no position")
        if self._locked_table and self._view.lacks_locked_table:
            self._definitions[self._locked_table.schema, self._locked_table.name] = None
        return self._view.gtid_set

    async def _plan_scan(self, table: Table, key_range: KeyRange) -> tuple[str, Scan | None]:
        """Return the digest of the table's definition too."""
        if self._view is None:
            raise EngineError("the reader has no snapshot")
        if (name := (table.schema, table.name)) not in self._definitions:
            self._definitions[name] = await definitions.read_definition(self._session, table)
        if (definition := self._definitions[name]) is None:
            return "", None
        scan = plan_scan(table, definition)
        return definition.digest, scan if scan and scan.accepts_range(key_range) else None

    async def _read_table(self, table: Table, query: str) -> list[Row]:
        """The server releases the metadata lock by itself, also if the agent is suspended."""
        if self._locked_table is None:
            self._watcher.add_session(self._session, table)
        with classify_failure(self._session, self._error_log_path):
            _, rows, _ = await self._session.execute_batch(f"SAVEPOINT scan; {query}; ROLLBACK TO scan")
        if self._locked_table is None:
            self._watcher.remove_session(self._session)
        return rows

    async def _count_ordered_parts(self, table: Table, scan: Scan) -> int:
        """A sort would read the rest of the table for each range."""
        if table not in self._part_counts:
            part_count = len(scan.key_parts)
            if part_count > scan.min_part_count:
                (query,) = scan.format_key_queries(KeyRange(), 1, part_count)
                (plan, *_) = await self._read_table(table, f"EXPLAIN FORMAT=TRADITIONAL {query}")
                part_count = scan.min_part_count if "filesort" in (plan["Extra"] or "") else part_count
            self._part_counts[table] = part_count
        return self._part_counts[table]

    async def find_range_end(self, table: Table, key_range: KeyRange, row_count: int) -> Key | None:
        _, scan = await self._plan_scan(table, key_range)
        if scan is None or not (part_count := await self._count_ordered_parts(table, scan)):
            return None
        for query in scan.format_key_queries(key_range, row_count, part_count):
            if rows := await self._read_table(table, query):
                key = scan.create_key(list(rows[0].values()))
                return None if key in (key_range.lower, key_range.upper) else key
        return None

    async def guess_split_keys(self, table: Table, part_count: int) -> list[Key]:
        _, scan = await self._plan_scan(table, KeyRange())
        if scan is None or (query := scan.format_extremes_query()) is None:
            return []
        (row,) = await self._read_table(table, query)
        return (
            [] if row["lowest"] is None else scan.interpolate_keys(row["lowest"], row["highest"], part_count)
        )

    async def hash_range(self, table: Table, key_range: KeyRange) -> RangeHash:
        digest, scan = await self._plan_scan(table, key_range)
        if scan is None:
            return RangeHash(definition=digest)
        (row,) = await self._read_table(table, scan.format_hash_query(key_range))
        return RangeHash(definition=digest, row_count=row["row_count"], checksum=str(row["checksum"] or 0))

    def close(self) -> None:
        self._session.close()
        if self._pause:
            self._pause.end()


class MysqlRowHasher(RowHasher):
    max_reader_count = 16

    def __init__(self, connector: Connector, error_log_path: Path) -> None:
        self._connector = connector
        self._error_log_path = error_log_path
        self._watcher = LockWatcher(connector)

    async def _open_session(self) -> Session:
        session = await self._connector.open_session(ADMIN_USER)
        try:
            await session.execute(_SESSION_SETTINGS)
        except BaseException:
            session.close()
            raise
        return session

    async def list_tables(self) -> list[TableEntry]:
        """The statistics open each table, which reads some of its pages."""
        with (
            contextlib.closing(await self._open_session()) as session,
            classify_failure(session, self._error_log_path),
        ):
            return await definitions.list_tables(session)

    def list_account_tables(self) -> list[TableEntry]:
        return [TableEntry(table, size=0, row_count=0) for table in ACCOUNT_TABLES]

    async def open_reader(self) -> RowReader:
        return MysqlRowReader(
            self._connector, await self._open_session(), self._watcher, self._error_log_path
        )
