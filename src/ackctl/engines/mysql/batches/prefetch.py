"""Reads the index pages of a batch on many sessions, because a writing session would wait for each in turn.

These sessions are read-only and take no row lock, so they cannot change what a batch does.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable

from asyncmy.errors import MySQLError

from ackctl.engines.mysql.batches import rows
from ackctl.engines.mysql.batches.builder import Batch
from ackctl.engines.mysql.batches.keys import Index, read_indexes
from ackctl.engines.mysql.batches.statements import TableMap, create_event
from ackctl.engines.mysql.connection.sessions import Session, StatementError

SESSION_COUNT = 32
MIN_QUERY_KEY_COUNT, MAX_QUERY_KEY_COUNT = 32, 256
DECODED_EVENTS_PER_YIELD = 16
COLD_BATCH_SIZE = 128 * 1024
"""The prefetched pages of a few batches must stay cached, also in a small buffer pool."""
SAMPLE_INTERVAL = 0.2
MIN_READS_PER_EVENT = 0.02
"""With fewer page reads, decoding the rows takes longer than waiting for the disk."""

LOOKUP_SETTINGS = (
    "SET SESSION transaction_isolation = 'READ-UNCOMMITTED', transaction_read_only = ON, sql_mode = '', "
    "time_zone = '+00:00', eq_range_index_dive_limit = 1, max_execution_time = 1000, wait_timeout = 86400"
)
_READ_COUNT_QUERY = """
    SELECT variable_value FROM performance_schema.global_status
    WHERE variable_name = 'Innodb_buffer_pool_reads'
"""


class Prefetcher:
    """Valid while no table changes its definition."""

    def __init__(self, catalog_session: Session, open_session: Callable[[], Awaitable[Session]]) -> None:
        self.is_active = True
        """Until the first two samples, only the batch size follows it, because there are no sessions."""
        self._catalog_session = catalog_session
        self._open_session = open_session
        self._session_count = 0
        self._idle_sessions: asyncio.Queue[Session] = asyncio.Queue()
        self._tables: dict[bytes, tuple[rows.Layout, list[Index]]] = {}
        self._event_count = 0
        self._sampled_at = 0.0
        self._read_count: int | None = None

    async def start_prefetch(self, batch: Batch) -> Awaitable[object]:
        """The result completes when the pages of `batch` are cached."""
        self._event_count += len(batch.changes)
        queries: list[str] = []
        with contextlib.suppress(MySQLError, StatementError, LookupError, ValueError):
            if time.monotonic() - self._sampled_at >= SAMPLE_INTERVAL:
                await self._sample_reads()
            if self.is_active and self._session_count:
                queries = await self.create_queries(batch)
        return asyncio.gather(*map(self._run_query, queries))

    async def _sample_reads(self) -> None:
        """The count includes the reads of the prefetch, so it stays active for as long as it is needed."""
        self._sampled_at, previous_count = time.monotonic(), self._read_count
        self._read_count = int(await self._catalog_session.read_value(_READ_COUNT_QUERY))
        event_count, self._event_count = self._event_count, 0
        if previous_count is None:
            return
        self.is_active = self._read_count - previous_count > MIN_READS_PER_EVENT * event_count
        while self.is_active and self._session_count < SESSION_COUNT:
            session = await self._open_session()
            await session.execute(LOOKUP_SETTINGS)
            self._idle_sessions.put_nowait(session)
            self._session_count += 1

    async def _run_query(self, query: str) -> None:
        session = await self._idle_sessions.get()
        with contextlib.suppress(StatementError):
            await session.execute(query)
        self._idle_sessions.put_nowait(session)

    async def create_queries(self, batch: Batch) -> list[str]:
        keys: dict[Index, set[str]] = defaultdict(set)
        tables = {name: await self._get_table(table_map) for name, table_map in batch.table_maps.items()}
        for change_index, (row_format, data) in enumerate(batch.changes):
            layout, indexes = tables[row_format.table_map.name]
            for images in rows.iterate_rows(create_event(row_format.header, data), layout) if indexes else ():
                for index in indexes:
                    keys[index].update(index.iterate_keys(images))
            if not change_index % DECODED_EVENTS_PER_YIELD:
                await asyncio.sleep(0)
        key_count = sum(map(len, keys.values()))
        chunk_size = min(max(key_count // SESSION_COUNT, MIN_QUERY_KEY_COUNT), MAX_QUERY_KEY_COUNT)
        return [
            index.format_query(values[start : start + chunk_size])
            for index, values in zip(keys, map(list, keys.values()), strict=True)
            for start in range(0, len(values), chunk_size)
        ]

    async def _get_table(self, table_map: TableMap) -> tuple[rows.Layout, list[Index]]:
        if (name := table_map.name) not in self._tables:
            # A table that cannot be decoded is tried only once.
            self._tables[name] = (), []
            indexes = await read_indexes(self._catalog_session, *table_map.decode_name())
            self._tables[name] = rows.parse_layout(table_map.event, len(name)), indexes
        return self._tables[name]
