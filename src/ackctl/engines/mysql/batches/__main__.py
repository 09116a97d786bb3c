"""The batch worker. It is a process of its own, because parsing takes most of a core."""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

import msgspec
import uvloop

from ackctl.engines.mysql.batches.builder import (
    BATCH_SIZE,
    MAX_TRANSACTION_SIZE,
    BatchBuilder,
)
from ackctl.engines.mysql.batches.commit import open_committer
from ackctl.engines.mysql.batches.messages import DISABLE_QUERY_LOGS, Order, Report
from ackctl.engines.mysql.batches.pipeline import BatchPipeline, BatchTimeoutError
from ackctl.engines.mysql.batches.prefetch import Prefetcher
from ackctl.engines.mysql.batches.stream import open_stream
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Session, open_connection
from ackctl.engines.mysql.formats.binlog_events import FORMAT_DESCRIPTION, TYPE_OFFSET, UnbatchableError
from ackctl.protocol.gtid import GtidSet

REPORT_INTERVAL = 0.1


def send_report(report: Report) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(report) + b"\n")


async def send_reports(pipeline: BatchPipeline) -> None:
    while True:
        send_report(pipeline.create_report())
        await asyncio.sleep(REPORT_INTERVAL)


async def run_order(order: Order, may_write: asyncio.Event) -> None:
    async def open_session() -> Session:
        connection = await open_connection(Path(order.runtime_directory), ADMIN_USER, order.admin_password)
        await (session := Session(connection)).execute(DISABLE_QUERY_LOGS)
        return session

    committer, catalog_session = await open_committer(open_session, order.server_uuid), await open_session()
    (row,) = await committer.coordinator.execute(
        "SELECT @@max_allowed_packet AS packet_size, @@global.gtid_executed AS gtid_executed"
    )
    # Base64 adds a third, and a batch ends with the transaction that exceeds BATCH_SIZE.
    if (max_size := min(MAX_TRANSACTION_SIZE, row["packet_size"] // 2 - BATCH_SIZE)) <= 0:
        raise UnbatchableError(f"max_allowed_packet={row['packet_size']} is too small for a batch")
    stream, events = await open_stream(order, GtidSet.parse(row["gtid_executed"])), list[bytes]()
    while all(event[TYPE_OFFSET] != FORMAT_DESCRIPTION for event in events):
        events += await stream.read_events()
    send_report(Report())
    await may_write.wait()
    await committer.create_table()
    # MySQL's applier has continued until now.
    executed_set = GtidSet.parse(await committer.coordinator.read_value("SELECT @@global.gtid_executed"))
    builder, prefetcher = BatchBuilder(executed_set, max_size), Prefetcher(catalog_session, open_session)
    pipeline = BatchPipeline(committer, catalog_session, stream, builder, prefetcher)
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(pipeline.receive_batches(events))
        task_group.create_task(pipeline.apply_batches())
        task_group.create_task(send_reports(pipeline))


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
            send_report(Report(end_cause=cause, has_timed_out=isinstance(error, BatchTimeoutError)))


if __name__ == "__main__":
    uvloop.run(run_worker())
