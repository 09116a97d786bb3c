"""The mysqld process, which outlives the agent that started it."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import psutil
from asyncmy.constants import ER

from ackctl.engines.interface import EngineError, InstanceContext, ProcessState
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME, OPTION_FILE_NAME, get_server_options
from ackctl.engines.mysql.configuration.imported import (
    ImportedServer,
    find_server_process,
    load_imported_server,
)
from ackctl.engines.mysql.configuration.keyring import get_linked_program, prepare_keyring
from ackctl.engines.mysql.connection.redaction import redact_applier_error
from ackctl.engines.mysql.connection.sessions import SOCKET_NAME, StatementError
from ackctl.engines.mysql.server import guard_command
from ackctl.engines.mysql.server.guard_client import GuardClient
from ackctl.engines.mysql.server.guard_monitor import GuardMonitor
from ackctl.engines.mysql.server.stored_gtids import StoredGtidCheck
from ackctl.engines.mysql.server.upgrade import RecoveryRun, find_plugin_directory, prepare_recovery_run
from ackctl.engines.page_cache import is_range_readable
from ackctl.engines.process_exit import has_process_exited
from ackctl.engines.process_identity import read_start_time
from ackctl.engines.process_work import ProcessWorkMeter
from ackctl.engines.suspect_file import SuspectFile
from ackctl.protocol.instance.activity import ActivitySample

PID_FILE_NAME = "mysqld.pid"
MALLOC_ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(4 * 1024**2), "MALLOC_TRIM_THRESHOLD_": str(8 * 1024**2)}
"""Each start of the applier allocates about 8 MB per worker. With its dynamic thresholds, glibc would keep
that after each stop, in up to 8 arenas per core (journal/decisions/multi-zone.md)."""

_LINE_PREFIX = rb"(?m)^\S+ [0-9]+ "
"""The time and the thread ID. A message can quote a client's text, in which the server replaces newlines."""
_SHUTDOWN_PATTERN = re.compile(_LINE_PREFIX + rb"\[System\] \[MY-0(13172|11086|13105|10910)\]")
"""Received SHUTDOWN, received RESTART, normal shutdown, shutdown complete. No verbosity hides them."""
_ABORT_PATTERN = re.compile(_LINE_PREFIX + rb"\[ERROR\] \[MY-010119\]")
"""A failed start waits for the exit of the signal thread."""
_STORAGE_ERROR_PATTERN = re.compile(_LINE_PREFIX + rb"\[ERROR\] \[MY-\d+\] \[InnoDB\] (.*)")
_DATA_ERROR_PATTERN = re.compile(_LINE_PREFIX + rb"\[\w+\] \[MY-0(?:12226|12351)\] \[InnoDB\] (.*)")
"""A tablespace's master key or file may be missing. The rollback of a RENAME TABLE logs the first too."""
_SHUTDOWN_END_PATTERN = re.compile(_LINE_PREFIX + rb"\[System\] \[MY-010910\]")
_READY_PATTERN = re.compile(_LINE_PREFIX + rb"\[System\] \[MY-010931\]")
_PATTERN_LITERALS = (b"[System] [MY-0", b"[MY-010119]", b"] [InnoDB] ")
"""Each match contains one. A stuck ack receiver logs 60 MB/s, which is twice what the patterns can scan."""
_SCAN_SIZE = 256 * 1024


def resolve_program(mysqld_path: str) -> str:
    if program := shutil.which(mysqld_path):
        # mysqld finds its plugins relative to argv[0]. A link to a launcher must keep its name.
        target = Path(program).resolve()
        return str(target) if target.name.startswith("mysqld") else os.path.abspath(program)
    raise EngineError(f"mysqld_path={mysqld_path!r} is not an executable file")


class ServerProcess:
    def __init__(self, context: InstanceContext, imported_server: ImportedServer | None) -> None:
        self._context = context
        self._imported_server = imported_server
        self._directory = context.runtime_directory.resolve()
        self._option_file_argument = f"--defaults-file={self._directory / OPTION_FILE_NAME}"
        self._error_log_path = self._directory / ERROR_LOG_NAME
        has_original_log = imported_server and self._error_log_path.is_symlink()
        self._error_log_offset = (
            imported_server.error_log_offset if imported_server and has_original_log else 0
        )
        self.guard = GuardClient(self._directory)
        self.guard_monitor = GuardMonitor(context, self.find_process)
        self.gtid_check = StoredGtidCheck(context)
        self._has_logged_shutdown = self._has_completed_shutdown = self._has_aborted = False
        self._is_ready = False
        self._storage_error: str | None = None
        self._data_error: str | None = None
        self._data_error_count = 0
        self._login_refusal: str | None = None
        self._work_meter = ProcessWorkMeter()
        self._process: psutil.Process | None = None
        self._has_searched_processes = False
        self._plugin_directory: Path | None = None
        """Replaces the option plugin_dir in the start that `prepare_keyring` has prepared."""

    def find_program(self) -> str:
        # The stored program can change while the agent runs.
        server = self._imported_server and (load_imported_server(self._directory) or self._imported_server)
        if server and shutil.which(server.program):
            return server.program
        return resolve_program(self._context.mysqld_path)

    async def prepare_keyring(self, program: str | None = None) -> None:
        options, installed_program = get_server_options(self._context), self.find_program()
        program = program or installed_program
        self._plugin_directory = await asyncio.to_thread(
            find_plugin_directory, program, installed_program, options
        )
        await asyncio.to_thread(prepare_keyring, self._context, program, options, self._plugin_directory)

    def get_command(self, program: str | None = None) -> list[str]:
        program = get_linked_program(self._context) or program or self.find_program()
        return [program, self._option_file_argument]

    def spawn(
        self, *arguments: str, program: str | None = None, is_guarded: bool = False
    ) -> "subprocess.Popen[bytes]":
        command = [*self.get_command(program), *arguments]
        if self._plugin_directory and not get_linked_program(self._context):
            command.append(f"--plugin-dir={self._plugin_directory}")
        environment = {**MALLOC_ENVIRONMENT, **os.environ}
        if is_guarded:
            command = guard_command.wrap_command(command)
            environment |= guard_command.create_environment(self._context)
        with contextlib.suppress(FileNotFoundError):
            self._error_log_path.replace(self._directory / f"{ERROR_LOG_NAME}.previous")
        self._error_log_offset = 0
        self.guard.remove_files()
        self.guard_monitor.final_report = None
        self._has_logged_shutdown = self._has_completed_shutdown = self._has_aborted = self._is_ready = False
        self._storage_error = self._data_error = self._login_refusal = None
        # mysqld refuses to start if the PID in a stale lock file has been reused.
        Path(f"{(self._directory / SOCKET_NAME).resolve()}.lock").unlink(missing_ok=True)
        with self._error_log_path.open("ab") as error_log:
            # The child writes the PID file, so an agent that crashes here leaves no unknown process.
            child = subprocess.Popen(
                ["/bin/sh", "-c", f'echo $$ > {PID_FILE_NAME} && exec "$@"', "sh", *command],
                cwd=self._directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=error_log,
                stderr=error_log,
                start_new_session=True,
            )
        self._process = psutil.Process(child.pid)
        threading.Thread(target=child.wait, name=f"wait-{child.pid}", daemon=True).start()
        return child

    def get_state(self) -> ProcessState:
        # The log is read second: a process that exits in between has already logged its shutdown.
        is_running = self.find_process() is not None
        if self._poll_shutdown_flag():
            return ProcessState.SHUTTING_DOWN if is_running else ProcessState.SHUT_DOWN
        return ProcessState.RUNNING if is_running else ProcessState.EXITED

    def was_shut_down(self) -> bool:
        return self._read_shutdown_flag() and self._has_completed_shutdown and not self._has_aborted

    async def prepare_recovery_run(self, suspect_file: SuspectFile) -> RecoveryRun | None:
        was_shut_down = self.was_shut_down()
        return await asyncio.to_thread(self._select_recovery_run, suspect_file, was_shut_down=was_shut_down)

    def _select_recovery_run(self, suspect_file: SuspectFile, *, was_shut_down: bool) -> RecoveryRun | None:
        """The check of the GTIDs precedes the recovery for an upgrade, and needs that recovery's program."""
        if not was_shut_down:
            self.gtid_check.begin_check(suspect_file)
        # The shutdown that ends a run of the check can interrupt a rollback.
        was_shut_down = was_shut_down and not self.gtid_check.is_run_pending()
        run = prepare_recovery_run(self._context, self.find_program(), was_shut_down=was_shut_down)
        if not (arguments := self.gtid_check.prepare_run()):
            return run
        run = run or RecoveryRun(self.find_program(), ())
        return RecoveryRun(run.program, (*run.arguments, *arguments))

    def has_stop_request(self) -> bool:
        # A failed start signals itself too, and the scan of the log permits that shutdown.
        return (
            self.guard.has_pending_signal()
            and not self._read_shutdown_flag()
            and self.guard.has_pending_signal()
        )

    @contextlib.contextmanager
    def detect_login_refusal(self) -> Iterator[None]:
        """A start has failed if the server refuses the agent's password, as on another cluster's files."""
        try:
            yield
        except StatementError as error:
            self._login_refusal = str(error) if error.code == ER.ACCESS_DENIED_ERROR else None
            raise
        self._login_refusal = None

    def read_start_sample(self) -> ActivitySample | None:
        process, has_begun_shutdown = self.find_process(), self._read_shutdown_flag()
        if process and self._login_refusal and not has_begun_shutdown:
            return ActivitySample(error=self._login_refusal)
        if process is None or (self._is_ready and not has_begun_shutdown):
            return None
        position = self._work_meter.read_position(process.pid)
        return ActivitySample(position=position, detail="shutdown" if has_begun_shutdown else "start")

    def ignore_earlier_runs(self) -> None:
        """Call when the server answers: a shutdown before its last start belongs to an earlier run."""
        if (process := self.find_process()) and self.guard.read_guarded_pid() not in (None, process.pid):
            self.guard.remove_files()
        if self._read_shutdown_flag():
            with contextlib.suppress(FileNotFoundError):
                starts = [
                    match.start() for match in _READY_PATTERN.finditer(self._error_log_path.read_bytes())
                ]
                if starts:
                    self._error_log_offset, self._has_logged_shutdown = starts[-1], False
                    self._data_error = None

    def read_storage_error(self) -> str | None:
        self._read_shutdown_flag()
        return self._storage_error

    def count_data_errors(self) -> int:
        self._poll_shutdown_flag()
        return self._data_error_count

    def read_data_error(self) -> str | None:
        """Return what the start has logged about an unreadable tablespace."""
        self._read_shutdown_flag()
        return self._data_error

    def read_errors(self) -> str:
        """Return the first errors of the last run, which name the cause of a failed start."""
        with contextlib.suppress(FileNotFoundError), self._error_log_path.open(errors="replace") as error_log:
            errors = (line.split("] ", 3)[-1].strip() for line in error_log if "[ERROR]" in line)
            return f"{' '.join(map(redact_applier_error, islice(errors, 3)))} (see {self._error_log_path})"
        return "mysqld has not been started"

    async def wait_for_exit(self) -> None:
        loop = asyncio.get_running_loop()
        has_exited = asyncio.Event()
        with self._open_pidfd() as pidfd:
            if pidfd is not None:
                loop.add_reader(pidfd, has_exited.set)
                try:
                    await has_exited.wait()
                finally:
                    loop.remove_reader(pidfd)

    async def kill(self) -> None:
        """Unlike a graceful shutdown, SIGKILL reports no success for waiting commits."""
        # An adopted server can have a second process, which its former service started.
        while self.find_process():
            self.send_signal(signal.SIGKILL)
            await self.wait_for_exit()
            # The guard keeps files of the instance's volumes open.
            await self.guard_monitor.wait_for_exit()

    def send_signal(self, signal_number: int) -> None:
        with self._open_pidfd() as pidfd, contextlib.suppress(ProcessLookupError):
            if pidfd is not None:
                signal.pidfd_send_signal(pidfd, signal_number)

    @contextlib.contextmanager
    def _open_pidfd(self) -> Iterator[int | None]:
        pidfd = None
        if process := self.find_process():
            with contextlib.suppress(ProcessLookupError):
                pidfd = os.pidfd_open(process.pid)
        try:
            yield pidfd
        finally:
            if pidfd is not None:
                os.close(pidfd)

    def find_process(self) -> psutil.Process | None:
        with contextlib.suppress(psutil.Error, FileNotFoundError, ValueError):
            if self._process is None:
                candidate = psutil.Process(int((self._directory / PID_FILE_NAME).read_text()))
                if self._option_file_argument in candidate.cmdline():
                    self._process = candidate
            if (process := self._process) and not has_process_exited(process):
                return process
        # The PID file can be missing. Later, only the service of an imported server starts other processes.
        needs_search = self._imported_server or (
            not self._has_searched_processes and (self._directory / OPTION_FILE_NAME).exists()
        )
        self._has_searched_processes = True
        self._process = find_server_process(self._context.data_directory) if needs_search else None
        return self._process

    def read_port(self) -> int:
        with contextlib.suppress(OSError):
            if match := re.search(
                rb'(?m)^port="([0-9]+)"$', (self._directory / OPTION_FILE_NAME).read_bytes()
            ):
                return int(match[1])
        return 0

    def may_reuse_uuid(self, last_incarnation: str | None) -> bool:
        """A server generates a UUID only if it finds no auto.cnf, which it then writes."""
        path = self._context.data_directory / "auto.cnf"
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if process := self.find_process():
                is_last_uuid = last_incarnation is not None and last_incarnation.encode() in path.read_bytes()
                return is_last_uuid or path.stat().st_mtime <= read_start_time(process)
        return False

    def _poll_shutdown_flag(self) -> bool:
        """A guarded process has begun no shutdown, so lines that are not cached can wait for a later call."""
        with contextlib.suppress(FileNotFoundError):
            is_guarded = self.guard.read_guarded_pid() is not None
            if is_guarded and not is_range_readable(self._error_log_path, self._error_log_offset, _SCAN_SIZE):
                return False
        return self._read_shutdown_flag()

    def _read_shutdown_flag(self) -> bool:
        with contextlib.suppress(FileNotFoundError), self._error_log_path.open("rb") as error_log:
            if (size := os.fstat(error_log.fileno()).st_size) < self._error_log_offset:
                self._error_log_offset = 0
            error_log.seek(self._error_log_offset)
            while error_log.tell() < size and (text := error_log.read(_SCAN_SIZE) + error_log.readline()):
                self._error_log_offset += text.rfind(b"\n") + 1
                if any(literal in text for literal in _PATTERN_LITERALS):
                    self._scan_messages(text)
                if not text.endswith(b"\n"):
                    break
        # The statement SHUTDOWN is logged before its signal is sent.
        return self._has_logged_shutdown and self.guard.read_guarded_pid() is None

    def _scan_messages(self, text: bytes) -> None:
        self._has_logged_shutdown |= _SHUTDOWN_PATTERN.search(text) is not None
        self._has_completed_shutdown |= _SHUTDOWN_END_PATTERN.search(text) is not None
        if _ABORT_PATTERN.search(text):
            self._has_aborted = True
            self.guard.permit_shutdown()
        self._data_error_count += len(_DATA_ERROR_PATTERN.findall(text))
        if not self._is_ready and (match := _DATA_ERROR_PATTERN.search(_READY_PATTERN.split(text)[0])):
            self._data_error = f"a tablespace is unreadable: {match[1].decode(errors='replace')}"
        self._is_ready |= _READY_PATTERN.search(text) is not None
        if self._storage_error is None and (match := _STORAGE_ERROR_PATTERN.search(text)):
            self._storage_error = match[1].decode(errors="replace")
