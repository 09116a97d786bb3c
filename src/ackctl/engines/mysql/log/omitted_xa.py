"""Completes a logged XA COMMIT or XA ROLLBACK that the recovery after a crash has ignored.

A rotation does not wait for these statements, and recovery reads only the last file. The branch would stay
prepared, while readers of the log receive its end. Recovery completes the same statement in the last file.
"""

import asyncio
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Row, Session
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import open_log

_SEARCHED_FILE_COUNT = 16
_SEARCHED_SIZE = 1024**2
"""Bytes at the end of a file. No commit with an XID event can follow such a statement in its file."""
_SERVER_QUERY = """
    SELECT @@log_bin_index AS index_path,
        @@global.read_only AND NOT @@global.rpl_semi_sync_source_enabled AS is_fenced
"""


def _format_xid(branch: Row) -> str:
    data, length = branch["data"][2:].lower(), 2 * branch["gtrid_length"]
    return f"X'{data[:length]}',X'{data[length:]}',{branch['formatID']}"


def _find_event_start(data: bytes, data_offset: int, end: int) -> int | None:
    """`data` begins at `data_offset` of its file. `end` and the result are indexes of `data`."""
    # In a header, the end position follows the size.
    pattern, index = ((data_offset + end) % 2**32).to_bytes(4, "little"), end
    while (index := data.rfind(pattern, 0, index)) >= events.SIZE_OFFSET + 4:
        start = index - 4 - events.SIZE_OFFSET
        if events.SIZE_FIELD.unpack_from(data, start + events.SIZE_OFFSET)[0] == end - start:
            return start
    return None


def _iterate_positions(log_path: Path, keyring_path: Path, statements: list[str]) -> Iterator[int]:
    """Yield the position of the GTID event before the last occurrence of each statement."""
    with contextlib.suppress(EngineError, OSError), open_log(log_path, keyring_path) as log:
        data_offset = max(log.seek(0, os.SEEK_END) - _SEARCHED_SIZE, 0)
        log.seek(data_offset)
        data = log.read(_SEARCHED_SIZE)
        for statement in statements:
            if (index := data.rfind(statement.encode())) < 0:
                continue
            for checksum_size in (events.CHECKSUM_SIZE, 0):
                start = _find_event_start(data, data_offset, index + len(statement) + checksum_size)
                if start and (gtid_start := _find_event_start(data, data_offset, start)):
                    yield data_offset + gtid_start


async def complete_omitted_statements(session: Session, connector: Connector, keyring_path: Path) -> None:
    """The server logs each again under its GTID, which a replica that has it skips."""
    branches, (server,) = await session.execute_batch(f"XA RECOVER CONVERT XID; {_SERVER_QUERY}")
    if not branches or not server["is_fenced"]:
        return
    statements = [
        f"XA {verb} {_format_xid(branch)}" for branch in branches for verb in ("COMMIT", "ROLLBACK")
    ]
    index_path = Path(server["index_path"])
    for name in index_path.read_text().splitlines()[-_SEARCHED_FILE_COUNT - 1 : -1]:
        path = index_path.parent / name
        for position in await asyncio.to_thread(list, _iterate_positions(path, keyring_path, statements)):
            first, second = await session.execute(
                "SHOW BINLOG EVENTS IN %s FROM %s LIMIT 2", path.name, position
            )
            if first["Event_type"].startswith("Gtid") and second["Info"] in statements:
                await _complete_statement(session, connector, first["Info"].split("'")[1], second["Info"])


async def _complete_statement(session: Session, connector: Connector, gtid: str, statement: str) -> None:
    # The GTID of a statement that is still running moves from the owned set to the executed set.
    if await session.read_value("SELECT @@global.gtid_owned") or await session.read_value(
        "SELECT GTID_SUBSET(%s, @@global.gtid_executed)", gtid
    ):
        return
    with contextlib.closing(await connector.open_session(ADMIN_USER)) as writer:
        await writer.execute(f"SET sql_log_bin = ON; SET gtid_next = %s; {statement}", gtid)
