"""The committed rows, and their snapshots."""

import asyncio
import os
from itertools import islice
from pathlib import Path

from ackctl.protocol.gtid import GtidSet
from ackctl.sim import files
from ackctl.sim.gtid_tracker import GtidTracker
from ackctl.sim.records import (
    Batch,
    FormatError,
    decode_rows,
    encode_file_header,
    encode_record,
    encode_rows,
    read_file_header,
    read_records,
    take_rows,
)

SNAPSHOT_CHUNK_ROWS = 1024
"""Rows encoded between two turns of the event loop."""
SNAPSHOT_CHUNK_SIZE = 1024**2


class Table:
    def __init__(self, rows: dict[bytes, bytes], applied_set: GtidSet) -> None:
        self.rows = rows
        self.applied = GtidTracker(applied_set)
        self.batch_queues: dict[object, list[Batch]] = {}
        """Each applied batch is appended to these, for their owners."""
        self._recent_rows = rows
        """Receives the writes. While a snapshot reads `rows`, it is a separate dictionary."""

    @classmethod
    def load_snapshot(cls, path: Path) -> "Table":
        rows: dict[bytes, bytes] = {}
        with path.open("rb") as file:
            header = read_file_header(file)
            for payload, _ in read_records(file):
                rows.update(zip(*decode_rows(payload), strict=True))
        if len(rows) != header.row_count:
            raise FormatError(f"{path}: {len(rows)} valid rows, expected {header.row_count}")
        return cls(rows, GtidSet.parse(header.gtid_set))

    def get_value(self, key: bytes) -> bytes | None:
        value = self._recent_rows.get(key)
        return self.rows.get(key) if value is None else value

    def copy_rows(self) -> dict[bytes, bytes]:
        return self.rows.copy() if self._recent_rows is self.rows else self.rows | self._recent_rows

    def set_value(self, key: bytes, value: bytes) -> None:
        """Change a row without a transaction, as a fault does."""
        self._recent_rows[key] = value

    def apply_batch(self, batch: Batch) -> None:
        self._recent_rows.update(zip(batch.keys, batch.values, strict=True))
        self.applied.add_range(batch.origin, batch.first_number, batch.count)
        for queue in self.batch_queues.values():
            queue.append(batch)

    async def write_snapshot(self, path: Path) -> None:
        """Write the rows as of this call while commits continue. Calls must not overlap."""
        header = encode_file_header(str(self.applied.get_set()), len(self.rows))
        temporary_path = path.with_suffix(".tmp")
        self._recent_rows = {}
        try:
            with temporary_path.open("wb") as file:
                file.write(header)
                rows = iter(self.rows.items())
                synced_size = 0
                while (chunk := take_rows(islice(rows, SNAPSHOT_CHUNK_ROWS), SNAPSHOT_CHUNK_SIZE))[0]:
                    file.write(encode_record(encode_rows(chunk)))
                    if file.tell() - synced_size >= files.BULK_SYNC_INTERVAL:
                        synced_size = file.tell()
                        await asyncio.to_thread(os.fdatasync, file.fileno())
                    await asyncio.sleep(0)
                file.flush()
                await asyncio.to_thread(os.fdatasync, file.fileno())
            await asyncio.to_thread(files.rename_durably, temporary_path, path)
        finally:
            self.rows.update(self._recent_rows)
            self._recent_rows = self.rows
