"""Saves context switches while the applier has a backlog. It changes neither durability nor commit order.

journal/decisions/fast-catch-up.md and journal/decisions/serving-applier.md have the measurements.
"""

import asyncio
import contextlib
import math
import os
import time
from pathlib import Path

from ackctl.engines.mysql.configuration.files import LOG_WRITER_THREADS
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.replica.thread_scheduling import MIN_REAL_TIME_CORE_COUNT, schedule_threads
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.mysql.syscall_guard import log_writer_threads
from ackctl.engines.mysql.syscall_guard.settings import LOG_THREADS_OFF_NAME
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.node.engine_status import EngineStatus

MIN_BACKLOG_COUNT = 1000
"""Transactions that are received and not applied. An applier that keeps up has fewer, at any commit rate."""
HOLD_DURATION = 60.0
"""Seconds after the last backlog, so that an applier near its limit keeps the settings."""
MIN_REAL_TIME_PROGRESS = 500
"""Transactions between two statuses. Only many short ones gain from a real-time policy."""
MIN_REDO_CAPACITY = 1024**3
"""Bytes. A smaller redo log could fill between two checks of the guard, so it keeps its writer threads."""
MAX_INITIAL_REDO_USAGE = 0.8 * log_writer_threads.MAX_REDO_USAGE


class BacklogTuner:
    """Valid for one run of the server."""

    def __init__(self, session: SerialSession, process: ServerProcess, runtime_directory: Path) -> None:
        self._session = session
        self._process = process
        self._marker_path = runtime_directory / LOG_THREADS_OFF_NAME
        self._needed_until = self._real_time_until = -math.inf
        self._applied_count = math.inf
        self._may_use_real_time = True
        self._is_tuned: bool | None = None
        """None while the server may have the settings of an earlier agent or of an interrupted change."""

    def add_status(self, status: EngineStatus) -> None:
        progress, self._applied_count = len(status.applied_set) - self._applied_count, len(status.applied_set)
        if not status.is_read_only:
            self._needed_until = -math.inf
        elif len(status.held_set) - self._applied_count >= MIN_BACKLOG_COUNT:
            self._needed_until = time.monotonic() + HOLD_DURATION
            # A copy that still catches up is background work, which must yield to its neighbors.
            if status.is_gate_open and progress >= MIN_REAL_TIME_PROGRESS:
                self._real_time_until = self._needed_until
        # A long statement would occupy its core without a pause.
        if (sample := status.activities.get(ActivityKind.APPLY)) and sample.detail:
            self._real_time_until = -math.inf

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
        process = self._process.find_process()
        if was_tuned is not is_tuned:
            # A running server can also lack them through an earlier release, or the default of MySQL 9.
            await session.execute(f"SET GLOBAL {LOG_WRITER_THREADS} = ON")
            await asyncio.to_thread(self._marker_path.unlink, missing_ok=True)
        if is_tuned and process and self._process.guard.is_current(process.pid):
            await self._reconcile_log_threads(session)
        if hasattr(os, "SCHED_BATCH") and process:
            # The server may have exited, or may have another user.
            with contextlib.suppress(OSError):
                await self._schedule_workers(session, process.pid, is_tuned=is_tuned)
        self._is_tuned = is_tuned

    async def _reconcile_log_threads(self, session: Session) -> None:
        """Stop them if the redo log has room. The guard starts them again before it is full."""
        rows = await session.execute(log_writer_threads.REDO_STATE_QUERY)
        state = log_writer_threads.parse_redo_state((row["name"], row["value"]) for row in rows)
        if state.capacity < MIN_REDO_CAPACITY:
            # A new option or the end of a donor's clone can lower the capacity while the threads are off.
            if not state.has_log_threads:
                await session.execute(f"SET GLOBAL {LOG_WRITER_THREADS} = ON")
        elif state.has_log_threads and state.usage < MAX_INITIAL_REDO_USAGE:
            await asyncio.to_thread(self._marker_path.touch)
            await session.execute(f"SET GLOBAL {LOG_WRITER_THREADS} = OFF")

    async def _schedule_workers(self, session: Session, pid: int, *, is_tuned: bool) -> None:
        is_real_time = is_tuned and self._may_use_real_time and time.monotonic() < self._real_time_until
        if is_real_time and len(os.sched_getaffinity(pid)) >= MIN_REAL_TIME_CORE_COUNT:
            try:
                await schedule_threads(session, pid, os.SCHED_RR)
                return
            except PermissionError:
                self._may_use_real_time = False
        # A woken batch thread does not preempt the thread that woke it, which may still hold their mutex.
        await schedule_threads(session, pid, os.SCHED_BATCH if is_tuned else os.SCHED_OTHER)
