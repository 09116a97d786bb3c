"""Prepares each batch while the server applies the previous one."""

import asyncio
import time
from collections.abc import Awaitable
from typing import NamedTuple

from ackctl.engines.mysql.batches import gtid_table
from ackctl.engines.mysql.batches.builder import BATCH_SIZE, Batch, BatchBuilder
from ackctl.engines.mysql.batches.commit import Committer, Transaction
from ackctl.engines.mysql.batches.messages import Report
from ackctl.engines.mysql.batches.partition import is_table_independent, partition_changes
from ackctl.engines.mysql.batches.prefetch import COLD_BATCH_SIZE, Prefetcher
from ackctl.engines.mysql.batches.statements import format_queries
from ackctl.engines.mysql.batches.stream import EventStream
from ackctl.engines.mysql.batches.table_shapes import check_table_shape
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.formats.binlog_events import UnbatchableError
from ackctl.protocol.gtid import EMPTY_GTID_SET

BATCH_TIMEOUT = 3.0
"""Seconds. MySQL's applier takes over a slow or blocked batch, and the status then names the cause."""
MIN_BATCH_INTERVAL = 0.05
"""Seconds between batches that end early. Without a backlog, each transaction would be a batch of its own."""
EVENTS_PER_YIELD = 128
"""The server waits for a reply or for the rest of a query while this many are parsed."""


class BatchTimeoutError(Exception):
    """A batch has exceeded `BATCH_TIMEOUT`."""


class _PreparedBatch(NamedTuple):
    transaction: Transaction
    prefetch: Awaitable[object]
    commit_time: float


class BatchPipeline:
    def __init__(
        self,
        committer: Committer,
        catalog_session: Session,
        stream: EventStream,
        builder: BatchBuilder,
        prefetcher: Prefetcher,
    ) -> None:
        self._committer = committer
        self._catalog_session = catalog_session
        self._stream = stream
        self._builder = builder
        self._prefetcher = prefetcher
        self._queue: asyncio.Queue[_PreparedBatch | UnbatchableError] = asyncio.Queue(1)
        self._pending_count = 0
        """Batches that are queued or being applied."""
        self._independence: dict[bytes, bool] = {}
        """By table name. DDL ends a run."""
        self._run_set = EMPTY_GTID_SET
        self._commit_time: float | None = None

    def create_report(self) -> Report:
        is_idle = self._builder.is_source_idle and not self._pending_count
        return Report(
            received_size=self._stream.received_size, commit_time=self._commit_time, is_idle=is_idle
        )

    async def receive_batches(self, events: list[bytes]) -> None:
        """A batch ends early only while the server has none, so the size follows the backlog."""
        builder, next_end_at = self._builder, 0.0
        try:
            while True:
                builder.batch_size = COLD_BATCH_SIZE if self._prefetcher.is_active else BATCH_SIZE
                await self._add_events(events)
                if not self._pending_count and (builder.is_source_idle or time.monotonic() >= next_end_at):
                    builder.end_batch()
                    next_end_at = time.monotonic() + MIN_BATCH_INTERVAL
                await self._queue_batches()
                events = await self._stream.read_events()
        except UnbatchableError as error:
            await self._queue.put(error)

    async def _add_events(self, events: list[bytes]) -> None:
        try:
            for start in range(0, len(events), EVENTS_PER_YIELD):
                self._builder.add_events(events[start : start + EVENTS_PER_YIELD])
                await asyncio.sleep(0)
        except UnbatchableError:
            self._builder.end_batch()
            await self._queue_batches()
            raise

    async def _queue_batches(self) -> None:
        while self._builder.batches:
            self._pending_count += 1
            batch = self._builder.batches.popleft()
            transaction = await self._create_transaction(batch)
            prefetch = await self._prefetcher.start_prefetch(batch)
            await self._queue.put(_PreparedBatch(transaction, prefetch, batch.commit_time))

    async def _create_transaction(self, batch: Batch) -> Transaction:
        if repeated_set := (batch_set := batch.get_gtid_set()) & self._run_set:
            raise ValueError(f"the source sent {repeated_set} twice")
        self._run_set |= batch_set
        for name, table_map in batch.table_maps.items():
            if name not in self._independence:
                await check_table_shape(self._catalog_session, table_map.decode_name())
                self._independence[name] = await is_table_independent(self._catalog_session, table_map)
        queries, *branch_queries = map(format_queries, partition_changes(batch.changes, self._independence))
        queries.append(gtid_table.format_insert(self._run_set, batch_set))
        return Transaction(batch.description, queries, branch_queries)

    async def apply_batches(self) -> None:
        while isinstance(batch := await self._queue.get(), _PreparedBatch):
            try:
                async with asyncio.timeout(BATCH_TIMEOUT):
                    await batch.prefetch
                    await self._committer.commit_transaction(batch.transaction)
            except TimeoutError:
                raise BatchTimeoutError(f"a batch of over {BATCH_TIMEOUT:g} s") from None
            self._commit_time = batch.commit_time
            self._pending_count -= 1
        raise batch
