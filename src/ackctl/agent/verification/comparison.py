"""Compares the chunks of a checkpoint, on several pairs of snapshots at once."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from msgspec.structs import replace

from ackctl.agent.jobs.scheduler import WorkerJob
from ackctl.agent.verification.checkpoint import Checkpoint, Chunk
from ackctl.agent.verification.reference import UnreadableReferenceError
from ackctl.agent.verification.snapshot_pair import HashPair, SnapshotPair, SnapshotSource
from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import KeyRange, RowHasher, ScanRefusedError, Table, UnreadableRowsError
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.verification import Difference, DifferenceKind, VerificationState

SNAPSHOT_LIFETIME = 10.0
"""An older snapshot begins no further chunk, so it delays the purge of undo records by about this time."""
CHUNK_DURATION = 0.05
FIRST_CHUNK_SIZE = 1024**2
FIRST_CHUNK_ROW_COUNT = 1000
MAX_CHUNK_ROW_COUNT = 500_000
MIN_STRIPE_SIZE = 32 * 1024**2
"""The search for the ends of chunks is sequential within a stripe, and does most of the reads from disk."""
MAX_REST = 5.0
SHARE_POLL_INTERVAL = 0.25
RETRY_DELAY = 0.05
MAX_FAILURE_COUNT = 20
"""After so many failures in a row, the caller looks for a new connection or primary."""

_FINAL_STATES: dict[type[Exception], VerificationState] = {
    UnreadableRowsError: VerificationState.UNREADABLE,
    UnreadableReferenceError: VerificationState.REFERENCE_UNREADABLE,
    ScanRefusedError: VerificationState.REFUSED,
}


def _describe_range(table: Table, key_range: KeyRange) -> str:
    return f"the index {table.index}" if table.index else key_range.describe()


def _describe_chunk(chunk: Chunk) -> str:
    description = _describe_range(chunk.entry.table, chunk.key_range)
    return chunk.entry.table.full_name + (description and f" ({description})")


def _classify_difference(hashes: HashPair) -> DifferenceKind:
    if not hashes.own.definition:
        return DifferenceKind.MISSING_TABLE
    if not hashes.reference.definition:
        return DifferenceKind.EXTRA_TABLE
    is_same = hashes.own.definition == hashes.reference.definition
    return DifferenceKind.ROWS if is_same else DifferenceKind.DEFINITION


async def _narrow_range(pair: SnapshotPair, table: Table, key_range: KeyRange, hashes: HashPair) -> KeyRange:
    """Bisect to the first row that differs. A failure leaves a wider range, which is true too."""
    row_count = max(hashes.own.row_count, hashes.reference.row_count)
    with contextlib.suppress(EngineError):
        while row_count > 1 and (key := await pair.find_range_end(table, key_range, row_count // 2)):
            own, reference, _ = await pair.hash_range(table, KeyRange(key_range.lower, key))
            if own == reference:
                key_range, row_count = KeyRange(key, key_range.upper), row_count - own.row_count
            else:
                key_range = KeyRange(key_range.lower, key)
                row_count = min(row_count - 1, max(own.row_count, reference.row_count))
    return key_range


class Comparison:
    """Valid for one connection, one reference and one primary. `get_share` paces it, from 0 to 1."""

    def __init__(
        self,
        job: WorkerJob,
        checkpoint: Checkpoint,
        own: RowHasher,
        reference: RowHasher,
        *,
        reference_name: str,
        primary_uuid: str,
        get_share: Callable[[], float] = lambda: 1.0,
        includes_accounts: bool = False,
    ) -> None:
        self._account_tables = [
            entry
            for entry in own.list_account_tables()
            if entry.table.full_name in checkpoint.table_names
            or (includes_accounts and not checkpoint.table_names)
        ]
        self._job = job
        self._checkpoint = checkpoint
        self._own = own
        self._reference = reference
        self._reference_name = reference_name
        self._get_share = get_share
        self._snapshots = SnapshotSource(job, own, reference, primary_uuid)
        self._busy_chunks: set[Chunk] = set()
        self._failed_chunks: set[Chunk] = set()
        self._row_counts: dict[Table, int] = {}
        self._failure_count = 0
        self._has_free_chunk = asyncio.Event()
        self._gtid_set = EMPTY_GTID_SET

    async def run(self) -> None:
        """Return when the report has a final state. After an `EngineError` a new comparison can continue."""
        checkpoint = self._checkpoint
        while checkpoint.report.state is VerificationState.RUNNING:
            if checkpoint.chunks:
                await self._run_lanes()
            else:
                try:
                    entries = [*self._account_tables, *await self._own.list_tables()]
                    checkpoint.begin_pass(entries, await self._reference.list_tables())
                except tuple(_FINAL_STATES) as error:
                    checkpoint.finish(_FINAL_STATES[type(error)], f"the list of tables: {error}")
            self._update_progress()
        checkpoint.report = replace(checkpoint.report, gtid_set=self._gtid_set or checkpoint.report.gtid_set)

    def _update_progress(self) -> None:
        checkpoint = self._checkpoint
        self._job.progress.set_sizes(checkpoint.total_size - checkpoint.remaining_size, checkpoint.total_size)

    async def _run_lanes(self) -> None:
        """A lane has one pair of snapshots at a time."""
        lanes = [asyncio.create_task(self._run_lane(index)) for index in range(self._own.max_reader_count)]
        try:
            finished, _ = await asyncio.wait(lanes, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for lane in lanes:
                lane.cancel()
            await asyncio.gather(*lanes, return_exceptions=True)
        if self._checkpoint.chunks:
            finished.pop().result()

    def _get_duty_cycle(self, lane_index: int) -> float:
        """Only the first lane runs for a part of the time."""
        lane_count = self._get_share() * self._own.max_reader_count
        return float(lane_index < int(lane_count)) if lane_index else min(1.0, lane_count)

    def _take_chunk(self, lane_index: int) -> Chunk | None:
        if self._get_duty_cycle(lane_index) and (
            chunk := self._checkpoint.find_free_chunk(self._busy_chunks)
        ):
            self._busy_chunks.add(chunk)
            return chunk
        return None

    def _wake_lanes(self) -> None:
        self._has_free_chunk.set()
        self._has_free_chunk = asyncio.Event()

    async def _wait_for_chunk(self, lane_index: int) -> Chunk | None:
        """Return None after a short time without one."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SHARE_POLL_INTERVAL):
                while self._checkpoint.chunks:
                    if chunk := self._take_chunk(lane_index):
                        return chunk
                    await self._has_free_chunk.wait()
        return None

    async def _run_lane(self, lane_index: int) -> None:
        async with contextlib.AsyncExitStack() as stack:
            pair, opened_at = None, 0.0
            while self._checkpoint.chunks:
                chunk, start_time = await self._wait_for_chunk(lane_index), time.monotonic()
                if chunk is None or start_time - opened_at > SNAPSHOT_LIFETIME:
                    await stack.aclose()
                    pair = None
                if chunk is None:
                    continue
                try:
                    if pair is None:
                        pair = await stack.enter_async_context(self._snapshots.open_pair())
                        opened_at = start_time = time.monotonic()
                    await self._compare_chunk(pair, chunk)
                except tuple(_FINAL_STATES) as error:
                    if self._checkpoint.chunks:
                        self._checkpoint.finish(
                            _FINAL_STATES[type(error)], f"{_describe_chunk(chunk)}: {error}"
                        )
                except EngineError as error:
                    await stack.aclose()
                    pair = None
                    await self._handle_failure(chunk, error)
                finally:
                    self._busy_chunks.remove(chunk)
                    self._wake_lanes()
                if self._checkpoint.chunks and 0 < (duty_cycle := self._get_duty_cycle(lane_index)) < 1:
                    await asyncio.sleep(min(MAX_REST, (time.monotonic() - start_time) * (1 / duty_cycle - 1)))

    async def _handle_failure(self, chunk: Chunk, error: EngineError) -> None:
        """A shorter scan is less likely to be ended for a DDL statement."""
        self._failure_count += 1
        if self._failure_count >= MAX_FAILURE_COUNT:
            raise error
        self._job.progress.set_blocker(f"{chunk.entry.table.full_name}: {error}")
        self._failed_chunks.add(chunk)
        self._row_counts[chunk.entry.table] = max(1, self._get_row_count(chunk) // 2)
        await asyncio.sleep(RETRY_DELAY)

    def _get_row_count(self, chunk: Chunk) -> int:
        entry = chunk.entry
        fitting_count = FIRST_CHUNK_SIZE * max(1, entry.row_count) // max(1, entry.size)
        return self._row_counts.get(entry.table, max(1, min(FIRST_CHUNK_ROW_COUNT, fitting_count)))

    async def _split_into_stripes(self, pair: SnapshotPair, chunk: Chunk) -> None:
        if (stripe_count := min(self._own.max_reader_count, chunk.size // MIN_STRIPE_SIZE)) > 1:
            keys = await pair.guess_split_keys(chunk.entry.table, stripe_count)
            for index, key in reversed(list(enumerate(keys, 1))):
                self._checkpoint.split_chunk(chunk, key, chunk.entry.size * index // (len(keys) + 1))
            self._wake_lanes()

    async def _compare_chunk(self, pair: SnapshotPair, chunk: Chunk) -> None:
        checkpoint, entry, row_count = self._checkpoint, chunk.entry, self._get_row_count(chunk)
        if chunk.key_range == KeyRange():
            await self._split_into_stripes(pair, chunk)
        asks_reference = chunk in self._failed_chunks
        if key := await pair.find_range_end(
            entry.table, chunk.key_range, row_count, asks_reference=asks_reference
        ):
            checkpoint.split_chunk(chunk, key, entry.size * row_count // max(1, entry.row_count))
            self._wake_lanes()
        hashes = await pair.hash_range(entry.table, chunk.key_range)
        if key:
            factor = min(4.0, CHUNK_DURATION / max(hashes.duration, 1e-6))
            self._row_counts[entry.table] = max(1, min(MAX_CHUNK_ROW_COUNT, int(row_count * factor)))
        if hashes.own == hashes.reference:
            self._record_equality(pair, chunk, hashes)
        else:
            await self._confirm_difference(chunk)
        references = checkpoint.report.references | {self._reference_name}
        checkpoint.report = replace(checkpoint.report, references=references)
        self._failed_chunks.discard(chunk)
        self._failure_count = 0
        self._update_progress()

    def _record_equality(self, pair: SnapshotPair, chunk: Chunk, hashes: HashPair) -> None:
        self._gtid_set |= pair.gtid_set
        if not hashes.own.definition:
            self._checkpoint.remove_missing_chunk(chunk)
        elif not hashes.own.checksum and chunk.key_range != KeyRange():
            self._checkpoint.restart_table(chunk)
        else:
            self._checkpoint.remove_chunk(chunk)

    async def _confirm_difference(self, chunk: Chunk) -> None:
        """Since the first snapshots, one copy may have applied a DDL statement that the other has not."""
        table = chunk.entry.table
        async with self._snapshots.open_pair(locked_table=table) as pair:
            hashes = await pair.hash_range(table, chunk.key_range)
            if hashes.own == hashes.reference:
                self._record_equality(pair, chunk, hashes)
                return
            description = ""
            if (kind := _classify_difference(hashes)) is DifferenceKind.ROWS:
                key_range = chunk.key_range
                if not table.index:
                    key_range = await _narrow_range(pair, table, key_range, hashes)
                description = _describe_range(table, key_range)
        self._gtid_set |= pair.gtid_set
        difference = Difference(
            table=table.full_name, kind=kind, key_range=description, reference=self._reference_name
        )
        self._checkpoint.add_difference(chunk, difference)
