"""Becomes read-only without refusing a CALL that has committed, which its client would repeat."""

import asyncio
import contextlib
import math
import time
from typing import NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.locks import BLOCKED_WRITE_STATE, ROW_WAITERS_QUERY, end_deadlocked_writers
from ackctl.engines.mysql.clients.transactions import query_transactions
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, SerialSession, Session

UNCERTAIN_CALL_TIMEOUT = 0.1
"""Seconds for which writes wait for the end of a CALL with an incomplete history."""
MIN_DEADLOCK_CHECK_INTERVAL = 0.02
MAX_DEADLOCK_CHECK_INTERVAL = 0.12
LOCK_WAIT_TIMEOUT = 0.5
"""Seconds for which a demotion awaits writes that all wait for locks. Must be below `running_write`."""
_NEED_QUERIES = (
    "SELECT 1 FROM DUAL WHERE NOT (@@global.offline_mode OR @@global.super_read_only); "
    "SHOW GLOBAL STATUS WHERE variable_name = 'Com_call_procedure' AND value != '0'"
)
_IS_WRITE_LOCK = "lock_status = 'GRANTED' AND (lock_type LIKE 'SHARED_WRITE%' OR object_type = 'GLOBAL')"
# A transaction releases its locks after its commit, so they are read before the history.
_THREAD_QUERIES = f"""
    SELECT thread_id AS thread_id, processlist_id AS id,
        processlist_state = '{BLOCKED_WRITE_STATE}' AS is_blocked
    FROM performance_schema.threads WHERE connection_type IS NOT NULL AND processlist_command != 'Killed';
    SELECT DISTINCT owner_thread_id AS thread_id FROM performance_schema.metadata_locks
    WHERE {_IS_WRITE_LOCK};
"""
_LOCK_WAIT_QUERIES = f"""
    SELECT thread_id AS thread_id, processlist_id AS id,
        processlist_state = '{BLOCKED_WRITE_STATE}' AS is_blocked,
        processlist_state = 'User lock' OR processlist_state LIKE 'Waiting for % lock' AS is_waiting
    FROM performance_schema.threads
    WHERE connection_type IS NOT NULL AND processlist_command != 'Killed'
        AND processlist_user != '{ADMIN_USER}';
    {ROW_WAITERS_QUERY}
"""
_WRITE_LOCK_QUERY = f"""
    SELECT owner_thread_id AS thread_id, MAX(object_type = 'GLOBAL') AS is_in_statement
    FROM performance_schema.metadata_locks WHERE {_IS_WRITE_LOCK} GROUP BY owner_thread_id
"""
_CALL_QUERY = """
    SELECT thread_id AS thread_id, MIN(event_id) AS event_id, MAX(timer_wait) / 1e12 AS seconds
    FROM performance_schema.events_statements_current WHERE end_event_id IS NULL GROUP BY thread_id
    HAVING MAX(event_name = 'statement/sql/call_procedure' OR object_type <=> 'PROCEDURE')
"""
_LOG_CACHE_INSTRUMENT = "memory/sql/binlog_cache_mngr"
"""A session allocates this at its first logged write."""
HAS_NEVER_WRITTEN = f"""event_name = '{_LOG_CACHE_INSTRUMENT}' AND count_alloc = 0 AND EXISTS (
    SELECT 1 FROM performance_schema.setup_instruments
    WHERE name = '{_LOG_CACHE_INSTRUMENT}' AND enabled = 'YES')
"""
"""A condition on memory_summary_by_thread_by_event_name."""
_HISTORY_QUERIES = f"""
    SELECT thread_id AS thread_id, COUNT(*) AS entry_count, MIN(event_id) AS first_event_id,
        MAX(IF(state = 'COMMITTED' AND INSTR(gtid, ':'), end_event_id, 0)) AS commit_event_id
    FROM performance_schema.events_transactions_history WHERE thread_id IN %s GROUP BY thread_id;
    SELECT @@performance_schema_events_transactions_history_size * (enabled = 'YES') AS history_size
    FROM performance_schema.setup_consumers WHERE name = 'events_transactions_history';
    SELECT thread_id AS thread_id FROM performance_schema.memory_summary_by_thread_by_event_name
    WHERE thread_id IN %s AND {HAS_NEVER_WRITTEN}
"""


class RunningCall(NamedTuple):
    event_id: int
    duration: float
    has_committed: bool
    is_history_incomplete: bool
    """A commit may have left the thread's transaction history, in which each SELECT has an entry too."""


async def list_running_calls(session: Session) -> dict[int, RunningCall]:
    """The keys are the thread IDs of performance_schema."""
    if not (rows := await session.execute(_CALL_QUERY)):
        return {}
    thread_ids = tuple(row["thread_id"] for row in rows)
    histories, (settings,), readers = await session.execute_batch(_HISTORY_QUERIES, thread_ids, thread_ids)
    reader_ids = {row["thread_id"] for row in readers}
    history_size = settings["history_size"]
    commit_event_ids = {row["thread_id"]: row["commit_event_id"] for row in histories}
    truncation_event_ids = {
        row["thread_id"]: row["first_event_id"] for row in histories if row["entry_count"] >= history_size
    }
    return {
        row["thread_id"]: RunningCall(
            row["event_id"],
            row["seconds"] or 0.0,
            commit_event_ids.get(row["thread_id"], 0) >= row["event_id"],
            row["thread_id"] not in reader_ids
            and (not history_size or truncation_event_ids.get(row["thread_id"], 0) > row["event_id"]),
        )
        for row in rows
    }


async def enable_super_read_only(
    session: Session, spare_session: SerialSession, query_session: SerialSession
) -> None:
    """A CALL that has committed and is about to write again loses its connection instead."""
    is_serving, has_run_call = await session.execute_batch(_NEED_QUERIES)
    operation = (
        _enable_variables(session, spare_session, query_session)
        if is_serving and has_run_call
        else session.execute("SET GLOBAL super_read_only = ON")
    )
    if not is_serving:
        await operation
        return
    assignment, interval = asyncio.create_task(operation), MIN_DEADLOCK_CHECK_INTERVAL
    deadline = time.monotonic() + LOCK_WAIT_TIMEOUT
    try:
        while not (await asyncio.wait([assignment], timeout=interval))[0]:
            # A cancellation would close `query_session`, and logins can be blocked.
            await asyncio.shield(_break_deadlocks(query_session, deadline))
            interval = min(2 * interval, MAX_DEADLOCK_CHECK_INTERVAL)
        assignment.result()
    finally:
        assignment.cancel()
        await asyncio.wait([assignment])


async def _break_deadlocks(query_session: SerialSession, deadline: float) -> None:
    with contextlib.suppress(EngineError):
        async with query_session.acquire() as session:
            if time.monotonic() >= deadline:
                await _end_waiting_writers(session)
            await end_deadlocked_writers(session)


async def _end_waiting_writers(session: Session) -> None:
    """End the statements and CALLs that the demotion awaits, if each waits for a lock and a write is blocked.

    That holds in every deadlock with the demotion, whichever locks or clients form the rest of the cycle.
    """
    locks = await session.execute(_WRITE_LOCK_QUERY)
    writer_ids = {row["thread_id"] for row in locks}
    awaited_ids = {row["thread_id"] for row in locks if row["is_in_statement"]} | {
        thread_id
        for thread_id, call in (await list_running_calls(session)).items()
        if call.has_committed or thread_id in writer_ids
    }
    # The waits are read last, so none is for a write that had ended before.
    threads, row_waits = await query_transactions(session, _LOCK_WAIT_QUERIES)
    awaited = [row for row in threads if row["thread_id"] in awaited_ids and not row["is_blocked"]]
    waiting_ids = {row["id"] for row in row_waits} | {row["id"] for row in threads if row["is_waiting"]}
    if any(row["is_blocked"] for row in threads) and all(row["id"] in waiting_ids for row in awaited):
        await session.kill_threads([row["id"] for row in awaited])


async def _enable_variables(
    session: Session, spare_session: SerialSession, query_session: SerialSession
) -> None:
    # The first variable refuses ordinary definers, and the second privileged ones.
    for variable in ("read_only", "super_read_only"):
        async with spare_session.acquire() as locking_session:
            await _enable_variable(session, locking_session, query_session, variable)


async def _enable_variable(
    session: Session, locking_session: Session, query_session: SerialSession, variable: str
) -> None:
    """A write lock on any table keeps the assignment waiting, and that blocks every new write."""
    # A thread that an earlier assignment has blocked keeps that state until it runs, and then can commit.
    while await locking_session.list_threads("state = %s", BLOCKED_WRITE_STATE):
        await asyncio.sleep(POLL_INTERVAL)
    await locking_session.execute("LOCK TABLES mysql.help_keyword WRITE")
    assignment = asyncio.create_task(session.execute(f"SET GLOBAL {variable} = ON"))
    writable_calls: dict[int, float] = {}
    deadline = time.monotonic() + UNCERTAIN_CALL_TIMEOUT
    try:
        while not assignment.done():
            async with query_session.acquire() as reader:
                is_waiting = await reader.list_threads(
                    "id = %s AND state = %s", session.thread_id, BLOCKED_WRITE_STATE
                )
                if is_waiting and await _end_committed_calls(reader, writable_calls, deadline):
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


async def _end_committed_calls(session: Session, writable_calls: dict[int, float], deadline: float) -> bool:
    """Return False while a CALL that may have written still runs, and so can commit or end by itself.

    `writable_calls` accumulates, for each thread, the event ID of the last CALL that had a chance to write.
    After `deadline`, those that show no write are ended, once nothing else is awaited.
    """
    threads, locks = await session.execute_batch(_THREAD_QUERIES)
    calls = await list_running_calls(session)
    writer_ids = {row["thread_id"] for row in locks}
    is_complete, uncertain_ids = True, []
    for thread in threads:
        thread_id = thread["thread_id"]
        call = calls.get(thread_id)
        if thread_id in writer_ids:
            writable_calls[thread_id] = math.inf
        elif writable_calls.get(thread_id, math.inf) == math.inf:
            writable_calls[thread_id] = call.event_id if call else 0
        if call is None:
            continue
        may_have_committed = call.has_committed or (
            call.is_history_incomplete and call.event_id <= writable_calls[thread_id]
        )
        if not thread["is_blocked"]:
            is_complete &= not (call.has_committed or thread_id in writer_ids)
            if may_have_committed:
                uncertain_ids.append(thread["id"])
        elif may_have_committed:
            await session.kill_threads([thread["id"]])
    if is_complete and uncertain_ids:
        if time.monotonic() < deadline:
            return False
        await session.kill_threads(uncertain_ids)
    return is_complete
