"""The prefetch. It is a process of its own, because it holds tablespace keys and takes part of a core."""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from ackctl.engines.mysql.batches.messages import DISABLE_QUERY_LOGS
from ackctl.engines.mysql.batches.prefetch import LOOKUP_SETTINGS
from ackctl.engines.mysql.cloning.tablespace_keys import disable_core_dumps
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Session, StatementError, open_connection
from ackctl.engines.mysql.warm_up.lookups import iterate_queries
from ackctl.engines.mysql.warm_up.prefetch import Order

MAX_SESSION_COUNT = 16

_CATALOG_SETTINGS = f"SET SESSION sql_mode = '', max_execution_time = 0, sql_select_limit = {2**64 - 1}"
_LIST_PATH_QUERY = "SELECT @@innodb_data_home_dir AS directory, @@innodb_buffer_pool_filename AS name"


async def open_session(order: Order, settings: str) -> Session:
    session = Session(await open_connection(Path(order.runtime_directory), ADMIN_USER, order.admin_password))
    await session.execute(f"{DISABLE_QUERY_LOGS}; {settings}")
    return session


async def run_queries(order: Order, queue: asyncio.Queue[str | None]) -> None:
    with contextlib.closing(await open_session(order, LOOKUP_SETTINGS)) as session:
        while query := await queue.get():
            try:
                await session.execute(query)
            except StatementError:
                if not session.is_open:
                    raise


async def prefetch_pages(order: Order) -> None:
    """A session waits for the disk at least half of the time, so one for each core leaves CPU to others."""
    session_count = min(len(os.sched_getaffinity(0)), MAX_SESSION_COUNT)
    data_directory, queue = Path(order.data_directory), asyncio.Queue[str | None](session_count)
    with contextlib.closing(await open_session(order, _CATALOG_SETTINGS)) as session:
        (row,) = await session.execute(_LIST_PATH_QUERY)
        list_path = data_directory / (row["directory"] or "") / row["name"]
        page_list = np.loadtxt(list_path, np.uint32, delimiter=",", ndmin=2).reshape(-1, 2)
        async with asyncio.TaskGroup() as task_group:
            for _ in range(session_count):
                task_group.create_task(run_queries(order, queue))
            async for query in iterate_queries(session, page_list, data_directory, Path(order.keyring_path)):
                await queue.put(query)
            for _ in range(session_count):
                await queue.put(None)


async def run_worker() -> None:
    task = asyncio.create_task(prefetch_pages(msgspec.json.decode(sys.stdin.readline(), type=Order)))
    # The input becomes readable only when the agent exits.
    asyncio.get_running_loop().add_reader(sys.stdin, task.cancel)
    await task


if __name__ == "__main__":
    disable_core_dumps()
    uvloop.run(run_worker())
