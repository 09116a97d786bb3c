"""`Engine` for MySQL. docs/development/mysql-driver.md maps each operation to its statements."""

import asyncio
import contextlib
import shlex
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import psutil

from ackctl.config.spec import EngineSettings
from ackctl.engines.clone_stream import CloneEndpoint
from ackctl.engines.interface import (
    ApplierMode,
    ClientSession,
    CloneStatus,
    Engine,
    EngineError,
    InstanceContext,
    LogFile,
    LogInventory,
    LogTail,
    ProcessState,
    ServiceState,
)
from ackctl.engines.log_volumes import find_volume_error
from ackctl.engines.mysql.accounts import password_rotation
from ackctl.engines.mysql.archive.binary_log import BinaryLog
from ackctl.engines.mysql.batches.commit import needs_branch_recovery
from ackctl.engines.mysql.batches.log_gap import get_run_marker_path
from ackctl.engines.mysql.batches.runner import BatchRunner, RetrySchedule, finish_batches
from ackctl.engines.mysql.checks.maintenance import Maintenance
from ackctl.engines.mysql.checks.temporary_space import free_temporary_space
from ackctl.engines.mysql.clients import client_sessions, locks, procedure_calls
from ackctl.engines.mysql.clients.connection_limits import ConnectionLimiter
from ackctl.engines.mysql.cloning import clone, deadlock, donor, page_check
from ackctl.engines.mysql.cloning.deferred_pages import DeferredPageCheck
from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeyServer
from ackctl.engines.mysql.configuration import files, keyring, option_check, temporary_tablespaces
from ackctl.engines.mysql.configuration.imported import (
    find_server_process,
    load_imported_server,
    remove_server_uuid,
)
from ackctl.engines.mysql.connection import secret_file
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    MARKER_USER,
    derive_password,
    get_replica_user,
)
from ackctl.engines.mysql.connection.sessions import (
    MISSING_TABLE_ERRORS,
    Connector,
    SerialSession,
    StatementError,
)
from ackctl.engines.mysql.encryption import cloned_keys
from ackctl.engines.mysql.formats import clone_files, keyring_file
from ackctl.engines.mysql.log import export, log_tail, logs, omitted_xa, readers
from ackctl.engines.mysql.primary import (
    account_lock,
    ack_receiver,
    allow_list,
    commit_delay,
    gate,
    remote_gate,
    semi_sync,
)
from ackctl.engines.mysql.primary.commit_histogram import CommitHistogramReader
from ackctl.engines.mysql.primary.fallback_control import MysqlFallbackControl
from ackctl.engines.mysql.primary.markers import MarkerWriter, are_markers
from ackctl.engines.mysql.replica import (
    cascading_delete,
    commit_check,
    damaged_relay_log,
    filters,
    no_ops,
    replication,
    unsynced,
)
from ackctl.engines.mysql.replica.delay import DELAY_SETTING, remove_delay
from ackctl.engines.mysql.replica.readers import ReaderDrain
from ackctl.engines.mysql.server import initialization, log_directories
from ackctl.engines.mysql.server.dump_threads import ReplicaThreadCache
from ackctl.engines.mysql.server.guard_monitor import is_server_stopped
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.mysql.server.read_only import remove_statement_channel
from ackctl.engines.mysql.server.upgrade import finish_upgrade, record_program
from ackctl.engines.mysql.status import SAFE_SETTINGS, StatusReader
from ackctl.engines.mysql.takeover import standalone
from ackctl.engines.mysql.verification.hasher import MysqlRowHasher
from ackctl.engines.mysql.warm_up.load_throttle import set_load_throttle
from ackctl.protocol.configuration import Configuration
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivitySample
from ackctl.protocol.log.continuity import RelayLogEnd
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus


@dataclass(frozen=True, kw_only=True)
class _Connection:
    """The state that is valid for one run of the server."""

    connector: Connector
    control: SerialSession
    gate: SerialSession
    read_only: SerialSession
    account_lock_watchdog: account_lock.AccountLockWatchdog
    partial_ack_breaker: ack_receiver.PartialAckBreaker
    poll_interrupter: ack_receiver.PollInterrupter
    status: SerialSession
    logs: SerialSession
    status_reader: StatusReader
    marker_writer: MarkerWriter
    maintenance: Maintenance
    reader_drain: ReaderDrain
    password_updater: password_rotation.PasswordUpdater
    batch_runner: BatchRunner
    clone_recipient: clone.CloneRecipient
    donor_monitor: donor.DonorMonitor
    row_hasher: MysqlRowHasher


class MysqlEngine(Engine):
    def __init__(self, context: InstanceContext) -> None:
        super().__init__(context)
        self._imported_server = load_imported_server(context.runtime_directory)
        self._process = ServerProcess(context, self._imported_server)
        self._deferred_page_check = DeferredPageCheck()
        self._current_connection: _Connection | None = None
        self._declared_settings = context.settings
        self._declared_secrets: tuple[str, ...] | None = None
        self._login_secrets: Sequence[str] = ()
        """For a login while the volume of the file of secrets hangs."""
        self._prepared_users: set[str] = set()
        self._kill_cause: str | None = None
        self._batch_schedule = RetrySchedule()
        self._service_probe = standalone.ServiceProbe()
        self._keeps_readers = False
        """read_only stands in for offline_mode. After a new `connect`, the promotion is repeated."""

    @property
    def _connection(self) -> _Connection:
        if self._current_connection is None:
            raise EngineError(f"{self.context.instance} is not connected")
        return self._current_connection

    @property
    def _thread_cache(self) -> ReplicaThreadCache:
        return self._connection.status_reader.thread_cache

    def has_data_files(self) -> bool:
        return initialization.has_data_files(self.context.data_directory) and not find_volume_error(
            self.context
        )

    async def initialize(self, *, is_first_copy: bool) -> None:
        if not self.has_data_files():
            await initialization.initialize_directory(
                self.context, self._process, is_first_copy=is_first_copy
            )

    async def start(self) -> None:
        if self.get_process_state() in (ProcessState.RUNNING, ProcessState.SHUTTING_DOWN):
            return
        try:
            recovery_run = await self._process.prepare_recovery_run(self.suspect_file)
            await self._process.prepare_keyring(recovery_run.program if recovery_run else None)
            cloned_keys.mark_first_recovery(self.context)
            files.renew_server_uuid(self.context)
            files.link_imported_socket(self.context, is_starting=True)
            is_empty_recipient = initialization.write_start_options(self.context)
            if recovery_run:
                self._process.spawn(*recovery_run.arguments, program=recovery_run.program)
            else:
                # An empty recipient has no clients, and shuts itself down after its clone.
                self._process.spawn(is_guarded=not is_empty_recipient)
        except OSError as error:
            raise EngineError(f"cannot start mysqld: {error}") from error

    def get_process_state(self) -> ProcessState:
        return self._process.get_state()

    def find_process(self) -> psutil.Process | None:
        return self._process.find_process()

    def _find_pid(self) -> int | None:
        return process.pid if (process := self.find_process()) else None

    def read_port(self) -> int:
        return self._process.read_port()

    def may_reuse_uuid(self, last_incarnation: str | None) -> bool:
        return self._process.may_reuse_uuid(last_incarnation)

    def read_start_sample(self) -> ActivitySample | None:
        return self._process.read_start_sample()

    def has_complete_clone(self) -> bool:
        return clone_files.has_complete_clone(self.context.data_directory)

    def list_page_files(self, *, is_receiving: bool) -> dict[str, Path]:
        return clone_files.list_page_files(self.context.data_directory, is_receiving=is_receiving)

    def read_storage_error(self) -> str | None:
        return self._process.read_storage_error()

    def record_external_start(self) -> None:
        if not self._process.was_shut_down():
            self._process.gtid_check.record_skipped_check(self.suspect_file)

    def has_finished_preparatory_run(self) -> bool:
        return self._process.gtid_check.has_finished_run()

    def read_last_error(self) -> str:
        return self._process.read_errors()

    async def wait_for_exit(self) -> None:
        await self._process.wait_for_exit()

    async def watch_guard(self, add_notice: Callable[[str, str], None]) -> None:
        self._kill_server(await self._process.guard_monitor.wait_for_hang(add_notice))
        await self.wait_for_exit()

    async def examine_exit(self, add_notice: Callable[[str, str], None]) -> None:
        await self._process.guard_monitor.read_final_report(add_notice)

    async def measure_relay_log_end(self) -> RelayLogEnd | None:
        return await self._process.guard_monitor.measure_relay_log_end()

    async def connect(self) -> None:
        await self.disconnect()
        if self.get_process_state() in (ProcessState.EXITED, ProcessState.SHUT_DOWN):
            raise EngineError(f"mysqld is not running: {self._process.read_errors()}")
        files.link_imported_socket(self.context)
        self._login_secrets = secret_file.read_secrets(self.context).list_candidates()
        connector = Connector(self.context)

        async def open_serial_session() -> SerialSession:
            return SerialSession(connector, await connector.open_session(ADMIN_USER))

        try:
            with self._process.detect_login_refusal():
                session = await connector.open_session(ADMIN_USER)
            await free_temporary_space(session, self.context)
            await session.kill_threads(await session.list_threads("user = %s", MARKER_USER))
            await session.end_threads(
                await session.list_threads(
                    "user = %s AND id != CONNECTION_ID() AND NOT info <=> %s",
                    ADMIN_USER,
                    password_rotation.LOG_ROTATION_STATEMENT,
                )
            )
            await self._process.gtid_check.compare_sets(session, self.suspect_file)
            await finish_upgrade(session, self.context)
            await asyncio.to_thread(record_program, self.context, self.find_process())
            await remove_statement_channel(session)
            await cascading_delete.restore_strict_mode(session)
            if cloned_keys.needs_donor_keys(self.context):
                # The checkpoint waits for the pages that the start has changed, at innodb_io_capacity.
                await set_load_throttle(session, self.context, is_enabled=False)
            await cloned_keys.wait_for_checkpoint(session, self.context)
            if self.context.keyring_path.exists():
                # Each start creates a key for the binary log. The keyring monitor repeats a failed copy.
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(keyring_file.save_copy, self.context.keyring_path)
            marker_paths = (self.context.unsynced_marker_path, get_run_marker_path(self.context))
            if any(path.exists() for path in marker_paths) or await needs_branch_recovery(session):
                await finish_batches(session, self.context)
            await replication.discard_cloned_channel(session, self.context)
            if self._imported_server and self._imported_server.is_managed:
                self._prepare_external_restart()
            if self._imported_server:
                # A full disk must not keep the agent from the server. The next connection tries again.
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(
                        log_directories.record_imported_directories, self.context, self._imported_server
                    )
            is_managed = self._imported_server is None or self._imported_server.is_managed
            limiter = ConnectionLimiter(self.context.runtime_directory, connector)
            if is_managed:
                await filters.set_guard(session, is_enabled=True)
                await limiter.add_reserve(session)
                await remote_gate.ensure_fence_account(session, self.context)
                await omitted_xa.complete_omitted_statements(session, connector, self.context.keyring_path)
            marker_writer = MarkerWriter(connector)
            await marker_writer.open_sessions()
            control = SerialSession(connector, session)
            self._current_connection = _Connection(
                connector=connector,
                control=control,
                password_updater=password_rotation.PasswordUpdater(self.context, connector, control),
                gate=await open_serial_session(),
                read_only=await open_serial_session(),
                account_lock_watchdog=await account_lock.open_watchdog(connector, self._kill_server),
                poll_interrupter=ack_receiver.PollInterrupter(),
                partial_ack_breaker=ack_receiver.PartialAckBreaker(connector, self.context.runtime_directory),
                status=await open_serial_session(),
                logs=await open_serial_session(),
                status_reader=StatusReader(self.context, self._kill_server, self._find_pid),
                marker_writer=marker_writer,
                maintenance=Maintenance(
                    replace(self.context, settings=self._declared_settings),
                    connector,
                    await open_serial_session(),
                    limiter,
                    CommitHistogramReader(await open_serial_session()),
                    self._process,
                    self.suspect_file,
                ),
                reader_drain=ReaderDrain(),
                batch_runner=BatchRunner(self.context, self._batch_schedule),
                clone_recipient=clone.CloneRecipient(self.context, connector),
                row_hasher=MysqlRowHasher(connector, self.context.runtime_directory / files.ERROR_LOG_NAME),
                donor_monitor=donor.DonorMonitor(
                    self.context,
                    await open_serial_session(),
                    files.get_default_options(self.context),
                    self._has_shared_keyring,
                ),
            )
            if is_managed:
                await self._connection.maintenance.start_tasks(control, self._connection.password_updater)
        except BaseException:
            self._current_connection = None
            connector.close()
            raise

    def _has_shared_keyring(self) -> bool:
        options = files.get_user_options(replace(self.context, settings=self._declared_settings))
        return keyring.has_keyring_for_new_instance(self._process.find_program(), options)

    def _prepare_external_restart(self) -> None:
        """The former service of an imported server can start it too, with the same UUID and error log."""
        self._process.ignore_earlier_runs()
        remove_server_uuid(self.context.data_directory)

    async def disconnect(self) -> None:
        connection, self._current_connection = self._current_connection, None
        self._keeps_readers, self._prepared_users = False, set()
        if connection:
            connection.batch_runner.kill_worker()
            connection.clone_recipient.detach()
            connection.maintenance.cancel_tasks()
            connection.donor_monitor.close()
            connection.connector.close()

    async def stop(self) -> None:
        await self._process.kill()
        await self.disconnect()
        await asyncio.to_thread(temporary_tablespaces.remove_directory, self.context)

    async def prepare_shutdown(self) -> None:
        async with self._connection.control.acquire() as session:
            # With the value 2, a shutdown leaves the files as a crash does.
            await session.execute("SET GLOBAL innodb_fast_shutdown = IF(@@global.innodb_fast_shutdown, 1, 0)")
            await replication.discard_partial_transaction(session)
            await client_sessions.end_sessions_before_shutdown(session)

    async def prepare_for_reconnections(self) -> None:
        await password_rotation.rotate_log(self._connection.connector)

    async def store_source_password(self) -> None:
        async with self._connection.control.acquire() as session:
            await replication.store_password(session, self.context)

    async def restore_user_settings(self) -> None:
        async with self._connection.control.acquire() as session:
            await self._connection.maintenance.restore_user_settings(session)
            await filters.set_guard(session, is_enabled=False)
            channel = await replication.read_channel(session)
            if channel and await session.read_value("SELECT @@global.rpl_semi_sync_source_enabled"):
                await session.execute("STOP REPLICA; RESET REPLICA ALL")
            await replication.store_password(session, self.context)

    def write_standalone_files(self, configuration: Configuration, incarnation: str) -> str:
        context = replace(self.context, settings=configuration.engine_settings)
        # A server that has a keyring must restart on that one, which gets its later keys.
        if not context.keyring_path.parent.exists():
            keyring.prepare_keyring(context, self._process.find_program(), files.get_server_options(context))
        standalone.write_files(context, configuration.role, incarnation)
        return shlex.join(self._process.get_command())

    async def probe_service(self) -> ServiceState:
        return await self._service_probe.read_state(self.context)

    def has_stop_request(self) -> bool:
        return self._process.has_stop_request()

    def permit_shutdown(self) -> None:
        self._process.guard.permit_shutdown()

    def begin_shutdown(self) -> bool:
        self._process.send_signal(signal.SIGTERM)
        return self._process.guard.permit_shutdown()

    async def read_status(self) -> EngineStatus:
        with self._connection.account_lock_watchdog.watch_operation(account_lock.STATUS_TIMEOUT):
            return await self._read_status()

    async def _read_status(self) -> EngineStatus:
        connection = self._connection
        async with connection.status.acquire() as session:
            settings = await connection.maintenance.read_settings(session)
            status = await connection.maintenance.read_examined_status(
                session,
                lambda: connection.status_reader.read_status(session, keeps_readers=self._keeps_readers),
            )
            status = await connection.batch_runner.amend_status(session, status)
            await connection.poll_interrupter.interrupt_outdated_poll(session, status, self._find_pid)
            await connection.partial_ack_breaker.interrupt_blocked_read(session, status, self._find_pid)
        commit_reader = connection.maintenance.commit_reader
        commit_reader.is_primary = not status.is_read_only
        connection.maintenance.backlog_tuner.add_status(status)
        if error := connection.maintenance.get_data_error():
            status = msgspec.structs.replace(status, is_log_failed=True, replication_error=error)
        has_uncounted_replica = len(status.connected_replicas) > status.connected_acker_count
        return msgspec.structs.replace(
            status,
            are_logins_blocked=status.are_logins_blocked
            or (has_uncounted_replica and self._process.guard_monitor.is_rotation_delayed),
            settings=settings,
            lacks_shutdown_guard=self._process.guard.read_guarded_pid() is None,
            lacks_syscall_guard=not self._process.guard.is_current(self._find_pid()),
            commit_histogram=commit_reader.histogram,
            warnings=connection.maintenance.get_warnings() + connection.password_updater.warnings,
            nondeterministic_tables=connection.maintenance.dependent_tables.tables,
            table_scan_number=connection.maintenance.dependent_tables.completed_number,
            table_scan_error=connection.maintenance.dependent_tables.error,
            omitted_data_error=connection.maintenance.omitted_data.error,
        )

    async def read_extension_variables(self) -> set[str]:
        async with self._connection.status.acquire() as session:
            return await option_check.read_extension_variables(session)

    def declare_settings(self, settings: EngineSettings) -> None:
        self._connection.maintenance.declare_settings(settings)
        self._declared_settings = settings

    def request_table_scan(self, number: int) -> None:
        self._connection.maintenance.request_table_scan(number)

    def declare_secrets(self, secrets: tuple[str, ...]) -> None:
        secret_file.declare_secrets(self.context, secrets)
        self._process.guard_monitor.update_passwords()
        self._login_secrets = secret_file.read_secrets(self.context).list_candidates()
        self._declared_secrets = secrets

    def has_pending_passwords(self) -> bool:
        updater = self._current_connection.password_updater if self._current_connection else None
        if updater and updater.has_foreign_passwords:
            return True
        return self._declared_secrets not in (None, updater.applied_secrets if updater else None)

    async def update_passwords(self) -> None:
        await self._connection.password_updater.apply_secrets()

    async def set_gate(self, *, is_open: bool) -> None:
        timeout = account_lock.STATUS_TIMEOUT if is_open else account_lock.CLOSURE_TIMEOUT
        with self._connection.account_lock_watchdog.watch_operation(timeout):
            await self._set_gate(is_open=is_open)

    async def _set_gate(self, *, is_open: bool) -> None:
        async with self._connection.gate.acquire() as session:
            if not is_open:
                await ack_receiver.disconnect_foreign_ackers(session, self._thread_cache, self._find_pid())
            else:
                await commit_check.enable_check_on_replica(session, self.context)
            await gate.set_offline_mode(session, is_enabled=not is_open)
            if self._keeps_readers:
                await session.execute("SET GLOBAL read_only = OFF")
                self._keeps_readers = False
            self._connection.maintenance.handle_gate_change(is_open=is_open)
            if not is_open:
                await gate.end_spared_sessions(session)

    @contextlib.asynccontextmanager
    async def exclude_clients(self) -> AsyncIterator[bool]:
        async with (
            self._connection.read_only.acquire() as session,
            gate.exclude_clients(self._connection.gate, session, self._kill_server) as has_running_writes,
        ):
            yield has_running_writes

    def _kill_server(self, cause: str) -> None:
        self._kill_cause = cause
        self._process.send_signal(signal.SIGKILL)

    def create_fallback_control(self) -> MysqlFallbackControl:
        def kill_running_server(cause: str) -> None:
            if not is_server_stopped(self.find_process()):
                self._kill_server(cause)

        return MysqlFallbackControl(self.context, self._login_secrets, kill_running_server)

    def pop_kill_cause(self) -> str | None:
        cause, self._kill_cause = self._kill_cause, None
        return cause

    async def close_remote_gate(
        self, instance: str, address: str, incarnation: str, *, is_replica: bool = False
    ) -> None:
        await remote_gate.close_remote_gate(self.context, address, incarnation, is_replica=is_replica)

    async def set_commit_delay(self, delay: float) -> None:
        if delay and not self._process.guard.is_current(self._find_pid()):
            raise EngineError(
                "mysqld lacks the guard that ends a delay without the agent; run `ackctl restart`"
            )
        await commit_delay.set_delay(self._connection.control, self.context, delay)

    async def set_draining(self, *, is_draining: bool) -> None:
        connection = self._connection
        async with connection.control.acquire() as session:
            await connection.reader_drain.set_draining(session, is_enabled=is_draining)

    async def _set_syncs(self, *, skips_fsync: bool) -> None:
        if not skips_fsync:
            await self.set_applier_mode(ApplierMode.ORDERED)
        async with self._connection.control.acquire() as session:
            await (unsynced.skip_fsync(session) if skips_fsync else unsynced.restore_syncs(session))

    async def set_applier_mode(self, mode: ApplierMode) -> None:
        runner = self._connection.batch_runner
        async with self._connection.control.acquire() as session:
            if mode is ApplierMode.BATCHES:
                await runner.advance_batches(session)
            else:
                await runner.resume_native_applier(session)
                await unsynced.restore_commit_order(session, self.context)

    async def list_client_sessions(self) -> list[ClientSession]:
        async with self._connection.status.acquire() as session:
            return await client_sessions.list_sessions(session)

    async def count_failed_writes(self) -> dict[int, int]:
        async with self._connection.status.acquire() as session:
            return await client_sessions.count_failed_writes(session)

    async def end_sessions(self, session_ids: set[int], *, ends_transactions: bool = False) -> None:
        async with self._connection.gate.acquire() as session:
            await client_sessions.end_idle_sessions(session, session_ids, ends_transactions=ends_transactions)

    async def warm_up_cache(self) -> str | None:
        return await self._connection.maintenance.buffer_pool.load_pages()

    async def find_due_event(self) -> str | None:
        return await self._connection.maintenance.events.find_due_event()

    async def prepare_promotion(self, replicas: frozenset[str]) -> None:
        users = {get_replica_user(self.context, instance) for instance in replicas}
        async with self._connection.control.acquire() as session:
            await replication.rotate_log_for_promotion(session)
            await allow_list.create_locked_accounts(session, self.context, users)
        for user in users:
            password = derive_password(self.context, user)
            await self._connection.connector.cache_password(user, password)
        self._prepared_users = users

    async def admit_markers(self) -> None:
        async with self._connection.control.acquire() as session:
            await self._connection.maintenance.events.prepare_promotion(session)
            await replication.discard_partial_transaction(session)
            await replication.prepare_channel(session, self.context)
            await commit_check.disable_check(session, self.context)
            self._keeps_readers = True
            await session.execute("SET GLOBAL super_read_only = OFF")
            await remote_gate.ensure_fence_account(session, self.context)

    async def end_blocking_sessions(self) -> int:
        async with self._connection.gate.acquire() as session:
            return await locks.end_blocking_sessions(session)

    async def set_read_only(self, *, is_read_only: bool) -> None:
        if is_read_only:
            await self._connection.maintenance.events.prepare_demotion()
        async with self._connection.control.acquire() as session:
            if not is_read_only:
                await self._connection.maintenance.events.prepare_promotion(session)
            await replication.discard_partial_transaction(session)
            if is_read_only:
                await procedure_calls.enable_super_read_only(
                    session, self._connection.read_only, self._connection.status
                )
            else:
                await replication.prepare_channel(session, self.context)
                await commit_check.disable_check(session, self.context)
                # This also clears super_read_only.
                await session.execute("SET GLOBAL read_only = OFF")
            self._keeps_readers = False
            if not is_read_only:
                self._connection.maintenance.events.request_start()
            await remote_gate.ensure_fence_account(session, self.context)

    async def set_ack_count(self, ack_count: int | None) -> None:
        async with self._connection.control.acquire() as session:
            await semi_sync.set_ack_count(session, ack_count, self._find_pid())

    async def list_allow_list_blockers(self, instances: frozenset[str]) -> set[int]:
        users = {get_replica_user(self.context, instance) for instance in instances}
        async with self._connection.status.acquire() as session:
            return await allow_list.list_blocking_backups(session, users, self._thread_cache)

    async def disconnect_replicas(self, instances: frozenset[str]) -> None:
        users = {get_replica_user(self.context, instance) for instance in instances}
        async with self._connection.control.acquire() as session:
            await allow_list.disconnect_users(session, users, self._find_pid())

    async def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        users = {get_replica_user(self.context, instance) for instance in instances}
        async with self._connection.control.acquire() as session:
            unlocked_users = await allow_list.list_unlocked_users(session)
            if users and not unlocked_users:
                await replication.rotate_log_for_promotion(session)
            prepared_users, self._prepared_users = self._prepared_users, set()
            if unlocked_users < users <= prepared_users:
                await allow_list.unlock_accounts(session, users - unlocked_users)
                self._prepared_users = prepared_users
                # No account has been denied since the preparation, which began with an empty allow list.
                if not self._thread_cache.has_foreign_ackers:
                    return
            elif unlocked_users != users:
                await allow_list.update_accounts(session, self.context, users)
                self._connection.maintenance.copy_detector.ignore_recent_refusals()
            await allow_list.disconnect_other_replicas(session, users, self._thread_cache, self._find_pid())

    async def switch_source(self, address: str, *, acking: bool, admission: Awaitable[None]) -> None:
        async with self._connection.control.acquire() as session:
            await self._connection.batch_runner.stop_batches(session)
            await replication.configure_source(session, self.context, address, acking=acking)
            await admission
            await replication.start_receiver(session, self.context)

    async def set_source(self, address: str | None, *, acking: bool) -> None:
        async with self._connection.control.acquire() as session:
            await self._connection.batch_runner.stop_batches(session)
            await cascading_delete.apply_cascading_delete(session, self.context, self.suspect_file)
            await replication.set_source(session, self.context, address, acking=acking)

    async def set_receiver(self, address: str | None, *, acking: bool) -> None:
        async with self._connection.control.acquire() as session:
            await replication.set_source(session, self.context, address, acking=acking, is_held=True)

    async def try_start_applier(self) -> bool:
        async with self._connection.control.acquire() as session:
            await cascading_delete.apply_cascading_delete(session, self.context, self.suspect_file)
            return await replication.try_start_applier(session, self.context)

    async def set_log_retention(self, *, retains_logs: bool) -> None:
        async with self._connection.control.acquire() as session:
            await session.execute(
                "SET GLOBAL binlog_expire_logs_auto_purge = %s, GLOBAL relay_log_purge = ON",
                int(not retains_logs),
            )

    async def read_log_inventory(self) -> LogInventory:
        async with self._connection.logs.acquire() as session:
            return await logs.read_inventory(session, self.context.data_directory)

    async def read_previous_set(self, file: LogFile) -> GtidSet:
        async with self._connection.logs.acquire() as session:
            return await logs.read_previous_set(session, file)

    async def purge_log(self, first_retained_file: LogFile) -> None:
        async with self._connection.logs.acquire() as session:
            await logs.purge_log(session, first_retained_file)

    async def end_log_holders(self, *, includes_backups: bool) -> int:
        async with self._connection.logs.acquire() as session:
            return await logs.end_log_holders(session, includes_backups=includes_backups)

    async def purge_relay_log(self) -> None:
        async with self._connection.logs.acquire() as session:
            await logs.purge_relay_log(session)

    async def discard_relay_log(self, record_loss: Callable[[GtidSet], Awaitable[None]]) -> None:
        async with self._connection.control.acquire() as session:
            await damaged_relay_log.discard_log(session, self._get_log_base("relay_log"), record_loss)

    async def delete_relay_log_copies(self) -> None:
        await damaged_relay_log.delete_copies(self._get_log_base("relay_log"))

    async def restore_safe_settings(self) -> None:
        status = await self.read_status()
        async with self._connection.control.acquire() as session:
            for name, _, _ in (setting.partition("=") for setting in status.unsafe_settings):
                if name == "rpl_semi_sync_source_wait_point" and status.ack_count is not None:
                    # A commit that is between the two wait points during the change waits at neither.
                    await self.set_gate(is_open=False)
                if name == "binlog_format":
                    # The server refuses the change while an applier runs. `set_source` restarts it.
                    await session.execute("STOP REPLICA SQL_THREAD")
                if name == filters.FILTER_SETTING:
                    await filters.remove_filters(session, self.context)
                elif name == DELAY_SETTING:
                    await remove_delay(session)
                else:
                    await session.execute(f"SET GLOBAL {name} = {SAFE_SETTINGS[name]}")

    async def write_marker(self) -> GtidSet:
        connection = self._connection
        try:
            return await connection.marker_writer.write_marker(passes_read_only=self._keeps_readers)
        except StatementError as error:
            if error.code in MISSING_TABLE_ERRORS:
                await connection.marker_writer.create_table(connection.control)
            raise

    async def are_markers(self, gtid_set: GtidSet) -> bool:
        async with self._connection.logs.acquire() as session:
            return await are_markers(session, gtid_set, self.context.keyring_path)

    async def commit_empty_transactions(self, gtid_set: GtidSet) -> None:
        connection = self._connection
        async with connection.control.acquire() as session:
            await no_ops.ensure_privilege(session)
        await no_ops.commit_empty_transactions(connection.connector, gtid_set)

    async def start_clone(self, donor_address: str, rate_limit: int) -> None:
        connection = self._connection
        async with connection.control.acquire() as session:
            await connection.clone_recipient.start_clone(session, donor_address, rate_limit)

    def get_clone_endpoint(self) -> CloneEndpoint:
        return clone.create_endpoint(self.context, has_keyring=self._has_shared_keyring())

    def get_row_hasher(self) -> MysqlRowHasher:
        return self._connection.row_hasher

    def get_transaction_log(self) -> BinaryLog:
        return BinaryLog(self.context, self._get_log_base("log_bin"))

    def get_clone_precondition_error(self) -> str | None:
        return self._current_connection.donor_monitor.precondition_error if self._current_connection else None

    def get_clone_check_command(self) -> list[str]:
        return CloneLayout.from_context(self.context).create_command(page_check.__name__)

    def get_clone_check_input(self, donor_address: str) -> bytes:
        return msgspec.json.encode(KeyServer(clone.create_endpoint(self.context), donor_address))

    async def find_clone_defect(self) -> str | None:
        damage = await self._deferred_page_check.find_damage(
            self.context, self.read_port(), self._connection.control
        )
        return damage or await self._connection.maintenance.omitted_data.find_clone_defect()

    async def add_purged_set(self, gtid_set: GtidSet) -> None:
        async with self._connection.control.acquire() as session:
            await session.execute("SET GLOBAL gtid_purged = %s; FLUSH LOCAL ENGINE LOGS", f"+{gtid_set}")

    async def add_failover_marks(self, marks: GtidSet) -> None:
        async with self._connection.control.acquire() as session:
            await readers.add_failover_marks(session, marks)

    async def read_final_log_set(self, incarnation: str) -> GtidSet:
        log_base, keyring_path = self._get_log_base("log_bin"), self.context.keyring_path
        return await asyncio.to_thread(readers.read_final_log_set, log_base, keyring_path, incarnation)

    async def abort_donor_sessions(self) -> None:
        async with self._connection.control.acquire() as session:
            await deadlock.abort_clones(session)

    async def set_clone_rate(self, rate_limit: int) -> None:
        async with self._connection.control.acquire() as session:
            await clone.set_clone_rate(session, rate_limit)

    async def read_clone_status(self) -> CloneStatus | None:
        connection = self._connection
        return await connection.clone_recipient.poll_status(connection.status)

    def _get_log_base(self, option_name: str) -> Path:
        return self.context.data_directory / files.get_log_paths(self.context)[option_name]

    async def find_log_tail(self, order: CutTail) -> LogTail | None:
        if process := await asyncio.to_thread(find_server_process, self.context.data_directory):
            raise EngineError(f"mysqld with pid={process.pid} still uses the log")
        log_base, keyring_path = self._get_log_base("log_bin"), self.context.keyring_path
        if log_path := await asyncio.to_thread(export.find_last_log_file, log_base, keyring_path):
            paths = await asyncio.to_thread(export.list_log_files, log_base)
            return await asyncio.to_thread(
                log_tail.find_log_tail, log_path, keyring_path, order, paths[: paths.index(log_path)]
            )
        return None

    async def export_transactions(self, gtid_set: GtidSet, output_path: Path) -> GtidSet:
        program = export.find_mysqlbinlog(self._process.find_program())
        binary_log_base, relay_log_base = map(self._get_log_base, ("log_bin", "relay_log"))
        try:
            return await asyncio.to_thread(
                export.export_transactions,
                program,
                binary_log_base,
                relay_log_base,
                self.context.keyring_path,
                gtid_set,
                output_path,
            )
        except OSError as error:
            raise EngineError(f"cannot export {gtid_set} to output_path={output_path}: {error}") from error
