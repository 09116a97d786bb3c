"""Lists the sessions of applications and operators, and closes them between two statements."""

from collections.abc import Collection

from ackctl.engines.interface import ClientSession
from ackctl.engines.mysql.clients.locks import (
    IS_DETACHED_LOCK,
    IS_OPEN_TRANSACTION,
    list_explicit_lock_holders,
)
from ackctl.engines.mysql.clients.operators import read_privileges
from ackctl.engines.mysql.clients.procedure_calls import list_running_calls
from ackctl.engines.mysql.clients.xa import has_used_xa
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, IS_OWN_USER
from ackctl.engines.mysql.connection.redaction import format_statement
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.server.dump_threads import IDLE_DUMP_STATE
from ackctl.engines.mysql.server.events import IS_EVENT_WORKER

_READ_ONLY_ERRORS = (1290, 1836)
_QUERIES = f"""
    SELECT thread_id AS thread_id, processlist_id AS id,
        COALESCE(processlist_user, IF({IS_EVENT_WORKER}, 'event_scheduler', NULL)) AS user,
        IF({IS_EVENT_WORKER}, 'Event', processlist_command) AS command,
        processlist_state AS state, processlist_time AS seconds,
        LEFT(processlist_info, 1000) AS statement, processlist_host AS host
    FROM performance_schema.threads
    WHERE (connection_type IS NOT NULL OR {IS_EVENT_WORKER}) AND processlist_command != 'Killed'
    HAVING NOT {IS_OWN_USER};
    SELECT thread_id AS thread_id, timer_wait / 1e12 AS seconds
    FROM performance_schema.events_transactions_current WHERE {IS_OPEN_TRANSACTION};
    SELECT DISTINCT owner_thread_id AS thread_id, object_type = 'BACKUP LOCK' AS is_backup,
        lock_type LIKE 'SHARED_WRITE%' AND {IS_DETACHED_LOCK} AS is_detached
    FROM performance_schema.metadata_locks
    WHERE lock_type LIKE 'SHARED_WRITE%'
        OR (object_type, lock_type) IN (
            ('GLOBAL', 'INTENTION_EXCLUSIVE'), ('COMMIT', 'INTENTION_EXCLUSIVE'), ('BACKUP LOCK', 'SHARED'));
    SELECT DISTINCT thread_id AS thread_id FROM performance_schema.events_statements_history
    WHERE mysql_errno IN {_READ_ONLY_ERRORS}
"""
# The tool's triggers exist from before its copy until it exits. No property identifies its own session.
_SCHEMA_CHANGE_QUERY = """
    SELECT definer AS definer, CONCAT(event_object_schema, '.', event_object_table) AS table_name
    FROM information_schema.triggers WHERE NOT @@global.read_only AND LEFT(trigger_name, 7) = 'pt_osc_'
"""
_IS_IDLE_QUERY = f"""
    SELECT processlist_command = 'Sleep' AND (%s OR NOT {IS_OPEN_TRANSACTION})
    FROM performance_schema.threads
    LEFT JOIN performance_schema.events_transactions_current USING (thread_id) WHERE processlist_id = %s
"""
# Not only DML is refused: so are DDL, START TRANSACTION READ WRITE, write locks and functions that write.
_MAY_BE_REFUSED = """(
    event_name = 'statement/com/Execute' OR (event_name LIKE 'statement/sql/%'
        AND event_name NOT LIKE 'statement/sql/show%' AND event_name != 'statement/sql/error'))"""
_FAILED_WRITES_QUERY = f"""
    SELECT processlist_id AS id, failure_count FROM (
        SELECT thread_id, SUM(sum_errors) AS failure_count
        FROM performance_schema.events_statements_summary_by_thread_by_event_name
        WHERE sum_errors > 0 AND {_MAY_BE_REFUSED} GROUP BY thread_id
    ) AS failures JOIN performance_schema.threads USING (thread_id)
"""


async def list_sessions(session: Session) -> list[ClientSession]:
    threads, transactions, locks, refusals, triggers = await session.execute_batch(
        f"{_QUERIES}; {_SCHEMA_CHANGE_QUERY}"
    )
    altered_tables_by_user = {row["definer"].rpartition("@")[0]: row["table_name"] for row in triggers}
    lock_holder_ids = await list_explicit_lock_holders(session) if threads else set()
    privileges = await read_privileges(session, threads)
    may_commit_read_only = bool(threads) and await has_used_xa(session)
    transaction_seconds = {row["thread_id"]: row["seconds"] or 0.0 for row in transactions}
    writing_threads = {row["thread_id"] for row in locks if not (row["is_backup"] or row["is_detached"])}
    branch_threads = {row["thread_id"] for row in locks if row["is_detached"]}
    backup_threads = {row["thread_id"] for row in locks if row["is_backup"]}
    refused_threads = {row["thread_id"] for row in refusals}
    uncertain_threads: set[int] = set()
    if threads and not await session.read_value("SELECT @@global.read_only"):
        # A demotion waits for a CALL that has committed, or whose session has a prepared transaction.
        for thread_id, call in (await list_running_calls(session)).items():
            if thread_id in branch_threads:
                writing_threads.add(thread_id)
            if call.has_committed or call.is_history_incomplete:
                (writing_threads if call.has_committed else uncertain_threads).add(thread_id)
                transaction_seconds[thread_id] = max(call.duration, transaction_seconds.get(thread_id, 0.0))

    def create_session(row: Row) -> ClientSession:
        thread_id = row["thread_id"]
        if row["command"].startswith("Binlog Dump"):
            is_idle = IDLE_DUMP_STATE in (row["state"] or "")
            return ClientSession(
                session_id=row["id"],
                user=row["user"],
                activity="reads the log",
                is_idle=is_idle,
                is_operator=True,
                is_administrator=True,
            )
        holds_lock = row["id"] in lock_holder_ids or thread_id in backup_threads
        is_running = row["command"] != "Sleep"
        is_idle = not (is_running or holds_lock or thread_id in transaction_seconds)
        if altered_table := altered_tables_by_user.get(row["user"]):
            activity = f"pt-online-schema-change has triggers on {altered_table}"
        elif is_running:
            activity = format_statement(row["statement"] or row["command"])
        elif holds_lock:
            activity = "holds a table or backup lock"
        else:
            activity = "in a transaction" if thread_id in transaction_seconds else "idle"
        return ClientSession(
            session_id=row["id"],
            user=row["user"],
            activity=activity,
            duration=max(transaction_seconds.get(thread_id, 0.0), _get_statement_duration(row) * is_running),
            is_idle=is_idle,
            is_operator=privileges[row["user"], row["host"]].is_operator,
            is_administrator=privileges[row["user"], row["host"]].is_administrator,
            # With xa_detach_on_prepare = OFF, a session keeps the locks of its prepared transaction.
            is_writing=thread_id in writing_threads and not is_idle,
            may_have_committed=thread_id in uncertain_threads,
            holds_backup_lock=holds_lock,
            may_run_schema_change=altered_table is not None,
            is_scheduled_event=row["command"] == "Event",
            was_write_refused=thread_id in refused_threads,
            may_commit_read_only=may_commit_read_only,
        )

    return list(map(create_session, threads))


def _get_statement_duration(row: Row) -> float:
    """Return a lower bound. processlist_time is the difference of two times in whole seconds."""
    return max(0.0, (row["seconds"] or 0) - 1.0)


async def count_failed_writes(session: Session) -> dict[int, int]:
    return {row["id"]: int(row["failure_count"]) for row in await session.execute(_FAILED_WRITES_QUERY)}


async def end_idle_sessions(
    session: Session, session_ids: Collection[int], *, ends_transactions: bool
) -> None:
    for session_id in session_ids:
        if await session.read_value(_IS_IDLE_QUERY, ends_transactions, session_id):
            await session.kill_threads([session_id])


async def end_sessions_before_shutdown(session: Session) -> None:
    """A shutdown sleeps for 2 s if it finds an idle session, such as that of a monitoring tool."""
    await session.kill_threads(
        await session.list_threads("command = 'Sleep' AND id != CONNECTION_ID() AND user != %s", ADMIN_USER)
    )
