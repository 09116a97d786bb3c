"""Applies the transactions that a replica has received."""

import asyncio
import time

from ackctl.sim import files
from ackctl.sim.options import Options
from ackctl.sim.records import RECORD_HEADER, Batch, FormatError, decode_batch
from ackctl.sim.storage import Storage
from ackctl.sim.switches import Faults

APPLY_CHUNK_SIZE = 64 * 1024
LONG_KEY_PREFIX = b"long:"
UNSYNCED_RATE_FACTOR = 1.5
BATCHED_RATE_FACTOR = 4.0
"""As measured on MySQL."""
MAX_BURST_DURATION = 0.05
"""Seconds of unused `apply_rate` that the applier keeps, which covers late timers."""


class Applier:
    """Applies batches as they arrive. Once behind it reads them from the log, so lag costs no memory."""

    def __init__(self, options: Options, storage: Storage, faults: Faults) -> None:
        self.is_behind = False
        self.last_commit_time: float | None = None
        self._options = options
        self._storage = storage
        self._faults = faults
        self._is_paced = bool(options.apply_rate or options.long_transaction_duration)
        self._busy_until = 0.0
        self._long_key: bytes | None = None
        self._task: asyncio.Task[None] | None = None

    @property
    def _is_suspended(self) -> bool:
        return self._faults.stall_applier or self._faults.hold_read_lock

    def sample_activity(self) -> dict[str, dict[str, object]]:
        """Return the entries of `EngineStatus.activities`."""
        if not self.is_behind:
            return {}
        position = self._storage.applied_position
        if self._faults.hold_read_lock:
            return {"apply": {"blocker": "waiting for global read lock, held by a backup"}}
        if self._long_key is None or self._faults.stall_applier:
            return {"apply": {"position": [position]}}
        detail = f"SET {self._long_key[:100].decode(errors='replace')}"
        return {"apply": {"position": [position, time.monotonic_ns()], "detail": detail}}

    def handle_batches(self, batches: list[Batch]) -> None:
        """Take the batches that were just appended to the log."""
        if not (self.is_behind or self._is_suspended or self._is_paced):
            self._apply_batches(batches, self._storage.log.end_position)
        elif not self.is_behind:
            self.is_behind, self.last_commit_time = True, batches[0].committed_at
            self.resume_applying()

    def _apply_batches(self, batches: list[Batch], end_position: int) -> None:
        for batch in batches:
            self._storage.table.apply_batch(batch)
            self.last_commit_time = batch.committed_at
        self._storage.applied_position = end_position

    def resume_applying(self) -> None:
        if self.is_behind and self._task is None:
            self._task = asyncio.create_task(self._apply_from_log())

    async def _apply_from_log(self) -> None:
        storage, chunk_size = self._storage, RECORD_HEADER.size if self._is_paced else APPLY_CHUNK_SIZE
        try:
            while self.is_behind and not self._is_suspended:
                records, position = storage.log.read_records(storage.applied_position, chunk_size)
                batches = [decode_batch(record[RECORD_HEADER.size :], 0.0) for record in records]
                for batch in batches if self._is_paced else ():
                    await self._wait_for_duration(batch)
                self._apply_batches(batches, position)
                self.is_behind = position < storage.log.end_position
                if self.is_behind:
                    await asyncio.sleep(0)
        except (OSError, FormatError) as error:
            files.abort_process(f"cannot read the log at position {storage.applied_position}: {error}")
        self._task = None

    async def _wait_for_duration(self, batch: Batch) -> None:
        options, now = self._options, time.monotonic()
        rate = options.apply_rate * (UNSYNCED_RATE_FACTOR if self._storage.skips_fsync else 1)
        rate *= BATCHED_RATE_FACTOR if self._storage.unlogged.is_batching else 1
        duration = batch.count / rate if rate else 0.0
        if options.long_transaction_duration:
            self._long_key = next((key for key in batch.keys if key.startswith(LONG_KEY_PREFIX)), None)
            duration += options.long_transaction_duration if self._long_key else 0.0
        self.last_commit_time = batch.committed_at
        self._busy_until = max(self._busy_until, now - MAX_BURST_DURATION) + duration
        if self._busy_until > now:
            await asyncio.sleep(self._busy_until - now)
        self._long_key = None
