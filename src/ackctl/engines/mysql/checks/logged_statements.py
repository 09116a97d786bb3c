"""Reads from a binary log the statements that create, alter or rename a table."""

import os
import re
import struct
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.server_uuids import is_guarded_uuid
from ackctl.engines.mysql.formats.sql_tokens import split_tokens
from ackctl.engines.mysql.log.log_tail import iterate_events

_CHUNK_SIZE, _CHUNK_OVERLAP = 1024**2, 64 * 1024
_ALTER_PATTERN = re.compile(rb"(?:alter|rename|create)\s*(?:[-#/*]|table)")
_GTID_HEADER_PATTERN = re.compile(rb"(?s)[\x21\x2a](?=.{4}.\0\0\0.{4})")
"""The type of a plain or tagged GTID event. The server ID, a size below 256 and the end position follow."""
_SIZE_AND_END = struct.Struct("<II")


class LoggedStatement(NamedTuple):
    tokens: list[str]
    default_schema: str
    has_guarded_origin: bool
    """The server that ran it for a client was started with a guard."""


def _iterate_chunks(log: BinaryIO, start: int) -> Iterator[tuple[int, bytes]]:
    """Begin before `start`, which can be within a transaction that the server was still writing."""
    for offset in range(max(start - _CHUNK_OVERLAP, 0), log.seek(0, os.SEEK_END), _CHUNK_SIZE):
        log.seek(offset)
        yield offset, log.read(_CHUNK_SIZE + _CHUNK_OVERLAP)


def may_have_alteration(log: BinaryIO, start: int) -> bool:
    """This search spares most scans the much slower iteration over events."""
    return any(_ALTER_PATTERN.search(chunk.lower()) for _, chunk in _iterate_chunks(log, start))


def find_transaction_start(log: BinaryIO, start: int) -> int | None:
    """Return the offset of a GTID event near `start`, without reading the file from its beginning."""
    for chunk_offset, chunk in _iterate_chunks(log, start):
        for match in _GTID_HEADER_PATTERN.finditer(chunk, events.TYPE_OFFSET):
            index = match.start() - events.TYPE_OFFSET
            size, end = _SIZE_AND_END.unpack_from(chunk, index + events.SIZE_OFFSET)
            if (chunk_offset + index + size) % 2**32 == end:
                return chunk_offset + index
    return None


def iterate_statements(log: BinaryIO, start: int, *, has_checksums: bool) -> Iterator[LoggedStatement]:
    """Yield each statement that ends after `start`."""
    if (first_offset := find_transaction_start(log, start)) is None:
        return
    has_guarded_origin = False
    for offset, event_type, size in iterate_events(log, first_offset):
        if event_type == events.GTID:
            log.seek(offset)
            has_guarded_origin = is_guarded_uuid(events.GTID_BODY.unpack(log.read(events.GTID_BODY.size))[0])
        elif event_type in events.OTHER_GTID_TYPES:
            has_guarded_origin = False
        elif event_type == events.QUERY and start < offset + size:
            log.seek(offset)
            body = log.read(size - events.CHECKSUM_SIZE * has_checksums)[events.QUERY_BODY_OFFSET :]
            schema, text = events.split_query(body)
            if text != b"BEGIN":
                sql_mode, encoding = events.read_syntax_settings(body)
                tokens = split_tokens(text.decode(encoding, "replace"), sql_mode)
                yield LoggedStatement(tokens, schema.decode(errors="replace"), has_guarded_origin)
