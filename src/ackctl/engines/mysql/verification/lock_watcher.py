"""Ends the scans that delay a DDL statement or a flush, behind which every write to the table would queue."""

import asyncio
import contextlib

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session
from ackctl.engines.row_hasher import Table

WATCH_INTERVAL = 0.05
IDLE_POLL_COUNT = 20

_WAITS_QUERIES = """
    SELECT object_schema AS schema_name, object_name AS name FROM performance_schema.metadata_locks
    WHERE object_type = 'TABLE' AND lock_status = 'PENDING'
        AND lock_type IN ('EXCLUSIVE', 'SHARED_NO_READ_WRITE');
    SELECT 1 FROM performance_schema.threads WHERE processlist_state = 'Waiting for table flush' LIMIT 1
"""


class LockWatcher:
    """It also ends the statement of a session that was closed, which the server would finish."""

    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._tables: dict[Session, Table] = {}
        self._task: asyncio.Task[None] | None = None

    def add_session(self, session: Session, table: Table) -> None:
        """Call before `session` takes a metadata lock on `table`."""
        self._tables[session] = table
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._watch_sessions())

    def remove_session(self, session: Session) -> None:
        self._tables.pop(session, None)

    async def _watch_sessions(self) -> None:
        try:
            with contextlib.closing(await self._connector.open_session(ADMIN_USER)) as session:
                idle_count = 0
                while self._tables or idle_count < IDLE_POLL_COUNT:
                    await asyncio.sleep(WATCH_INTERVAL)
                    idle_count = 0 if self._tables else idle_count + 1
                    if self._tables:
                        await self._end_blocking_sessions(session)
        except EngineError:
            # No scan may run unwatched.
            for watched_session in self._tables:
                watched_session.close()

    async def _end_blocking_sessions(self, session: Session) -> None:
        lock_rows, flush_rows = await session.execute_batch(_WAITS_QUERIES)
        awaited_names = {(row["schema_name"], row["name"]) for row in lock_rows}
        for watched_session, table in list(self._tables.items()):
            if flush_rows or (table.schema, table.name) in awaited_names or not watched_session.is_open:
                await session.kill_threads([watched_session.thread_id])
                self.remove_session(watched_session)
