"""Transactions that change no data. Even under super_read_only, FLUSH and ANALYZE TABLE get a GTID."""

import asyncio
import contextlib
import os
import re
import struct
import uuid
from pathlib import Path

from ackctl.engines.mysql.clients.locks import require_no_backup_lock
from ackctl.engines.mysql.connection.credentials import MARKER_USER
from ackctl.engines.mysql.connection.sessions import Connector, Row, Session
from ackctl.engines.mysql.encryption.log_files import open_log
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.transport.files import write_private_file

SEARCH_CHUNK_SIZE = 1024**2
CACHE_FILE_NAME = "no-ops"
"""Each proof searches a log file, so repeating all of them would exceed the timeouts of a status read."""

_NO_OP_PATTERN = re.compile(
    r"(?:use `(?:[^`]|``)*+`; )?(?>\s|/\*![0-9]*|/\*.*?\*/|(?:--(?=\s)|#)[^\n]*)*+"
    r"(?:FLUSH|ANALYZE|OPTIMIZE|REPAIR)\b",
    re.IGNORECASE | re.DOTALL,
)
"""The server logs a versioned comment that it has skipped as an ordinary comment."""
_GTID_EVENT_TYPE = 33
_GTID_EVENT_PREFIX = struct.Struct("<4xB4xII3x")
"""The type, size and end position of an event. A GTID event continues with the UUID and the number."""


def is_no_op_statement(statement: str) -> bool:
    return _NO_OP_PATTERN.match(statement) is not None


class NoOpReader:
    """Finds the no-ops that a replica has logged under its own UUIDs. Valid for one run of the server."""

    def __init__(self, earlier_uuids: list[str], runtime_directory: Path, keyring_path: Path) -> None:
        self._keyring_path = keyring_path
        self.no_op_set = EMPTY_GTID_SET
        self._examined_numbers = dict.fromkeys(earlier_uuids, 0)
        self._cache_path = runtime_directory / CACHE_FILE_NAME
        self._cached_set = EMPTY_GTID_SET
        with contextlib.suppress(FileNotFoundError, ValueError):
            self._cached_set = GtidSet.parse(self._cache_path.read_text())

    async def examine_transactions(
        self, session: Session, logged_set: GtidSet, server_uuid: str, index_path: Path
    ) -> None:
        """Stop at the newest other transaction. It is errant, or from the server's time as a primary."""
        self._examined_numbers.setdefault(server_uuid, 0)
        for origin, intervals in logged_set.entries:
            if origin not in self._examined_numbers:
                continue
            last_number = intervals[-1][1]
            for number in range(last_number, self._examined_numbers[origin], -1):
                gtid = (origin, number)
                if gtid not in self._cached_set and not await _is_no_op(
                    session, index_path, self._keyring_path, gtid
                ):
                    break
                self.no_op_set |= GtidSet.from_intervals([(origin, number, number)])
            self._examined_numbers[origin] = last_number
        if not self.no_op_set <= self._cached_set:
            self._cached_set = self.no_op_set
            # A full disk must not fail the status read that reports it.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_private_file, self._cache_path, str(self._cached_set))


async def _is_no_op(session: Session, index_path: Path, keyring_path: Path, gtid: tuple[str, int]) -> bool:
    events = await read_events_after_gtid(session, index_path, keyring_path, gtid, 1)
    return any(event["Event_type"] == "Query" and is_no_op_statement(event["Info"]) for event in events)


async def read_events_after_gtid(
    session: Session, index_path: Path, keyring_path: Path, gtid: tuple[str, int], event_count: int
) -> list[Row]:
    paths = [index_path.parent / line for line in index_path.read_text().splitlines()]
    while len(paths) > 1:
        middle = len(paths) // 2
        (previous_gtids,) = await session.execute("SHOW BINLOG EVENTS IN %s LIMIT 1, 1", paths[middle].name)
        paths = paths[:middle] if gtid in GtidSet.parse(previous_gtids["Info"]) else paths[middle:]
    if (position := await asyncio.to_thread(_find_transaction, paths[0], keyring_path, gtid)) is None:
        return []
    return await session.execute(
        "SHOW BINLOG EVENTS IN %s FROM %s LIMIT %s", paths[0].name, position, event_count
    )


def _find_transaction(log_path: Path, keyring_path: Path, gtid: tuple[str, int]) -> int | None:
    """Return the position after its GTID event. The search starts at the end, where a recent one is."""
    pattern = uuid.UUID(gtid[0]).bytes + gtid[1].to_bytes(8, "little")
    prefix_size = _GTID_EVENT_PREFIX.size
    with open_log(log_path, keyring_path) as file:
        for start in reversed(range(0, file.seek(0, os.SEEK_END), SEARCH_CHUNK_SIZE)):
            file.seek(start)
            chunk = file.read(SEARCH_CHUNK_SIZE + prefix_size + len(pattern))
            if (offset := chunk.rfind(pattern) - prefix_size) >= 0:
                event_type, size, end_position = _GTID_EVENT_PREFIX.unpack_from(chunk, offset)
                position = start + offset + int(size)
                if event_type == _GTID_EVENT_TYPE and end_position == position % 2**32:
                    return position
    return None


async def ensure_privilege(session: Session) -> None:
    """Let the marker account set gtid_next. A blocked GRANT would occupy `session` for the whole backup."""
    await require_no_backup_lock(session)
    await session.execute(f"GRANT SESSION_VARIABLES_ADMIN ON *.* TO {MARKER_USER}@localhost")


async def commit_empty_transactions(connector: Connector, gtid_set: GtidSet) -> None:
    """Use the marker account: a new agent waits for the end of every admin session, and a commit can wait."""
    session = await connector.open_session(MARKER_USER)
    try:
        for origin, number in gtid_set.iterate_gtids():
            await session.execute("SET gtid_next = %s; BEGIN; COMMIT", f"{origin}:{number}")
    finally:
        session.close()
