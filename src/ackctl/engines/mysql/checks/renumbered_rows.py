"""Has the replicas rebuilt after an ALTER TABLE may have numbered their rows differently.

Without a key, each server numbers rows in its own order of insertion. A column that takes AUTO_INCREMENT over
from another starts at the server's own counter. A rebuild in place that must sort numbers them in parallel.
Later row events then overwrite other rows without an error.
The primary gets a GTID that no replica can receive, so rule 19 applies.
"""

import asyncio
import contextlib
import re
import uuid
from pathlib import Path
from typing import NamedTuple

import msgspec
from asyncmy.constants import ER
from msgspec.structs import replace

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.checks.alterations import (
    ALTER_BYTES_PATTERN,
    DDL_BYTES_PATTERN,
    Alteration,
    Checkpoints,
    has_match,
    iterate_alterations,
)
from ackctl.engines.mysql.checks.auto_increment_columns import (
    Column,
    ColumnSnapshot,
    LogOffset,
    TableName,
    read_columns,
    refresh_snapshot,
)
from ackctl.engines.mysql.checks.table_history import (
    add_nullable_table,
    forget_columns,
    list_null_numberings,
    list_renames,
    may_change_nullability,
    merge_scans,
    trace_rows,
)
from ackctl.engines.mysql.connection.sessions import Row, SerialSession, Session, StatementError
from ackctl.engines.mysql.formats.column_definitions import is_added_column_primary_key
from ackctl.engines.mysql.formats.log_files import get_header_size, open_log
from ackctl.engines.mysql.formats.sql_tokens import quote_name
from ackctl.engines.page_cache import read_polled_file
from ackctl.transport.files import write_private_file

FILE_NAME = "examined-log-position"
MARK_UUID_PREFIX = "acc00000-0000-"
"""A tag would change the encoding of Previous_gtids for good, which some readers of the log cannot parse."""

_MAX_READ_ATTEMPTS = 3
_STORE_INTERVAL = 16 * 1024**2
"""Bytes of log after which the position is stored again, which shortens the search after a crash."""
_KEY_PATTERN = re.compile(
    r"\b(?:ADD|DROP|RENAME|UNIQUE|FOREIGN|FULLTEXT|SPATIAL)\s+KEY\b|\b(KEY)\b", re.IGNORECASE
)
"""The group matches for a primary key, which a column's definition can declare without PRIMARY."""
_MODIFICATION_PATTERN = re.compile(r"\b(MODIFY|CHANGE)\b", re.IGNORECASE)
_COUNTER_PATTERN = re.compile(r"\bAUTO_INCREMENT\b\s*[=\d]", re.IGNORECASE)
_PRIMARY_KEY_PATTERN = re.compile(r"\b(DROP\s+)?PRIMARY\s+KEY\b", re.IGNORECASE)
_DROP_PATTERN = re.compile(r"\bDROP\b(?!\s+(?:FOREIGN|DEFAULT|CHECK)\b)", re.IGNORECASE)
_COPY_PATTERN = re.compile(
    r"(?:^|, )ALGORITHM[\s=]+COPY\b(?!.*, ALGORITHM\b)|\bPARTITION BY\b", re.IGNORECASE
)
"""InnoDB cannot change the partitioning in place."""
_UNIQUE_KEY_PATTERN = re.compile(r"\b(?:UNIQUE|SERIAL)\b", re.IGNORECASE)
_NULLABILITY_CHANGE_PATTERN = re.compile(
    r"\b(?:MODIFY|CHANGE)\b(?:[^,(]|\([^)]*\))*\bNOT\s+NULL\b"
    r"|\bPRIMARY\s+KEY[^,(]*\((?:[^()]|\([^)]*\))*,",
    re.IGNORECASE,
)
_IS_REPLICA = """(@@global.read_only AND EXISTS (
    SELECT 1 FROM performance_schema.replication_connection_status WHERE service_state != 'OFF'))"""
_SERVER_QUERY = f"""
    SELECT @@server_uuid AS server_uuid, @@server_id AS server_id, @@log_bin_index AS index_path,
        @@global.read_only AS read_only, @@global.super_read_only AS super_read_only,
        {_IS_REPLICA} AS is_replica, @@global.binlog_checksum != 'NONE' AS has_checksums,
        @@lower_case_table_names AS has_lowercase_names
"""
_ROW_ESTIMATE_QUERY = """
    SET SESSION information_schema_stats_expiry = 0;
    SELECT table_rows FROM information_schema.tables WHERE table_schema = %s AND table_name = %s
"""
_IS_ALTER_THREAD = "id != CONNECTION_ID() AND UPPER(info) LIKE '%ALTER%TABLE%'"
_UNIQUE_KEYS_QUERY = """
    SELECT index_name = 'PRIMARY' AS is_primary, MAX(extra LIKE 'auto_increment%%') AS has_auto_increment,
        MIN(index_name = 'PRIMARY' OR (
            nullable = '' AND sub_part IS NULL AND IFNULL(extra NOT LIKE 'VIRTUAL%%', FALSE)
        )) AS can_cluster,
        MAX(column_key = 'PRI' AND (extra NOT LIKE 'auto_increment%%' OR collation = 'D')) AS may_need_sort
    FROM information_schema.statistics LEFT JOIN (
        SELECT column_name, column_key, extra FROM information_schema.columns
        WHERE table_schema = %s AND table_name = %s
    ) AS table_columns USING (column_name)
    WHERE table_schema = %s AND table_name = %s AND NOT non_unique GROUP BY index_name
"""


class _Position(msgspec.Struct, frozen=True):
    server_uuid: str
    alter_count: int
    """Com_alter_table, which counts a statement at its start."""
    log_name: str
    offset: int
    is_alter_pending: bool = False
    """A counted statement may be logged after `offset`."""
    is_writable: bool = False
    """The server was not yet read-only, so its log needs a final scan."""
    nullable_tables: frozenset[TableName] = frozenset()
    snapshot_start: LogOffset | None = None
    """These two are the part of the snapshot that outlives the agent."""

    def restore_snapshot(self) -> ColumnSnapshot:
        start = self.snapshot_start or _locate_offset(self.log_name, self.offset)
        return ColumnSnapshot(start, nullable_tables=set(self.nullable_tables))


class Progress(NamedTuple):
    """What the marks in a later status cover."""

    is_complete: bool
    """All that the server has logged, unless it has become writable since."""
    alter_count: int | None
    """All that it has logged while Com_alter_table had this value."""


class _Table(NamedTuple):
    """The present state of an altered table."""

    row_count: int = 0
    """At most 2."""
    column: Column = Column("")
    keys: tuple[Row, ...] = ()
    is_locked: bool = False
    """`row_count` is InnoDB's estimate, which a rebuild of the table has renewed."""


def _had_clustered_key(keys: list[Row], clauses: str) -> bool:
    """Return whether a key gave every server the same order before `clauses`, which have resulted in `keys`.

    Without a primary key, InnoDB clusters by a unique key over whole, stored NOT NULL columns.
    """
    primary_key_change = _PRIMARY_KEY_PATTERN.search(clauses)
    if primary_key_change and primary_key_change[1]:
        # An earlier KEY can have added the key that is dropped.
        return not any(_KEY_PATTERN.findall(clauses[: primary_key_change.start()]))
    candidates = [key for key in keys if key["can_cluster"] and not key["has_auto_increment"]]
    if any(key["is_primary"] for key in candidates):
        return primary_key_change is None
    if _NULLABILITY_CHANGE_PATTERN.search(clauses):
        return False
    auto_increment_count = sum(1 for key in keys if key["has_auto_increment"] and not key["is_primary"])
    return len(candidates) > max(len(_UNIQUE_KEY_PATTERN.findall(clauses)) - auto_increment_count, 0)


def _had_primary_key(keys: list[Row], clauses: str) -> bool:
    return any(key["is_primary"] for key in keys) and not any(_KEY_PATTERN.findall(clauses))


def _may_differ_in_order(
    alteration: Alteration, previous_column: str | None, keys: list[Row], clauses: str
) -> bool:
    if _had_clustered_key(keys, clauses):
        return False
    if alteration.is_renumbering:
        return True
    column_name = alteration.modified_column
    return bool(
        column_name and column_name.lower() != previous_column and not _had_primary_key(keys, clauses)
    )


def _may_change_key(clauses: str) -> bool:
    """A dropped column or unique key can be a part of the clustered key."""
    return any(_KEY_PATTERN.findall(clauses)) or _DROP_PATTERN.search(clauses) is not None


def _may_number_in_parallel(history: list[Alteration], keys: list[Row]) -> bool:
    """InnoDB scans with several threads, which share the counter, if it must sort by a new clustered key.

    A key that consists of the added column, in ascending order, needs no sort.
    """
    alteration, clauses = history[0], history[0].clauses
    if not alteration.has_added_column or _COPY_PATTERN.search(clauses):
        return False
    later_clauses = " , ".join(item.clauses for item in history[1:])
    is_key_replaced_later = _PRIMARY_KEY_PATTERN.search(later_clauses) is not None or (
        _may_change_key(later_clauses) and not is_added_column_primary_key(alteration.tokens)
    )
    return _may_change_key(clauses) and (is_key_replaced_later or any(key["may_need_sort"] for key in keys))


def _may_inherit_counter(alteration: Alteration, previous_column: str | None, keys: list[Row]) -> bool:
    """Return whether it may take AUTO_INCREMENT from a column that stays. DROP resets the counter."""
    clauses, modified_column = alteration.clauses, alteration.modified_column
    has_other_modification = sum(map(bool, _MODIFICATION_PATTERN.findall(clauses))) > bool(modified_column)
    if not has_other_modification or _COUNTER_PATTERN.search(clauses):
        return False
    if previous_column is not None:
        return previous_column not in ("", (modified_column or "").lower())
    # An existing primary key has no NULL to number.
    return not (
        modified_column and _had_primary_key([key for key in keys if key["has_auto_increment"]], clauses)
    )


def _may_number_rows(
    history: list[Alteration], previous_column: Column | None, table: _Table, *, may_have_nulls: bool
) -> bool:
    """Return whether the first statement of a table's `history` may have given a replica other numbers."""
    alteration, keys = history[0], list(table.keys)
    if any(item.has_undecodable_name for item in history):
        return True
    if may_have_nulls and table.column.name and not table.column.is_nullable:
        return table.row_count > 0
    if not alteration.has_auto_increment_column:
        return False
    column_name = previous_column.name if previous_column else None
    if _may_inherit_counter(alteration, column_name, keys):
        return table.row_count > 0
    clauses = " , ".join(item.clauses for item in history)
    return table.row_count > 1 and (
        _may_differ_in_order(alteration, column_name, keys, clauses) or _may_number_in_parallel(history, keys)
    )


async def _execute_unless_locked(session: Session, statement: str) -> list[Row] | None:
    """Return None if a metadata lock blocks `statement` for a second, which is the shortest timeout."""
    try:
        return await session.execute(f"SET SESSION lock_wait_timeout = 1; {statement}")
    except StatementError as error:
        if error.code != ER.LOCK_WAIT_TIMEOUT:
            raise
        return None


async def _read_table(session: Session, table_name: TableName | None) -> _Table | None:
    """Return None while a statement holds the table's exclusive lock."""
    if table_name is None:
        return _Table()
    name = ".".join(map(quote_name, table_name))
    try:
        # Unlike a read of the dictionary, both wait for the commit of a logged statement.
        # Only the first also waits for LOCK TABLES, and behind a statement that waits for its lock.
        rows = await _execute_unless_locked(session, f"SELECT 1 FROM {name} LIMIT 2")
        if rows is None and await _execute_unless_locked(session, f"SHOW CREATE TABLE {name}") is None:
            return None
    except StatementError as error:
        if error.code not in (ER.NO_SUCH_TABLE, ER.BAD_DB_ERROR):
            raise
        return _Table()
    row_count = await session.read_value(_ROW_ESTIMATE_QUERY, *table_name) if rows is None else len(rows)
    column = (await read_columns(session, table_name)).get(table_name, Column(""))
    keys = await session.execute(_UNIQUE_KEYS_QUERY, *table_name, *table_name)
    return _Table(min(row_count or 0, 2), column, tuple(keys), is_locked=rows is None)


async def _read_traced_tables(session: Session, histories: list[list[Alteration]]) -> list[_Table | None]:
    """Two rows can have been numbered together, although each is alone in its table now."""
    tables = [await _read_table(session, history[-1].new_table_name) for history in histories]
    row_count = min(sum(table.row_count for table in tables if table), 2)
    return [table._replace(row_count=row_count) if table and table.row_count else table for table in tables]


def _needs_mark(
    histories: list[list[Alteration]],
    previous_column: Column | None,
    tables: list[_Table | None],
    *,
    may_have_nulls: bool,
) -> bool | None:
    """Return None if that depends on what a lock hides. An estimate can be too low, so it clears no table."""

    def may_number_rows(history: list[Alteration], table: _Table) -> bool:
        return _may_number_rows(history, previous_column, table, may_have_nulls=may_have_nulls)

    traces = [(history, table) for history, table in zip(histories, tables, strict=False) if table]
    if any(may_number_rows(history, table) for history, table in traces):
        return True
    is_undecided = None in tables or (
        any(table.is_locked for _, table in traces)
        and any(may_number_rows(history, table._replace(row_count=2)) for history, table in traces)
    )
    return None if is_undecided else False


async def _add_mark(session: Session, gtid: str) -> None:
    if not await session.read_value("SELECT GTID_SUBSET(%s, @@global.gtid_executed)", gtid):
        await session.execute(f"SET GLOBAL gtid_purged = IF({_IS_REPLICA}, '+', %s)", f"+{gtid}")


async def read_alter_count(session: Session) -> int:
    (counter,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Com_alter_table'")
    return int(counter["Value"])


def _locate_offset(log_name: str, offset: int) -> LogOffset:
    return LogOffset(int(log_name.rpartition(".")[2]), offset)


def _list_logs(index_path: Path) -> list[Path]:
    return [index_path.parent / line for line in read_polled_file(index_path).decode().splitlines()]


_Scans = dict[tuple[LogOffset, re.Pattern[bytes]], asyncio.Task[dict[str, Alteration]]]
_previous_run_scans: dict[str, _Scans] = {}
"""By server_uuid. A scan can outlast the timeout of a connection, and the next connection then awaits it."""


class RenumberingCheck:
    """Reads what a server has logged while it was writable, but only around an ALTER TABLE.

    Its file outlives the agent.
    """

    def __init__(self, context: InstanceContext, session: SerialSession) -> None:
        self._keyring_path = context.keyring_path
        self._session = session
        self._path = context.runtime_directory / FILE_NAME
        self._is_position_stored = False
        self._position: _Position | None = None
        self._snapshot: ColumnSnapshot | None = None
        """It precedes each statement that no scan has found yet."""
        self._examined_gtids: set[str] = set()
        """The next scan can find these statements again, with a later snapshot."""
        self._undecided_alterations: dict[str, Alteration] = {}
        self._undecided_history: dict[str, Alteration] = {}
        """These two keep the scans that a lock has left undecided, because their log can be purged."""
        self._writable_report_count = self._examined_report_count = 0
        self._has_failed = False
        self._checkpoints: dict[str, Checkpoints] = {}
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._position = msgspec.json.decode(self._path.read_bytes(), type=_Position)

    def report_writable(self) -> None:
        """The server can be read-only again before the next `examine_log`."""
        self._writable_report_count += 1

    def _needs_final_scan(self) -> bool:
        is_writable = self._position is not None and self._position.is_writable
        return is_writable or self._writable_report_count > self._examined_report_count

    def get_progress(self) -> Progress:
        """A scan that fails is not awaited. It fails forever if the key of the log is on a key server."""
        position = self._position
        return Progress(
            is_complete=self._has_failed or not self._needs_final_scan(),
            alter_count=position.alter_count if position and not position.is_alter_pending else None,
        )

    async def examine_log(self) -> list[str]:
        """There are no warnings to return."""
        report_count = self._writable_report_count
        try:
            is_examined = await self._advance_position()
        except (EngineError, OSError):
            self._has_failed = True
            raise
        self._has_failed = False
        if is_examined:
            self._examined_report_count = report_count
        return []

    async def examine_previous_run(self) -> None:
        """Examine the rest of the log of a server that has ended while it was writable.

        This must precede the first status, by which the controller decides whether the copy can rejoin.
        """
        if (previous := self._position) is None or not previous.is_writable:
            return
        async with self._session.acquire() as session:
            (server,) = await session.execute(_SERVER_QUERY)
        if server["server_uuid"] == previous.server_uuid:
            return
        # With the previous UUID, a statement that has its mark gets no second one.
        server["server_uuid"] = previous.server_uuid
        start = _locate_offset(previous.log_name, previous.offset)
        _previous_run_scans.setdefault(previous.server_uuid, {})
        # A scan fails forever if the key of the log is on a key server, which must not prevent a start.
        with contextlib.suppress(EngineError, OSError):
            alterations = await self._scan_log(start, server, ALTER_BYTES_PATTERN)
            await self._mark_renumberings(alterations, previous.restore_snapshot(), server)
        _previous_run_scans.pop(previous.server_uuid, None)

    async def _advance_position(self) -> bool:
        """Return False if a locked table has left a statement for the next call."""
        async with self._session.acquire() as session:
            (server,) = await session.execute(_SERVER_QUERY)
            last_path, previous = _list_logs(Path(server["index_path"]))[-1], self._position
            offset = last_path.stat().st_size - get_header_size(last_path)
            is_idle = server["is_replica"] or (server["read_only"] and not self._needs_final_scan())
            if is_idle or previous is None or previous.server_uuid != server["server_uuid"]:
                position = _Position(server["server_uuid"], 0, last_path.name, offset)
                if previous and previous.is_writable:
                    await self._store_position(position)
                previous = self._position = position
                self._is_position_stored, self._snapshot = False, None
                self._undecided_alterations, self._undecided_history = {}, {}
            if is_idle:
                return True
            start = _locate_offset(previous.log_name, previous.offset)
            snapshot = previous_snapshot = self._snapshot or previous.restore_snapshot()
            # A switchover waits for the final scan.
            if not server["super_read_only"]:
                snapshot = await refresh_snapshot(session, snapshot, _locate_offset(last_path.name, offset))
            alter_count = await read_alter_count(session)
            needs_scan = previous.is_alter_pending or alter_count != previous.alter_count
            is_pending = needs_scan and bool(
                await session.list_statement_threads(_IS_ALTER_THREAD, ["alter_table"])
            )
        if needs_scan:
            found = await self._scan_log(start, server, ALTER_BYTES_PATTERN)
            alterations = self._undecided_alterations = merge_scans(self._undecided_alterations, found)
            if not await self._mark_renumberings(alterations, previous_snapshot, server):
                return False
            self._undecided_alterations, self._undecided_history = {}, {}
            for alteration in alterations.values():
                forget_columns(snapshot.columns, alteration)
                add_nullable_table(snapshot.nullable_tables, alteration)
            snapshot.is_complete = False
            self._examined_gtids &= alterations.keys()
        self._snapshot = snapshot
        is_writable = not server["super_read_only"]
        position = _Position(
            previous.server_uuid,
            alter_count,
            last_path.name,
            offset,
            is_pending,
            is_writable,
            frozenset(snapshot.nullable_tables),
            snapshot.start,
        )
        is_changed = (
            replace(position, offset=previous.offset, snapshot_start=previous.snapshot_start) != previous
        )
        is_store_due = offset // _STORE_INTERVAL != previous.offset // _STORE_INTERVAL
        if is_changed or is_store_due or not self._is_position_stored:
            await self._store_position(position)
        self._position, self._is_position_stored = position, True
        return True

    async def _store_position(self, position: _Position) -> None:
        await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(position))

    async def _mark_renumberings(
        self, alterations: dict[str, Alteration], snapshot: ColumnSnapshot, server: Row
    ) -> bool:
        """Return whether each of `alterations` is examined."""
        candidates = {
            gtid: item
            for gtid, item in alterations.items()
            if gtid not in self._examined_gtids and not item.was_empty and not item.is_creation
        }
        gtids = [gtid for gtid, item in candidates.items() if item.has_auto_increment_column]
        if other_gtids := [
            gtid for gtid in candidates if gtid not in gtids and may_change_nullability(candidates[gtid])
        ]:
            logged = await self._scan_log(snapshot.start, server, DDL_BYTES_PATTERN)
            gtids += list_null_numberings(merge_scans(alterations, logged), snapshot).intersection(
                other_gtids
            )
        if not gtids:
            return True
        history = self._undecided_history | alterations
        logged, tables = await self._read_tables(history, gtids, snapshot.start, server)
        self._undecided_history = logged
        columns, null_numberings = snapshot.columns.copy(), list_null_numberings(logged, snapshot)
        for gtid, alteration in logged.items():
            if gtid in tables:
                needs_mark = _needs_mark(
                    trace_rows(logged, gtid),
                    columns.get(alteration.table_name),
                    tables[gtid],
                    may_have_nulls=gtid in null_numberings,
                )
                if needs_mark:
                    async with self._session.acquire() as session:
                        await _add_mark(session, gtid)
                if needs_mark is not None:
                    self._examined_gtids.add(gtid)
            forget_columns(columns, alteration)
        return self._examined_gtids.issuperset(logged.keys() & gtids)

    async def _read_tables(
        self, alterations: dict[str, Alteration], gtids: list[str], start: LogOffset, server: Row
    ) -> tuple[dict[str, Alteration], dict[str, list[_Table | None]]]:
        """Return the statements since `start`, and the tables with the rows of each of `gtids`."""
        logged = alterations
        for _ in range(_MAX_READ_ATTEMPTS):
            traces = {gtid: trace_rows(logged, gtid) for gtid in gtids}
            async with self._session.acquire() as session:
                tables = {
                    gtid: await _read_traced_tables(session, histories) for gtid, histories in traces.items()
                }
            # Only a scan after that read has every statement that has added a key or renamed a table.
            found = await self._scan_log(start, server, DDL_BYTES_PATTERN)
            logged = merge_scans(logged, found)
            if all(
                list_renames(histories) == list_renames(trace_rows(logged, gtid))
                for gtid, histories in traces.items()
            ):
                break
        return logged, tables

    async def _scan_log(
        self, start: LogOffset, server: Row, pattern: re.Pattern[bytes]
    ) -> dict[str, Alteration]:
        if (scans := _previous_run_scans.get(server["server_uuid"])) is None:
            return await asyncio.to_thread(self._find_alterations, start, server, pattern)
        if (start, pattern) not in scans:
            scans[start, pattern] = asyncio.create_task(
                asyncio.to_thread(self._find_alterations, start, server, pattern)
            )
        return await asyncio.shield(scans[start, pattern])

    def _find_alterations(
        self, start: LogOffset, server: Row, pattern: re.Pattern[bytes]
    ) -> dict[str, Alteration]:
        """The keys are GTIDs that identify the statements, so a repeated scan causes no second rebuild."""
        alterations = {}
        for path in _list_logs(Path(server["index_path"])):
            if (log_number := _locate_offset(path.name, 0).log_number) < start.log_number:
                self._checkpoints.pop(path.name, None)
                continue
            start_offset = start.offset if log_number == start.log_number else 0
            with open_log(path, self._keyring_path) as log:
                if has_match(log, start_offset, pattern):
                    checkpoints = self._checkpoints.setdefault(path.name, {})
                    for key, alteration in iterate_alterations(log, start_offset, server, checkpoints):
                        origin = uuid.uuid5(uuid.UUID(server["server_uuid"]), f"{path.name}:{key}")
                        alterations[f"{MARK_UUID_PREFIX}{str(origin)[len(MARK_UUID_PREFIX) :]}:1"] = (
                            alteration
                        )
        return alterations
