"""Suspects each table whose rows an ALTER TABLE may have numbered without the guard's examination.

The guard examines a statement when it creates the table's file. A table in a shared tablespace has none,
and an adopted server has no guard before its first restart. A replica runs this check too, because the
primary can be lost before its report. The same pass over the log feeds `ConversionTracker`.
"""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.checks.converted_tables import ConversionTracker, Dependence, TrackedTable
from ackctl.engines.mysql.checks.dependent_tables import (
    CONVERSION_REASON,
    Baseline,
    DependentTableScan,
    list_dependent_tables,
    read_statement_counts,
)
from ackctl.engines.mysql.checks.logged_statements import (
    LoggedStatement,
    iterate_statements,
    may_have_alteration,
)
from ackctl.engines.mysql.connection.sessions import Row, SerialSession, Session
from ackctl.engines.mysql.formats.log_files import get_header_size, open_log
from ackctl.engines.mysql.formats.row_numbering import may_number_rows
from ackctl.engines.mysql.formats.sql_tokens import unquote_name
from ackctl.engines.mysql.formats.table_statements import parse_table_statement
from ackctl.engines.page_cache import read_polled_file
from ackctl.engines.suspect_file import SuspectFile
from ackctl.transport.files import write_private_file

FILE_NAME = "examined-log-position"

_STORE_INTERVAL = 16 * 1024**2
"""Bytes of log after which the position is stored again, which shortens the scan after a crash."""
_REASON = (
    "an ALTER TABLE that the guard could not examine may have numbered its rows differently on each server"
)
_MOVE_REASON = "the rows of a suspect table have moved to another name before its comparison"
_UNREAD_CONVERSION_REASON = (
    "the binary log is unreadable, and a table that may depend on the session may have been converted"
)
_SERVER_QUERY = """
    SELECT @@server_uuid AS server_uuid, @@log_bin_index AS index_path,
        @@global.binlog_checksum != 'NONE' AS has_checksums, @@lower_case_table_names AS has_lowercase_names
"""
_TABLES_QUERY = """
    SELECT CONCAT(table_schema, '.', table_name) AS name,
        IF(INSTR(create_options, 'partitioned'), NULL, CONCAT(table_schema, '/', table_name)) AS tablespace
    FROM information_schema.tables WHERE engine = 'InnoDB' AND table_schema NOT IN ('mysql', 'sys')
    UNION ALL SELECT NULL, name COLLATE utf8mb3_bin FROM information_schema.innodb_tablespaces_brief
"""
"""One statement reads one snapshot of both. Each partition has its own file."""
_IS_ALTER_THREAD = """id != CONNECTION_ID() AND (UPPER(info) LIKE '%ALTER%TABLE%'
    OR (user = 'system user' AND (LENGTH(info) > 60000 OR (info LIKE '%/*%' AND info NOT LIKE '%*/%'))))"""
"""The process list can end an applier's statement within a comment that precedes its keywords."""
_IS_NAMING_THREAD = """id != CONNECTION_ID()
    AND (UPPER(info) LIKE 'CREATE%TABLE%' OR UPPER(info) LIKE '%RENAME%TABLE%' OR user = 'system user'
        AND UPPER(info) LIKE '%CREATE%TABLE%')"""


class _Position(msgspec.Struct, frozen=True):
    server_uuid: str
    alter_count: int
    """Com_alter_table, which counts a statement at its start."""
    log_name: str
    offset: int
    alter_threads: frozenset[int] = frozenset()
    """Their counted statements may be logged after `offset`."""
    is_guarded: bool = False
    pending_tables: frozenset[str] = frozenset()
    """The suspects whose comparison may read them after `offset`."""
    create_count: int = 0
    rename_count: int = 0
    has_naming_thread: bool = False
    """A counted CREATE TABLE or RENAME TABLE may be logged after `offset`."""
    tracked_tables: dict[str, TrackedTable] = {}
    listed_tables: frozenset[str] = frozenset()
    """The last result of the dictionary's scan, whose tables were added to `tracked_tables` once."""
    has_baseline: bool = False
    """`tracked_tables` includes the tables of a `Baseline` of this run that was read before `offset`."""

    @property
    def counts(self) -> tuple[int, int, int]:
        return self.alter_count, self.create_count, self.rename_count


@dataclass
class _Scan:
    pending_tables: frozenset[str]
    has_moved_pending_table: bool = False
    tables: set[str] = field(default_factory=set)
    """Those of the statements that can number rows."""
    relocated_tables: set[str] = field(default_factory=set)
    """Those that a later statement may have moved out of a shared tablespace."""
    has_moved_rows: bool = False
    """The rows of `tables` can be in other tables now."""
    is_complete: bool = True
    is_guarded: bool = True
    """Each of those statements is from a server with a guard."""

    def add_statement(self, logged: LoggedStatement, *, has_lowercase_names: bool) -> None:
        statement = parse_table_statement(logged.tokens, logged.default_schema)
        if statement.moves_rows if statement else "".join(logged.tokens[:1]).lower() == "rename":
            self.has_moved_rows |= bool(self.tables)
            suffixes = tuple(f".{unquote_name(token).lower()}" for token in logged.tokens)
            self.has_moved_pending_table |= any(
                name.lower().endswith(suffixes) for name in self.pending_tables
            )
        if statement is None or statement.is_creation:
            return
        name = ".".join(statement.table_name)
        name = name.lower() if has_lowercase_names else name
        if "tablespace" in statement.nodes and (name in self.tables or self.has_moved_rows):
            self.relocated_tables.add(name)
        if may_number_rows(statement):
            self.tables.add(name)
            self.is_guarded &= logged.has_guarded_origin
        self.has_moved_rows |= bool(self.tables) and statement.moves_rows


def _has_ended_alteration(previous: _Position, position: _Position) -> bool:
    """A log whose key is on a key server is never readable, so a restart alone must suspect nothing."""
    return not previous.alter_threads <= position.alter_threads or (
        previous.server_uuid == position.server_uuid
        and position.alter_count - previous.alter_count > len(position.alter_threads - previous.alter_threads)
    )


def _is_baseline_valid_at(baseline: Baseline, position: _Position) -> bool:
    """Return whether no table was altered or renamed between `position` and `baseline`, of the same run."""
    counts = baseline.counts.alter_count, baseline.counts.rename_count
    is_running = position.alter_threads or position.has_naming_thread
    return counts == (position.alter_count, position.rename_count) and not is_running


def _build_tracked_tables(baseline: Baseline) -> dict[str, TrackedTable]:
    return {
        name: TrackedTable(is_independent=name not in baseline.dependent_tables, expression_words=words)
        for name, words in baseline.tables_with_stored_columns.items()
    }


async def _list_alter_threads(session: Session) -> frozenset[int]:
    return frozenset(await session.list_statement_threads(_IS_ALTER_THREAD, ["alter_table"]))


async def _read_tables(session: Session) -> dict[str, bool]:
    """Return for each table whether it is in a shared tablespace."""
    rows = await session.execute(_TABLES_QUERY)
    tablespaces = {None, *(row["tablespace"] for row in rows if row["name"] is None)}
    return {row["name"]: row["tablespace"] not in tablespaces for row in rows if row["name"]}


def _select_suspects(
    scan: _Scan, tables: dict[str, bool], shared_tables: set[str] | None
) -> list[str | None]:
    """`shared_tables` are the tables that the guard has not covered, or None without a guard."""
    if scan.is_complete and not scan.has_moved_rows and scan.tables <= tables.keys():
        return [*sorted(scan.tables if shared_tables is None else scan.tables & shared_tables)]
    if shared_tables is None or (scan.has_moved_rows and scan.relocated_tables):
        return [None]
    return [*sorted(shared_tables & tables.keys())]


def _get_log_number(name: str) -> int:
    return int(name.rpartition(".")[2])


def _list_logs(index_path: Path) -> list[Path]:
    return [index_path.parent / line for line in read_polled_file(index_path).decode().splitlines()]


class UnguardedNumberingCheck:
    """Reads the binary log only around DDL for a table, and while a suspect table awaits its comparison.

    Its position outlives the agent and the server.
    """

    def __init__(
        self,
        context: InstanceContext,
        session: SerialSession,
        suspect_file: SuspectFile,
        is_guarded: Callable[[], bool],
        dictionary_scan: DependentTableScan,
    ) -> None:
        self._dictionary_scan = dictionary_scan
        self._keyring_path = context.keyring_path
        self._path = context.runtime_directory / FILE_NAME
        self._session = session
        self._suspect_file = suspect_file
        self._is_guarded = is_guarded
        self._has_failed = False
        self._is_baseline_merged = False
        """A clone can have replaced the tables since the stored position."""
        self._position: _Position | None = None
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._position = msgspec.json.decode(self._path.read_bytes(), type=_Position)

    async def has_unexamined_log(self, session: Session, server_uuid: str, *, is_primary: bool) -> bool:
        """Return whether a GTID set that was read before this call can have an unexamined ALTER TABLE.

        An ALTER TABLE that a replica is still applying does not count, because that can take hours.
        """
        position = self._position
        if position is None or self._has_failed:
            return False
        if not position.pending_tables <= self._suspect_file.list_pending_tables():
            return True
        if position.server_uuid != server_uuid:
            position = replace(position, alter_count=0, alter_threads=frozenset())
        if (await read_statement_counts(session)).alter_count != position.alter_count:
            return True
        threads = position.alter_threads
        return bool(threads) and (is_primary or await _list_alter_threads(session) != threads)

    async def examine_log(self) -> list[str]:
        """There are no warnings to return."""
        try:
            await self._advance_position()
        except (EngineError, OSError):
            self._has_failed = True
            raise
        self._has_failed = False
        return []

    async def _advance_position(self) -> None:
        # A comparison that has ended by now has read no statement after the new position.
        pending_tables = self._suspect_file.list_pending_tables()
        baseline = None if self._is_baseline_merged else self._dictionary_scan.baseline
        async with self._session.acquire() as session:
            (server,) = await session.execute(_SERVER_QUERY)
            last_path = _list_logs(Path(server["index_path"]))[-1]
            offset = last_path.stat().st_size - get_header_size(last_path)
            alter_count, create_count, rename_count = await read_statement_counts(session)
            position = _Position(
                server["server_uuid"], alter_count, last_path.name, offset, is_guarded=self._is_guarded()
            )
            position = replace(position, create_count=create_count, rename_count=rename_count)
            previous = self._position or position
            is_counted = (previous.server_uuid, previous.counts) == (position.server_uuid, position.counts)
            is_running = previous.alter_threads or previous.has_naming_thread
            needs_scan = bool(is_running or previous.pending_tables) or not is_counted
            if alter_count and (needs_scan or self._position is None):
                position = replace(position, alter_threads=await _list_alter_threads(session))
            if (create_count or rename_count) and (needs_scan or self._position is None):
                types = ["create_table", "rename_table"]
                threads = await session.list_statement_threads(_IS_NAMING_THREAD, types)
                position = replace(position, has_naming_thread=bool(threads))
        listed_tables = self._dictionary_scan.tables
        tables = (
            dict.fromkeys(listed_tables - previous.listed_tables, TrackedTable()) | previous.tracked_tables
        )
        baseline_tables = _build_tracked_tables(baseline) if baseline else {}
        is_same_run = previous.server_uuid == position.server_uuid
        is_baseline_valid = bool(baseline and is_same_run and _is_baseline_valid_at(baseline, previous))
        tracker = ConversionTracker(
            baseline_tables | tables,
            has_lowercase_names=server["has_lowercase_names"],
            has_baseline=previous.has_baseline or is_baseline_valid,
        )
        if needs_scan:
            scan = await asyncio.to_thread(self._scan_logs, previous, server, tracker)
            await self._report_suspects(previous, position, scan)
            has_unread_ddl = not scan.is_complete and (
                _has_ended_alteration(previous, position)
                or previous.has_naming_thread
                or (previous.server_uuid, previous.rename_count) != (position.server_uuid, rename_count)
            )
            await self._report_conversions(position, tracker, has_unread_ddl=has_unread_ddl)
        if not is_baseline_valid:
            # A statement that precedes the baseline can have replaced one of its names in the tracker.
            tracker.tables = baseline_tables | tracker.tables
        position = replace(
            position, has_baseline=(previous.has_baseline and is_same_run) or baseline is not None
        )
        position = replace(position, tracked_tables=tracker.tables, listed_tables=listed_tables)
        position = replace(position, pending_tables=pending_tables | self._suspect_file.list_pending_tables())
        is_store_due = offset // _STORE_INTERVAL != previous.offset // _STORE_INTERVAL
        if is_store_due or replace(position, offset=previous.offset) != self._position:
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(position))
        self._position = position
        self._is_baseline_merged |= baseline is not None

    async def _report_conversions(
        self, position: _Position, tracker: ConversionTracker, *, has_unread_ddl: bool
    ) -> None:
        async with self._session.acquire() as session:
            if has_unread_ddl:
                tracker.add_unread_statements()
                tracker.tables = (
                    dict.fromkeys(await list_dependent_tables(session), TrackedTable()) | tracker.tables
                )
            if not (dependence := await tracker.read_changed_tables(session)):
                return
            alter_count, _, rename_count = await read_statement_counts(session)
        is_counted = (alter_count, rename_count) == (position.alter_count, position.rename_count)
        is_current = is_counted and not (position.alter_threads or position.has_naming_thread)
        if has_unread_ddl and any(
            tracker.tables[name].may_be_converted and state is not Dependence.DEPENDENT
            for name, state in dependence.items()
        ):
            # Its rows can be under any name now.
            await asyncio.to_thread(
                self._suspect_file.add_suspect, None, _UNREAD_CONVERSION_REASON, blocks_promotion=True
            )
        for table in tracker.pop_converted_tables(dependence, is_current=is_current):
            await asyncio.to_thread(
                self._suspect_file.add_suspect, table, CONVERSION_REASON, blocks_promotion=True
            )

    async def _report_suspects(self, previous: _Position, position: _Position, scan: _Scan) -> None:
        if scan.has_moved_pending_table:
            await asyncio.to_thread(self._suspect_file.add_suspect, None, _MOVE_REASON, blocks_promotion=True)
            return
        if not (scan.tables or (_has_ended_alteration(previous, position) and not scan.is_complete)):
            return
        async with self._session.acquire() as session:
            tables = await _read_tables(session)
        shared_tables = {name for name, is_shared in tables.items() if is_shared} | scan.relocated_tables
        is_guarded = scan.is_guarded and previous.is_guarded and position.is_guarded
        for table in _select_suspects(scan, tables, shared_tables if is_guarded else None):
            await asyncio.to_thread(self._suspect_file.add_suspect, table, _REASON, blocks_promotion=True)

    def _scan_logs(self, start: _Position, server: Row, tracker: ConversionTracker) -> _Scan:
        start_number, scan = _get_log_number(start.log_name), _Scan(start.pending_tables)
        paths = _list_logs(Path(server["index_path"]))
        scan.is_complete = _get_log_number(paths[0].name) <= start_number
        for path in paths:
            if (log_number := _get_log_number(path.name)) < start_number:
                continue
            offset = start.offset if log_number == start_number else 0
            try:
                with open_log(path, self._keyring_path) as log:
                    if scan.tables or may_have_alteration(log, offset):
                        for item in iterate_statements(log, offset, has_checksums=server["has_checksums"]):
                            scan.add_statement(item, has_lowercase_names=server["has_lowercase_names"])
                            tracker.add_statement(item)
            except (EngineError, FileNotFoundError):
                scan.is_complete = False
        return scan
