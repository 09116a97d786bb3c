"""Two snapshots of the same transactions, on a replica and on its reference."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable
from typing import NamedTuple, TypeVar

from ackctl.agent.jobs.scheduler import WorkerJob
from ackctl.agent.timing import Backoff
from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import Key, KeyRange, RangeHash, RowHasher, RowReader, Table
from ackctl.protocol.gtid import GtidSet

Result = TypeVar("Result")

MAX_PAUSE = 0.5
"""The longest time for which the replica's applier waits for the reference."""
PAUSE_RETRY_FACTOR = 10
"""After a failure, the applier runs this many times as long as it was paused."""
MAX_LAG = 60.0
REFERENCE_TIMEOUT = 60.0
REFERENCE_SLOWDOWN_FACTOR = 10
HEAD_START = 100.0
"""A clone has the damaged pages of its donor, so the replica reads each range first and spares the reference
a crash. InnoDB reads such a page 100 times before it crashes, which can take 15 s. After `HEAD_START` the
reference begins too, because its snapshot would expire."""


@contextlib.asynccontextmanager
async def _limit_duration(seconds: float, description: str) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(seconds):
            yield
    except TimeoutError:
        raise EngineError(f"{description} within {seconds:.3g}s") from None


@contextlib.asynccontextmanager
async def _run_in_background(operation: Awaitable[Result]) -> AsyncIterator[asyncio.Future[Result]]:
    task = asyncio.ensure_future(operation)
    try:
        yield task
    finally:
        task.cancel()
        task.add_done_callback(lambda task: task.cancelled() or task.exception())


class HashPair(NamedTuple):
    own: RangeHash
    reference: RangeHash
    duration: float
    """That of the replica's own scan."""


class SnapshotPair:
    def __init__(self, job: WorkerJob, own: RowReader, reference: RowReader, gtid_set: GtidSet) -> None:
        self._job = job
        self._own = own
        self._reference = reference
        self.gtid_set = gtid_set

    async def guess_split_keys(self, table: Table, part_count: int) -> list[Key]:
        return await self._own.guess_split_keys(table, part_count)

    async def find_range_end(
        self, table: Table, key_range: KeyRange, row_count: int, *, asks_reference: bool = False
    ) -> Key | None:
        """The reference is asked at the end of a table too, because the replica may lack most rows."""
        async with self._job.acquire_worker():
            key = await self._own.find_range_end(table, key_range, row_count)
        if key is None or asks_reference:
            key_range = KeyRange(key_range.lower, key or key_range.upper)
            async with _limit_duration(REFERENCE_TIMEOUT, "the reference has not divided a range"):
                key = await self._reference.find_range_end(table, key_range, row_count) or key
        return key

    async def hash_range(self, table: Table, key_range: KeyRange) -> HashPair:
        is_read = asyncio.Event()

        async def hash_reference_range() -> RangeHash:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEAD_START):
                    await is_read.wait()
            return await self._reference.hash_range(table, key_range)

        async with contextlib.AsyncExitStack() as stack:
            async with self._job.acquire_worker():
                reference_hash = await stack.enter_async_context(_run_in_background(hash_reference_range()))
                start_time = time.monotonic()
                own_hash = await self._own.hash_range(table, key_range)
                duration = time.monotonic() - start_time
            is_read.set()
            timeout = REFERENCE_TIMEOUT + REFERENCE_SLOWDOWN_FACTOR * duration
            async with _limit_duration(timeout, "the reference has not hashed a range"):
                return HashPair(own_hash, await reference_hash, duration)


class SnapshotSource:
    """Opens one pair at a time, so that the pauses of the applier do not add up."""

    def __init__(self, job: WorkerJob, own: RowHasher, reference: RowHasher, primary_uuid: str) -> None:
        self._job = job
        self._own = own
        self._reference = reference
        self._primary_uuid = primary_uuid
        self._lock = asyncio.Lock()
        self._backoff = Backoff(0.02, 1.0)

    @contextlib.asynccontextmanager
    async def open_pair(self, locked_table: Table | None = None) -> AsyncIterator[SnapshotPair]:
        with contextlib.ExitStack() as stack:
            async with self._lock:
                await asyncio.sleep(max(0.0, self._backoff.retry_at - time.monotonic()))
                self._backoff.schedule_retry(time.monotonic())
                reference = stack.enter_context(contextlib.closing(await self._reference.open_reader()))
                own = stack.enter_context(contextlib.closing(await self._own.open_reader()))
                await self._agree_on_position(own, reference, locked_table)
                self._backoff.reset()
            self._job.progress.set_blocker("it waits until both copies have applied the same transactions")
            async with (
                _limit_duration(MAX_LAG, "the two copies have not applied the same transactions"),
                _run_in_background(reference.open_snapshot()) as reference_opening,
            ):
                own_set, reference_set = await own.open_snapshot(), await reference_opening
            if own_set != reference_set:
                extra_set = (own_set - reference_set) | (reference_set - own_set)
                raise EngineError(f"only one of the two copies has applied {extra_set}")
            self._job.progress.set_blocker(None)
            yield SnapshotPair(self._job, own, reference, own_set)

    async def _agree_on_position(
        self, own: RowReader, reference: RowReader, locked_table: Table | None
    ) -> None:
        """The replica pauses first, because a primary cannot open a snapshot at a given position."""
        async with _limit_duration(MAX_LAG, "the applier has not paused"):
            number = await own.reserve_position(self._primary_uuid, 0, locked_table)
        paused_at = time.monotonic()
        try:
            async with _limit_duration(MAX_PAUSE, "the two copies have not found a common position"):
                while True:
                    number = await reference.reserve_position(self._primary_uuid, number, locked_table)
                    if await own.try_move_position(number):
                        return
        except EngineError:
            now = time.monotonic()
            self._backoff.retry_at = max(self._backoff.retry_at, now + PAUSE_RETRY_FACTOR * (now - paused_at))
            raise
