"""The layouts of the binary log events that a batch can contain. Nothing here does I/O."""

import contextlib
import functools
import struct
from collections.abc import Iterator
from typing import NamedTuple

import zstandard

QUERY, STOP, ROTATE, FORMAT_DESCRIPTION, XID, TABLE_MAP = 2, 3, 4, 15, 16, 19
HEARTBEAT, ROWS_QUERY, GTID, PREVIOUS_GTIDS, TRANSACTION_PAYLOAD, HEARTBEAT_V2 = 27, 29, 33, 35, 40, 41
OTHER_GTID_TYPES = frozenset({34, 42})
"""Anonymous and tagged."""
WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS, PARTIAL_UPDATE_ROWS = 30, 31, 32, 39
IMAGE_COUNTS = {WRITE_ROWS: 1, UPDATE_ROWS: 2, DELETE_ROWS: 1, PARTIAL_UPDATE_ROWS: 2}
"""For each row, by the type of a row event."""

TYPE_OFFSET, SIZE_OFFSET, HEADER_FLAGS_OFFSET, HEADER_SIZE = 4, 9, 17, 19
FLAGS_OFFSET = HEADER_SIZE + 6
"""A table map and a row event have a table ID after the header, and then two bytes of flags."""
TABLE_BODY_OFFSET = FLAGS_OFFSET + 2
QUERY_BODY_OFFSET = HEADER_SIZE + 8
"""This skips the thread ID and the duration."""
CHECKSUM_SIZE = 4
SIZE_FIELD = struct.Struct("<I")
GTID_BODY = struct.Struct("<20x16sQ17xQ")
"""The UUID, the number, and the commit time in microseconds, which is in the low 55 bits."""
COMMIT_TIME_MASK = 2**55 - 1

STATEMENT_END_FLAG = 1
KNOWN_ROW_FLAGS = 0b1111
"""The end of a statement, no foreign key checks, relaxed unique checks, and complete rows."""

_QUERY_PREFIX = struct.Struct("<BHH")
"""The size of the database name, the error code, and the size of the status variables."""
_SQL_MODE, _AUTO_INCREMENT, _TIME_ZONE, _CATALOG, _LOCALE, _INVOKER, _DATABASES = 1, 3, 5, 6, 7, 11, 12
_CHARACTER_SETS = 4
_COLLATION_IDS_BY_ENCODING = {
    "cp1252": (5, 8, 15, 31, 47, 48, 49, 94),
    "big5": (1, 84),
    "shift_jis": (13, 88),
    "cp932": (95, 96),
    "gbk": (28, 87),
    "gb18030": (248, 249, 250),
}
"""latin1, and each character set in which a character's second byte can equal a backslash or a backtick."""
_VARIABLE_SIZES = {0: 4, 1: 8, 3: 4, 4: 6, 7: 2, 8: 2, 9: 8, 10: 4, 13: 3, 16: 1, 17: 8, 18: 2, 19: 1, 20: 1}
_UNLISTED_DATABASE_COUNT = 254
_PAYLOAD_COMPRESSION_FIELD, _PAYLOAD_UNCOMPRESSED_SIZE_FIELD = 2, 3
_ZSTD_COMPRESSION = 0


class UnbatchableError(Exception):
    """MySQL's own applier must take the next transaction."""


class Query(NamedTuple):
    statement: bytes
    assignments: str
    """Sets the session variables on which generated columns and auto-increment counters depend."""
    time_zone: bytes | None
    """None if the transaction had not used it. MySQL's applier then keeps the previous one."""


def split_query(body: bytes) -> tuple[bytes, bytes]:
    """Return the default database and the statement. `body` starts at `QUERY_BODY_OFFSET`."""
    name_size, _, variables_size = _QUERY_PREFIX.unpack_from(body)
    start = _QUERY_PREFIX.size + variables_size
    return body[start : start + name_size], body[start + name_size + 1 :]


def read_syntax_settings(body: bytes) -> tuple[int, str]:
    """Return the statement's sql_mode and Python encoding. `body` starts at `QUERY_BODY_OFFSET`."""
    end, variables = _QUERY_PREFIX.size + _QUERY_PREFIX.unpack_from(body)[2], {}
    # Both precede any variable that a later version adds.
    with contextlib.suppress(UnbatchableError):
        for code, value in _iterate_status_variables(body[_QUERY_PREFIX.size : end]):
            variables[code] = value
    collation_id = int.from_bytes(variables.get(_CHARACTER_SETS, b"")[:2], "little")
    encodings = (name for name, ids in _COLLATION_IDS_BY_ENCODING.items() if collation_id in ids)
    return int.from_bytes(variables.get(_SQL_MODE, b""), "little"), next(encodings, "utf-8")


@functools.lru_cache(256)
def parse_query(body: bytes) -> Query:
    """`body` starts at `QUERY_BODY_OFFSET`."""
    _, error_code, variables_size = _QUERY_PREFIX.unpack_from(body)
    end = _QUERY_PREFIX.size + variables_size
    variables = dict(_iterate_status_variables(body[_QUERY_PREFIX.size : end]))
    if error_code or _SQL_MODE not in variables:
        raise UnbatchableError(f"a statement event with {error_code=}, or without sql_mode")
    increment, offset = struct.unpack("<HH", variables.get(_AUTO_INCREMENT, b"\1\0\1\0"))
    assignments = (
        f"sql_mode = {int.from_bytes(variables[_SQL_MODE], 'little')}, "
        f"lc_time_names = {int.from_bytes(variables.get(_LOCALE, b''), 'little')}, "
        f"auto_increment_increment = {increment}, auto_increment_offset = {offset}"
    )
    time_zone = variables[_TIME_ZONE][1:] if _TIME_ZONE in variables else None
    return Query(split_query(body)[1], assignments, time_zone)


def _iterate_status_variables(data: bytes) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < len(data):
        code, start = data[offset], offset + 1
        if code in _VARIABLE_SIZES:
            offset = start + _VARIABLE_SIZES[code]
        elif code in (_TIME_ZONE, _CATALOG, _INVOKER):
            offset = start + 1 + data[start]
            offset += 1 + data[offset] if code == _INVOKER else 0
        elif code == _DATABASES:
            offset = start + 1
            for _ in range(data[start] % _UNLISTED_DATABASE_COUNT):
                offset = data.index(0, offset) + 1
        else:
            raise UnbatchableError(f"a status variable with {code=}")
        yield code, data[start:offset]


def read_packed_integer(data: bytes | bytearray, offset: int) -> tuple[int, int]:
    """Return the value and the offset after it."""
    if data[offset] < 251:
        return data[offset], offset + 1
    end = offset + 1 + {252: 2, 253: 3, 254: 8}[data[offset]]
    return int.from_bytes(data[offset + 1 : end], "little"), end


def iterate_compressed_events(event: bytes, max_size: int) -> Iterator[bytes]:
    """Yield the events of a transaction payload, which have no checksums."""
    fields, offset = {}, HEADER_SIZE
    while field := event[offset]:
        size, offset = read_packed_integer(event, offset + 1)
        fields[field] = read_packed_integer(event, offset)[0]
        offset += size
    if fields.get(_PAYLOAD_COMPRESSION_FIELD) != _ZSTD_COMPRESSION:
        raise UnbatchableError("a transaction payload without zstd compression")
    if (size := fields[_PAYLOAD_UNCOMPRESSED_SIZE_FIELD]) > max_size:
        raise UnbatchableError(f"a transaction of over {max_size} bytes")
    reader = zstandard.ZstdDecompressor().stream_reader(event[offset + 1 :], read_across_frames=True)
    if len(data := reader.read(size + 1)) != size:
        raise UnbatchableError(f"a transaction payload of {len(data)} bytes instead of {size}")
    offset = 0
    while offset < size:
        (event_size,) = SIZE_FIELD.unpack_from(data, offset + SIZE_OFFSET)
        if not HEADER_SIZE <= event_size <= size - offset:
            raise UnbatchableError(f"a compressed event with {event_size=}")
        yield data[offset : offset + event_size]
        offset += event_size
