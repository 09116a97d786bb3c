"""The faults whose mechanism depends on the database engine."""

import asyncio
import contextlib
import os
import resource
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import psutil

from ackctl.engines.log_volumes import load_layout
from ackctl.lab.errors import LabError
from ackctl.lab.faults.base import repeat_in_background
from ackctl.lab.faults.targets import NoTargetError
from ackctl.lab.local.instance_files import LocalInstance
from ackctl.lab.tools import find_program
from ackctl.lab.waiting import wait_until
from ackctl.sim import faults as sim_faults

SESSION_TIMEOUT = 10.0
LOG_MAGIC_SIZE = 4
EVENT_SIZE_OFFSET = 9


@contextlib.contextmanager
def deny_file_writes(find_process: Callable[[], psutil.Process | None]) -> Iterator[None]:
    """Make every write to a regular file fail, with a file size limit of zero."""

    def set_size_limit(size: int | None) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process := find_process():
                _, hard_limit = process.rlimit(resource.RLIMIT_FSIZE)
                process.rlimit(resource.RLIMIT_FSIZE, (hard_limit if size is None else size, hard_limit))

    try:
        with repeat_in_background(lambda: set_size_limit(0)):
            yield
    finally:
        set_size_limit(None)


@contextlib.contextmanager
def delay_fsyncs(process: psutil.Process, delay: float) -> Iterator[None]:
    """strace holds each thread before each fsync, and the kernel resumes them when strace exits."""
    options = (
        "--trace=fsync,fdatasync",
        f"--inject=fsync,fdatasync:delay_enter={delay}s",
        f"--output={os.devnull}",
    )
    command = [str(find_program("strace")), "--follow-forks", *options, f"--attach={process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr is not None
            if "attached" not in (message := tracer.stderr.readline()):
                raise LabError(f"cannot delay the fsyncs of pid={process.pid}: {message}")
            yield
        finally:
            tracer.kill()


def read_relay_header_size(path: Path) -> int:
    """MySQL fsyncs the format description and previous-GTIDs events when it creates a relay log."""
    header_size = LOG_MAGIC_SIZE
    with path.open("rb") as file:
        for _ in range(2):
            file.seek(header_size + EVENT_SIZE_OFFSET)
            header_size += int.from_bytes(file.read(4), "little")
    return header_size


class EngineHooks(ABC):
    def __init__(self, instance: LocalInstance) -> None:
        self.instance = instance

    @abstractmethod
    def drop_unsynced_data(self) -> None:
        """The process must have exited."""

    @abstractmethod
    def change_row(self, table: str) -> None: ...

    @abstractmethod
    def fill_disk(self) -> AbstractContextManager[None]: ...

    @abstractmethod
    def stall_disk(self) -> AbstractContextManager[None]: ...

    @abstractmethod
    def stall_applier(self) -> AbstractContextManager[None]: ...

    @abstractmethod
    def hold_read_lock(self) -> AbstractContextManager[None]: ...


class SimHooks(EngineHooks):
    def drop_unsynced_data(self) -> None:
        sim_faults.drop_unsynced_data(self.instance.data_directory)

    def change_row(self, table: str) -> None:
        if not sim_faults.call_admin(self.instance.runtime_directory, "change_first_row"):
            raise NoTargetError(f"{self.instance.name} has no row to change")

    def fill_disk(self) -> AbstractContextManager[None]:
        return self._enable_switch("full_disk")

    def stall_disk(self) -> AbstractContextManager[None]:
        return self._enable_switch("stall_disk")

    def stall_applier(self) -> AbstractContextManager[None]:
        return self._enable_switch("stall_applier")

    def hold_read_lock(self) -> AbstractContextManager[None]:
        return self._enable_switch("hold_read_lock")

    @contextlib.contextmanager
    def _enable_switch(self, name: str) -> Iterator[None]:
        """A restart clears the switch, so it is set again in each new process."""
        switched_process: psutil.Process | None = None

        def set_switch(is_enabled: bool) -> bool:
            try:
                sim_faults.set_faults(self.instance.runtime_directory, **{name: is_enabled})
            except OSError:
                return False
            return True

        def enable_in_new_process() -> None:
            nonlocal switched_process
            process = self.instance.find_process()
            if process and process != switched_process and set_switch(True):
                switched_process = process

        try:
            with repeat_in_background(enable_in_new_process):
                yield
        finally:
            wait_until(
                lambda: not self.instance.find_process() or set_switch(False),
                f"{self.instance.name} to clear {name}",
            )


class MysqlHooks(EngineHooks):
    def drop_unsynced_data(self) -> None:
        """MySQL fsyncs its binary log and redo log at commit, but not the relay log that its acks cover."""
        layout = load_layout(self.instance.runtime_directory)
        relay_directory = self.instance.data_directory / os.path.dirname(layout.relay_log_base)
        relay_logs = sorted(relay_directory.glob("*relay*.[0-9][0-9][0-9][0-9][0-9][0-9]"))
        if relay_logs:
            size = relay_logs[-1].stat().st_size
            os.truncate(relay_logs[-1], max(size // 2, min(size, read_relay_header_size(relay_logs[-1]))))

    def change_row(self, table: str) -> None:
        from ackctl.lab.faults.mysql_rows import change_first_row

        with ThreadPoolExecutor(1) as executor:
            change = change_first_row(self.instance.runtime_directory, table)
            if not executor.submit(asyncio.run, change).result():
                raise NoTargetError(f"{self.instance.name} has no row to change in {table=}")

    def fill_disk(self) -> AbstractContextManager[None]:
        return deny_file_writes(self.instance.find_process)

    def stall_applier(self) -> AbstractContextManager[None]:
        """The agent would restart a stopped applier, so this one hangs in its initialization instead."""
        return self._hold_session(
            "SET GLOBAL init_replica = 'DO SLEEP(1e6)'",
            "STOP REPLICA SQL_THREAD",
            "START REPLICA SQL_THREAD",
            final_statements=(
                "SET GLOBAL init_replica = '', @applier = (SELECT MAX(id) "
                "FROM information_schema.processlist WHERE user = 'system user' AND state = 'User sleep')",
                "KILL @applier",
            ),
        )

    def hold_read_lock(self) -> AbstractContextManager[None]:
        return self._hold_session("FLUSH TABLES WITH READ LOCK")

    def stall_disk(self) -> AbstractContextManager[None]:
        if (process := self.instance.find_process()) is None:
            raise NoTargetError(f"cannot stall the disk of {self.instance.name}: it is not running")
        return delay_fsyncs(process, 3600.0)

    @contextlib.contextmanager
    def _hold_session(self, *statements: str, final_statements: tuple[str, ...] = ()) -> Iterator[None]:
        from asyncmy.errors import MySQLError

        from ackctl.engines.mysql.connection.sessions import connect_as_superuser

        connections: list[Any] = []

        async def run_statements(texts: tuple[str, ...]) -> None:
            async with asyncio.timeout(SESSION_TIMEOUT):
                connections.append(await connect_as_superuser(self.instance.runtime_directory))
                for text in texts:
                    await connections[-1].query(text)

        # A thread of its own lets asynchronous callers, and any thread that heals, use the event loop.
        with ThreadPoolExecutor(1) as executor:
            loop = asyncio.new_event_loop()
            try:
                try:
                    try:
                        executor.submit(loop.run_until_complete, run_statements(statements)).result()
                    except (OSError, MySQLError) as error:
                        message = f"cannot block the applier of {self.instance.name}: {error!r}"
                        raise LabError(message) from error
                    yield
                finally:
                    # Also after a failed injection, whose first statements can be in effect.
                    with contextlib.suppress(OSError, MySQLError):  # The process may have ended.
                        executor.submit(loop.run_until_complete, run_statements(final_statements)).result()
                    for connection in connections:
                        connection.close()
            finally:
                executor.submit(loop.run_until_complete, asyncio.sleep(0.01)).result()
                loop.close()


def get_engine_hooks(instance: LocalInstance) -> EngineHooks:
    return SimHooks(instance) if instance.engine == "sim" else MysqlHooks(instance)
