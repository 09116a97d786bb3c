"""Stops the readers of the binary log after a failover, and finds the last commit that they can have."""

import os
import struct
import uuid
from pathlib import Path

from ackctl.engines.mysql.connection.credentials import ADMIN_USER, REPLICA_USER_PREFIX
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.formats.binlog_events import (
    GTID,
    GTID_BODY,
    HEADER_SIZE,
    OTHER_GTID_TYPES,
    TYPE_OFFSET,
)
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.engines.mysql.log.export import find_last_log_file
from ackctl.engines.mysql.log.log_tail import iterate_events
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

MAX_SEARCHED_SIZE = 1024**2
_UUID_OFFSET = HEADER_SIZE + 1
_SIZE_AND_END = struct.Struct("<9xII")


async def add_failover_marks(session: Session, marks: GtidSet) -> None:
    """A dump thread checks gtid_purged only when it starts.

    Readers are also disconnected first, because no later call would repeat that after a crash in between.
    """
    await _disconnect_readers(session)
    await session.execute("SET GLOBAL gtid_purged = %s", f"+{marks}")
    await _disconnect_readers(session)


async def _disconnect_readers(session: Session) -> None:
    await session.kill_threads(
        await session.list_threads(
            f"{IS_DUMP_THREAD} AND user != %s AND user NOT REGEXP %s",
            ADMIN_USER,
            f"^{REPLICA_USER_PREFIX}[0-9]+$",
        )
    )


def read_final_log_set(log_base: Path, keyring_path: Path, server_uuid: str) -> GtidSet:
    """Return the GTIDs of `server_uuid` up to the last transaction of the log, if that is one of them.

    A scan from the start of a file would delay a failover, so the last GTID event is searched from the end.
    Its header has its own end position, and the events after it must end with the file.
    """
    if (log_path := find_last_log_file(log_base, keyring_path)) is None:
        return EMPTY_GTID_SET
    with open_log(log_path, keyring_path) as log:
        log_size = log.seek(0, os.SEEK_END)
        start = log.seek(max(0, log_size - MAX_SEARCHED_SIZE))
        content, origin = log.read(), uuid.UUID(server_uuid).bytes
        index = len(content)
        while (index := content.rfind(origin, 0, index)) >= 0:
            event_index = index - _UUID_OFFSET
            if not 0 <= event_index <= len(content) - GTID_BODY.size:
                continue
            size, end = _SIZE_AND_END.unpack_from(content, event_index)
            offset = start + event_index
            if content[event_index + TYPE_OFFSET] == GTID and end == (offset + size) % 2**32:
                events = list(iterate_events(log, offset))
                is_last = not any(kind == GTID or kind in OTHER_GTID_TYPES for _, kind, _ in events[1:])
                if is_last and events and events[-1][0] + events[-1][2] == log_size:
                    number = GTID_BODY.unpack_from(content, event_index)[1]
                    return GtidSet.from_intervals([(server_uuid, 1, number)])
                break
    return EMPTY_GTID_SET
