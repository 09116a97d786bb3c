"""Switches a replica between MySQL's applier and the batch worker, which never run at once.

While the worker may write, the server has no replication channel. So no START REPLICA can apply a
transaction again that gtid_executed does not show yet.
"""

import asyncio
import contextlib
import math
import sys
import time
from dataclasses import dataclass

import msgspec
import structlog
from msgspec.structs import replace

from ackctl.engines.interface import InstanceContext, get_wall_time
from ackctl.engines.mysql.batches import commit_fence, gtid_table, log_gap
from ackctl.engines.mysql.batches.commit import complete_branches
from ackctl.engines.mysql.batches.messages import Order, Report
from ackctl.engines.mysql.configuration.files import NATIVE_FOREIGN_KEYS, get_authority_path
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    derive_password,
    get_replica_user,
)
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.replica import replication, unsynced
from ackctl.engines.mysql.replica.skipped_transactions import may_have_skipped_transactions
from ackctl.engines.mysql.server.events import stop_scheduler
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.addresses import format_address

WORKER_COMMAND = (sys.executable, "-m", "ackctl.engines.mysql.batches")
START_TIMEOUT = 30.0
"""Seconds until the first report. A busy host delays the worker's imports, and MySQL applies meanwhile."""
REPORT_TIMEOUT = 4.0
MIN_USEFUL_DURATION = 5.0
"""Seconds. A shorter run of batches gains less than its two changes of the applier cost."""
MIN_RETRY_DELAY = 0.5
MAX_RETRY_DELAY = 300.0
"""Seconds. Failed starts of the worker, which change nothing on the server, raise the delay no further."""
MIN_TIMEOUT_RETRY_DELAY = 60.0
"""Seconds. MySQL finishes and rolls back a batch that has timed out, and applies nothing meanwhile."""

_PRECONDITION_QUERY = f"""
    SELECT @@server_uuid AS server_uuid, @@server_id AS server_id,
        @@global.read_only AND @@global.offline_mode AND NOT @@global.rpl_semi_sync_replica_enabled
        AND NOT EXISTS (SELECT 1 FROM performance_schema.global_variables
            WHERE variable_name = '{NATIVE_FOREIGN_KEYS}' AND variable_value = 'OFF') AS is_permitted
"""


class _Worker:
    """The process exits when this one does, because its input ends."""

    def __init__(self, process: asyncio.subprocess.Process, order: Order) -> None:
        self.order = order
        self.report: Report | None = None
        self._process = process
        self._reader_task = asyncio.create_task(self._read_reports())
        self.send_line(msgspec.json.encode(order))

    def send_line(self, line: bytes) -> None:
        assert self._process.stdin is not None
        if not self._process.stdin.is_closing():
            self._process.stdin.write(line + b"\n")

    async def _read_reports(self) -> None:
        assert self._process.stdout is not None
        timeout = START_TIMEOUT
        with contextlib.suppress(ValueError, msgspec.DecodeError, TimeoutError):
            while line := await asyncio.wait_for(self._process.stdout.readline(), timeout):
                self.report, timeout = msgspec.json.decode(line, type=Report), REPORT_TIMEOUT
        if self.report is None or self.report.end_cause is None:
            self.report = Report(end_cause="the batch worker exited or stopped answering")

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()


@dataclass(kw_only=True)
class _Run:
    """It lasts from before the first change to the server until after the last."""

    source_address: str
    started_at: float
    commit_time: float
    """By the source's clock."""


@dataclass
class RetrySchedule:
    """It outlives a connection, which ends if the rollback of a batch exceeds the agent's timeout."""

    delay: float = 0.0
    retry_at: float = -math.inf


def compute_retry_delay(previous_delay: float, run_duration: float | None) -> float:
    """Each run discards the relay log, which can hold hours, so short runs double the delay without limit."""
    if run_duration is None:
        return max(previous_delay, min(2 * previous_delay, MAX_RETRY_DELAY))
    return MIN_RETRY_DELAY if run_duration >= MIN_USEFUL_DURATION else 2 * previous_delay


async def finish_batches(session: Session, context: InstanceContext) -> None:
    """Undo what a run of batches has changed, also one of an earlier agent. Its worker must be gone."""
    if await commit_fence.has_fenced_commits(session):
        # They can hold locks that a branch needs.
        await commit_fence.restore_super_read_only(session, context)
    await complete_branches(session, context)
    await commit_fence.restore_super_read_only(session, context)
    await gtid_table.publish_gtids(session)
    await log_gap.mark_log_gap(session, context)
    await unsynced.restore_stop_timeout(session)


class BatchRunner:
    """Valid for one connection. Each method that takes the control session may be cancelled."""

    def __init__(self, context: InstanceContext, schedule: RetrySchedule) -> None:
        self._context = context
        self._worker: _Worker | None = None
        self._run: _Run | None = None
        self._schedule = schedule
        self._lag = 0.0
        """The last one that MySQL's applier had."""

    async def advance_batches(self, session: Session) -> None:
        """Take the next step toward applying batches, or hand over what the worker could not apply."""
        worker = self._worker
        if worker is None and self._run is None:
            if time.monotonic() >= self._schedule.retry_at:
                await self._start_worker(session)
        elif (
            worker is None
            or await commit_fence.has_fenced_commits(session)
            # No await may separate this check from the next, which takes any report for readiness.
            or (worker.report and worker.report.end_cause)
        ):
            self._schedule_retry()
            cause = worker and worker.report and worker.report.end_cause
            structlog.get_logger().info("batches_ended", instance=self._context.instance, cause=cause)
            await self.resume_native_applier(session)
            self._schedule.retry_at = time.monotonic() + self._schedule.delay
        elif worker.report and self._run is None:
            await self._start_run(session, worker)

    def _schedule_retry(self) -> None:
        schedule, report = self._schedule, self._worker and self._worker.report
        if report and report.has_timed_out:
            schedule.delay = max(2 * schedule.delay, MIN_TIMEOUT_RETRY_DELAY)
        else:
            run_duration = time.monotonic() - self._run.started_at if self._run else None
            schedule.delay = compute_retry_delay(max(schedule.delay, MIN_RETRY_DELAY), run_duration)
        schedule.retry_at = time.monotonic() + schedule.delay

    async def _start_worker(self, session: Session) -> None:
        channel, (server,) = (
            await replication.read_channel(session),
            await session.execute(_PRECONDITION_QUERY),
        )
        is_permitted = server["is_permitted"] and self._context.unsynced_marker_path.exists()
        if not (is_permitted and channel and _is_applying(channel)):
            return
        if not await _is_channel_removable(session, channel):
            return
        user = get_replica_user(self._context, self._context.instance)
        order = Order(
            runtime_directory=str(self._context.runtime_directory.absolute()),
            admin_password=derive_password(self._context, ADMIN_USER),
            server_uuid=server["server_uuid"],
            server_id=server["server_id"],
            source_address=format_address(channel["Source_Host"], channel["Source_Port"]),
            authority_path=str(self._context.data_directory / get_authority_path(self._context)),
            user=user,
            password=derive_password(self._context, user),
        )
        pipe = asyncio.subprocess.PIPE
        self._worker = _Worker(
            await asyncio.create_subprocess_exec(*WORKER_COMMAND, stdin=pipe, stdout=pipe), order
        )

    async def _start_run(self, session: Session, worker: _Worker) -> None:
        """The worker's open stream shows that the source still has what the relay log holds."""
        if not await unsynced.try_stop_applier(session):
            worker.kill()
            return
        channel = await replication.read_channel(session)
        is_removable = not channel or await _is_channel_removable(session, channel)
        if not (is_removable and await log_gap.try_record_run_start(session, self._context)):
            worker.kill()
            await session.execute("START REPLICA SQL_THREAD")
            return
        self._run = _Run(
            source_address=worker.order.source_address,
            started_at=time.monotonic(),
            commit_time=get_wall_time() - self._lag,
        )
        await stop_scheduler(session)
        await session.execute("STOP REPLICA; RESET REPLICA ALL")
        await commit_fence.permit_unlogged_writes(session)
        worker.send_line(b"")

    def kill_worker(self) -> None:
        if self._worker:
            self._worker.kill()
        self._worker = None

    async def stop_batches(self, session: Session) -> str | None:
        """Call before anything creates a channel. Return the source of the run that this has ended."""
        self.kill_worker()
        if (run := self._run) is None:
            return None
        await finish_batches(session, self._context)
        self._run = None
        return run.source_address

    async def resume_native_applier(self, session: Session) -> None:
        if address := await self.stop_batches(session):
            await replication.set_source(session, self._context, address, acking=False)

    async def amend_status(self, session: Session, status: EngineStatus) -> EngineStatus:
        """Report the worker as the receiver and the applier."""
        if (run := self._run) is None:
            self._lag = status.lag_seconds or self._lag
            return status
        report = (self._worker and self._worker.report) or Report()
        run.commit_time = report.commit_time or run.commit_time
        unlogged_set = await gtid_table.read_unpublished_set(session)
        applied_set = status.applied_set | unlogged_set
        activities = {ActivityKind.RECEIVE: ActivitySample(position=(report.received_size,))}
        if not report.is_idle:
            activities[ActivityKind.APPLY] = ActivitySample(position=(report.received_size, len(applied_set)))
        return replace(
            status,
            held_set=applied_set,
            applied_set=applied_set,
            purged_set=status.purged_set | unlogged_set,
            activities=activities,
            unsafe_settings=tuple(item for item in status.unsafe_settings if item != "super_read_only=0"),
            source_address=run.source_address,
            is_source_connected=True,
            received_position=report.received_size,
            is_applier_running=True,
            is_applier_ordered=False,
            lag_seconds=0.0 if report.is_idle else get_wall_time() - run.commit_time,
        )


async def _is_channel_removable(session: Session, channel: Row) -> bool:
    """The answer is final only for a stopped applier."""
    return not (
        await replication.has_temporary_tables(session)
        or await may_have_skipped_transactions(session, channel)
    )


def _is_applying(channel: dict[str, str]) -> bool:
    is_running = channel["Replica_IO_Running"] == channel["Replica_SQL_Running"] == "Yes"
    return is_running and bool(replication.get_unapplied_set(channel))
