"""Commits a batch atomically on several sessions, in two phases.

Each branch is an XA transaction that is named after a GTID of its batch. When all are prepared, the
coordinator commits the batch's GTIDs. That commit is the decision: after any failure, `resolve_branches`
commits a branch if its GTID is recorded, and rolls it back otherwise. All of this is in one redo log, so a
crash that keeps the decision keeps every branch. None of it is in the binary log.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from ackctl.engines.mysql.batches import gtid_table
from ackctl.engines.mysql.batches.events import UnbatchableError
from ackctl.engines.mysql.batches.messages import LOCK_NAME
from ackctl.engines.mysql.batches.partition import BRANCH_COUNT
from ackctl.engines.mysql.batches.statements import format_binlog_statement
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.protocol.gtid import GtidSet

LOCK_NAMES = (LOCK_NAME, *(f"{LOCK_NAME}_{index}" for index in range(BRANCH_COUNT)))
"""The user locks of the coordinator and of each branch's session."""
XA_FORMAT_ID = int.from_bytes(b"ackb")

_SETUP_STATEMENTS = """
    SET SESSION sql_log_bin = OFF, rbr_exec_mode = STRICT, transaction_isolation = 'READ-COMMITTED',
        transaction_read_only = OFF, completion_type = NO_CHAIN, sql_select_limit = 1, max_execution_time = 0,
        foreign_key_checks = ON, unique_checks = ON, wait_timeout = 86400, xa_detach_on_prepare = ON,
        character_set_client = binary;
    SELECT GET_LOCK(%s, 0) AND @@server_uuid = %s
"""
"""All queries are ASCII. With a binary character set the server neither decodes nor converts their text."""


class Transaction(NamedTuple):
    description: bytes
    """The format description event."""
    gtid: str
    """Any one of the batch."""
    coordinator_queries: list[str]
    """The last one inserts the GTIDs."""
    branch_queries: list[list[str]]


def _format_xid(gtid: str, branch: str) -> str:
    return f"x'{gtid.encode().hex()}', x'{branch.encode().hex()}', {XA_FORMAT_ID}"


async def _execute_concurrently(scripts: list[tuple[Session, list[str]]]) -> None:
    async def execute_queries(session: Session, queries: list[str]) -> None:
        for query in queries:
            await session.execute(query)

    async with asyncio.TaskGroup() as task_group:
        for session, queries in scripts:
            task_group.create_task(execute_queries(session, queries))


class Committer:
    """After any error the worker must exit, which rolls back whatever is not prepared."""

    def __init__(self, sessions: list[Session]) -> None:
        self.coordinator, *self._branch_sessions = self._sessions = sessions
        self._description = b""

    async def commit_transaction(self, transaction: Transaction) -> None:
        if transaction.description != self._description:
            self._description = transaction.description
            queries = [format_binlog_statement(transaction.description), "SET gtid_next = AUTOMATIC"]
            await _execute_concurrently([(session, queries) for session in self._sessions])
        first, *others = transaction.coordinator_queries
        preparations, commits = [(self.coordinator, [f"BEGIN; {first}", *others])], []
        for index, (first, *others) in enumerate(transaction.branch_queries):
            session, xid = self._branch_sessions[index], _format_xid(transaction.gtid, str(index))
            queries = [f"XA START {xid}; {first}", *others, f"XA END {xid}; XA PREPARE {xid}"]
            preparations.append((session, queries))
            commits.append((session, [f"XA COMMIT {xid}"]))
        await _execute_concurrently(preparations)
        await self.coordinator.execute("COMMIT")
        await _execute_concurrently(commits)


async def open_committer(open_session: Callable[[], Awaitable[Session]], server_uuid: str) -> Committer:
    sessions = []
    for lock_name in LOCK_NAMES:
        sessions.append(await open_session())
        if not await sessions[-1].read_value(_SETUP_STATEMENTS, lock_name, server_uuid):
            raise UnbatchableError(f"incarnation {server_uuid} has ended, or has another batch worker")
    return Committer(sessions)


async def resolve_branches(session: Session) -> None:
    """End the worker's sessions, and then complete its last batch or roll it back."""
    for lock_name in LOCK_NAMES:
        if thread_id := await session.read_value("SELECT IS_USED_LOCK(%s)", lock_name):
            await session.end_threads([thread_id])
    for row in await session.execute("XA RECOVER CONVERT XID"):
        if row["formatID"] == XA_FORMAT_ID:
            data = bytes.fromhex(row["data"].removeprefix("0x")).decode()
            gtid, branch = data[: row["gtrid_length"]], data[row["gtrid_length"] :]
            is_committed = GtidSet.parse(gtid) <= await gtid_table.read_recorded_set(session)
            action = "COMMIT" if is_committed else "ROLLBACK"
            await session.execute(f"XA {action} {_format_xid(gtid, branch)}")
