"""Reads the simulator's log for the log archive, and replays that. A record holds one commit group."""

import base64
import struct
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from ackctl.engines.transaction_log import (
    CHUNK_SIZE,
    LogChunk,
    LogCursor,
    MissingLogError,
    ReplayLimit,
    TransactionLog,
)
from ackctl.protocol.gtid import GtidSet

_RECORD_HEADER = struct.Struct("<II8x")
"""The length and the CRC-32 of the payload."""
_BATCH_HEADER = struct.Struct("<36sQId")
"""The origin, the first number, the number of transactions and the commit time."""
_UPLOAD_SIZE = 1024**2


def _read_record(file: BinaryIO) -> bytes | None:
    """Return None at the padding or the torn record with which a file can end."""
    if len(header := file.read(_RECORD_HEADER.size)) < _RECORD_HEADER.size:
        return None
    length, checksum = _RECORD_HEADER.unpack(header)
    payload = file.read(length)
    return header + payload if payload and zlib.crc32(payload) == checksum else None


class SimTransactionLog(TransactionLog):
    def __init__(self, data_directory: Path, call_method: Callable[..., Awaitable[Any]]) -> None:
        self._directory, self._call_method = data_directory / "log", call_method

    def list_paths(self) -> list[Path]:
        return sorted(self._directory.glob("*.log"))

    def open_file(self, path: Path) -> BinaryIO:
        return path.open("rb")

    def read_header(self, file: BinaryIO) -> GtidSet:
        if (record := _read_record(file)) is None:
            raise MissingLogError(f"the header of {file.name} is damaged")
        return GtidSet.parse(msgspec.json.decode(record[_RECORD_HEADER.size :])["gtid_set"])

    def scan_file(self, file: BinaryIO, cursor: LogCursor, needed_set: GtidSet) -> LogChunk | None:
        offset = file.seek(cursor.offset)
        records, intervals, remaining_count, last_time = [], [], len(needed_set), 0.0
        while remaining_count > 0 and offset < cursor.offset + CHUNK_SIZE and (record := _read_record(file)):
            origin, number, count, time = _BATCH_HEADER.unpack_from(record, _RECORD_HEADER.size)
            offset += len(record)
            if (origin.decode(), number) in needed_set:
                records.append(record)
                intervals.append((origin.decode(), number, number + count - 1))
                remaining_count, last_time = remaining_count - count, time
        if offset == cursor.offset:
            return None
        cursor = LogCursor(cursor.file_name, offset)
        return LogChunk(cursor, b"".join(records), GtidSet.from_intervals(intervals), last_time)

    async def replay_parts(self, parts: AsyncIterator[bytes], limit: ReplayLimit) -> None:
        async for part in parts:
            offset = transaction_count = 0
            while offset < len(part) and not limit.is_reached:
                origin, first, count, time = _BATCH_HEADER.unpack_from(part, offset + _RECORD_HEADER.size)
                for number in range(first, first + count):
                    transaction_count += limit.admit_transaction(origin.decode(), number, time)
                offset += _RECORD_HEADER.size + _RECORD_HEADER.unpack_from(part, offset)[0]
            for start in range(0, offset, _UPLOAD_SIZE):
                data = base64.b64encode(part[start : min(offset, start + _UPLOAD_SIZE)]).decode()
                await self._call_method("upload_records", data=data, offset=start)
            await self._call_method("replay_records", transaction_count=transaction_count)
            if limit.is_reached:
                return
