"""Has the replicas rebuilt after an ALTER TABLE adds an AUTO_INCREMENT column to a table without a key.

Each server numbers such rows in the order in which it has inserted them, and later row events then overwrite
other rows without an error. The primary gets a GTID that no replica can receive, so rule 19 applies.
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
_ADDED_COLUMN_PATTERN = re.compile(
    r"\bADD\b\s*+(?!(?:KEY|INDEX|UNIQUE|PRIMARY|FOREIGN|FULLTEXT|SPATIAL|CONSTRAINT|CHECK|PARTITION)\b)"
    rf"(?:COLUMN\b)?+\s*(?:\((?:(?:[^()]|\([^()]*\))*,)?)?\s*{_NAME}\s*"
    r"(?:SERIAL\b|[^,`]*\bAUTO_INCREMENT\b(?!\s*[=\d]))",
    re.IGNORECASE,
)
_DROPPED_KEY_PATTERN = re.compile(r"\bDROP\s+PRIMARY\s+KEY\b", re.IGNORECASE)
_SERVER_QUERY = """
    SELECT @@server_uuid AS server_uuid, @@server_id AS server_id, @@log_bin_index AS index_path,
        @@global.read_only AS read_only, @@global.binlog_checksum != 'NONE' AS has_checksums
"""
_IS_ALTER_THREAD = "id != CONNECTION_ID() AND UPPER(info) LIKE '%ALTER%TABLE%'"
_HAS_OTHER_KEY_QUERY = """
    SELECT MIN(extra NOT LIKE 'auto_increment%%') FROM information_schema.columns
    WHERE table_schema = %s AND table_name = %s AND column_key = 'PRI'
"""


class _Position(msgspec.Struct, frozen=True):
    server_uuid: str
    alter_count: int
    """Com_alter_table, which counts a statement at its start."""
    log_name: str
    offset: int
    is_alter_pending: bool = False
    """A counted statement may be logged after `offset`."""


def find_renumbered_table(statement: str, default_database: str) -> tuple[str, str] | None:
    """Return the table to which `statement` adds an AUTO_INCREMENT column, unless it drops a primary key."""
    text = _IGNORED_TEXT_PATTERN.sub(lambda match: match[1] or " ", statement)
    match = _TABLE_PATTERN.match(text)
    if not match or not _ADDED_COLUMN_PATTERN.search(text, match.end()) or _DROPPED_KEY_PATTERN.search(text):
        return None
    return _unquote_name(match[1]) if match[1] else default_database, _unquote_name(match[2])


def _unquote_name(name: str) -> str:
    return name[1:-1].replace("``", "`") if name[0] in '`"' else name


def _may_have_alter(log: BinaryIO, start: int) -> bool:
    """This search spares most polls the much slower iteration over events."""
    for offset in range(max(start - _CHUNK_OVERLAP, 0), log.seek(0, os.SEEK_END), _CHUNK_SIZE):
        log.seek(offset)
        if _ALTER_BYTES_PATTERN.search(log.read(_CHUNK_SIZE + _CHUNK_OVERLAP).lower()):
            return True
    return False


def _iterate_renumbered_tables(
    log: BinaryIO, start: int, server: Row
) -> Iterator[tuple[int, tuple[str, str]]]:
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
            if table_name := find_renumbered_table(statement, database):
                yield offset, table_name


async def _may_rows_differ(session: Session, table_name: tuple[str, str]) -> bool:
    """An earlier primary key has given every server the same order."""
    if await session.read_value(_HAS_OTHER_KEY_QUERY, *table_name):
        return False
    try:
        return bool(
            await session.execute(f"SELECT 1 FROM {'.'.join(map(quote_name, table_name))} LIMIT 1, 1")
        )
    except StatementError as error:
        if error.code not in (ER.NO_SUCH_TABLE, ER.BAD_DB_ERROR):
            raise
        return False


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
                self._is_position_stored = False
            if server["read_only"]:
                return []
            (counter,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Com_alter_table'")
            needs_scan = previous.is_alter_pending or int(counter["Value"]) != previous.alter_count
            is_pending = needs_scan and bool(await session.list_threads(_IS_ALTER_THREAD))
        if needs_scan:
            tables = await asyncio.to_thread(self._find_tables, index_path, previous, server)
            for gtid, table_name in tables.items():
                async with self._session.acquire() as session:
                    is_marked = await session.read_value(
                        "SELECT GTID_SUBSET(%s, @@global.gtid_executed)", gtid
                    )
                    if not is_marked and await _may_rows_differ(session, table_name):
                        await session.execute(
                            "SET GLOBAL gtid_purged = IF(@@global.read_only, '+', %s)", f"+{gtid}"
                        )
        position = _Position(previous.server_uuid, int(counter["Value"]), last_path.name, offset, is_pending)
        if not self._is_position_stored or replace(position, offset=previous.offset) != previous:
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(position))
        self._position, self._is_position_stored = position, True
        return []

    def _find_tables(self, index_path: Path, start: _Position, server: Row) -> dict[str, tuple[str, str]]:
        """The keys are GTIDs that identify the statements, so a repeated scan causes no second rebuild."""
        tables = {}
        for path in _list_logs(index_path):
            if (len(path.name), path.name) >= (len(start.log_name), start.log_name):
                with open_log(path, self._keyring_path) as log:
                    start_offset = start.offset if path.name == start.log_name else 0
                    for offset, table_name in _iterate_renumbered_tables(log, start_offset, server):
                        origin = uuid.uuid5(uuid.UUID(start.server_uuid), f"{path.name}:{offset}")
                        tables[f"{origin}:{GTID_TAG}:1"] = table_name
        return tables
