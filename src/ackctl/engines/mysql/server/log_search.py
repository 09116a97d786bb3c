"""Finds the events of one transaction in a running server's binary log."""

import asyncio
import os
import struct
import uuid
from pathlib import Path

from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.protocol.gtid import GtidSet

SEARCH_CHUNK_SIZE = 1024**2
_GTID_EVENT_TYPE = 33
_GTID_EVENT_PREFIX = struct.Struct("<4xB4xII3x")
"""The type, size and end position of an event. A GTID event continues with the UUID and the number."""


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
