"""Has the replicas rebuilt after an ALTER TABLE may have numbered their rows differently.

Without a key, each server numbers rows in its own order of insertion. A column that takes AUTO_INCREMENT over
from another starts at the server's own counter. Later row events then overwrite other rows without an error.
The primary gets a GTID that no replica can receive, so rule 19 applies.
"""

import asyncio
import contextlib
import os
import re
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from asyncmy.constants import ER
from msgspec.structs import replace

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.batches import events
from ackctl.engines.mysql.batches.keys import quote_name
from ackctl.engines.mysql.connection.sessions import Row, SerialSession, Session, StatementError
from ackctl.engines.mysql.encryption.log_files import get_header_size, open_log
from ackctl.engines.mysql.log.log_tail import iterate_events
from ackctl.engines.mysql.replica.auto_increment_columns import ColumnSnapshot, refresh_snapshot
from ackctl.transport.files import write_private_file

FILE_NAME = "examined-log-position"
GTID_TAG = "renumbered_rows"

_CHUNK_SIZE, _CHUNK_OVERLAP = 1024**2, 64 * 1024
_ALTER_BYTES_PATTERN = re.compile(rb"alter\s+(?:/\*|table)")
_NAME = r"""(?:`(?:[^`]|``)++`|"[^"]++"|[\w$]++)"""
_IGNORED_TEXT_PATTERN = re.compile(
    rf"({_NAME})|'(?:\\.|[^'])*+'|/\*!\d*|\*/|/\*.*?\*/|(?:#|--\s)[^\n]*", re.DOTALL
)
_TABLE_PATTERN = re.compile(rf"\s*ALTER\s+TABLE\s*(?:({_NAME})\s*\.\s*)?({_NAME})", re.IGNORECASE)
_UNIQUE_INDEX_PATTERN = re.compile(
    rf"\s*CREATE\s+UNIQUE\s+INDEX\s*{_NAME}\s*(?:(?:USING|TYPE)\s+\w+\s+)?ON\s*((?:{_NAME}\s*\.\s*)?{_NAME})",
    re.IGNORECASE,
)
_ADDED_COLUMN_PATTERN = re.compile(
    r"\bADD\b\s*+(?!(?:KEY|INDEX|UNIQUE|PRIMARY|FOREIGN|FULLTEXT|SPATIAL|CONSTRAINT|CHECK|PARTITION)\b)"
    rf"(?:COLUMN\b)?+\s*(?:\((?:(?:[^()]|\([^()]*\))*,)?)?\s*{_NAME}\s*"
    r"(?:SERIAL\b|[^,`]*\bAUTO_INCREMENT\b(?!\s*[=\d]))",
    re.IGNORECASE,
)
_MODIFIED_COLUMN_PATTERN = re.compile(
    rf"\b(?:MODIFY|(CHANGE))\b\s*+(?:COLUMN\b)?+\s*({_NAME})\s*(?(1){_NAME}\s*)"
    r"(?:SERIAL\b|[^,`]*\b(?:SERIAL\s+DEFAULT|AUTO_INCREMENT)\b(?!\s*[=\d]))",
    re.IGNORECASE,
)
_KEY_PATTERN = re.compile(
    r"`(?:[^`]|``)*+`|\b(?:ADD|DROP|RENAME|UNIQUE|FOREIGN|FULLTEXT|SPATIAL)\s+KEY\b|\b(KEY)\b", re.IGNORECASE
)
"""The group matches for a primary key, which a column's definition can declare without PRIMARY."""
_MODIFICATION_PATTERN = re.compile(r"`(?:[^`]|``)*+`|\b(MODIFY|CHANGE)\b", re.IGNORECASE)
_COUNTER_PATTERN = re.compile(r"\bAUTO_INCREMENT\b\s*[=\d]", re.IGNORECASE)
_RENAME_PATTERN = re.compile(r"\bRENAME\b", re.IGNORECASE)
_NEW_NAME_PATTERN = re.compile(
    r"\bRENAME\b\s*+(?!(?:COLUMN|INDEX|KEY)\b)(?:TO\b|AS\b|=)?+"
    rf"\s*(?:({_NAME})\s*\.\s*)?({_NAME})|{_NAME}",
    re.IGNORECASE,
)
_DROPPED_KEY_PATTERN = re.compile(r"\bDROP\s+PRIMARY\s+KEY\b", re.IGNORECASE)
_PRIMARY_KEY_PATTERN = re.compile(r"\b(DROP\s+)?PRIMARY\s+KEY\b", re.IGNORECASE)
_UNIQUE_KEY_PATTERN = re.compile(r"\b(?:UNIQUE|SERIAL)\b(?!`)", re.IGNORECASE)
_NULLABILITY_CHANGE_PATTERN = re.compile(
    r"\b(?:MODIFY|CHANGE)\b(?:[^,(]|\([^)]*\))*\bNOT\s+NULL\b|\bPRIMARY\s+KEY\s*\([^)]*,", re.IGNORECASE
)
_SERVER_QUERY = """
    SELECT @@server_uuid AS server_uuid, @@server_id AS server_id, @@log_bin_index AS index_path,
        @@global.read_only AS read_only, @@global.binlog_checksum != 'NONE' AS has_checksums
"""
_IS_ALTER_THREAD = "id != CONNECTION_ID() AND UPPER(info) LIKE '%ALTER%TABLE%'"
_UNIQUE_KEYS_QUERY = """
    SELECT index_name = 'PRIMARY' AS is_primary, MAX(extra LIKE 'auto_increment%%') AS has_auto_increment,
        MIN(index_name = 'PRIMARY' OR (
            nullable = '' AND sub_part IS NULL AND IFNULL(extra NOT LIKE 'VIRTUAL%%', FALSE)
        )) AS can_cluster
    FROM information_schema.statistics LEFT JOIN (
        SELECT column_name, extra FROM information_schema.columns WHERE table_schema = %s AND table_name = %s
    ) AS table_columns USING (column_name)
    WHERE table_schema = %s AND table_name = %s AND NOT non_unique GROUP BY index_name
"""


class _Alteration(msgspec.Struct, frozen=True):
    table_name: tuple[str, str]
    clauses: str
    """Without comments and strings."""
    new_table_name: tuple[str, str]

    @property
    def is_renumbering(self) -> bool:
        """It adds an AUTO_INCREMENT column, and drops no primary key."""
        has_added_column = _ADDED_COLUMN_PATTERN.search(self.clauses) is not None
        return has_added_column and not _DROPPED_KEY_PATTERN.search(self.clauses)

    @property
    def has_auto_increment_column(self) -> bool:
        return bool(self.modified_column or _ADDED_COLUMN_PATTERN.search(self.clauses))

    @property
    def modified_column(self) -> str | None:
        """The previous name of a column that it declares as AUTO_INCREMENT, which numbers each NULL and 0."""
        match = _MODIFIED_COLUMN_PATTERN.search(self.clauses)
        return _unquote_name(match[2]) if match else None


class _Position(msgspec.Struct, frozen=True):
    server_uuid: str
    alter_count: int
    """Com_alter_table, which counts a statement at its start."""
    log_name: str
    offset: int
    is_alter_pending: bool = False
    """A counted statement may be logged after `offset`."""


def parse_alteration(statement: str, default_database: str) -> _Alteration | None:
    text = _IGNORED_TEXT_PATTERN.sub(lambda match: match[1] or " ", statement)
    if match := _UNIQUE_INDEX_PATTERN.match(text):
        text = f"ALTER TABLE {match[1]} ADD UNIQUE"
    if not (match := _TABLE_PATTERN.match(text)):
        return None
    database = _unquote_name(match[1]) if match[1] else default_database
    name = new_name = (database, _unquote_name(match[2]))
    clauses = text[match.end() :]
    for new_database, new_table in _NEW_NAME_PATTERN.findall(clauses):
        if new_table:
            database = _unquote_name(new_database) if new_database else default_database
            new_name = (database, _unquote_name(new_table))
    return _Alteration(name, clauses, new_name)


def _unquote_name(name: str) -> str:
    return name[1:-1].replace("``", "`") if name[0] in '`"' else name


def _may_have_alter(log: BinaryIO, start: int) -> bool:
    """This search spares most polls the much slower iteration over events."""
    for offset in range(max(start - _CHUNK_OVERLAP, 0), log.seek(0, os.SEEK_END), _CHUNK_SIZE):
        log.seek(offset)
        if _ALTER_BYTES_PATTERN.search(log.read(_CHUNK_SIZE + _CHUNK_OVERLAP).lower()):
            return True
    return False


def _iterate_alterations(log: BinaryIO, start: int, server: Row) -> Iterator[tuple[int, _Alteration]]:
    for offset, event_type, size in iterate_events(log) if _may_have_alter(log, start) else ():
        if event_type == events.QUERY and start < offset + size:
            log.seek(offset)
            event = log.read(size - events.CHECKSUM_SIZE * server["has_checksums"])
            if (
                int.from_bytes(event[events.TYPE_OFFSET + 1 : events.SIZE_OFFSET], "little")
                != server["server_id"]
            ):
                continue
            texts = events.split_query(event[events.QUERY_BODY_OFFSET :])
            database, statement = (text.decode(errors="replace") for text in texts)
            if alteration := parse_alteration(statement, database):
                yield offset, alteration


def _had_clustered_key(keys: list[Row], clauses: str) -> bool:
    """Return whether a key gave every server the same order before `clauses`, which have resulted in `keys`.

    Without a primary key, InnoDB clusters by a unique key over whole, stored NOT NULL columns.
    """
    primary_key_change = _PRIMARY_KEY_PATTERN.search(clauses)
    if primary_key_change and primary_key_change[1]:
        return True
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
    alteration: _Alteration, previous_column: str | None, keys: list[Row], clauses: str
) -> bool:
    if _had_clustered_key(keys, clauses):
        return False
    if alteration.is_renumbering:
        return True
    column_name = alteration.modified_column
    return bool(
        column_name and column_name.lower() != previous_column and not _had_primary_key(keys, clauses)
    )


def _may_inherit_counter(alteration: _Alteration, previous_column: str | None, keys: list[Row]) -> bool:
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


def _forget_table(snapshot: ColumnSnapshot, alteration: _Alteration) -> None:
    snapshot.forget_table(None if _RENAME_PATTERN.search(alteration.clauses) else alteration.table_name)


async def _has_rows(session: Session, table_name: tuple[str, str], min_row_count: int) -> bool:
    quoted_name = ".".join(map(quote_name, table_name))
    try:
        return bool(await session.execute(f"SELECT 1 FROM {quoted_name} LIMIT {min_row_count - 1}, 1"))
    except StatementError as error:
        if error.code not in (ER.NO_SUCH_TABLE, ER.BAD_DB_ERROR):
            raise
        return False


async def _add_mark(session: Session, gtid: str, table_name: tuple[str, str], min_row_count: int) -> None:
    is_marked = await session.read_value("SELECT GTID_SUBSET(%s, @@global.gtid_executed)", gtid)
    if not is_marked and await _has_rows(session, table_name, min_row_count):
        await session.execute("SET GLOBAL gtid_purged = IF(@@global.read_only, '+', %s)", f"+{gtid}")


def _list_logs(index_path: Path) -> list[Path]:
    return [index_path.parent / line for line in index_path.read_text().splitlines()]


class RenumberingCheck:
    """Reads a writable server's log, but only around an ALTER TABLE. Its file outlives the agent."""

    def __init__(self, context: InstanceContext, session: SerialSession) -> None:
        self._keyring_path = context.keyring_path
        self._session = session
        self._path = context.runtime_directory / FILE_NAME
        self._is_position_stored = False
        self._position: _Position | None = None
        self._snapshot = ColumnSnapshot()
        """It precedes each statement that no scan has found yet."""
        self._examined_gtids: set[str] = set()
        """The next scan can find these statements again, with a later snapshot."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._position = msgspec.json.decode(self._path.read_bytes(), type=_Position)

    async def examine_log(self) -> list[str]:
        """There are no warnings to return."""
        async with self._session.acquire() as session:
            (server,) = await session.execute(_SERVER_QUERY)
            index_path = Path(server["index_path"])
            last_path, previous = _list_logs(index_path)[-1], self._position
            offset = last_path.stat().st_size - get_header_size(last_path)
            if server["read_only"] or previous is None or previous.server_uuid != server["server_uuid"]:
                previous = self._position = _Position(server["server_uuid"], 0, last_path.name, offset)
                self._is_position_stored, self._snapshot = False, ColumnSnapshot()
            if server["read_only"]:
                return []
            snapshot = await refresh_snapshot(session, self._snapshot)
            (counter,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Com_alter_table'")
            needs_scan = previous.is_alter_pending or int(counter["Value"]) != previous.alter_count
            is_pending = needs_scan and bool(await session.list_threads(_IS_ALTER_THREAD))
        if needs_scan:
            alterations = await asyncio.to_thread(self._find_alterations, index_path, previous, server)
            await self._mark_renumberings(alterations, index_path, previous, server)
            for alteration in alterations.values():
                _forget_table(snapshot, alteration)
            self._examined_gtids &= alterations.keys()
        self._snapshot = snapshot
        position = _Position(previous.server_uuid, int(counter["Value"]), last_path.name, offset, is_pending)
        if not self._is_position_stored or replace(position, offset=previous.offset) != previous:
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(position))
        self._position, self._is_position_stored = position, True
        return []

    async def _mark_renumberings(
        self, alterations: dict[str, _Alteration], index_path: Path, start: _Position, server: Row
    ) -> None:
        names = {item.new_table_name for item in alterations.values() if item.has_auto_increment_column}
        if not names:
            return
        async with self._session.acquire() as session:
            keys = {name: await session.execute(_UNIQUE_KEYS_QUERY, *name, *name) for name in names}
        # Only a scan after the catalog's read has every statement that has added one of `keys`.
        logged = alterations | await asyncio.to_thread(self._find_alterations, index_path, start, server)
        for index, (gtid, alteration) in enumerate(alterations.items()):
            name = alteration.new_table_name
            if alteration.has_auto_increment_column and gtid not in self._examined_gtids:
                later_alterations = list(logged.values())[index:]
                clauses = ",".join(
                    item.clauses
                    for item in later_alterations
                    if name in (item.table_name, item.new_table_name)
                )
                async with self._session.acquire() as session:
                    previous_column = await self._snapshot.find_column(session, alteration.table_name)
                    if _may_inherit_counter(alteration, previous_column, keys[name]):
                        await _add_mark(session, gtid, name, min_row_count=1)
                    elif _may_differ_in_order(alteration, previous_column, keys[name], clauses):
                        await _add_mark(session, gtid, name, min_row_count=2)
                self._examined_gtids.add(gtid)
            _forget_table(self._snapshot, alteration)

    def _find_alterations(self, index_path: Path, start: _Position, server: Row) -> dict[str, _Alteration]:
        """The keys are GTIDs that identify the statements, so a repeated scan causes no second rebuild."""
        alterations = {}
        for path in _list_logs(index_path):
            if (len(path.name), path.name) >= (len(start.log_name), start.log_name):
                with open_log(path, self._keyring_path) as log:
                    start_offset = start.offset if path.name == start.log_name else 0
                    for offset, alteration in _iterate_alterations(log, start_offset, server):
                        origin = uuid.uuid5(uuid.UUID(start.server_uuid), f"{path.name}:{offset}")
                        alterations[f"{origin}:{GTID_TAG}:1"] = alteration
        return alterations
