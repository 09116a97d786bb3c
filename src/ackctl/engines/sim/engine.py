"""The driver of the simulated engine. It uses only the simulator's command line, files and admin protocol."""

import asyncio
import contextlib
import hmac
import os
import signal
from pathlib import Path
from typing import Any

import msgspec
import psutil

from ackctl.config.spec import EngineSettings, SimSettings
from ackctl.engines.commit_samples import CommitCounters, CommitSampler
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
)
from ackctl.engines.process_work import ProcessWorkMeter
from ackctl.engines.row_hasher import RowHasher
from ackctl.engines.sim import process as sim_process
from ackctl.engines.sim.clone_stream import SimCloneEndpoint
from ackctl.engines.sim.fallback_control import SimFallbackControl
from ackctl.engines.sim.hasher import SimRowHasher
from ackctl.engines.sim.session import AdminSession
from ackctl.engines.sim.transaction_log import SimTransactionLog
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivitySample
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.flow_control import DELAY_LIFETIME
from ackctl.protocol.observation import SettingsReport
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import get_local_host, parse_address
from ackctl.transport.files import write_private_file

EVIDENCE_DIRECTORY_VARIABLE = "ACKCTL_SIM_EVIDENCE_DIRECTORY"
OPTIONS_FILE = "sim.json"
ERROR_LOG_FILE = "sim.log"
SHUTDOWN_FILE = "sim.shutdown"
GUARD_FILE = "sim.guarded"
STOP_REQUEST_FILE = "sim.stop-requested"
STARTING_FILE = "sim.starting"
LINK_FILE = "sim.link"
SNAPSHOT_FILE = "snapshot"
PAGE_FILES = ("bulk", "snapshot")
PARTIAL_CLONE_DIRECTORY = "clone.partial"
CLONE_STATUS_FILES = ("clone.complete/clone.json", "clone.json")
"""Before and after the next run has installed the clone."""
CLONE_EXIT_TIMEOUT = 1.0


class SimEngine(Engine):
    def __init__(self, context: InstanceContext) -> None:
        super().__init__(context)
        self._runtime_directory = context.runtime_directory
        # Each poll tests these paths, and pathlib would take a tenth of its time.
        self._stop_request_path = str(context.runtime_directory / STOP_REQUEST_FILE)
        self._unsynced_marker_path = str(context.unsynced_marker_path)
        self._snapshot_path = str(context.data_directory / SNAPSHOT_FILE)
        self._session: AdminSession | None = None
        self._work_meter = ProcessWorkMeter()
        self._commit_sampler = CommitSampler()
        self._settings_report: SettingsReport | None = None

    def _derive_admin_password(self, instance: str) -> str:
        return self._derive_password(f"admin:{instance}")

    def _derive_password(self, account: str) -> str:
        return hmac.digest(self.context.cluster_secret.encode(), account.encode(), "sha256").hex()

    def _write_options(self) -> None:
        context, settings = self.context, self.context.settings
        if not isinstance(settings, SimSettings):
            raise EngineError(f"{context.instance}: expected SimSettings, got {type(settings).__name__}")
        options = {
            "format_version": 1,
            "cluster": context.cluster,
            "instance": context.instance,
            "data_directory": str(context.data_directory.absolute()),
            "bind_host": context.bind_host,
            "port": context.port,
            "admin_password": self._derive_admin_password(context.instance),
            "cluster_secret": context.cluster_secret,
            "ack_timeout": None,
            "replication_timeout": TIMEOUTS.replication,
            "evidence_directory": os.environ.get(EVIDENCE_DIRECTORY_VARIABLE) or None,
            **{
                name: value
                for name, value in msgspec.structs.asdict(settings).items()
                if value is not msgspec.UNSET
            },
        }
        try:
            self._runtime_directory.mkdir(parents=True, exist_ok=True)
            write_private_file(self._runtime_directory / OPTIONS_FILE, msgspec.json.encode(options))
        except OSError as error:
            raise EngineError(f"{context.instance}: cannot write the option file: {error}") from error

    def read_port(self) -> int:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return int(msgspec.json.decode((self._runtime_directory / OPTIONS_FILE).read_bytes())["port"])
        return 0

    def read_last_error(self) -> str:
        with (
            contextlib.suppress(OSError, IndexError),
            (self._runtime_directory / ERROR_LOG_FILE).open("rb") as file,
        ):
            file.seek(max(0, file.seek(0, os.SEEK_END) - 1024))
            return file.read().splitlines()[-1].decode(errors="replace")
        return "the error log is empty"

    async def _call_method(self, method: str, **arguments: object) -> Any:
        if self._session is None:
            raise EngineError(f"{self.context.instance}: {method} failed: not connected")
        return await self._session.call_method(method, **arguments)

    def has_data_files(self) -> bool:
        return os.access(self._snapshot_path, os.F_OK)

    async def initialize(self, *, is_first_copy: bool) -> None:
        if self.has_data_files():
            return
        await self.stop()
        self._write_options()
        await sim_process.fork_process(
            "initialize" if is_first_copy else "initialize-empty", self._runtime_directory
        )
        await self.wait_for_exit()
        if not self.has_data_files():
            raise EngineError(f"{self.context.instance}: cannot initialize: {self.read_last_error()}")

    async def start(self) -> None:
        if not sim_process.is_process_running(self._runtime_directory):
            self._write_options()
            (self._runtime_directory / GUARD_FILE).touch()
            await sim_process.fork_process("serve", self._runtime_directory)

    def has_stop_request(self) -> bool:
        is_requested = os.access(self._stop_request_path, os.F_OK)
        return is_requested and sim_process.is_process_running(self._runtime_directory)

    def permit_shutdown(self) -> None:
        (self._runtime_directory / GUARD_FILE).unlink(missing_ok=True)

    def get_process_state(self) -> ProcessState:
        is_running = sim_process.is_process_running(self._runtime_directory)
        if (self._runtime_directory / SHUTDOWN_FILE).exists():
            return ProcessState.SHUTTING_DOWN if is_running else ProcessState.SHUT_DOWN
        return ProcessState.RUNNING if is_running else ProcessState.EXITED

    def find_process(self) -> psutil.Process | None:
        with contextlib.suppress(psutil.NoSuchProcess):
            if pid := sim_process.find_pid(self._runtime_directory):
                return psutil.Process(pid)
        return None

    def read_start_sample(self) -> ActivitySample | None:
        state = self.get_process_state()
        is_starting = state is ProcessState.RUNNING and (self._runtime_directory / STARTING_FILE).exists()
        if not is_starting and state is not ProcessState.SHUTTING_DOWN:
            return None
        position = self._work_meter.read_position(sim_process.find_pid(self._runtime_directory))
        return ActivitySample(position=position, detail="start" if is_starting else "shutdown")

    def list_page_files(self, *, is_receiving: bool) -> dict[str, Path]:
        directory = self.context.data_directory / (PARTIAL_CLONE_DIRECTORY if is_receiving else "")
        return {name: directory / name for name in PAGE_FILES if (directory / name).exists()}

    def has_complete_clone(self) -> bool:
        return self._read_stored_clone_status() is not None

    async def wait_for_exit(self) -> None:
        await sim_process.wait_for_exit(self._runtime_directory)

    async def connect(self) -> None:
        await self.disconnect()
        context = self.context
        host = get_local_host(context.bind_host)
        session = AdminSession(context.instance, self._derive_admin_password(context.instance))
        try:
            await asyncio.get_running_loop().create_connection(lambda: session, host, context.port)
            await session.call_method("read_status")
        except OSError as error:
            is_running = sim_process.is_process_running(self._runtime_directory)
            cause = error if is_running else f"the process is not running: {self.read_last_error()}"
            raise EngineError(
                f"{context.instance}: cannot connect to port {context.port}: {cause}"
            ) from error
        except BaseException:
            session.close_session()
            raise
        self._session, self._commit_sampler = session, CommitSampler()

    async def disconnect(self) -> None:
        if self._session is not None:
            self._session.close_session()
            self._session = None

    async def stop(self) -> None:
        """SIGKILL answers no client, and recovery loses nothing that was logged."""
        await self.disconnect()
        while sim_process.is_process_running(self._runtime_directory):
            if (pid := sim_process.find_pid(self._runtime_directory)) is None:
                await asyncio.sleep(sim_process.EXIT_POLL_INTERVAL)
                continue
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            await self.wait_for_exit()

    async def read_status(self) -> EngineStatus:
        status = await self._call_method("read_status")
        ack_timeout = status["ack_timeout"]
        status["unsafe_settings"] = () if ack_timeout is None else (f"ack_timeout={ack_timeout}",)
        if os.access(self._unsynced_marker_path, os.F_OK):
            status["is_relaxed"] = True
        engine_status = msgspec.convert(status, EngineStatus)
        counters = msgspec.convert(status | {"commit_count": len(engine_status.applied_set)}, CommitCounters)
        activities = engine_status.activities | self._commit_sampler.create_samples(counters)
        return msgspec.structs.replace(engine_status, activities=activities, settings=self._settings_report)

    def declare_settings(self, settings: EngineSettings) -> None:
        started_options = msgspec.json.decode((self._runtime_directory / OPTIONS_FILE).read_bytes())
        started_options = msgspec.structs.asdict(SimSettings()) | started_options
        changed_options = msgspec.structs.asdict(settings).items() - started_options.items()
        pending_options = sorted(
            name for name, _ in changed_options if name not in ("data_size", "compression_ratio")
        )
        self._settings_report = SettingsReport(pending_options=tuple(pending_options))

    async def set_gate(self, *, is_open: bool) -> None:
        await self._call_method("set_gate", is_open=is_open)

    def create_fallback_control(self) -> SimFallbackControl:
        return SimFallbackControl(self.context, self._derive_admin_password(self.context.instance))

    async def close_remote_gate(
        self, instance: str, address: str, incarnation: str, *, is_replica: bool = False
    ) -> None:
        session = AdminSession(instance, self._derive_admin_password(instance))
        try:
            await asyncio.get_running_loop().create_connection(lambda: session, *parse_address(address))
            status = await session.call_method("read_status")
            if status["incarnation"] == incarnation and (is_replica or not status["is_read_only"]):
                await session.call_method("set_gate", is_open=False)
        finally:
            session.close_session()

    async def set_commit_delay(self, delay: float) -> None:
        await self._call_method("set_commit_delay", seconds=delay, lifetime=DELAY_LIFETIME)

    async def set_draining(self, *, is_draining: bool) -> None:
        await self._call_method("set_draining", is_draining=is_draining)

    async def _set_syncs(self, *, skips_fsync: bool) -> None:
        await self._call_method("set_relaxed", is_relaxed=skips_fsync)

    async def set_applier_mode(self, mode: ApplierMode) -> None:
        await self._call_method("set_batching", is_batching=mode is ApplierMode.BATCHES)

    async def list_client_sessions(self) -> list[ClientSession]:
        """Each request is answered at once, so only a simulated backup has a session that lasts."""
        if not (await self._call_method("read_status")).get("has_read_lock"):
            return []
        return [
            ClientSession(session_id=1, user="backup", activity="holds a read lock", holds_backup_lock=True)
        ]

    async def admit_markers(self) -> None:
        await self._call_method("admit_markers")

    async def end_blocking_sessions(self) -> int:
        if not (await self._call_method("read_status")).get("has_read_lock"):
            return 0
        await self._call_method("set_faults", faults={"hold_read_lock": False})
        return 1

    async def set_read_only(self, *, is_read_only: bool) -> None:
        await self._call_method("set_read_only", is_read_only=is_read_only)

    async def set_ack_count(self, ack_count: int | None) -> None:
        await self._call_method("set_ack_count", ack_count=ack_count)

    async def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        await self._call_method("set_allowed_replicas", instances=instances)

    async def disconnect_replicas(self, instances: frozenset[str]) -> None:
        allowed_replicas = (await self.read_status()).allowed_replicas
        await self.set_allowed_replicas(allowed_replicas - instances)
        await self.set_allowed_replicas(allowed_replicas)

    async def set_source(self, address: str | None, *, acking: bool) -> None:
        await self._call_method("set_source", address=address, acking=acking)

    async def set_log_retention(self, *, retains_logs: bool) -> None:
        await self._call_method("set_log_retention", retains_logs=retains_logs)

    async def read_log_inventory(self) -> LogInventory:
        return msgspec.convert(await self._call_method("read_log_inventory"), LogInventory)

    async def read_previous_set(self, file: LogFile) -> GtidSet:
        return msgspec.convert(await self._call_method("read_previous_set", path=file.path), GtidSet)

    async def purge_log(self, first_retained_file: LogFile) -> None:
        await self._call_method("purge_log", first_retained_path=first_retained_file.path)

    async def restore_safe_settings(self) -> None:
        await self._call_method("set_ack_timeout", seconds=None)

    async def write_marker(self) -> GtidSet:
        return msgspec.convert(await self._call_method("write_marker"), GtidSet)

    async def are_markers(self, gtid_set: GtidSet) -> bool:
        return msgspec.json.decode(await self._run_command("check-markers", str(gtid_set)), type=bool)

    async def commit_empty_transactions(self, gtid_set: GtidSet) -> None:
        await self._call_method("commit_empty_transactions", gtid_set=str(gtid_set))

    def get_row_hasher(self) -> RowHasher:
        if self._session is None:
            raise EngineError(f"{self.context.instance} is not connected")
        return SimRowHasher(self._session)

    def get_transaction_log(self) -> SimTransactionLog:
        return SimTransactionLog(self.context.data_directory, self._call_method)

    def get_clone_endpoint(self) -> SimCloneEndpoint:
        link_path = self._runtime_directory.absolute() / LINK_FILE
        return SimCloneEndpoint(password=self._derive_password("clone"), link_path=str(link_path))

    async def start_clone(self, donor_address: str, rate_limit: int) -> None:
        await self._call_method("start_clone", donor_address=donor_address, rate_limit=rate_limit)

    async def set_clone_rate(self, rate_limit: int) -> None:
        await self._call_method("set_clone_rate", rate_limit=rate_limit)

    async def read_clone_status(self) -> CloneStatus | None:
        try:
            status: CloneStatus | None = msgspec.convert(
                await self._call_method("read_clone_status"), CloneStatus | None
            )
        except EngineError:
            if (status := self._read_stored_clone_status()) is None:
                raise
            # The recipient's sockets close just before its exit is visible.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CLONE_EXIT_TIMEOUT):
                    await self.wait_for_exit()
        return status

    def _read_stored_clone_status(self) -> CloneStatus | None:
        for name in CLONE_STATUS_FILES:
            with contextlib.suppress(FileNotFoundError):
                return msgspec.json.decode(
                    (self.context.data_directory / name).read_bytes(), type=CloneStatus
                )
        return None

    async def find_log_tail(self, order: CutTail) -> LogTail | None:
        output = await self._run_command("find-tail", order.incarnation, str(order.last_retained_number + 1))
        tail: LogTail | None = msgspec.json.decode(output, type=LogTail | None)
        return tail

    async def export_transactions(self, gtid_set: GtidSet, output_path: Path) -> GtidSet:
        output = await self._run_command("export", str(output_path), input_text=str(gtid_set))
        return GtidSet.parse(output.decode())

    async def _run_command(self, command: str, *arguments: str, input_text: str = "") -> bytes:
        process = await asyncio.create_subprocess_exec(
            *sim_process.SIMULATOR_COMMAND,
            command,
            self.context.data_directory,
            *arguments,
            stdout=asyncio.subprocess.PIPE,
            # uvloop raises RuntimeError for a write to a process that has already exited.
            stdin=asyncio.subprocess.PIPE if input_text else asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            output, error_output = await process.communicate(input_text.encode() or None)
        finally:
            if process.returncode is None:
                process.kill()
        if process.returncode:
            raise EngineError(f"{self.context.instance}: {error_output.decode(errors='replace').strip()}")
        return output
