"""Commits a batch atomically on several sessions: a coordinator, and one for each branch.

1. Each session applies its changes. The coordinator also inserts the GTIDs, and the queries of each branch.
2. When all have succeeded, the coordinator commits. A failure before that rolls everything back.
3. Each branch deletes its stored queries and commits. After a failure, `complete_branches` repeats those
   that are still stored. Branches are independent of each other, and the next batch waits for all of them.

XA cannot do this: a start of MySQL rolls back a prepared transaction that is not in the binary log.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from asyncmy.constants import ER

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.batches import commit_fence
from ackctl.engines.mysql.batches.messages import DISABLE_QUERY_LOGS, LOCK_NAME
from ackctl.engines.mysql.batches.partition import BRANCH_COUNT
from ackctl.engines.mysql.batches.statements import format_binlog_statement
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session, StatementError
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.engines.mysql.server.events import stop_scheduler

LOCK_NAMES = (LOCK_NAME, *(f"{LOCK_NAME}_{index}" for index in range(BRANCH_COUNT)))
"""The user locks of the coordinator and of each branch's session."""
BRANCH_TABLE = "ackctl_batch_branches"
"""In the database `mysql`, for the duration of a run."""

_SETUP_STATEMENTS = """
    SET SESSION sql_log_bin = OFF, rbr_exec_mode = STRICT, transaction_isolation = 'READ-COMMITTED',
        transaction_read_only = OFF, completion_type = NO_CHAIN, sql_select_limit = 1, max_execution_time = 0,
        foreign_key_checks = ON, unique_checks = ON, wait_timeout = 86400, character_set_client = binary;
    SELECT GET_LOCK(%s, 0) AND @@server_uuid = %s
"""
"""All queries are ASCII. With a binary character set the server neither decodes nor converts their text."""
_QUERY_SEPARATOR = "\n"


class Transaction(NamedTuple):
    description: bytes
    """The format description event."""
    coordinator_queries: list[str]
    """The last one inserts the GTIDs."""
    branch_queries: list[list[str]]


def _format_commit(branch_id: int) -> str:
    return f"DELETE FROM mysql.{BRANCH_TABLE} WHERE id = {branch_id}; COMMIT"


def _begin_queries(queries: list[str]) -> list[str]:
    return [f"BEGIN; {queries[0]}", *queries[1:]]


async def _execute_queries(session: Session, queries: list[str]) -> None:
    for query in queries:
        await session.execute(query)


async def _execute_concurrently(scripts: list[tuple[Session, list[str]]]) -> None:
    async with asyncio.TaskGroup() as task_group:
        for session, queries in scripts:
            task_group.create_task(_execute_queries(session, queries))


async def _set_up_session(session: Session, lock_name: str, server_uuid: str) -> None:
    if not await session.read_value(_SETUP_STATEMENTS, lock_name, server_uuid):
        raise EngineError(f"incarnation {server_uuid} has ended, or has another batch worker")


class Committer:
    """After any error the worker must exit, which rolls back its open transactions."""

    def __init__(self, sessions: list[Session]) -> None:
        self.coordinator, *self._branch_sessions = self._sessions = sessions
        self._description_queries: list[str] = []
        self._branch_ids = itertools.count()

    async def create_table(self) -> None:
        """Unless the redo log is encrypted, the rows are on disk in the clear anyway."""
        encryption = "Y" if await self.coordinator.read_value("SELECT @@innodb_redo_log_encrypt") else "N"
        await self.coordinator.execute(
            f"CREATE TABLE IF NOT EXISTS mysql.{BRANCH_TABLE} (id BIGINT PRIMARY KEY, queries LONGBLOB) "
            f"ENGINE = InnoDB TABLESPACE = innodb_file_per_table ENCRYPTION = '{encryption}'"
        )

    async def commit_transaction(self, transaction: Transaction) -> None:
        queries = [format_binlog_statement(transaction.description), "SET gtid_next = AUTOMATIC"]
        if queries != self._description_queries:
            self._description_queries = queries
            await _execute_concurrently([(session, queries) for session in self._sessions])
        changes, commits, inserts = [], [], []
        for session, branch_queries in zip(self._branch_sessions, transaction.branch_queries, strict=False):
            branch_id, queries = next(self._branch_ids), _begin_queries(branch_queries)
            # The queries contain no backslash.
            text = _QUERY_SEPARATOR.join([*self._description_queries, *queries]).replace("'", "''")
            inserts.append(f"INSERT INTO mysql.{BRANCH_TABLE} VALUES ({branch_id}, _binary '{text}')")
            changes.append((session, queries))
            commits.append((session, [_format_commit(branch_id)]))
        changes.append((self.coordinator, _begin_queries([*transaction.coordinator_queries, *inserts])))
        await _execute_concurrently(changes)
        await self.coordinator.execute("COMMIT")
        await _execute_concurrently(commits)


async def open_committer(open_session: Callable[[], Awaitable[Session]], server_uuid: str) -> Committer:
    sessions = []
    for lock_name in LOCK_NAMES:
        sessions.append(await open_session())
        await _set_up_session(sessions[-1], lock_name, server_uuid)
    return Committer(sessions)


async def needs_branch_recovery(session: Session) -> bool:
    """A host's shutdown deletes the unsynced marker, also while branches are stored.

    An empty table is dropped only while the server has no clients, because that disables super_read_only.
    """
    if await commit_fence.has_fence(session):
        return True
    return await _find_table_server(session) is not None and bool(
        await session.read_value(
            f"SELECT EXISTS (SELECT 1 FROM mysql.{BRANCH_TABLE}) OR @@read_only AND @@offline_mode"
        )
    )


async def _find_table_server(session: Session) -> str | None:
    """Return the server's UUID if it has `BRANCH_TABLE`."""
    server_uuid: str | None = await session.read_value(
        "SELECT @@server_uuid FROM information_schema.tables "
        "WHERE table_schema = 'mysql' AND table_name = %s",
        BRANCH_TABLE,
    )
    return server_uuid


async def complete_branches(session: Session, context: InstanceContext) -> None:
    """End the worker's sessions, and complete its last committed batch. This can disable super_read_only."""
    (holders,) = await session.execute(
        f"SELECT {', '.join(len(LOCK_NAMES) * ['IS_USED_LOCK(%s)'])}", *LOCK_NAMES
    )
    await session.end_threads([thread_id for thread_id in holders.values() if thread_id])
    if (server_uuid := await _find_table_server(session)) is None:
        return
    channel = await read_channel(session)
    is_applying = channel is not None and channel["Replica_SQL_Running"] == "Yes"
    if is_applying and not await session.execute(f"SELECT 1 FROM mysql.{BRANCH_TABLE} LIMIT 1"):
        return
    await stop_scheduler(session)
    await commit_fence.permit_unlogged_writes(session)
    with contextlib.closing(Connector(context)) as connector:
        writer = await connector.open_session(ADMIN_USER)
        await writer.execute(DISABLE_QUERY_LOGS)
        await _set_up_session(writer, LOCK_NAME, server_uuid)
        try:
            while rows := await writer.execute(f"SELECT id, queries FROM mysql.{BRANCH_TABLE} LIMIT 1"):
                queries = rows[0]["queries"].decode().split(_QUERY_SEPARATOR)
                await _execute_queries(writer, [*queries, _format_commit(rows[0]["id"])])
        except StatementError as error:
            # The text of a MySQL error can hold user data, such as a duplicate key.
            raise EngineError(f"cannot complete the last batch: MySQL error {error.code}") from None
        try:
            await writer.execute(f"SET SESSION lock_wait_timeout = 1; DROP TABLE mysql.{BRANCH_TABLE}")
        except StatementError as error:
            # A backup blocks DDL, and the empty table does no harm.
            if error.code != ER.LOCK_WAIT_TIMEOUT:
                raise
        await writer.execute("DO RELEASE_LOCK(%s)", LOCK_NAME)
