"""Finds the transactions in a binary log without reading their events: a GTID event has their length."""

import functools
import struct
import uuid
import zlib
from collections.abc import Iterator

from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.protocol.gtid import GtidSet

TAGGED_GTID = 42
_FILE_EVENT_TYPES = (events.STOP, events.ROTATE, events.FORMAT_DESCRIPTION, events.PREVIOUS_GTIDS)
_TYPE_AND_SIZE = struct.Struct("<4xB4xI6x")
_TIMES_OFFSET, _TIME_SIZE = 61, 7
_HAS_ORIGINAL_TIME = 1 << 55
_MAX_GTID_EVENT_SIZE = 1024
_UUID_FIELD, _NUMBER_FIELD, _TAG_FIELD, _TIME_FIELD, _ORIGINAL_TIME_FIELD, _LENGTH_FIELD = 1, 2, 3, 6, 7, 8
_SERVER_ID_OFFSET = 5
_ARTIFICIAL_FLAG = 0x20
_CREATION_TIME_OFFSET = events.HEADER_SIZE + 52

Transaction = tuple[int, int, str, int, float]
"""The start, the end, the origin, the number, and the commit time on the primary."""


@functools.lru_cache(1024)
def _format_uuid(data: bytes) -> str:
    return str(uuid.UUID(bytes=data))


def iterate_transactions(data: bytes, offset: int = 0) -> Iterator[Transaction]:
    """`offset` is outside a transaction. The last can end after `data`. Other events have no origin."""
    while offset + events.HEADER_SIZE <= len(data):
        event_type, size = _TYPE_AND_SIZE.unpack_from(data, offset)
        if event_type in _FILE_EVENT_TYPES and size >= events.HEADER_SIZE:
            origin, number, time, length = "", 0, 0, size
        elif event_type not in (events.GTID, TAGGED_GTID) or size > _MAX_GTID_EVENT_SIZE:
            raise ValueError(f"expected a GTID event, found {event_type=} and {size=}")
        elif offset + size > len(data):
            return
        elif event_type == events.GTID:
            uuid_bytes, number, time = events.GTID_BODY.unpack_from(data, offset)
            origin, position = _format_uuid(uuid_bytes), offset + _TIMES_OFFSET + _TIME_SIZE
            if time & _HAS_ORIGINAL_TIME:
                time = int.from_bytes(data[position : position + _TIME_SIZE], "little")
                position += _TIME_SIZE
            length = events.read_packed_integer(data, position)[0]
        else:
            origin, number, time, length = _parse_tagged_gtid(data, offset + events.HEADER_SIZE)
        if length < size:
            raise ValueError(f"{origin}:{number} has the invalid {length=}")
        yield offset, offset + length, origin, number, (time & events.COMMIT_TIME_MASK) / 1e6
        offset += length


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """The number of low bits that are set in the first byte is the number of further bytes."""
    extra_size = (data[offset] ^ (data[offset] + 1)).bit_length() - 1
    end = offset + 1 + extra_size
    return int.from_bytes(data[offset:end], "little") >> min(extra_size + 1, 8), end


def _parse_tagged_gtid(data: bytes, offset: int) -> tuple[str, int, int, int]:
    """The version, the size and the last mandatory field precede pairs of a field's ID and its value."""
    for _ in range(3):
        _, offset = _read_varint(data, offset)
    values, uuid_bytes, tag = dict[int, int](), bytearray(), ""
    while _LENGTH_FIELD not in values:
        field, offset = _read_varint(data, offset)
        for _ in range(16 if field == _UUID_FIELD else 1):
            values[field], offset = _read_varint(data, offset)
            if field == _UUID_FIELD:
                uuid_bytes.append(values[field])
        if field == _TAG_FIELD:
            tag, offset = data[offset : offset + values[field]].decode(), offset + values[field]
    # A signed integer has its sign in the lowest bit.
    return (
        _format_uuid(bytes(uuid_bytes)) + (tag and f":{tag}"),
        values[_NUMBER_FIELD] >> 1,
        values.get(_ORIGINAL_TIME_FIELD, values[_TIME_FIELD]),
        values[_LENGTH_FIELD],
    )


def decode_gtid_set(data: bytes) -> GtidSet:
    """The format with tags has its code in the first and the last byte of the count."""
    count, offset, has_tags = int.from_bytes(data[:8], "little"), 8, bool(data[7])
    intervals = []
    for _ in range(int.from_bytes(data[1:7], "little") if has_tags else count):
        origin, offset = _format_uuid(data[offset : offset + 16]), offset + 16
        if has_tags:
            tag_size, offset = _read_varint(data, offset)
            tag, offset = data[offset : offset + tag_size].decode(), offset + tag_size
            origin += tag and f":{tag}"
        start, offset = offset + 8, offset + 8 + 16 * struct.unpack_from("<Q", data, offset)[0]
        intervals += [
            (origin, first, end - 1) for first, end in struct.iter_unpack("<QQ", data[start:offset])
        ]
    return GtidSet.from_intervals(intervals)


def create_preamble(description: bytes) -> bytes:
    """Return the format `description` and a Rotate event, after which an applier takes any logical clock."""
    has_checksum = bool(description[-events.CHECKSUM_SIZE - 1])
    header = bytearray(description[: -events.CHECKSUM_SIZE])
    # A creation time would make the applier act as after a restart of its source, and a flag means "in use".
    header[_CREATION_TIME_OFFSET : _CREATION_TIME_OFFSET + 4] = bytes(4)
    header[events.HEADER_FLAGS_OFFSET : events.HEADER_SIZE] = bytes(2)
    body = struct.pack("<Q", 4) + b"archive.000001"
    size = events.HEADER_SIZE + len(body) + events.CHECKSUM_SIZE * has_checksum
    server_id = description[_SERVER_ID_OFFSET : events.SIZE_OFFSET]
    rotation = struct.pack("<IB4sIIH", 0, events.ROTATE, server_id, size, 0, _ARTIFICIAL_FLAG) + body
    return _add_checksum(bytes(header)) + (_add_checksum(rotation) if has_checksum else rotation)


def _add_checksum(event: bytes) -> bytes:
    return event + struct.pack("<I", zlib.crc32(event))
