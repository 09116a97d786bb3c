"""Runs scheduled events on the primary only, and makes up the runs that were due without a scheduler.

The primary records each status in a replicated table, with the time of the event's last change. It also
records the time of the last run, from which the next primary finds the runs that may have been skipped.
"""

import contextlib
from datetime import timedelta
from pathlib import Path

import msgspec
from asyncmy.constants import ER
from msgspec import Struct
from msgspec.structs import replace

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.locks import require_no_backup_lock
from ackctl.engines.mysql.connection.sessions import (
    Connector,
    SerialSession,
    Session,
    StatementError,
)
from ackctl.engines.mysql.primary.scheduled_events.handover import (
    Coverage,
    Handover,
    LocalState,
    LocalStateFile,
    add_local_runs,
    find_coverage,
    read_executed_set,
    read_last_commit_time,
)
from ackctl.engines.mysql.primary.scheduled_events.progress import (
    UNFINISHED,
    Progress,
    ProgressTracker,
    read_progress,
)
from ackctl.engines.mysql.primary.scheduled_events.schedules import (
    Schedule,
    find_awaited_schedule,
    find_first_run,
    read_schedules,
)
from ackctl.engines.mysql.primary.scheduled_events.skipped_runs import SkippedRun, SkippedRunLog
from ackctl.engines.mysql.primary.scheduled_events.statuses import (
    Event,
    EventVersion,
    alter_status,
    decide_event_status,
    read_events,
)
from ackctl.engines.mysql.primary.scheduled_events.tables import (
    HANDOVER_TABLE,
    STATUS_TABLE,
    Rows,
    Table,
    TableRecorder,
    read_table,
)
from ackctl.engines.mysql.server.events import (
    disable_scheduler,
    enable_scheduler,
    list_event_workers,
    stop_scheduler,
)

DUE_EVENT_WINDOW = 10
"""Seconds for which a switchover, including its rollback, can leave the cluster without a scheduler."""
MAX_CLOCK_OFFSET = 60
"""Seconds for which a start waits if it would repeat a run of a primary whose clock was ahead."""
MAX_START_FRACTION = 0.75
"""A scheduler does not start later in the second before a run, or it is unknown whether it skips that run."""

_SERVER_QUERY = """
    SELECT @@global.read_only AS is_read_only, @@global.offline_mode AS is_gate_closed,
        @@global.event_scheduler = 'ON' AS is_scheduler_on, @@global.server_uuid AS incarnation,
        @@global.rpl_semi_sync_source_enabled AS is_semi_sync, UNIX_TIMESTAMP(SYSDATE()) AS now
"""
_TRANSIENT_ERRORS = (
    ER.LOCK_WAIT_TIMEOUT,
    ER.LOCK_DEADLOCK,
    ER.QUERY_INTERRUPTED,
    ER.OPTION_PREVENTS_STATEMENT,
)


class _Server(Struct, frozen=True, kw_only=True):
    is_read_only: int
    is_gate_closed: int
    is_scheduler_on: int
    is_semi_sync: int
    incarnation: str
    now: int

    @property
    def is_serving(self) -> bool:
        return not (self.is_read_only or self.is_gate_closed)


async def _read_recorded_handover(session: Session) -> Handover | None:
    for _, content in await read_table(session, HANDOVER_TABLE) or ():
        with contextlib.suppress(msgspec.DecodeError):
            return msgspec.json.decode(content, type=Handover)
    return None


def _should_delay_start(schedule: Schedule, covered_until: int, now: float) -> bool:
    """Return whether a start at `now` may repeat a run, or leave it unknown whether a run is skipped."""
    covered_delay = covered_until - schedule.read_at
    if covered_delay <= MAX_CLOCK_OFFSET and [*schedule.iterate_delays(1, covered_delay)]:
        return True
    # The scheduler skips a run that is due in the second of its start, unless that is the first run.
    is_late = now - schedule.read_at > MAX_START_FRACTION
    return schedule.starts == schedule.now or (is_late and any(schedule.iterate_delays(1, 1)))


class EventScheduler:
    """Valid for one run of the server."""

    def __init__(
        self, connector: Connector, session: SerialSession, runtime_directory: Path, *, is_declared_on: bool
    ) -> None:
        self._session = session
        self._recorder = TableRecorder(connector)
        self._is_declared_on = is_declared_on
        self._needs_start = False
        self._may_follow_other_primary = True
        self._is_suspended = False
        """The scheduler is off for a demotion or until a promotion, so no operator needs to start it."""
        self._skipped_runs = SkippedRunLog(runtime_directory)
        self._state_file = LocalStateFile(runtime_directory)
        self._handover = self._state_file.state.handover
        self._pending_incarnation = self._state_file.state.pending_incarnation
        self._missed_runs: dict[EventVersion, int] = {}
        """When each run was due that the running scheduler has skipped, and that is yet to be made up."""
        self._tracker: ProgressTracker | None = None
        self._last_commit_at: int | None = None
        self._refusals: dict[EventVersion, str] = {}
        """The warnings about restorations that a retry would not help. The next promotion repeats them."""

    def request_start(self) -> None:
        """Call when the gate has opened. At other times, a scheduler that a DBA has stopped stays off."""
        self._needs_start = True

    def declare_scheduler(self, *, is_on: bool) -> None:
        self._needs_start |= is_on and not self._is_declared_on
        self._is_declared_on = is_on

    def cancel_recording(self) -> None:
        self._recorder.cancel_recording()

    async def find_due_event(self) -> str | None:
        async with self._session.acquire() as session:
            is_scheduler_on = await session.read_value("SELECT @@global.event_scheduler = 'ON'")
            schedules = await read_schedules(session) if is_scheduler_on else []
        schedule = find_awaited_schedule(schedules, DUE_EVENT_WINDOW)
        return f"the next run of event {schedule.schema_name}.{schedule.name}" if schedule else None

    async def prepare_promotion(self, session: Session) -> None:
        """Call before the promotion can reset the replication channel."""
        self._last_commit_at = await read_last_commit_time(session) or self._last_commit_at

    async def prepare_demotion(self) -> None:
        """Stop the events and record their last changes. This can block behind waiting commits.

        While the gate is open, it also waits for the end of the running events.
        """
        async with self._session.acquire() as session:
            server = await self._read_server(session)
            if server.is_serving:
                await self._update_handover(session, server, await read_events(session))
            if self._needs_start or not server.is_serving:
                self._tracker = None
            self._needs_start, self._is_suspended = False, True
            worker_ids = await disable_scheduler(session)
            if worker_ids and not server.is_gate_closed:
                worker_ids = await session.wait_for_exit(worker_ids)
            if worker_ids:
                self._tracker = None
            elif self._tracker:
                self._tracker.observe_runs(await read_events(session), worker_ids)
            await session.kill_threads(worker_ids)
            await self._extend_handover(session, server)
        self._may_follow_other_primary, self._last_commit_at, self._refusals = True, None, {}
        await self._recorder.wait_for_recording()
        # A change that is not recorded is reported by the next primary.
        with contextlib.suppress(EngineError):
            await self.reconcile_events(is_final=True)
        self._tracker = None
        await self._recorder.wait_for_recording()

    async def reconcile_events(self, *, is_final: bool = False) -> list[str]:
        """Return the warnings."""
        async with self._session.acquire() as session:
            server = await self._read_server(session)
            try:
                return await self._reconcile_events(session, server, is_final=is_final)
            finally:
                self._save_state(server)

    async def _read_server(self, session: Session) -> _Server:
        server = _Server(**(await session.execute(_SERVER_QUERY))[0])
        self._needs_start |= self._pending_incarnation == server.incarnation
        self._pending_incarnation = None
        return server

    def _save_state(self, server: _Server) -> None:
        """After a crash, a new start of the scheduler finds the runs that are still to be made up."""
        is_pending = self._needs_start or (self._missed_runs and not self._is_suspended)
        self._skipped_runs.save_runs()
        self._state_file.save_state(LocalState(self._handover, server.incarnation if is_pending else None))

    async def _reconcile_events(self, session: Session, server: _Server, *, is_final: bool) -> list[str]:
        may_run = server.is_serving and self._is_declared_on and not is_final
        self._is_suspended |= not may_run and self._may_follow_other_primary
        if not (may_run or (is_final and server.is_serving)):
            self._tracker = None
        if server.is_scheduler_on and not may_run:
            # No other task may see a brief read_only on a primary, and call `request_start` after it.
            self._needs_start |= not self._may_follow_other_primary
            await stop_scheduler(session)
            await self._extend_handover(session, server)
        if server.is_read_only or not (server.is_serving or is_final):
            return []
        worker_ids = await list_event_workers(session)
        events = await read_events(session)
        if server.is_serving:
            await self._update_handover(session, server, events)
        rows = (await read_table(session, STATUS_TABLE) if events else None) or ()
        recorded = {(schema, name, altered_at): bool(status) for schema, name, altered_at, status in rows}
        statuses = self._decide_statuses(events, recorded, server.now, may_run=may_run)
        warnings = [
            f"event {event.qualified_name} does not run, because an earlier primary may have disabled or "
            "completed it; run ALTER EVENT with ENABLE or DISABLE"
            for event in events
            if statuses[event.version] is None
        ]
        if error := await self._restore_statuses(session, events, statuses):
            warnings.append(f"no event runs until the status of each is restored: {error}")
        elif may_run and self._needs_start:
            await self._start_scheduler(session, server, events)
        elif may_run and server.is_scheduler_on:
            self._may_follow_other_primary = False
        elif may_run and not self._is_suspended and any(statuses.values()):
            warnings.append("no event runs until you run SET GLOBAL event_scheduler = ON")
        if may_run and self._missed_runs and not (self._needs_start or self._is_suspended):
            warnings += await self._make_up_runs(session)
        warnings += (self._refusals[event.version] for event in events if event.version in self._refusals)
        warnings += self._skipped_runs.list_warnings(events, server.now)
        if error := self._recorder.error:
            warnings.append(f"cannot record the status of the events: {error}")
        if server.is_semi_sync and events and not self._recorder.is_running:
            changes = await self._find_handover_change(session, server, events, is_final=is_final)
            # A further change within the current second would have the same version.
            known_statuses = {
                version: status
                for version, status in statuses.items()
                if status is not None and (is_final or version[2] != server.now)
            }
            if not (may_run and self._needs_start):
                if self._tracker or (may_run and not (self._is_suspended or self._may_follow_other_primary)):
                    changes |= await self._find_progress_change(session, events, worker_ids)
                if known_statuses != recorded:
                    changes[STATUS_TABLE] = [
                        (*version, int(status)) for version, status in known_statuses.items()
                    ]
            try:
                await self._recorder.start_recording(session, changes)
            except EngineError as error:
                warnings.append(f"cannot record the status of the events: {error}")
        return warnings

    async def _find_progress_change(
        self, session: Session, events: list[Event], worker_ids: set[int]
    ) -> dict[Table, Rows]:
        """Call only if a start of the scheduler has reported the runs of each interruption."""
        recorded = await read_progress(session)
        self._tracker = self._tracker or ProgressTracker(events, recorded)
        progress = await self._tracker.compute_progress(
            session,
            events,
            worker_ids,
            recorded=recorded,
            coverage=dict((self._handover and self._handover.coverage) or ()),
            skipped_runs=self._skipped_runs.runs,
        )
        return progress.find_changes(recorded)

    def _get_coverage(self, events: list[Event]) -> Coverage:
        return add_local_runs(events, dict((self._handover and self._handover.coverage) or ()), 0)

    async def _set_coverage(self, session: Session, server: _Server, coverage: Coverage | None) -> None:
        items = None if coverage is None else tuple(coverage.items())
        self._handover = Handover(server.incarnation, await read_executed_set(session), items)

    async def _update_handover(self, session: Session, server: _Server, events: list[Event]) -> None:
        """Call on a primary with an open gate. `_handover` then describes this server."""
        was_off = self._handover is not None and self._handover.coverage is None
        if not (self._is_declared_on and (server.is_scheduler_on or self._needs_start or self._is_suspended)):
            self._missed_runs = {}
            if not was_off:
                await self._set_coverage(session, server, None)
        elif was_off or self._may_follow_other_primary:
            if events and not server.is_scheduler_on:
                await self.prepare_promotion(session)
            progress = (await read_progress(session)).executed_at if events else 0
            coverage = find_coverage(
                events,
                server.incarnation,
                await read_executed_set(session),
                local=self._handover,
                recorded=await _read_recorded_handover(session) if events else None,
                # A commit can follow a run and have an earlier time, by a clock that is behind.
                last_commit_at=self._last_commit_at and max(self._last_commit_at, progress),
                unproved_until=max(server.now, progress),
            )
            await self._set_coverage(session, server, coverage)
            self._last_commit_at = None

    async def _extend_handover(self, session: Session, server: _Server) -> None:
        """A primary also commits GTIDs of other UUIDs, which would look like those of another primary."""
        if self._handover and not (server.is_read_only or self._may_follow_other_primary):
            self._handover = replace(self._handover, executed_set=await read_executed_set(session))

    async def _find_handover_change(
        self, session: Session, server: _Server, events: list[Event], *, is_final: bool
    ) -> dict[Table, Rows]:
        """Behind a closed gate the commit may get no acks, and would cost the server a clone."""
        if not (server.is_serving and (handover := self._handover)):
            return {}
        rows = await read_table(session, HANDOVER_TABLE)
        if handover.coverage is None:
            recorded = await _read_recorded_handover(session)
            if recorded and recorded.coverage is None:
                return {}
        elif is_final:
            handover = replace(handover, coverage=tuple(self._get_coverage(events).items()))
        else:
            is_demoting = self._is_suspended and not self._needs_start
            return {} if is_demoting or rows == [] else {HANDOVER_TABLE: []}
        return {HANDOVER_TABLE: [(server.incarnation, msgspec.json.encode(handover).decode())]}

    def _decide_statuses(
        self, events: list[Event], recorded: dict[EventVersion, bool], now: int, *, may_run: bool
    ) -> dict[EventVersion, bool | None]:
        statuses = {
            event.version: decide_event_status(event, recorded.get(event.version), now) for event in events
        }
        if may_run and self._needs_start and self._may_follow_other_primary:
            # A former primary and a clone keep the status ENABLED while another primary runs the event.
            coverage = self._get_coverage(events)
            for event in events:
                if event.is_due_once(now) and statuses[event.version] is not False:
                    is_missed = recorded.get(event.version) and not event.is_due_once(coverage[event.version])
                    statuses[event.version] = is_missed or None
        return statuses

    async def _restore_statuses(
        self, session: Session, events: list[Event], statuses: dict[EventVersion, bool | None]
    ) -> str | None:
        """Return the error of a restoration that is still pending. The scheduler is then off."""
        for event in events:
            if statuses[event.version] == event.is_enabled or event.version in self._refusals:
                continue
            if await session.read_value("SELECT @@global.event_scheduler = 'ON'"):
                self._needs_start = True
                await disable_scheduler(session)
            try:
                await require_no_backup_lock(session)
                await alter_status(session, event, is_enabled=statuses[event.version])
            except EngineError as error:
                # An event that stays enabled against its status would run.
                is_permanent = isinstance(error, StatementError) and error.code not in _TRANSIENT_ERRORS
                if event.is_enabled or not (is_permanent and session.is_open):
                    return f"event {event.qualified_name}: {error}"
                self._refusals[event.version] = (
                    f"cannot restore the status of event {event.qualified_name}: {error}"
                )
        return None

    async def _start_scheduler(self, session: Session, server: _Server, events: list[Event]) -> None:
        """A start that has to wait is left to the next call."""
        if self._may_follow_other_primary:
            # A DBA or an interrupted call may have started it, and skipped runs.
            await disable_scheduler(session)
        if await session.read_value("SELECT @@global.event_scheduler = 'ON'"):
            self._needs_start = self._is_suspended = False
            return
        if events and server.is_semi_sync:
            # After a switchover that was rolled back, the next primary must not find its handover.
            recorded = await _read_recorded_handover(session)
            if self._recorder.is_running or (recorded and recorded.incarnation == server.incarnation):
                return
        coverage = self._get_coverage(events := await read_events(session))
        schedules = {(item.schema_name, item.name): item for item in await read_schedules(session)}
        recurring = [(event, item) for event in events if (item := schedules.get(event.version[:2]))]
        now = float(await session.read_value("SELECT UNIX_TIMESTAMP(NOW(3))"))
        if any(_should_delay_start(item, coverage[event.version], now) for event, item in recurring):
            return
        progress, recorded_runs = await read_progress(session) if events else Progress()
        if not server.is_semi_sync:
            progress = max([progress, *(event.executed_at or 0 for event in events)])
        self._tracker = None
        self._save_state(server)
        earliest, latest = await enable_scheduler(session)
        # Only a first run that was due in this second can have started.
        new_coverage = self._get_coverage(await read_events(session))
        missed_runs = {}
        for event, schedule in recurring:
            covered_until = max(new_coverage.get(event.version, latest), event.altered_at - 1)
            due_at = await find_first_run(session, schedule, covered_until, earliest)
            has_ended = schedule.ends is not None and schedule.ends <= schedule.now + timedelta(
                seconds=latest - schedule.read_at
            )
            if due_at and not has_ended:
                missed_runs[event.version] = due_at
            reported_at = await find_first_run(
                session, schedule, max(progress, event.altered_at - 1), coverage[event.version]
            )
            if await find_first_run(session, schedule, missed_runs.get(event.version, covered_until), latest):
                reported_at = reported_at or due_at or latest
            if reported_at:
                self._skipped_runs.add_run(event.version, SkippedRun(reported_at, latest))
            new_coverage[event.version] = missed_runs.get(event.version, latest + 1) - 1
        for version, run in recorded_runs:
            if run.found_at != UNFINISHED or missed_runs.get(version) != run.due_at:
                self._skipped_runs.add_run(version, SkippedRun(run.due_at, run.found_at or latest))
        await self._set_coverage(session, server, new_coverage)
        self._missed_runs = missed_runs
        self._needs_start = self._is_suspended = self._may_follow_other_primary = False

    async def _make_up_runs(self, session: Session) -> list[str]:
        """Start each event of `_missed_runs` once, unless it has run since. Return the warnings."""
        events = {event.version: event for event in await read_events(session) if event.is_enabled}
        for version, due_at in list(self._missed_runs.items()):
            if (event := events.get(version)) and (event.executed_at or 0) < due_at:
                try:
                    await require_no_backup_lock(session)
                    await alter_status(session, event, is_enabled=True)
                except EngineError as error:
                    name = event.qualified_name
                    return [f"the run of event {name} that was due without a scheduler waits: {error}"]
            del self._missed_runs[version]
        return []
