"""A batch worker that exits instead of sending a query: `PREFIX COUNT` lets COUNT such queries complete."""

import asyncio
import os
import sys

import uvloop

from ackctl.engines.mysql.batches.__main__ import run_worker
from ackctl.engines.mysql.connection.sessions import Session


def install_crash(prefix, remaining_count):
    execute, lock = Session.execute, asyncio.Lock()

    async def execute_until_crash(session, query, *parameters):
        nonlocal remaining_count
        if not query.startswith(prefix):
            return await execute(session, query, *parameters)
        async with lock:
            if not remaining_count:
                os._exit(1)
            remaining_count -= 1
            return await execute(session, query, *parameters)

    Session.execute = execute_until_crash


if __name__ == "__main__":
    install_crash(sys.argv[1], int(sys.argv[2]))
    uvloop.run(run_worker())
