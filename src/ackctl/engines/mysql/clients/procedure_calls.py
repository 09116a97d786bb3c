"""Becomes read-only without refusing a CALL that has committed, which its client would repeat."""

import asyncio
import contextlib

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, SerialSession, Session

_BLOCKED_STATE = "Waiting for global read lock"
_NEED_QUERIES = (
    "SELECT 1 FROM DUAL WHERE NOT (@@global.offline_mode OR @@global.super_read_only); "
    "SHOW GLOBAL STATUS WHERE variable_name = 'Com_call_procedure' AND value != '0'"
)
# A transaction releases its locks after its commit, so they are read first.
_CALL_QUERIES = f"""
    SELECT thread_id AS thread_id, processlist_id AS id, processlist_state = '{_BLOCKED_STATE}' AS is_blocked
    FROM performance_schema.threads WHERE connection_type IS NOT NULL AND processlist_command != 'Killed';
    SELECT DISTINCT owner_thread_id AS thread_id FROM performance_schema.metadata_locks
    WHERE lock_status = 'GRANTED' AND (lock_type LIKE 'SHARED_WRITE%' OR object_type = 'GLOBAL');
    SELECT thread_id AS thread_id, MIN(event_id) AS event_id FROM performance_schema.events_statements_current
    WHERE end_event_id IS NULL GROUP BY thread_id
    HAVING MAX(event_name = 'statement/sql/call_procedure' OR object_type <=> 'PROCEDURE');
    SELECT thread_id AS thread_id, event_id AS event_id, state = 'COMMITTED' AND INSTR(gtid, ':') AS has_gtid
    FROM performance_schema.events_transactions_history;
    SELECT @@performance_schema_events_transactions_history_size * (enabled = 'YES') AS history_size
    FROM performance_schema.setup_consumers WHERE name = 'events_transactions_history'
"""


async def enable_super_read_only(
    session: Session, spare_session: SerialSession, query_session: SerialSession
) -> None:
    """A CALL that has committed and is about to write again loses its connection instead."""
    if not all(await session.execute_batch(_NEED_QUERIES)):
        await session.execute("SET GLOBAL super_read_only = ON")
        return
    # The first variable refuses ordinary definers, and the second privileged ones.
    for variable in ("read_only", "super_read_only"):
        async with spare_session.acquire() as locking_session:
            await _enable_variable(session, locking_session, query_session, variable)


async def _enable_variable(
    session: Session, locking_session: Session, query_session: SerialSession, variable: str
) -> None:
    """A write lock on any table keeps the assignment waiting, and that blocks every new write."""
    await locking_session.execute("LOCK TABLES mysql.help_keyword WRITE")
    assignment = asyncio.create_task(session.execute(f"SET GLOBAL {variable} = ON"))
    try:
        while not assignment.done():
            async with query_session.acquire() as reader:
                is_waiting = await reader.list_threads(
                    "id = %s AND state = %s", session.thread_id, _BLOCKED_STATE
                )
                if is_waiting and await _end_committed_calls(reader):
                    break
            await asyncio.sleep(POLL_INTERVAL)
        await locking_session.execute("UNLOCK TABLES")
        await assignment
    except BaseException:
        assignment.cancel()
        with contextlib.closing(locking_session), contextlib.suppress(EngineError):
            await asyncio.wait([assignment])
            if not session.is_open:
                # Otherwise the release of the lock would complete the assignment.
                async with query_session.acquire() as killing_session:
                    await killing_session.end_threads([session.thread_id])
        raise


async def _end_committed_calls(session: Session) -> bool:
    """Return False while a CALL that has written still runs, and so can commit or end by itself."""
    threads, locks, calls, history, (settings,) = await session.execute_batch(_CALL_QUERIES)
    writer_ids = {row["thread_id"] for row in locks}
    first_event_ids = {row["thread_id"]: row["event_id"] for row in calls}
    commits: dict[int, list[bool]] = {thread_id: [] for thread_id in first_event_ids}
    for row in history:
        if row["event_id"] > first_event_ids.get(row["thread_id"], row["event_id"]):
            commits[row["thread_id"]].append(bool(row["has_gtid"]))
    is_complete = True
    for thread in threads:
        if (entries := commits.get(thread["thread_id"])) is None:
            continue
        may_have_committed = any(entries) or len(entries) >= settings["history_size"]
        if not thread["is_blocked"]:
            is_complete &= not (any(entries) or thread["thread_id"] in writer_ids)
        elif may_have_committed:
            await session.kill_threads([thread["id"]])
    return is_complete
