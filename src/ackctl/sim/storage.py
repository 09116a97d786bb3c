"""The durable state of an instance: recovery, snapshots and log purging."""

import asyncio
import logging
from pathlib import Path
from typing import NamedTuple, Protocol

from ackctl.sim import files
from ackctl.sim.evidence import EvidenceWriter
from ackctl.sim.gtid_tracker import GtidTracker
from ackctl.sim.log import Log, LogReader, Segment, find_first_segment, list_segments
from ackctl.sim.options import Options
from ackctl.sim.records import Batch, FormatError
from ackctl.sim.table import Table
from ackctl.sim.unlogged import UnloggedTransactions

SNAPSHOT_INTERVAL = 32 * 1024**2
"""Log bytes between snapshots of a small table, which bounds the duration of recovery."""
LAZY_SYNC_DELAY = 1.0
MAINTENANCE_INTERVAL = 1024**2
"""Log bytes between two checks for a due snapshot or purge."""

logger = logging.getLogger(__name__)


class LogCursor(Protocol):
    position: int


class Recovery(NamedTuple):
    table: Table
    segments: list[Segment]
    replay_position: int
    end_position: int


def recover_data(data_directory: Path) -> Recovery:
    """Apply the log to the snapshot, unacknowledged commits included. Change no file."""
    table = Table.load_snapshot(data_directory / files.SNAPSHOT_FILE)
    segments = list_segments(data_directory)
    if not segments:
        return Recovery(table, segments, 0, 0)
    index = find_first_segment(segments, table.applied.get_set())
    if index is None:
        missing_set = segments[0].previous_set - table.applied.get_set()
        raise FormatError(f"{data_directory}: neither the snapshot nor the log holds {missing_set}")
    reader = LogReader(segments[index:])
    logged = GtidTracker(segments[index].previous_set)
    for batch in reader:
        logged.add_range(batch.origin, batch.first_number, batch.count)
        if not table.applied.contains_gtid(batch.origin, batch.first_number):
            table.apply_batch(batch)
    if missing_set := table.applied.get_set() - logged.get_set():
        raise FormatError(f"{segments[-1].path}: the log ends before the snapshot; it lacks {missing_set}")
    return Recovery(table, segments, segments[index].start_position, reader.end_position)


class Storage:
    def __init__(self, options: Options, incarnation: str) -> None:
        self.directory = Path(options.data_directory)
        files.install_complete_clone(self.directory)
        self.table, segments, self._snapshot_position, end_position = recover_data(self.directory)
        held_set = self.table.applied.get_set()
        self.log = Log(self.directory, segments, end_position, held_set, options.log_retention)
        self.evidence = EvidenceWriter(options, incarnation, held_set)
        self.unlogged = UnloggedTransactions(self.directory, self.table.applied)
        self.applied_position = self.log.end_position
        self.retains_logs = True
        self.skips_fsync = False
        """Received transactions are synced lazily, also if they are reported as applied."""
        self.cursors: set[LogCursor] = set()
        """Purging keeps the log from each of these positions."""
        self.bulk_size = (self.directory / files.BULK_FILE).stat().st_size
        self.snapshot_size = (self.directory / files.SNAPSHOT_FILE).stat().st_size
        self._snapshot_interval = min(SNAPSHOT_INTERVAL, options.log_retention)
        self._maintenance_interval = min(MAINTENANCE_INTERVAL, options.log_retention // 4)
        self._maintenance_position = 0
        self._maintenance_task: asyncio.Task[None] | None = None
        self._snapshot_lock = asyncio.Lock()
        self._sync_timer: asyncio.TimerHandle | None = None

    def append_records(self, records: bytes, batches: list[Batch], *, is_synced: bool) -> None:
        """Log the encoded `batches`. After an `OSError` nothing is logged."""
        self.log.append_records(records, batches)
        self.evidence.write_records(records)
        if is_synced:
            self.log.sync_records()
        elif self._sync_timer is None:
            self._sync_timer = asyncio.get_running_loop().call_later(LAZY_SYNC_DELAY, self._sync_lazily)
        if self.log.end_position >= self._maintenance_position:
            self.start_maintenance()

    def sync_pending_records(self) -> None:
        if self._sync_timer is not None:
            self._sync_timer.cancel()
            self._sync_lazily()

    def _sync_lazily(self) -> None:
        self._sync_timer = None
        self.log.sync_records()

    def write_snapshot(self) -> asyncio.Future[None]:
        """Store the applied rows. Cancellation does not interrupt it, because its threads would go on."""
        return asyncio.shield(self._write_snapshot())

    async def _write_snapshot(self) -> None:
        async with self._snapshot_lock:
            # A snapshot that is ahead of the durable log would leave a gap in the log after a power loss.
            self.log.sync_records()
            position, path = self.applied_position, self.directory / files.SNAPSHOT_FILE
            await self.table.write_snapshot(path)
            self._snapshot_position, self.snapshot_size = position, path.stat().st_size

    async def purge_log(self, position: int) -> None:
        """Unlink the segments before `position` that neither recovery nor a connected replica needs."""
        if self._snapshot_position < position <= self.applied_position:
            await self.write_snapshot()
        segments = self.log.segments
        while len(segments) > 1 and segments[1].start_position <= min(position, self._get_needed_position()):
            segments.pop(0).path.unlink()

    def start_maintenance(self) -> None:
        self._maintenance_position = self.log.end_position + self._maintenance_interval
        if self._maintenance_task is None:
            self._maintenance_task = asyncio.create_task(self._run_maintenance())

    async def _run_maintenance(self) -> None:
        try:
            # The interval grows with the table, which keeps the snapshot cost per write constant.
            if self.applied_position - self._snapshot_position >= max(
                self._snapshot_interval, 2 * self.snapshot_size
            ):
                await self.write_snapshot()
            while not self.retains_logs and (path := self.log.detach_segment(self._get_needed_position())):
                await asyncio.to_thread(path.unlink)
        except OSError as error:
            logger.error("cannot write a snapshot or purge the log: %s", error)
        finally:
            self._maintenance_task = None

    def _get_needed_position(self) -> int:
        return min([self._snapshot_position, *(cursor.position for cursor in self.cursors)])
