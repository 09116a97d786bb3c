"""Ends a donor's clones when a statement waits for the file that they are sending.

A RENAME waits with InnoDB's dictionary locked, which blocks every statement that opens a table, also a query
of information_schema. The watchdog therefore has its own session. Only SHOW PROCESSLIST names this wait.
"""

import asyncio
import time

from ackctl.engines.mysql.connection.credentials import ADMIN_USER, CLONE_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session

WAIT_TIMEOUT = 1.0
"""With the interval of a periodic task, this is below the time after which a server is unresponsive."""
POLL_INTERVAL = 0.1
WAIT_STATE = "Waiting for clone to close files"

_CLONE_THREADS_QUERY = f"""
    SELECT processlist_id AS id, @@global.performance_schema_show_processlist AS hides_wait_state
    FROM performance_schema.threads WHERE processlist_user = '{CLONE_USER}'
"""


async def _list_waiting_threads(session: Session) -> set[int]:
    return {row["Id"] for row in await session.execute("SHOW PROCESSLIST") if row["State"] == WAIT_STATE}


class BlockedDdlWatchdog:
    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._session: Session | None = None

    async def abort_blocking_clones(self) -> list[str]:
        """Return a warning if it has ended a clone."""
        if self._session is None or not self._session.is_open:
            self._session = await self._connector.open_session(ADMIN_USER)
        session = self._session
        if not (clone_threads := await session.execute(_CLONE_THREADS_QUERY)):
            return []
        if clone_threads[0]["hides_wait_state"]:
            await session.execute("SET GLOBAL performance_schema_show_processlist = OFF")
        waiting_ids = await _list_waiting_threads(session)
        deadline = time.monotonic() + WAIT_TIMEOUT
        while waiting_ids and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL)
            waiting_ids &= await _list_waiting_threads(session)
        if not waiting_ids:
            return []
        await session.kill_threads([row["id"] for row in clone_threads])
        return [f"ended a clone from this instance, because DDL waited {WAIT_TIMEOUT:g} s for its open file"]
