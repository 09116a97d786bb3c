"""Saves context switches while the applier has a backlog. It changes neither durability nor commit order.

journal/decisions/fast-catch-up.md has the measurements.
"""

import contextlib
import math
import os
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from ackctl.engines.mysql.configuration.files import LOG_WRITER_THREADS
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.protocol.node.engine_status import EngineStatus

MIN_BACKLOG_COUNT = 1000
"""Transactions that are received and not applied. An applier that keeps up has fewer, at any commit rate."""
HOLD_DURATION = 60.0
"""Seconds after the last backlog, so that an applier near its limit keeps the settings."""

_WORKERS_QUERY = (
    f"SELECT thread_os_id AS os_id FROM performance_schema.threads JOIN {WORKER_TABLE} USING (thread_id)"
)


class BacklogTuner:
    """Valid for one run of the server."""

    def __init__(self, session: SerialSession, find_process: Callable[[], psutil.Process | None]) -> None:
        self._session = session
        self._find_process = find_process
        self._needed_until = -math.inf
        self._is_tuned: bool | None = None
        """None while the server may have the settings of an earlier agent or of an interrupted change."""

    def add_status(self, status: EngineStatus) -> None:
        if not status.is_read_only:
            self._needed_until = -math.inf
        elif len(status.held_set) - len(status.applied_set) >= MIN_BACKLOG_COUNT:
            self._needed_until = time.monotonic() + HOLD_DURATION

    async def reconcile_settings(self) -> list[str]:
        """There are no warnings to return."""
        is_needed = time.monotonic() < self._needed_until
        # Each start of the applier creates workers with the default policy.
        if is_needed or self._is_tuned is not False:
            async with self._session.acquire() as session:
                await self.apply_settings(session, is_tuned=is_needed)
        return []

    async def apply_settings(self, session: Session, *, is_tuned: bool) -> None:
        was_tuned, self._is_tuned = self._is_tuned, None
        if was_tuned is None:
            # A running server can lack them through an earlier release, or the default of MySQL 9.
            await session.execute(f"SET GLOBAL {LOG_WRITER_THREADS} = ON")
        if hasattr(os, "SCHED_BATCH") and (process := self._find_process()):
            await set_worker_policy(session, process.pid, is_batch=is_tuned)
        self._is_tuned = is_tuned


async def set_worker_policy(session: Session, pid: int, *, is_batch: bool) -> None:
    """A woken batch thread does not preempt the thread that woke it, which may still hold their mutex."""
    old, new = (os.SCHED_OTHER, os.SCHED_BATCH) if is_batch else (os.SCHED_BATCH, os.SCHED_OTHER)
    for thread_id in (row["os_id"] for row in await session.execute(_WORKERS_QUERY)):
        # The thread may have exited, or the server may have another user or PID namespace.
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/task/{thread_id}").exists() and os.sched_getscheduler(thread_id) == old:
                os.sched_setscheduler(thread_id, new, os.sched_param(0))
