"""What the driver does by itself for one run of a server, whatever the instance's role."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace

import msgspec

from ackctl.config.spec import EngineSettings, MysqlSettings
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.accounts.administrator import AdministratorAccounts, permit_trigger_creation
from ackctl.engines.mysql.accounts.password_rotation import PasswordUpdater
from ackctl.engines.mysql.checks.dependent_tables import DependentTableScan
from ackctl.engines.mysql.checks.effective_settings import SettingsReader
from ackctl.engines.mysql.checks.foreign_keys import ForeignKeyCheck
from ackctl.engines.mysql.checks.omitted_data import OmittedDataScan
from ackctl.engines.mysql.checks.periodic import PeriodicTask
from ackctl.engines.mysql.checks.redo_log import ensure_redo_log
from ackctl.engines.mysql.checks.tablespaces import TablespaceCheck
from ackctl.engines.mysql.checks.temporary_space import check_temporary_space
from ackctl.engines.mysql.checks.unguarded_numbering import UnguardedNumberingCheck
from ackctl.engines.mysql.checks.unmanaged_copies import CopyDetector
from ackctl.engines.mysql.clients.connection_limits import ConnectionLimiter
from ackctl.engines.mysql.cloning import donor
from ackctl.engines.mysql.cloning.blocked_ddl import BlockedDdlWatchdog
from ackctl.engines.mysql.configuration import files, temporary_tablespaces
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, get_replica_instance
from ackctl.engines.mysql.connection.sessions import Connector, SerialSession, Session, StatementError
from ackctl.engines.mysql.encryption.error_log import ensure_row_filter, has_encryption_option
from ackctl.engines.mysql.encryption.monitor import KeyringMonitor
from ackctl.engines.mysql.primary import allow_list, commit_delay
from ackctl.engines.mysql.primary.commit_histogram import CommitHistogramReader
from ackctl.engines.mysql.primary.scheduled_events.scheduler import EventScheduler
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.replica.backlog_tuning import BacklogTuner
from ackctl.engines.mysql.server.log_directories import list_path_warnings
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.mysql.server.upgrade import read_program_version
from ackctl.engines.mysql.warm_up.buffer_pool import BufferPool
from ackctl.engines.mysql.warm_up.load_throttle import set_load_throttle
from ackctl.engines.suspect_file import SuspectFile
from ackctl.protocol.node.engine_status import EngineStatus, EngineWarning
from ackctl.protocol.observation import SettingsReport


def is_scheduler_declared_on(context: InstanceContext) -> bool:
    options = files.get_user_options(context)
    return options.get("event_scheduler", options.get("loose_event_scheduler", "ON")).upper() in ("ON", "1")


def _list_start_warnings(context: InstanceContext) -> list[EngineWarning]:
    """Return the differences between the declared settings and the paths that the server was started with."""
    messages = temporary_tablespaces.list_warnings(
        context, files.get_user_options(context), files.read_started_options(context)
    )
    return [
        *(EngineWarning("log_paths", message) for message in list_path_warnings(context)),
        *(EngineWarning("temporary_tablespaces", message) for message in messages),
    ]


class Maintenance:
    def __init__(
        self,
        context: InstanceContext,
        connector: Connector,
        session: SerialSession,
        limiter: ConnectionLimiter,
        commit_reader: CommitHistogramReader,
        process: ServerProcess,
        suspect_file: SuspectFile,
    ) -> None:
        self._context = context
        self._connector = connector
        self._session = session
        self._limiter = limiter
        self._ddl_watchdog = BlockedDdlWatchdog(connector)
        self._process = process
        self._settings_reader = SettingsReader(context)
        self._start_warnings = _list_start_warnings(context)
        self._program_identity: tuple[int, int] | None = None
        self._program_version = ""
        self._tasks: dict[str, PeriodicTask] = {}
        self._numbering_check: UnguardedNumberingCheck | None = None
        self._suspect_file = suspect_file
        self.dependent_tables = DependentTableScan(context.runtime_directory, suspect_file)
        self.events = EventScheduler(
            connector, session, context.runtime_directory, is_declared_on=is_scheduler_declared_on(context)
        )
        self.buffer_pool = BufferPool(context, session)
        self.backlog_tuner = BacklogTuner(session, process, context.runtime_directory)
        self.commit_reader = commit_reader
        self.keyring_monitor = KeyringMonitor(context, session)
        self.tablespaces = TablespaceCheck(context, connector, process)
        self.omitted_data = OmittedDataScan(session)
        self.copy_detector = CopyDetector(context.runtime_directory / files.ERROR_LOG_NAME)

    async def start_tasks(self, control: SerialSession, password_updater: PasswordUpdater) -> None:
        # A server that its former service started has other values.
        async with self._session.acquire() as session:
            await session.execute(
                "SET GLOBAL log_error_suppression_list = %s, GLOBAL log_error_verbosity = %s",
                files.LOG_OPTIONS["log_error_suppression_list"],
                int(files.LOG_OPTIONS["log_error_verbosity"]),
            )
            await donor.ensure_relay_privilege(session)
            await commit_delay.remove_delay(session, self._context)
            await permit_trigger_creation(session, self._context)
        accounts = AdministratorAccounts(
            self._context, self._connector, control, self.keyring_monitor.has_shared_keyring
        )
        # A new server's root is restricted before its first status.
        await accounts.reconcile_accounts(self._session)
        # This precedes the first start of the applier. The periodic task reports a failure.
        with contextlib.suppress(StatementError):
            await self._filter_error_log()
        # A scan of all columns can take seconds, and a change of the role waits for `_session`.
        dictionary = SerialSession(self._connector, await self._connector.open_session(ADMIN_USER))
        # A promotion waits for this check, so no other task may delay it.
        numbering = SerialSession(self._connector, await self._connector.open_session(ADMIN_USER))
        server = self._process.find_process()
        self._numbering_check = UnguardedNumberingCheck(
            self._context,
            numbering,
            self._suspect_file,
            lambda: self._process.guard.is_current(server.pid if server else None),
            self.dependent_tables,
        )
        self._tasks = {
            kind: PeriodicTask(kind, run_once)
            for kind, run_once in (
                ("connection_limit", lambda: self._limiter.enforce_limits(self._session)),
                ("scheduled_event", self.events.reconcile_events),
                ("receiver", lambda: self._repair_receiver(control)),
                ("clone_blocks_ddl", self._ddl_watchdog.abort_blocking_clones),
                ("buffer_pool", self.buffer_pool.dump_page_list),
                ("buffer_pool_load", self.buffer_pool.reconcile_throttle),
                ("backlog_tuning", self.backlog_tuner.reconcile_settings),
                ("foreign_keys", ForeignKeyCheck(self._session).list_warnings),
                ("renumbered_rows", self._numbering_check.examine_log),
                ("unmanaged_copy", self._find_copies),
                ("passwords", lambda: password_updater.detect_replaced_accounts(self._session)),
                ("accounts", lambda: accounts.reconcile_accounts(dictionary)),
                ("temporary_space", lambda: check_temporary_space(self._session, self._context)),
                ("redo_log", lambda: ensure_redo_log(self._connector, self._session)),
                ("shutdown_guard", self._check_shutdown_guard),
                ("guard_sessions", self._check_guard_sessions),
                ("keyring", lambda: self.keyring_monitor.save_keys(control)),
                ("encryption", self.keyring_monitor.find_clear_tablespaces),
                ("error_log_filter", self._filter_error_log),
                ("commit_histogram", self.commit_reader.update_histogram),
            )
        }
        self._tasks["omitted_data"] = PeriodicTask(
            "omitted_data", self.omitted_data.list_warnings, is_scan=True
        )
        self._tasks["time_zone"] = PeriodicTask(
            "time_zone", lambda: self.dependent_tables.list_warnings(dictionary), is_scan=True
        )
        self._tasks["tablespace"] = PeriodicTask("tablespace", self.tablespaces.update_error, is_scan=True)
        if load_imported_server(self._context.runtime_directory):
            self._tasks["program"] = PeriodicTask("program", self._update_program_version)

    async def _filter_error_log(self) -> list[str]:
        settings = self.keyring_monitor.settings
        if isinstance(settings, MysqlSettings) and has_encryption_option(settings):
            async with self._session.acquire() as session:
                await ensure_row_filter(session)
        return []

    async def _update_program_version(self) -> list[str]:
        status = os.stat(program := self._process.find_program())
        if (identity := (status.st_ino, status.st_mtime_ns)) != self._program_identity:
            self._program_version = await asyncio.to_thread(read_program_version, program)
            self._program_identity = identity if self._program_version else None
        return []

    def get_data_error(self) -> str | None:
        return self.tablespaces.error or self.keyring_monitor.error

    async def read_examined_status(
        self, session: Session, read_status: Callable[[], Awaitable[EngineStatus]]
    ) -> EngineStatus:
        """Set `has_unexamined_log`. Unless an ALTER TABLE is new, that needs no scan."""
        if (check := self._numbering_check) is None:
            return await read_status()
        status = await read_status()
        self._process.guard_monitor.extend_deadline(is_primary=not status.is_read_only)
        if self.dependent_tables.is_deferred and not status.is_read_only:
            self.dependent_tables.is_deferred = False
            self._tasks["time_zone"].wake_up()
        is_final = status.is_read_only and not status.is_source_connected
        if is_final and await check.has_unexamined_log(
            session, status.incarnation, is_primary=status.ack_count is not None
        ):
            self._tasks["renumbered_rows"].wake_up()
            return msgspec.structs.replace(status, has_unexamined_log=True)
        return status

    def cancel_tasks(self) -> None:
        self._numbering_check = None
        self.events.cancel_recording()
        self.buffer_pool.prefetch.stop()
        for task in self._tasks.values():
            task.cancel()

    async def restore_user_settings(self, session: Session) -> None:
        """The last statement of a cancelled task can still be running, so every other admin session ends."""
        self.cancel_tasks()
        await session.end_threads(
            await session.list_threads("user = %s AND id != CONNECTION_ID()", ADMIN_USER)
        )
        await self._limiter.restore_user_limits(session)
        await commit_delay.remove_delay(session, self._context)
        await self.backlog_tuner.apply_settings(session, is_tuned=False)
        await set_load_throttle(session, self._context, is_enabled=True)

    def handle_gate_change(self, *, is_open: bool) -> None:
        if is_open:
            self.events.request_start()
        if task := self._tasks.get("scheduled_event"):
            task.wake_up()

    def request_table_scan(self, number: int) -> None:
        if number != self.dependent_tables.requested_number:
            self.dependent_tables.requested_number = number
            if task := self._tasks.get("time_zone"):
                task.wake_up()

    def declare_settings(self, settings: EngineSettings) -> None:
        if settings != self._settings_reader.settings:
            context = replace(self._context, settings=settings)
            self._settings_reader = SettingsReader(context)
            self._start_warnings = _list_start_warnings(context)
            self.keyring_monitor.settings = settings
            self.events.declare_scheduler(is_on=is_scheduler_declared_on(context))

    async def read_settings(self, session: Session) -> SettingsReport:
        return msgspec.structs.replace(
            await self._settings_reader.read_report(session, self._limiter.get_user_variables()),
            program_version=self._program_version,
            uses_installed_keyring=self.keyring_monitor.uses_installed_keyring,
        )

    def get_warnings(self) -> tuple[EngineWarning, ...]:
        return (
            *self._start_warnings,
            *(warning for task in self._tasks.values() for warning in task.warnings),
        )

    async def _repair_receiver(self, control: SerialSession) -> list[str]:
        async with self._session.acquire() as session:
            if not await replication.is_receiver_without_password(session):
                return []
        async with control.acquire() as session:
            if await replication.is_receiver_without_password(session):
                await session.execute("STOP REPLICA IO_THREAD")
                await replication.start_receiver(session, self._context)
        return []

    async def _check_shutdown_guard(self) -> list[str]:
        guard, process = self._process.guard, self._process.find_process()
        if process is None or guard.is_current(process.pid):
            return []
        if guard.is_running():
            return ["mysqld lacks the hooks of the current guard (see error.log); run `ackctl restart`"]
        effect = (
            "SIGTERM or SHUTDOWN can report success without acks"
            if guard.read_guarded_pid() is None
            else "max_execution_time and a clean shutdown do not work"
        )
        return [f"mysqld has no shutdown guard, so {effect}; run `ackctl restart`"]

    async def _check_guard_sessions(self) -> list[str]:
        if not self._process.guard_monitor.has_unreadable_sessions:
            return []
        return [
            "the guard cannot read the sessions of this build of mysqld, so it checks each reader of the log "
            "by queries, and kills the server if they keep failing; create no account named ackctl_*"
        ]

    async def _find_copies(self) -> list[str]:
        async with self._session.acquire() as session:
            users = await allow_list.list_unlocked_users(session)
        return [
            f"a server on {host} tries to replicate as {get_replica_instance(self._context, user)} and is "
            "refused; if it is a copy of that instance, run STOP REPLICA and RESET REPLICA ALL on it"
            for user, host in await asyncio.to_thread(self.copy_detector.find_copies, users, time.monotonic())
        ]
