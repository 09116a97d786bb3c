"""Reads the binary log's files, so the archive costs the server no session, lock or dump thread."""

import struct
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.archive.replay import replay_parts
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.engines.mysql.formats.logged_transactions import (
    create_preamble,
    decode_gtid_set,
    iterate_transactions,
)
from ackctl.engines.mysql.log.export import list_log_files
from ackctl.engines.transaction_log import (
    CHUNK_SIZE,
    LogChunk,
    LogCursor,
    MissingLogError,
    ReplayLimit,
    TransactionLog,
)
from ackctl.protocol.gtid import GtidSet

_MAGIC_SIZE = 4
_FORMAT_ERRORS = (ValueError, LookupError, struct.error)


def _read_event(file: BinaryIO, event_type: int) -> bytes:
    header = file.read(events.HEADER_SIZE)
    if len(header) == events.HEADER_SIZE and header[events.TYPE_OFFSET] == event_type:
        (size,) = events.SIZE_FIELD.unpack_from(header, events.SIZE_OFFSET)
        if len(event := header + file.read(max(0, size - events.HEADER_SIZE))) == size:
            return event
    raise MissingLogError(f"a log file lacks its event with {event_type=}")


def _read_description(file: BinaryIO) -> bytes:
    file.seek(_MAGIC_SIZE)
    return _read_event(file, events.FORMAT_DESCRIPTION)


class _Span(Struct):
    """Adjacent transactions with consecutive numbers."""

    start: int
    end: int
    origin: str
    first: int
    last: int
    max_number: int
    """The last number of the needed interval."""


def _find_needed_spans(data: bytes, needed_set: GtidSet) -> tuple[list[_Span], int, float]:
    """Also return the offset at which the search has ended, and the commit time of the last transaction."""
    intervals, remaining_count, spans = dict(needed_set.entries), len(needed_set), list[_Span]()
    span, position, last_time, size = _Span(0, 0, "", 0, 0, 0), 0, 0.0, len(data)
    for start, end, origin, number, time in iterate_transactions(data):
        if end > size and spans:
            break  # Only the first transaction of a chunk is split.
        position = end
        if number - 1 == span.last < span.max_number and start == span.end and origin == span.origin:
            span.end, span.last = end, number
        elif limit := next((last for first, last in intervals.get(origin, ()) if first <= number <= last), 0):
            spans.append(span := _Span(start, end, origin, number, number, limit))
        else:
            continue
        remaining_count, last_time = remaining_count - 1, time
        if not remaining_count:
            break
    return spans, position, last_time


class BinaryLog(TransactionLog):
    def __init__(self, context: InstanceContext, log_base: Path) -> None:
        self._context, self._log_base = context, log_base

    def list_paths(self) -> list[Path]:
        return list_log_files(self._log_base)

    def open_file(self, path: Path) -> BinaryIO:
        return open_log(path, self._context.keyring_path)

    def read_header(self, file: BinaryIO) -> GtidSet:
        _read_description(file)
        try:
            return decode_gtid_set(_read_event(file, events.PREVIOUS_GTIDS)[events.HEADER_SIZE :])
        except _FORMAT_ERRORS as error:
            raise MissingLogError(f"the header of a log file is damaged: {error}") from error

    def scan_file(self, file: BinaryIO, cursor: LogCursor, needed_set: GtidSet) -> LogChunk | None:
        name, offset, pending_size = cursor.file_name, cursor.offset, cursor.pending_size
        preamble = b"" if pending_size else create_preamble(_read_description(file))
        file.seek(offset)
        data = file.read(min(pending_size or CHUNK_SIZE, CHUNK_SIZE))
        if pending_size:
            return (
                LogChunk(LogCursor(name, offset + len(data), pending_size - len(data)), data)
                if data
                else None
            )
        try:
            spans, position, last_time = _find_needed_spans(data, needed_set)
        except _FORMAT_ERRORS as error:
            raise MissingLogError(f"{name} is damaged after {offset=}: {error}") from error
        if not spans:
            return LogChunk(LogCursor(name, offset + position)) if position else None
        pending_size = max(0, spans[-1].end - len(data))
        return LogChunk(
            LogCursor(name, offset + position - pending_size, pending_size),
            b"".join([preamble, *(memoryview(data)[span.start : span.end] for span in spans)]),
            GtidSet.from_intervals((span.origin, span.first, span.last) for span in spans),
            last_time,
        )

    async def replay_parts(self, parts: AsyncIterator[bytes], limit: ReplayLimit) -> None:
        await replay_parts(self._context, parts, limit)
