"""Breaks the cycles between a clone and its donor's applier, which MySQL does not detect.

A clone changes its stage only when no transaction is prepared and no XA statement runs. Meanwhile it blocks
DDL and new XA statements. If the applier's oldest transaction is one of those, the later ones wait for it to
commit first, and the clone waits for them. The blocked worker has no state that always tells this.
"""

import contextlib
import time
from pathlib import Path
from typing import NamedTuple

from asyncmy.constants import ER

from ackctl.engines.mysql.connection.credentials import CLONE_USER
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.replica.applier import read_cpu_ticks

STALL_TIMEOUT = 2.0
MAX_KEEPALIVE_BYTES = 16 * 1024
"""A clone that sends less than this within `STALL_TIMEOUT` is waiting."""
MAX_POLLING_CPU_TICKS = 4
"""A blocked worker polls every 10 ms."""

_IS_QUEUED = "processlist_state LIKE 'Waiting for preceding transaction%'"
_IS_ENCRYPTING = "UPPER(processlist_info) LIKE '%TABLESPACE%ENCRYPTION%'"
_PROGRESS_QUERIES = f"""
    SELECT COALESCE(SUM(variable_value), 0) AS sent_bytes, @@global.gtid_executed AS executed_set
        FROM performance_schema.status_by_thread JOIN performance_schema.threads USING (thread_id)
        WHERE variable_name = 'Bytes_sent' AND processlist_user = '{CLONE_USER}';
    SELECT thread_os_id AS os_id, processlist_id AS id,
            {_IS_QUEUED} AS is_queued,
            {_IS_ENCRYPTING} AS is_encrypting
        FROM performance_schema.threads
        WHERE name LIKE 'thread/innodb/ddl%' OR name LIKE 'thread/innodb/parallel_read%' OR thread_id IN (
            SELECT thread_id FROM {WORKER_TABLE}
            WHERE applying_transaction != '')
"""
_STOPPING_APPLIER_QUERY = """
    SELECT 1 FROM performance_schema.threads
    WHERE name = 'thread/sql/replica_sql' AND processlist_state = 'Waiting for workers to exit'
"""
_KILLED_WORKER_QUERY = f"SELECT 1 FROM {WORKER_TABLE} WHERE last_error_number = {ER.QUERY_INTERRUPTED}"
_QUEUED_WORKERS_QUERY = f"""
    SELECT processlist_id AS id FROM performance_schema.threads
    WHERE name = 'thread/sql/replica_worker' AND {_IS_QUEUED} AND ({_IS_ENCRYPTING}) IS NOT TRUE
"""


async def abort_clones(session: Session) -> None:
    """Otherwise a session awaits its recipient's return, and meanwhile archives redo and blocks DDL."""
    await session.kill_threads(await session.list_threads("user = %s", CLONE_USER))


async def end_orphaned_workers(session: Session) -> None:
    """A killed worker never passes on its turn to commit, so one that queues later hangs the applier."""
    if await session.execute(_STOPPING_APPLIER_QUERY) and await session.execute(_KILLED_WORKER_QUERY):
        await session.kill_threads([row["id"] for row in await session.execute(_QUEUED_WORKERS_QUERY)])


class _Progress(NamedTuple):
    sent_bytes: float
    executed_set: str
    cpu_ticks: int
    transferred_bytes: int

    def has_advanced_from(self, earlier: "_Progress") -> bool:
        return (
            abs(self.sent_bytes - earlier.sent_bytes) >= MAX_KEEPALIVE_BYTES
            or abs(self.cpu_ticks - earlier.cpu_ticks) > MAX_POLLING_CPU_TICKS
            or (self.executed_set, self.transferred_bytes)
            != (earlier.executed_set, earlier.transferred_bytes)
        )


class DeadlockBreaker:
    def __init__(self) -> None:
        self._stall: tuple[_Progress, float] | None = None

    async def check_progress(self, session: Session) -> None:
        """Roll back the queued transactions. The relay log keeps them, and the agent restarts the applier."""
        (totals,), threads = await session.execute_batch(_PROGRESS_QUERIES)
        if not (queued_ids := [thread["id"] for thread in threads if thread["is_queued"]]):
            self._stall = None
            return
        counters = [_read_thread_work(thread["os_id"]) for thread in threads if not thread["is_queued"]]
        progress = _Progress(
            float(totals["sent_bytes"]),
            totals["executed_set"],
            sum(cpu_ticks for cpu_ticks, _ in counters),
            sum(transferred_bytes for _, transferred_bytes in counters),
        )
        if self._stall is None or progress.has_advanced_from(self._stall[0]):
            self._stall = progress, time.monotonic()
        elif time.monotonic() - self._stall[1] >= STALL_TIMEOUT:
            self._stall = None
            # The applier's stop would interrupt that statement too, which corrupts its tablespace.
            if any(thread["is_encrypting"] for thread in threads):
                await abort_clones(session)
            else:
                await session.kill_threads(queued_ids)


def _read_thread_work(os_thread_id: int) -> tuple[int, int]:
    """Return the thread's CPU ticks and the bytes that it has read and written."""
    transferred_bytes = 0
    with contextlib.suppress(OSError):
        lines = Path(f"/proc/{os_thread_id}/task/{os_thread_id}/io").read_text().splitlines()
        transferred_bytes = sum(int(line.split()[1]) for line in lines)
    return read_cpu_ticks(os_thread_id), transferred_bytes
