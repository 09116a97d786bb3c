"""The client sessions that hold locks against the applier or the agent."""

from typing import NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.transactions import query_transactions
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE

BLOCKED_WRITE_STATE = "Waiting for global read lock"
IS_OPEN_TRANSACTION = "(state <=> 'ACTIVE' AND NOT xa_state <=> 'PREPARED')"
"""In events_transactions_current, a detached XA transaction stays ACTIVE even after its commit."""
IS_DETACHED_LOCK = "(LEFT(source, 7) <=> 'mdl.cc:')"
"""For a SHARED_READ or SHARED_WRITE lock: whether it is the copy that a detached XA transaction keeps.

The copy names the session that has run XA PREPARE. Only its source file differs from a lock of that session.
"""
ROW_WAITERS_QUERY = (
    "SELECT trx_mysql_thread_id AS id FROM information_schema.innodb_trx WHERE trx_state = 'LOCK WAIT'"
)
MAX_EXAMINED_WAITER_COUNT = 200
"""data_lock_waits has a row for each pair in a row's queue. With 900 waiters, a read takes over 1 s."""
_WORKER_IDS = f"SELECT thread_id FROM {WORKER_TABLE}"
_CLIENT_THREADS = f"""(
    SELECT DISTINCT thread_id, processlist_id, processlist_user FROM performance_schema.threads
    WHERE connection_type IS NOT NULL AND processlist_user != '{ADMIN_USER}') AS clients"""
"""DISTINCT materializes the table. Each index lookup in performance_schema would scan all of its rows."""

# The locks are read last, so a lock of an earlier statement has outlived that statement.
# A prepared XA transaction that is not detached is ACTIVE, and its session still owns its locks.
_EXPLICIT_LOCK_QUERIES = f"""
    SELECT thread_id AS thread_id, MIN(COALESCE(end_event_id + 1, event_id)) AS next_event_id
    FROM performance_schema.events_statements_current WHERE nesting_event_level = 0 GROUP BY thread_id;
    SELECT thread_id AS thread_id FROM performance_schema.events_transactions_current
    WHERE state = 'ACTIVE' AND autocommit = 'NO';
    SELECT thread_id AS thread_id, processlist_id AS id, MIN(owner_event_id) AS event_id,
        MAX(lock_type != 'SHARED_READ') AS is_explicit
    FROM performance_schema.metadata_locks JOIN {_CLIENT_THREADS} ON thread_id = owner_thread_id
    WHERE lock_type IN ('SHARED_READ_ONLY', 'SHARED_NO_READ_WRITE')
        OR (lock_type = 'SHARED_READ' AND NOT {IS_DETACHED_LOCK}
            AND object_schema NOT IN ('performance_schema', 'information_schema'))
        OR (object_type = 'GLOBAL' AND lock_type = 'SHARED')
    GROUP BY thread_id, processlist_id
"""
_BACKUP_LOCK_QUERY = f"""
    SELECT processlist_id AS id FROM performance_schema.metadata_locks
    STRAIGHT_JOIN {_CLIENT_THREADS} ON thread_id = owner_thread_id
    WHERE object_type = 'BACKUP LOCK' AND lock_type = 'SHARED'
"""
_APPLIER_BLOCKERS_QUERY = f"""
    SELECT processlist_id AS id, processlist_user AS user, object, is_conflict
    FROM (
        SELECT held.owner_thread_id AS holder,
            CONCAT_WS('.', held.object_schema, held.object_name) AS object,
            pending.lock_type = 'EXCLUSIVE'
                OR held.lock_type NOT IN ('SHARED_READ', 'SHARED_HIGH_PRIO', 'INTENTION_EXCLUSIVE')
                AS is_conflict
        FROM (
            SELECT DISTINCT object_type, object_schema, object_name, lock_type
            FROM performance_schema.metadata_locks
            WHERE lock_status = 'PENDING' AND owner_thread_id IN ({_WORKER_IDS})
        ) AS pending STRAIGHT_JOIN performance_schema.metadata_locks AS held
            ON (held.object_type, held.object_schema, held.object_name)
                <=> (pending.object_type, pending.object_schema, pending.object_name)
        WHERE held.lock_status = 'GRANTED'
        UNION SELECT blocking_thread_id, '', 1 FROM performance_schema.data_lock_waits
        WHERE requesting_thread_id IN ({_WORKER_IDS})
    ) AS waits JOIN {_CLIENT_THREADS} ON thread_id = holder ORDER BY id
"""
"""Selects the workers' requests before the join, because thousands of readers can be queued behind them."""
_DEADLOCKED_WRITERS_QUERY = f"""
    WITH blocked AS (
        SELECT DISTINCT thread_id, trx_id FROM performance_schema.threads
        LEFT JOIN information_schema.innodb_trx ON trx_mysql_thread_id = processlist_id
        WHERE processlist_state = '{BLOCKED_WRITE_STATE}')
    SELECT processlist_id AS id FROM (
        SELECT DISTINCT requesting_thread_id FROM performance_schema.data_lock_waits
        WHERE blocking_thread_id IN (SELECT thread_id FROM blocked)
            OR blocking_engine_transaction_id IN (SELECT trx_id FROM blocked)
    ) AS waits JOIN {_CLIENT_THREADS} ON thread_id = requesting_thread_id
"""
"""The lock of an inserted row names the wrong thread. innodb_trx is stale until it goes unread for 0.1 s."""


class LockHolder(NamedTuple):
    session_id: int
    user: str
    object_name: str
    """Empty for a global lock and for a row lock."""


async def list_explicit_lock_holders(session: Session) -> set[int]:
    """Return the sessions that have run FLUSH TABLES WITH READ LOCK or LOCK TABLES.

    The server shows mysqldump's LOCK TABLES READ LOCAL like the lock of a SELECT, so its lifetime decides.
    """
    statements, transactions, locks = await session.execute_batch(_EXPLICIT_LOCK_QUERIES)
    next_event_ids = {row["thread_id"]: row["next_event_id"] for row in statements}
    next_event_ids |= {row["thread_id"]: 0 for row in transactions}
    return {
        lock["id"]
        for lock in locks
        if lock["is_explicit"] or lock["event_id"] < next_event_ids.get(lock["thread_id"], 0)
    }


async def list_backup_lock_holders(session: Session) -> set[int]:
    """LOCK INSTANCE FOR BACKUP blocks every account statement, also while it is only requested."""
    return {row["id"] for row in await session.execute(_BACKUP_LOCK_QUERY)}


async def require_no_backup_lock(session: Session) -> None:
    if session_ids := await list_backup_lock_holders(session):
        raise EngineError(f"sessions {sorted(session_ids)} hold the backup lock")


async def list_applier_blockers(session: Session) -> list[LockHolder]:
    rows = await session.execute(_APPLIER_BLOCKERS_QUERY)
    explicit_holders = await list_explicit_lock_holders(session) if rows else set()
    return [
        LockHolder(row["id"], row["user"], row["object"])
        for row in rows
        if row["is_conflict"] or row["id"] in explicit_holders
    ]


async def end_blocking_sessions(session: Session) -> int:
    session_ids = {holder.session_id for holder in await list_applier_blockers(session)}
    session_ids |= await list_explicit_lock_holders(session) | await list_backup_lock_holders(session)
    await session.kill_threads(session_ids)
    return len(session_ids)


async def end_deadlocked_writers(session: Session) -> None:
    """End each session that waits for a row of a transaction which a pending read_only blocks.

    That assignment in turn waits for their statements, and MySQL detects no cycle over both kinds of lock.
    """
    (waiters,) = await query_transactions(session, ROW_WAITERS_QUERY)
    if len(waiters) <= MAX_EXAMINED_WAITER_COUNT:
        (writers,) = await query_transactions(session, _DEADLOCKED_WRITERS_QUERY)
        await session.kill_threads([row["id"] for row in writers])
