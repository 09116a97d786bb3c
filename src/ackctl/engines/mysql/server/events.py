"""Runs scheduled events on the primary only, and carries their status to the next primary.

A replica stores every event that it receives as REPLICA_SIDE_DISABLED, whether the user enabled it or not.
The primary therefore records each status in a replicated table, with the time of the event's last change.
It also records the time of the last run, from which the next primary finds the runs that were skipped.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import MARKER_USER
from ackctl.engines.mysql.connection.sessions import (
    MISSING_TABLE_ERRORS,
    Connector,
    Row,
    SerialSession,
    Session,
    StatementError,
)
from ackctl.engines.mysql.server.event_schedules import find_awaited_schedule, read_schedules
from ackctl.transport.files import write_private_file

SKIPPED_RUNS_FILE_NAME = "skipped-event-runs.json"
IS_EVENT_WORKER = "name = 'thread/sql/event_worker'"
DUE_EVENT_WINDOW = 10
"""Seconds for which a switchover, including its rollback, can leave the cluster without a scheduler."""
MIN_WARNING_DURATION = 3
"""Seconds for which a skipped run is reported at least, so that the agent's polls see it."""

_SERVER_QUERY = """
    SELECT @@global.read_only AS is_read_only, @@global.offline_mode AS is_gate_closed,
        @@global.event_scheduler = 'ON' AS is_scheduler_on,
        @@global.rpl_semi_sync_source_enabled AS is_semi_sync, UNIX_TIMESTAMP(SYSDATE()) AS now
"""
_EVENT_QUERY = """
    SET SESSION time_zone = '+00:00', lock_wait_timeout = 1;
    SELECT event_schema AS schema_name, event_name AS name, definer AS definer, status AS status,
        UNIX_TIMESTAMP(last_altered) DIV 1 AS altered_at,
        UNIX_TIMESTAMP(CONVERT_TZ(execute_at, time_zone, '+00:00')) DIV 1 AS execute_at,
        UNIX_TIMESTAMP(CONVERT_TZ(last_executed, time_zone, '+00:00')) DIV 1 AS executed_at,
        character_set_client AS character_set, collation_connection AS collation_name
        FROM information_schema.events
"""


class _Table(NamedTuple):
    name: str
    columns: str
    key_condition: str
    """True for every row. sql_safe_updates refuses a DELETE without one."""


_STATUS_TABLE = _Table(
    "ackctl.event_states",
    "schema_name VARCHAR(64), event_name VARCHAR(64), altered_at BIGINT NOT NULL, is_enabled BOOL NOT NULL, "
    "PRIMARY KEY (schema_name, event_name)",
    "schema_name > ''",
)
_PROGRESS_TABLE = _Table("ackctl.event_progress", "executed_at BIGINT PRIMARY KEY", "executed_at > 0")


class _SkippedRun(NamedTuple):
    due_at: int
    found_at: int


EventVersion = tuple[str, str, int]
"""The schema, the name, and the time of the last change, which is the same on every copy."""


class Event(Struct, frozen=True, kw_only=True):
    schema_name: str
    name: str
    definer: str
    status: str
    altered_at: int
    execute_at: int | None
    """None for a recurring event."""
    executed_at: int | None = None
    """When its last run on this server began."""
    character_set: str
    collation_name: str

    @property
    def version(self) -> EventVersion:
        return self.schema_name, self.name, self.altered_at

    @property
    def is_enabled(self) -> bool | None:
        """None for an event that the server received as a replica."""
        return {"ENABLED": True, "DISABLED": False}.get(self.status)


def decide_event_status(event: Event, recorded_status: bool | None, now: int) -> bool | None:
    """Return whether `event` is enabled on a primary, or None if only its user can tell."""
    if event.execute_at is not None and event.execute_at <= now:
        # The completion of a one-time event is not logged, so an earlier primary may have run it.
        return False if recorded_status is False else event.is_enabled
    return recorded_status if event.is_enabled is None else event.is_enabled


async def stop_scheduler(session: Session) -> None:
    """An event with a privileged definer passes both offline_mode and read_only."""
    await session.kill_threads(await _disable_scheduler(session))


async def _disable_scheduler(session: Session) -> set[int]:
    """Return the threads of the events that still run."""
    if await session.read_value("SELECT @@global.event_scheduler = 'ON'"):
        await session.execute("SET GLOBAL event_scheduler = OFF")
    workers = await session.execute(
        "SELECT processlist_id AS id FROM performance_schema.threads "
        f"WHERE {IS_EVENT_WORKER} AND processlist_id IS NOT NULL"
    )
    return {row["id"] for row in workers}


def _quote_identifier(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"


async def _alter_status(session: Session, event: Event, *, is_enabled: bool | None) -> None:
    """ALTER EVENT also stores the session's account, character set, collation and time in the event."""
    user, _, host = event.definer.rpartition("@")
    statement = "ALTER DEFINER = {}@{} EVENT {}.{} {}".format(
        *map(_quote_identifier, (user, host, event.schema_name, event.name)),
        {True: "ENABLE", False: "DISABLE", None: "DISABLE ON REPLICA"}[is_enabled],
    )
    try:
        await session.execute(
            "SET SESSION timestamp = %s, character_set_client = %s, collation_connection = %s",
            event.altered_at,
            event.character_set,
            event.collation_name,
        )
        await session.execute(statement)
    finally:
        if session.is_open:
            await session.execute("SET NAMES utf8mb4, SESSION timestamp = DEFAULT")


async def _forget_due_statuses(session: Session, now: int) -> None:
    """A former primary and a clone keep the status ENABLED while another primary runs the event."""
    for event in (Event(**row) for row in await session.execute(_EVENT_QUERY)):
        if event.is_enabled and event.execute_at is not None and event.execute_at <= now:
            await _alter_status(session, event, is_enabled=None)


async def _read_table(session: Session, table: _Table) -> list[Row] | None:
    """Return None without the table, which a cluster gets with its first row."""
    try:
        return await session.execute(f"SELECT * FROM {table.name}")
    except StatementError as error:
        if error.code not in MISSING_TABLE_ERRORS:
            raise
        return None


async def _read_recorded_progress(session: Session) -> int | None:
    rows = await _read_table(session, _PROGRESS_TABLE)
    return None if rows is None else max((int(row["executed_at"]) for row in rows), default=0)


async def _read_recorded_statuses(session: Session) -> dict[EventVersion, bool] | None:
    if (rows := await _read_table(session, _STATUS_TABLE)) is None:
        return None
    return {
        (row["schema_name"], row["event_name"], row["altered_at"]): bool(row["is_enabled"]) for row in rows
    }


class EventScheduler:
    """Valid for one run of the server."""

    def __init__(
        self, connector: Connector, session: SerialSession, runtime_directory: Path, *, is_declared_on: bool
    ) -> None:
        self._connector = connector
        self._session = session
        self._is_declared_on = is_declared_on
        self._needs_start = False
        self._may_follow_other_primary = True
        self._is_suspended = False
        """The scheduler is off for a demotion or until a promotion, so no operator needs to start it."""
        self._skipped_runs: dict[EventVersion, _SkippedRun] = {}
        self._skipped_runs_path = runtime_directory / SKIPPED_RUNS_FILE_NAME
        with contextlib.suppress(OSError, msgspec.DecodeError):
            content = self._skipped_runs_path.read_bytes()
            self._skipped_runs = dict(
                msgspec.json.decode(content, type=list[tuple[EventVersion, _SkippedRun]])
            )
        self._stored_runs = dict(self._skipped_runs)
        self._recording: asyncio.Task[str | None] | None = None
        """It waits for acks. Its result is its error."""

    def request_start(self) -> None:
        """Call when the gate has opened. At other times, a scheduler that a DBA has stopped stays off."""
        self._needs_start = True

    def declare_scheduler(self, *, is_on: bool) -> None:
        self._needs_start |= is_on and not self._is_declared_on
        self._is_declared_on = is_on

    def cancel_recording(self) -> None:
        if self._recording:
            self._recording.cancel()

    async def find_due_event(self) -> str | None:
        async with self._session.acquire() as session:
            is_scheduler_on = await session.read_value("SELECT @@global.event_scheduler = 'ON'")
            schedules = await read_schedules(session) if is_scheduler_on else []
        schedule = find_awaited_schedule(schedules, DUE_EVENT_WINDOW)
        return f"the next run of event {schedule.schema_name}.{schedule.name}" if schedule else None

    async def prepare_demotion(self) -> None:
        """Stop the events and record their last changes. This can block behind waiting commits.

        While the gate is open, it also waits for the end of the running events.
        """
        async with self._session.acquire() as session:
            self._needs_start, self._is_suspended = False, True
            worker_ids = await _disable_scheduler(session)
            if worker_ids and not await session.read_value("SELECT @@global.offline_mode"):
                worker_ids = await session.wait_for_exit(worker_ids)
            await session.kill_threads(worker_ids)
        self._may_follow_other_primary = True
        await self._wait_for_recording()
        # A change that is not recorded is reported by the next primary.
        with contextlib.suppress(EngineError):
            await self.reconcile_events(is_final=True)
        await self._wait_for_recording()

    async def _wait_for_recording(self) -> None:
        if self._recording:
            await asyncio.wait([self._recording])

    async def reconcile_events(self, *, is_final: bool = False) -> list[str]:
        """Return the warnings."""
        async with self._session.acquire() as session:
            (server,) = await session.execute(_SERVER_QUERY)
            is_serving = not (server["is_read_only"] or server["is_gate_closed"] or is_final)
            may_run = is_serving and self._is_declared_on
            self._is_suspended |= not may_run and self._may_follow_other_primary
            if server["is_scheduler_on"] and not may_run:
                # No other task may see a brief read_only on a primary, and call `request_start` after it.
                self._needs_start |= not self._may_follow_other_primary
                await stop_scheduler(session)
            if server["is_read_only"] or not (is_serving or is_final):
                return []
            if (
                may_run
                and self._may_follow_other_primary
                and (self._needs_start or server["is_scheduler_on"])
            ):
                if not server["is_scheduler_on"]:
                    await _forget_due_statuses(session, server["now"])
                self._may_follow_other_primary = False
            events = [Event(**row) for row in await session.execute(_EVENT_QUERY)]
            recorded = await _read_recorded_statuses(session) if events else {}
            statuses, warnings = await _restore_statuses(session, events, recorded or {}, server["now"])
            if may_run and self._needs_start:
                await self._start_scheduler(session, [] if server["is_scheduler_on"] else events)
            elif may_run and not (server["is_scheduler_on"] or self._is_suspended) and any(statuses.values()):
                warnings.append("no event runs until you run SET GLOBAL event_scheduler = ON")
            warnings += self._list_skipped_runs(events, server["now"])
            if self._recording and not self._recording.done():
                return warnings
            if self._recording and (error := self._recording.result()):
                warnings.append(f"cannot record the status of the events: {error}")
            # A further change within the current second would have the same version.
            statuses = {key: value for key, value in statuses.items() if is_final or key[2] != server["now"]}
            if not server["is_semi_sync"]:
                return warnings
            if statuses != (recorded or {}):
                rows = [(*version, int(is_enabled)) for version, is_enabled in statuses.items()]
                await self._start_recording(session, _STATUS_TABLE, rows, creates_table=recorded is None)
            elif may_run and server["is_scheduler_on"] and (progress := self._get_progress(events)):
                recorded_progress = await _read_recorded_progress(session)
                if progress > (recorded_progress or 0):
                    await self._start_recording(
                        session, _PROGRESS_TABLE, [(progress,)], creates_table=recorded_progress is None
                    )
            return warnings

    def _get_progress(self, events: list[Event]) -> int:
        """Return a time until which this server has started or reported each run of a recurring event."""
        times = [event.executed_at or 0 for event in events if event.execute_at is None]
        return max([0, *times, *(run.found_at for run in self._skipped_runs.values())])

    async def _start_scheduler(self, session: Session, events: list[Event]) -> None:
        progress = max(self._get_progress(events), await _read_recorded_progress(session) or 0)
        # One timestamp applies to both queries.
        try:
            read_at = await session.read_value("SET timestamp = UNIX_TIMESTAMP(); SELECT UNIX_TIMESTAMP()")
            schedules = {(item.schema_name, item.name): item for item in await read_schedules(session)}
        finally:
            if session.is_open:
                await session.execute("SET timestamp = DEFAULT")
        started_at = await session.read_value("SET GLOBAL event_scheduler = ON; SELECT UNIX_TIMESTAMP()")
        self._needs_start = self._is_suspended = False
        for event in events:
            if schedule := schedules.get((event.schema_name, event.name)):
                min_delay = max(progress + 1, event.altered_at) - read_at
                delay = next(schedule.iterate_delays(min_delay, started_at - read_at), None)
                if delay is not None:
                    self._skipped_runs[event.version] = _SkippedRun(read_at + int(delay), started_at)

    def _list_skipped_runs(self, events: list[Event], now: int) -> list[str]:
        """A warning lasts until its event runs again or is altered, also across restarts of the agent."""
        self._skipped_runs = {
            event.version: run
            for event in events
            if (run := self._skipped_runs.get(event.version))
            and ((event.executed_at or 0) < run.due_at or now < run.found_at + MIN_WARNING_DURATION)
        }
        if self._skipped_runs != self._stored_runs:
            with contextlib.suppress(OSError):
                write_private_file(
                    self._skipped_runs_path, msgspec.json.encode([*self._skipped_runs.items()])
                )
                self._stored_runs = dict(self._skipped_runs)
        return [
            f"event {schema_name}.{name} may have missed its runs from {_format_time(run.due_at)} to "
            f"{_format_time(run.found_at)}, when no primary ran events; MySQL does not make up for them"
            for (schema_name, name, _), run in self._skipped_runs.items()
        ]

    async def _start_recording(
        self, session: Session, table: _Table, rows: Sequence[tuple[object, ...]], *, creates_table: bool
    ) -> None:
        if creates_table:
            await session.execute(f"GRANT CREATE ON ackctl.* TO {MARKER_USER}@localhost")
        self._recording = asyncio.create_task(self._replace_rows(table, rows, creates_table=creates_table))

    async def _replace_rows(
        self, table: _Table, rows: Sequence[tuple[object, ...]], *, creates_table: bool
    ) -> str | None:
        try:
            with contextlib.closing(await self._connector.open_session(MARKER_USER)) as session:
                if creates_table:
                    await session.execute(
                        f"CREATE TABLE IF NOT EXISTS {table.name} ({table.columns}) "
                        "ENGINE = InnoDB COLLATE = utf8mb4_bin"
                    )
                await session.execute(f"BEGIN; DELETE FROM {table.name} WHERE {table.key_condition}")
                if rows:
                    placeholders = ", ".join(["%s"] * len(rows))
                    await session.execute(f"INSERT INTO {table.name} VALUES {placeholders}", *rows)
                await session.execute("COMMIT")
        except EngineError as error:
            return str(error)
        return None


def _format_time(timestamp: int) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC"


async def _restore_statuses(
    session: Session, events: list[Event], recorded: Mapping[EventVersion, bool], now: int
) -> tuple[dict[EventVersion, bool], list[str]]:
    """Return the statuses that are known, and a warning for each event that does not have its status."""
    statuses, warnings = {}, []
    for event in events:
        name = f"{event.schema_name}.{event.name}"
        is_enabled = decide_event_status(event, recorded.get(event.version), now)
        if is_enabled is None:
            warnings.append(
                f"event {name} does not run, because an earlier primary may have disabled or completed it; "
                "run ALTER EVENT with ENABLE or DISABLE"
            )
            continue
        statuses[event.version] = is_enabled
        if is_enabled != event.is_enabled:
            try:
                await _alter_status(session, event, is_enabled=is_enabled)
            except StatementError as error:
                warnings.append(f"cannot restore the status of event {name}: {error}")
    return statuses, warnings
