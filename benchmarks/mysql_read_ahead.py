"""Reads the pages that MySQL's applier is about to need. It writes nothing, so an error costs only time.

The product does not use it, because it gained nothing (journal/decisions/serving-applier.md).
`python -m benchmarks.mysql_serving_apply --workload cold_production workers_64 read_ahead` runs it.
"""

import asyncio
import contextlib
import os
import struct
import sys
import uuid
from collections import deque
from collections.abc import AsyncGenerator, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import uvloop

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.batches.builder import MAX_TRANSACTION_SIZE, Batch, BatchBuilder
from ackctl.engines.mysql.batches.messages import DISABLE_QUERY_LOGS
from ackctl.engines.mysql.batches.prefetch import Prefetcher
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, derive_password
from ackctl.engines.mysql.connection.sessions import Session, open_connection
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.protocol.gtid import EMPTY_GTID_SET

POLL_INTERVAL = 0.01
BATCH_SIZE = 64 * 1024
POOL_BYTES_PER_BATCH = 32 * 1024**2
"""The pages of one batch take about a quarter of this, and must stay cached until the applier arrives."""
MIN_BATCH_COUNT, MAX_BATCH_COUNT = 4, 32
MAX_APPLIED_BATCH_COUNT = 32
"""After this many batches in a row that the applier has passed, the reader moves to its position."""

_FIRST_EVENT_OFFSET = 4
_EVENT_HEADER = struct.Struct("<4xB4xI6x")


class ReadAheadOrder(msgspec.Struct, frozen=True, kw_only=True):
    runtime_directory: str
    admin_password: str
    keyring_path: str


async def start_worker(context: InstanceContext) -> asyncio.subprocess.Process:
    order = ReadAheadOrder(
        runtime_directory=str(context.runtime_directory.absolute()),
        admin_password=derive_password(context, ADMIN_USER),
        keyring_path=str(context.keyring_path.absolute()),
    )
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", __name__, stdin=asyncio.subprocess.PIPE
    )
    assert process.stdin is not None
    process.stdin.write(msgspec.json.encode(order) + b"\n")
    return process


def read_events(log: BinaryIO) -> Iterator[bytes]:
    """Yield the complete events from the position of `log`, and leave it after the last. Skip large ones."""
    offset = log.tell()
    end = log.seek(0, os.SEEK_END)
    log.seek(offset)
    while offset + _EVENT_HEADER.size <= end:
        _, size = _EVENT_HEADER.unpack(header := log.read(_EVENT_HEADER.size))
        if not _EVENT_HEADER.size <= size <= end - offset:
            break
        offset += size
        if size <= MAX_TRANSACTION_SIZE:
            yield header + log.read(size - _EVENT_HEADER.size)
        else:
            log.seek(offset)
    log.seek(offset)


class BatchReader:
    """Unlike `BatchBuilder`, it continues after a transaction that no batch can hold."""

    def __init__(self) -> None:
        self._description: list[bytes] = []
        self._builder: BatchBuilder | None = None

    def add_event(self, event: bytes) -> Iterator[Batch]:
        if event[events.TYPE_OFFSET] == events.FORMAT_DESCRIPTION:
            self._description = [event]
            yield from self.end_batch()
            self._builder = None
        elif self._builder or event[events.TYPE_OFFSET] == events.GTID:
            try:
                if self._builder is None:
                    self._builder = BatchBuilder(EMPTY_GTID_SET)
                    self._builder.batch_size = BATCH_SIZE
                    self._builder.add_events(self._description)
                self._builder.add_events((event,))
            except events.UnbatchableError:
                yield from self.end_batch()
                self._builder = None
            if self._builder and self._builder.batches:
                yield self._builder.batches.popleft()

    def end_batch(self) -> Iterator[Batch]:
        if self._builder:
            self._builder.end_batch()
            while self._builder.batches:
                yield self._builder.batches.popleft()


async def iterate_batches(path: Path, offset: int, keyring_path: Path) -> AsyncGenerator[Batch, None]:
    """Follow the relay log from `offset` in the file `path`."""
    reader = BatchReader()
    while True:
        next_path = path.with_suffix(f".{int(path.suffix[1:]) + 1:06}")
        with open_log(path, keyring_path) as log:
            log.seek(_FIRST_EVENT_OFFSET)
            # The source's description follows the replica's own, and names the checksum of the rows.
            for event in read_events(log):
                if event[events.TYPE_OFFSET] in (events.GTID, *events.OTHER_GTID_TYPES):
                    break
                for batch in reader.add_event(event):
                    yield batch
            log.seek(offset)
            while True:
                is_complete = next_path.exists()
                for event in read_events(log):
                    for batch in reader.add_event(event):
                        yield batch
                for batch in reader.end_batch():
                    yield batch
                if is_complete:
                    break
                await asyncio.sleep(POLL_INTERVAL)
        path, offset = next_path, _FIRST_EVENT_OFFSET


async def is_applied(session: Session, batch: Batch) -> bool:
    origin, _, number = batch.intervals[-1]
    gtid = f"{uuid.UUID(bytes=origin)}:{number}"
    return bool(await session.read_value("SELECT GTID_SUBSET(%s, @@global.gtid_executed)", gtid))


async def prefetch_from_applier(session: Session, prefetcher: Prefetcher, keyring_path: Path) -> None:
    """Return when the applier is far ahead of this reader."""
    (channel,), (server,) = await session.execute_batch(
        "SHOW REPLICA STATUS; SELECT @@relay_log_basename AS base, @@innodb_buffer_pool_size AS pool_size"
    )
    max_count = min(max(server["pool_size"] // POOL_BYTES_PER_BATCH, MIN_BATCH_COUNT), MAX_BATCH_COUNT)
    path = Path(server["base"]).with_name(channel["Relay_Log_File"])
    pending: deque[tuple[Batch, asyncio.Future[object]]] = deque()
    applied_count = 0
    async with contextlib.aclosing(iterate_batches(path, channel["Relay_Log_Pos"], keyring_path)) as batches:
        async for batch in batches:
            while len(pending) >= max_count:
                await pending[0][1]
                if await is_applied(session, pending[0][0]):
                    pending.popleft()
                else:
                    await asyncio.sleep(POLL_INTERVAL)
            applied_count = applied_count + 1 if await is_applied(session, batch) else 0
            if applied_count > MAX_APPLIED_BATCH_COUNT:
                return
            if not applied_count:
                pending.append((batch, asyncio.ensure_future(await prefetcher.start_prefetch(batch))))


async def prefetch_forever(order: ReadAheadOrder) -> None:
    async def open_session() -> Session:
        connection = await open_connection(Path(order.runtime_directory), ADMIN_USER, order.admin_password)
        await (session := Session(connection)).execute(DISABLE_QUERY_LOGS)
        return session

    session = await open_session()
    prefetcher = Prefetcher(session, open_session)
    while True:
        # The applier deletes each file that it has finished.
        with contextlib.suppress(FileNotFoundError):
            await prefetch_from_applier(session, prefetcher, Path(order.keyring_path))
        await asyncio.sleep(POLL_INTERVAL)


async def run_worker() -> None:
    """The input ends when the benchmark exits."""
    reader = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    order = msgspec.json.decode(await reader.readline(), type=ReadAheadOrder)
    tasks = asyncio.create_task(reader.read()), asyncio.create_task(prefetch_forever(order))
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    # The text of an error can hold user data, so only its type is printed.
    if tasks[1].done():
        print(type(tasks[1].exception()).__name__, flush=True)
    os._exit(0)


if __name__ == "__main__":
    uvloop.run(run_worker())
