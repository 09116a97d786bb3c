"""The replicated tables in which a primary records its scheduled events for the next primary."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.locks import require_no_backup_lock
from ackctl.engines.mysql.connection.credentials import MARKER_USER
from ackctl.engines.mysql.connection.sessions import MISSING_TABLE_ERRORS, Connector, Session, StatementError

Rows = Sequence[tuple[object, ...]]


class Table(NamedTuple):
    name: str
    columns: str
    key_condition: str
    """True for every row. sql_safe_updates refuses a DELETE without one."""


STATUS_TABLE = Table(
    "ackctl.event_states",
    "schema_name VARCHAR(64), event_name VARCHAR(64), altered_at BIGINT NOT NULL, is_enabled BOOL NOT NULL, "
    "PRIMARY KEY (schema_name, event_name)",
    "schema_name > ''",
)
PROGRESS_TABLE = Table("ackctl.event_progress", "executed_at BIGINT PRIMARY KEY", "executed_at > 0")
RUN_TABLE = Table(
    "ackctl.event_unconfirmed_runs",
    "schema_name VARCHAR(64), event_name VARCHAR(64), altered_at BIGINT, due_at BIGINT, found_at BIGINT, "
    "PRIMARY KEY (schema_name, event_name, altered_at, due_at, found_at)",
    "schema_name > ''",
)
HANDOVER_TABLE = Table(
    "ackctl.event_handover",
    "incarnation VARCHAR(36) PRIMARY KEY, content LONGTEXT NOT NULL",
    "incarnation > ''",
)


async def read_table(session: Session, table: Table) -> list[tuple[Any, ...]] | None:
    """Return None without `table`, which only a cluster with events gets."""
    try:
        return [tuple(row.values()) for row in await session.execute(f"SELECT * FROM {table.name}")]
    except StatementError as error:
        if error.code not in MISSING_TABLE_ERRORS:
            raise
        return None


class TableRecorder:
    """Replaces the rows of tables in the background, because the commit waits for acks."""

    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._task: asyncio.Task[None] | None = None
        self.error: str | None = None
        """Why the last recording has failed."""

    @property
    def is_running(self) -> bool:
        return self._task is not None and not self._task.done()

    def cancel_recording(self) -> None:
        if self._task:
            self._task.cancel()

    async def wait_for_recording(self) -> None:
        if self._task:
            await asyncio.wait([self._task])

    async def start_recording(self, session: Session, rows_by_table: Mapping[Table, Rows]) -> None:
        """Do nothing while `is_running`."""
        if self.is_running:
            return
        self.error = None
        new_tables = [table for table in rows_by_table if await read_table(session, table) is None]
        if new_tables:
            await require_no_backup_lock(session)
            await session.execute(f"GRANT CREATE ON ackctl.* TO {MARKER_USER}@localhost")
        if rows_by_table:
            self._task = asyncio.create_task(self._replace_rows(rows_by_table, new_tables))

    async def _replace_rows(self, rows_by_table: Mapping[Table, Rows], new_tables: list[Table]) -> None:
        try:
            with contextlib.closing(await self._connector.open_session(MARKER_USER)) as session:
                for table in new_tables:
                    await session.execute(
                        f"CREATE TABLE IF NOT EXISTS {table.name} ({table.columns}) "
                        "ENGINE = InnoDB COLLATE = utf8mb4_bin"
                    )
                await session.execute("BEGIN")
                for table, rows in rows_by_table.items():
                    await session.execute(f"DELETE FROM {table.name} WHERE {table.key_condition}")
                    if rows:
                        placeholders = ", ".join(["%s"] * len(rows))
                        await session.execute(f"INSERT INTO {table.name} VALUES {placeholders}", *rows)
                await session.execute("COMMIT")
        except EngineError as error:
            self.error = str(error)
