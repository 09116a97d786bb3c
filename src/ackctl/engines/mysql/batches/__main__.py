"""The batch worker. It is a process of its own, because parsing takes most of a core."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Awaitable
from pathlib import Path

import msgspec
import uvloop

from ackctl.engines.mysql.batches import gtid_table
from ackctl.engines.mysql.batches.builder import (
    BATCH_SIZE,
    MAX_TRANSACTION_SIZE,
    Batch,
    BatchBuilder,
    format_binlog_statement,
)
from ackctl.engines.mysql.batches.events import FORMAT_DESCRIPTION, TYPE_OFFSET, UnbatchableError
from ackctl.engines.mysql.batches.messages import LOCK_NAME, Order, Report
from ackctl.engines.mysql.batches.prefetch import COLD_BATCH_SIZE, Prefetcher
from ackctl.engines.mysql.batches.stream import EventStream, open_stream
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Session, open_connection
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

REPORT_INTERVAL = 0.1
BATCH_TIMEOUT = 3.0
"""Seconds. MySQL's applier takes over a slow or blocked batch, and the status then names the cause."""
MAX_QUEUED_BATCH_COUNT = 1

_SETUP_STATEMENTS = f"""
    SET SESSION sql_log_bin = OFF, rbr_exec_mode = STRICT, transaction_isolation = 'READ-COMMITTED',
        transaction_read_only = OFF, completion_type = NO_CHAIN, sql_select_limit = 1, max_execution_time = 0,
        foreign_key_checks = ON, unique_checks = ON, wait_timeout = 86400;
    SELECT GET_LOCK('{LOCK_NAME}', 0) AS is_locked, @@server_uuid AS server_uuid,
        @@max_allowed_packet AS packet_size, @@global.gtid_executed AS gtid_executed
"""


def send_report(report: Report) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(report) + b"\n")


class BatchApplier:
    def __init__(
        self, session: Session, stream: EventStream, builder: BatchBuilder, prefetcher: Prefetcher
    ) -> None:
        self._prefetcher = prefetcher
        self._session = session
        self._stream = stream
        self._builder = builder
        self._queue: asyncio.Queue[tuple[Batch, Awaitable[object]] | UnbatchableError] = asyncio.Queue(
            MAX_QUEUED_BATCH_COUNT
        )
        self._pending_count = 0
        """Batches that are queued or being applied."""
        self._commit_time: float | None = None

    async def receive_batches(self, events: list[bytes]) -> None:
        """A batch ends early only while the server has none, so the size follows the backlog."""
        try:
            while True:
                for event in events:
                    self._builder.add_event(event)
                if not self._pending_count:
                    self._builder.end_batch()
                await self._queue_batches()
                # A read does not yield while data is buffered.
                await asyncio.sleep(0)
                events = await self._stream.read_events()
        except UnbatchableError as error:
            self._builder.end_batch()
            await self._queue_batches()
            await self._queue.put(error)

    async def _queue_batches(self) -> None:
        while self._builder.batches:
            self._pending_count += 1
            batch = self._builder.batches.popleft()
            await self._queue.put((batch, await self._prefetcher.start_prefetch(batch)))
        self._builder.batch_size = COLD_BATCH_SIZE if self._prefetcher.is_active else BATCH_SIZE

    async def apply_batches(self) -> None:
        """After any error the end of the session rolls the batch back."""
        description, run_set = b"", EMPTY_GTID_SET
        while isinstance(item := await self._queue.get(), tuple):
            batch, prefetch = item
            if (batch_set := batch.get_gtid_set()) & run_set:
                raise UnbatchableError(f"the source sent {batch_set & run_set} twice")
            run_set |= batch_set
            queries = [*batch.format_queries(), f"{gtid_table.format_insert(run_set, batch_set)}; COMMIT"]
            queries[0] = f"BEGIN; {queries[0]}"
            if batch.description != description:
                description = batch.description
                queries[:0] = [format_binlog_statement(description), "SET gtid_next = AUTOMATIC"]
            async with asyncio.timeout(BATCH_TIMEOUT):
                await prefetch
                for query in queries:
                    await self._session.execute(query)
            self._commit_time = batch.commit_time
            self._pending_count -= 1
        raise item

    async def send_reports(self) -> None:
        while True:
            is_idle = self._builder.is_source_idle and not self._pending_count
            size = self._stream.received_size
            send_report(Report(received_size=size, commit_time=self._commit_time, is_idle=is_idle))
            await asyncio.sleep(REPORT_INTERVAL)


async def run_order(order: Order, may_write: asyncio.Event) -> None:
    async def open_session() -> Session:
        return Session(await open_connection(Path(order.runtime_directory), ADMIN_USER, order.admin_password))

    session = await open_session()
    prefetcher = Prefetcher(await open_session(), open_session)
    (row,) = await session.execute(_SETUP_STATEMENTS)
    if not row["is_locked"] or row["server_uuid"] != order.server_uuid:
        raise UnbatchableError(f"incarnation {order.server_uuid} has ended, or has another batch worker")
    # Base64 adds a third, and a batch ends with the transaction that exceeds BATCH_SIZE.
    if (max_size := min(MAX_TRANSACTION_SIZE, row["packet_size"] // 2 - BATCH_SIZE)) <= 0:
        raise UnbatchableError(f"max_allowed_packet={row['packet_size']} is too small for a batch")
    stream, events = await open_stream(order, GtidSet.parse(row["gtid_executed"])), list[bytes]()
    while all(event[TYPE_OFFSET] != FORMAT_DESCRIPTION for event in events):
        events += await stream.read_events()
    send_report(Report())
    await may_write.wait()
    # MySQL's applier has continued until now.
    executed_set = GtidSet.parse(await session.read_value("SELECT @@global.gtid_executed"))
    applier = BatchApplier(session, stream, BatchBuilder(executed_set, max_size), prefetcher)
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(applier.receive_batches(events))
        task_group.create_task(applier.apply_batches())
        task_group.create_task(applier.send_reports())


async def follow_input(reader: asyncio.StreamReader, may_write: asyncio.Event) -> None:
    while await reader.readline():
        may_write.set()
    raise EOFError("the agent has exited")


async def run_worker() -> None:
    reader, may_write = asyncio.StreamReader(), asyncio.Event()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    order = msgspec.json.decode(await reader.readline(), type=Order)
    try:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(follow_input(reader, may_write))
            task_group.create_task(run_order(order, may_write))
    except ExceptionGroup as group:
        error: BaseException = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        # The text of a MySQL error can hold user data, such as a duplicate key.
        cause = f"MySQL error {error.code}" if hasattr(error, "code") else str(error) or type(error).__name__
        with contextlib.suppress(BrokenPipeError):
            send_report(Report(end_cause=cause))


if __name__ == "__main__":
    uvloop.run(run_worker())
