"""The progress and the lag of a replica's applier, and the sessions that block it."""

import contextlib
import re
import time
from pathlib import Path

from ackctl.engines.interface import get_wall_time
from ackctl.engines.mysql.clients.locks import list_applier_blockers
from ackctl.engines.mysql.connection.redaction import format_statement
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.replica.skipped_transactions import SkipDetector
from ackctl.protocol.instance.activity import ActivitySample

LONG_TRANSACTION_DURATION = 1.0
"""Seconds after which a transaction's statement, lock waits and CPU time are read."""

_TIMES_QUERY = f"""
    SELECT workers.*,
        UNIX_TIMESTAMP(last_processed_transaction_immediate_commit_timestamp) AS dispatched_commit,
        UNIX_TIMESTAMP(last_processed_transaction_end_buffer_timestamp) AS dispatched_at,
        UNIX_TIMESTAMP(queueing_transaction_immediate_commit_timestamp) AS receiving_commit,
        UNIX_TIMESTAMP(last_queued_transaction_immediate_commit_timestamp) AS received_commit,
        UNIX_TIMESTAMP(last_queued_transaction_end_queue_timestamp) AS received_at,
        UNIX_TIMESTAMP(last_heartbeat_timestamp) AS heartbeat_at
    FROM performance_schema.replication_connection_status
    LEFT JOIN performance_schema.replication_applier_status_by_coordinator USING (channel_name), (
        SELECT MIN(UNIX_TIMESTAMP(applying_transaction_immediate_commit_timestamp)) AS applying_commit,
            MIN(UNIX_TIMESTAMP(applying_transaction_start_apply_timestamp)) AS applying_since
        FROM {WORKER_TABLE} WHERE applying_transaction != ''
    ) AS workers
"""
"""A column that ends in `_commit` is a commit time by the source's clock. A missing time is 0 or NULL."""

_THREADS_QUERY = f"""
    SELECT thread_os_id AS os_id, processlist_state AS state, processlist_info AS statement,
        applying_transaction AS gtid
    FROM {WORKER_TABLE} JOIN performance_schema.threads USING (thread_id) WHERE applying_transaction != ''
    ORDER BY applying_transaction_immediate_commit_timestamp;
    SELECT thread_os_id AS os_id FROM performance_schema.threads
    WHERE name LIKE 'thread/innodb/ddl%' OR name LIKE 'thread/innodb/parallel_read%'
"""

_BLOCKED_STATE_PATTERN = re.compile(r"Waiting for .*(lock|flush|clone)|User (lock|sleep)")


class ApplierReader:
    """Valid for one run of the server."""

    def __init__(self) -> None:
        self._idle_backlog: tuple[int, float] | None = None
        """The applied count at which a backlog had no transaction in progress, and since when."""
        self._caught_up_at = 0.0
        """The wall time of the last read without a backlog. A backlog can be older than this reader."""
        self._skip_detector = SkipDetector()

    async def read_progress(
        self, session: Session, channel: Row, applied_count: int, *, has_backlog: bool
    ) -> tuple[ActivitySample | None, float | None]:
        """Return the sample of the activity `apply`, and `EngineStatus.lag_seconds`."""
        is_connected = channel.get("Replica_IO_Running") == "Yes"
        if not (is_connected or has_backlog) or not (rows := await session.execute(_TIMES_QUERY)):
            return None, None
        now, times = get_wall_time(), {name: float(value or 0) for name, value in rows[0].items()}
        lag = _compute_lag(times, now, has_backlog=has_backlog)
        if not has_backlog or times["applying_since"]:
            self._idle_backlog = None
        elif self._idle_backlog is None or self._idle_backlog[0] != applied_count:
            idle_duration = 0.0
            if channel["Replica_SQL_Running"] != "Yes":
                progress_at = max(times["dispatched_at"], self._caught_up_at)
                idle_duration = max(0.0, now - progress_at) if progress_at else await _read_uptime(session)
            self._idle_backlog = (applied_count, time.monotonic() - idle_duration)
        if not has_backlog:
            self._caught_up_at = now
        if self._idle_backlog:
            lag += time.monotonic() - self._idle_backlog[1]
        sample = None
        if has_backlog and channel["Replica_SQL_Running"] != "Yes":
            sample = ActivitySample(error=channel["Last_SQL_Error"] or "the applier is stopped")
        elif has_backlog and (skipped_set := await self._skip_detector.find_skipped_set(session, channel)):
            sample = ActivitySample(
                error=f"the applier has skipped {skipped_set}, which the relay log has lost"
            )
        elif has_backlog and 0 < times["applying_since"] <= now - LONG_TRANSACTION_DURATION:
            sample = await _sample_long_transaction(session, applied_count)
        elif has_backlog:
            sample = ActivitySample(position=(applied_count,))
        return sample, lag if is_connected and any(times.values()) else None


async def _read_uptime(session: Session) -> float:
    (row,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Uptime'")
    return float(row["Value"])


def _compute_lag(times: dict[str, float], now: float, *, has_backlog: bool) -> float:
    """Seconds_Behind_Source omits the receiver's delay, and adds a statement's duration on the source."""
    delays = [now - times[name] for name in ("applying_commit", "receiving_commit") if times[name]]
    if has_backlog and times["dispatched_commit"]:
        delays.append(times["dispatched_at"] - times["dispatched_commit"])
    # The source sends a heartbeat only when it has no transaction to send.
    if times["received_commit"] and times["received_at"] > times["heartbeat_at"]:
        delays.append(times["received_at"] - times["received_commit"])
    return max(delays, default=0.0)


async def _sample_long_transaction(session: Session, applied_count: int) -> ActivitySample:
    """The server has no progress counter for every kind of statement, so CPU time is the position."""
    workers, index_builders = await session.execute_batch(_THREADS_QUERY)
    if not workers:
        return ActivitySample(position=(applied_count,))
    oldest = workers[0]
    has_statement = oldest["statement"] not in (None, "BEGIN")
    detail = format_statement(oldest["statement"]) if has_statement else f"transaction {oldest['gtid']}"
    states = (worker["state"] or "" for worker in workers)
    state = next(filter(_BLOCKED_STATE_PATTERN.match, states), None)
    if holders := await list_applier_blockers(session):
        session_id, user, object_name = holders[0]
        lock = (state or "Waiting for row lock") + (f" on {object_name}" if object_name else "")
        state = f"{lock}, held by session {session_id} of user {user}"
    if state:
        return ActivitySample(blocker=f"{detail}: {state[0].lower()}{state[1:]}")
    cpu_ticks = sum(read_cpu_ticks(thread["os_id"]) for thread in (oldest, *index_builders))
    return ActivitySample(position=(applied_count, cpu_ticks), detail=detail)


def read_cpu_ticks(os_thread_id: int) -> int:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{os_thread_id}/task/{os_thread_id}/stat").read_text().rpartition(")")[2].split()
        return int(fields[11]) + int(fields[12])
    return 0
