"""Finds the transactions at the end of a crashed server's binary log that recovery can roll back.

Recovery reads only the last file, and only if it is marked as in use. It commits the prepared transactions
whose XID events it finds there, and rolls back the others. A rotation waits until none is prepared.
"""

import os
import struct
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from ackctl.engines.interface import EngineError, LogTail
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.tail import CutTail

READ_BUFFER_SIZE = 1024**2

_MAGIC = b"\xfebin"
_EVENT_HEADER = struct.Struct("<4xB4xI6x")
"""The type and the size."""
_FILE_FLAGS_OFFSET = 21
_IN_USE_FLAG = 1
_GTID_BODY = struct.Struct("<x16sQ")
_QUERY_BODY = struct.Struct("<8xB2xH")
"""The sizes of the database name and of the status variables, which precede the statement."""

_QUERY_EVENT_TYPE = 2
_GTID_EVENT_TYPE = 33
_ROW_TRANSACTION_EVENT_TYPES = frozenset({16, 19, 29, 30, 31, 32, 39})
"""XID, table map, rows query, and the four kinds of row events."""
_ROW_TRANSACTION_STATEMENTS = (b"BEGIN", b"SAVEPOINT ")
_OBSTACLES_BY_STATEMENT = {b"XA ": "an XA transaction", b"COMMIT": "a non-transactional or empty change"}
_OBSTACLES_BY_EVENT_TYPE = {40: "a compressed transaction", 42: "a tagged GTID"}


def find_log_tail(log_path: Path, order: CutTail) -> LogTail | None:
    """Raise `EngineError` unless the tail consists of row changes in transactional tables."""
    server_uuid, first_number = uuid.UUID(order.incarnation).bytes, order.last_retained_number + 1
    tail_offset, next_number = None, first_number
    with log_path.open("rb", buffering=READ_BUFFER_SIZE) as log:
        if log.read(len(_MAGIC)) != _MAGIC:
            raise EngineError(f"{log_path} is encrypted or damaged")
        for offset, event_type in _iterate_events(log):
            if event_type == _GTID_EVENT_TYPE:
                origin, number = _GTID_BODY.unpack(log.read(_GTID_BODY.size))
                if tail_offset is None and (origin != server_uuid or number < first_number):
                    continue
                if (origin, number) != (server_uuid, next_number):
                    raise EngineError(f"{log_path} lacks {order.incarnation}:{next_number} at {offset=}")
                tail_offset, next_number = tail_offset or offset, next_number + 1
            elif tail_offset and (obstacle := _find_obstacle(log, event_type)):
                raise EngineError(f"the tail of {log_path} has {obstacle} at {offset=}")
        if tail_offset is None:
            return None
        if not os.pread(log.fileno(), 1, _FILE_FLAGS_OFFSET)[0] & _IN_USE_FLAG:
            raise EngineError(f"{log_path} was closed or recovered, so its transactions are committed")
    gtid_set = GtidSet.from_intervals([(order.incarnation, first_number, next_number - 1)])
    return LogTail(gtid_set, str(log_path), tail_offset)


def _iterate_events(log: BinaryIO) -> Iterator[tuple[int, int]]:
    """Yield the offset and the type of each complete event, with `log` positioned at its body."""
    offset, log_size = len(_MAGIC), log.seek(0, os.SEEK_END)
    while offset + _EVENT_HEADER.size <= log_size:
        log.seek(offset)
        event_type, size = _EVENT_HEADER.unpack(log.read(_EVENT_HEADER.size))
        if not _EVENT_HEADER.size <= size <= log_size - offset:
            return
        yield offset, event_type
        offset += size


def _find_obstacle(log: BinaryIO, event_type: int) -> str | None:
    if event_type in _ROW_TRANSACTION_EVENT_TYPES:
        return None
    if event_type != _QUERY_EVENT_TYPE:
        return _OBSTACLES_BY_EVENT_TYPE.get(event_type, f"an event with {event_type=}")
    name_size, variables_size = _QUERY_BODY.unpack(log.read(_QUERY_BODY.size))
    log.seek(variables_size + name_size + 1, os.SEEK_CUR)
    statement = log.read(16)
    if statement.startswith(_ROW_TRANSACTION_STATEMENTS):
        return None
    obstacles = (text for prefix, text in _OBSTACLES_BY_STATEMENT.items() if statement.startswith(prefix))
    return next(obstacles, "DDL or another logged statement")
