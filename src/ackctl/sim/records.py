"""Checksummed records, the unit of logs, snapshots and replication frames."""

import struct
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple
from zlib import crc32

import msgspec

FORMAT_VERSION = 1

RECORD_HEADER = struct.Struct("<IId")
"""Payload length, CRC-32 of the payload, and the monotonic time at which this instance obtained it."""
BATCH_HEADER = struct.Struct("<36sQId")
"""Origin UUID, first transaction number, transaction count, and wall time of the commit."""

encode_rows = msgspec.msgpack.Encoder().encode
_rows_decoder = msgspec.msgpack.Decoder(tuple[list[bytes], list[bytes]])


class FormatError(ValueError):
    """Stored or received bytes are malformed."""


class FileHeader(msgspec.Struct, frozen=True):
    """The first record of a log segment or snapshot."""

    format_version: int
    gtid_set: str
    """The transactions that precede a segment, or that a snapshot includes."""
    row_count: int = 0


class Transaction(NamedTuple):
    origin: str
    number: int
    key: bytes
    value: bytes
    received_at: float


class Batch(msgspec.Struct, frozen=True, gc=False):
    """One commit group: transactions with consecutive numbers, logged and replicated atomically."""

    origin: str
    first_number: int
    count: int
    committed_at: float
    received_at: float
    keys: list[bytes]
    values: list[bytes]

    def iterate_transactions(self) -> Iterator[Transaction]:
        for index, (key, value) in enumerate(zip(self.keys, self.values, strict=True)):
            yield Transaction(self.origin, self.first_number + index, key, value, self.received_at)


def take_rows(rows: Iterator[tuple[bytes, bytes]], max_size: int) -> tuple[list[bytes], list[bytes]]:
    """Consume `rows` up to the one that reaches `max_size` bytes, and return their keys and values."""
    keys, values, size = [], [], 0
    for key, value in rows:
        keys.append(key)
        values.append(value)
        size += len(key) + len(value)
        if size >= max_size:
            break
    return keys, values


def encode_record(payload: bytes, received_at: float = 0.0) -> bytes:
    return RECORD_HEADER.pack(len(payload), crc32(payload), received_at) + payload


def encode_batch(batch: Batch) -> bytes:
    header = BATCH_HEADER.pack(batch.origin.encode(), batch.first_number, batch.count, batch.committed_at)
    return encode_record(header + encode_rows((batch.keys, batch.values)), batch.received_at)


def decode_rows(payload: bytes) -> tuple[list[bytes], list[bytes]]:
    try:
        keys, values = _rows_decoder.decode(payload)
    except msgspec.DecodeError as error:
        raise FormatError(f"invalid rows: {error}") from error
    if len(keys) != len(values):
        raise FormatError(f"invalid rows: {len(keys)} keys and {len(values)} values")
    return keys, values


def decode_batch(payload: bytes, received_at: float) -> Batch:
    try:
        origin, first_number, count, committed_at = BATCH_HEADER.unpack_from(payload)
        origin = origin.decode("ascii")
    except (struct.error, UnicodeDecodeError) as error:
        raise FormatError(f"invalid batch header: {error}") from error
    keys, values = decode_rows(payload[BATCH_HEADER.size :])
    if first_number < 1 or count < 1 or count != len(keys):
        raise FormatError(f"invalid batch: first_number={first_number}, count={count}, {len(keys)} rows")
    return Batch(origin, first_number, count, committed_at, received_at, keys, values)


def is_intact(payload: bytes, length: int, checksum: int) -> bool:
    """Compare `payload` with its header. A header of zeros is padding, not an empty record."""
    return 0 < length == len(payload) and crc32(payload) == checksum


def split_records(buffer: bytes) -> Iterator[bytes]:
    """Yield the payloads in `buffer`, which must consist of whole records with valid checksums."""
    offset = 0
    while offset < len(buffer):
        start = offset + RECORD_HEADER.size
        if start > len(buffer):
            raise FormatError(f"truncated record header at offset {offset}")
        length, checksum, _ = RECORD_HEADER.unpack_from(buffer, offset)
        payload = buffer[start : start + length]
        if not is_intact(payload, length, checksum):
            raise FormatError(f"truncated or corrupt record at offset {offset}")
        yield payload
        offset = start + length


def read_records(file: BinaryIO) -> Iterator[tuple[bytes, float]]:
    """Yield (payload, received_at), and leave `file` at the end of the last valid record."""
    while header := file.read(RECORD_HEADER.size):
        payload = b""
        if len(header) == RECORD_HEADER.size:
            length, checksum, received_at = RECORD_HEADER.unpack(header)
            payload = file.read(length)
            if is_intact(payload, length, checksum):
                yield payload, received_at
                continue
        file.seek(-len(header) - len(payload), 1)
        return


def read_batches(file: BinaryIO) -> Iterator[Batch]:
    for payload, received_at in read_records(file):
        yield decode_batch(payload, received_at)


def encode_file_header(gtid_set: str, row_count: int = 0) -> bytes:
    return encode_record(msgspec.json.encode(FileHeader(FORMAT_VERSION, gtid_set, row_count)))


def read_file_header(file: BinaryIO) -> FileHeader:
    payload, _ = next(read_records(file), (b"", 0.0))
    try:
        header = msgspec.json.decode(payload, type=FileHeader)
    except msgspec.DecodeError as error:
        raise FormatError(f"{file.name}: invalid file header: {error}") from error
    if header.format_version != FORMAT_VERSION:
        raise FormatError(f"{file.name}: format_version={header.format_version}, expected {FORMAT_VERSION}")
    return header
