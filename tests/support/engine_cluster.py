"""Instances of either engine, driven through the `Engine` interface without an agent."""

import asyncio
import contextlib
import os
import shutil
import socket
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from pathlib import Path

import asyncmy
from asyncmy.errors import MySQLError

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings, SimSettings
from ackctl.engines.interface import CloneStatus, Engine, EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.sim.engine import SimEngine
from ackctl.lab.errors import WaitTimeoutError
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.sim.faults import call_admin, set_faults
from tests.support.sim_cluster import RespClient

TIMEOUT = 120.0
POLL_INTERVAL = 0.01
QUIET_PERIOD = 0.5
"""The time in which a wrong release of a blocked operation would show."""
UNLIMITED_RATE = 10**10
APP_PASSWORD = "password-of-the-test-application"
BOOTSTRAP_SCRIPT = f"""\
CREATE DATABASE app;
CREATE TABLE app.items (name VARCHAR(64) PRIMARY KEY, value LONGTEXT);
CREATE USER app IDENTIFIED BY '{APP_PASSWORD}';
GRANT ALL ON app.* TO app;
"""


@contextlib.asynccontextmanager
async def open_app_session(host: str, port: int) -> AsyncIterator[Session]:
    connection = asyncmy.Connection(
        host=host,
        port=port,
        user="app",
        password=APP_PASSWORD,
        database="app",
        autocommit=True,
        allow_public_key_retrieval=True,
    )
    with contextlib.closing(connection):
        await connection.connect()
        yield Session(connection)


async def wait_until(read_value: Callable[[], Awaitable], predicate: Callable[..., object] = bool):
    value = None
    try:
        async with asyncio.timeout(TIMEOUT):
            while not predicate(value := await read_value()):
                await asyncio.sleep(POLL_INTERVAL)
    except TimeoutError:
        raise WaitTimeoutError(f"timed out after {TIMEOUT} s; the last value was {value}") from None
    return value


async def get_result(task: Awaitable):
    return await asyncio.wait_for(task, TIMEOUT)


async def is_blocked(task: asyncio.Task, shows_wait: Callable[[], Awaitable]) -> bool:
    """Return whether `task` is incomplete once `shows_wait` is true. Load alone can delay a task too."""

    async def is_decided():
        return task.done() or await shows_wait()

    await asyncio.wait([task], timeout=QUIET_PERIOD)
    await wait_until(is_decided)
    return not task.done()


class EngineInstance(ABC):
    """An engine, with the client operations and the manual changes that the interface does not offer."""

    engine_class: type[Engine]
    pid_file_name: str

    def __init__(self, context: InstanceContext) -> None:
        # A bound socket that does not listen keeps other tests from taking the port between two runs.
        self._port_reservation = socket.socket()
        self._port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port_reservation.bind(("127.0.0.1", 0))
        self.context = replace(context, port=self._port_reservation.getsockname()[1])
        self.name = context.instance
        self.address = f"127.0.0.1:{self.context.port}"
        self.engine = self.engine_class(self.context)
        self._tasks: list[asyncio.Task] = []
        context.data_directory.mkdir(parents=True)
        context.runtime_directory.mkdir(parents=True)

    @abstractmethod
    async def write_row(self, key: str, value: str = "value") -> bool:
        """Insert or replace a row as the application, and return whether the client saw success."""

    @abstractmethod
    async def read_row(self, key: str) -> str | None: ...

    @abstractmethod
    async def set_applier_stalled(self, *, is_stalled: bool) -> None: ...

    @abstractmethod
    async def set_ack_timeout(self, milliseconds: int) -> None: ...

    def start_task(self, coroutine) -> asyncio.Task:
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]

    async def start_waiting_write(self, key: str, value: str = "value") -> asyncio.Task[bool]:
        """Return once the write is in the log and a commit waits for acks."""
        held_count = len((await self.engine.read_status()).held_set)
        write = self.start_task(self.write_row(key, value))
        await self.wait_for_status(
            lambda status: len(status.held_set) > held_count and status.has_waiting_commits
        )
        return write

    async def has_waiting_commits(self) -> bool:
        return (await self.engine.read_status()).has_waiting_commits

    async def is_waiting_for_acks(self, task: asyncio.Task) -> bool:
        """Return whether `task` is a commit that waits for acks, or is blocked behind one."""
        return await is_blocked(task, self.has_waiting_commits)

    def send_signal(self, signal_number: int) -> None:
        os.kill(int((self.context.runtime_directory / self.pid_file_name).read_text()), signal_number)

    async def start_process(self) -> None:
        await self.engine.start()
        async with asyncio.timeout(TIMEOUT):
            while True:
                try:
                    return await self.engine.connect()
                except EngineError as error:
                    has_exited = "is not running" in str(error)
                    if has_exited and self.engine.has_finished_preparatory_run():
                        await self.engine.start()
                    elif has_exited or "different moments" in str(error):
                        raise
                await asyncio.sleep(POLL_INTERVAL)

    async def shut_down_process(self) -> None:
        """The agent disconnects first too. mysqld can crash if it has to close the remaining sessions."""
        await self.engine.disconnect()
        self.engine.begin_shutdown()
        await get_result(self.engine.wait_for_exit())

    async def restart_process(self) -> None:
        await self.engine.stop()
        await self.start_process()

    async def wait_for_status(self, predicate: Callable[[EngineStatus], object]) -> EngineStatus:
        return await wait_until(self.engine.read_status, predicate)

    async def wait_until_held(self, source: "EngineInstance") -> EngineStatus:
        held_set = (await source.engine.read_status()).held_set
        return await self.wait_for_status(lambda status: held_set <= status.held_set)

    async def wait_until_applied(self, source: "EngineInstance") -> EngineStatus:
        held_set = (await source.engine.read_status()).held_set
        return await self.wait_for_status(lambda status: held_set <= status.applied_set)

    async def wait_for_clone(self, predicate: Callable[[CloneStatus], object]) -> CloneStatus:
        return await wait_until(self.engine.read_clone_status, lambda status: status and predicate(status))

    async def finish_clone(self) -> CloneStatus:
        await get_result(self.engine.wait_for_exit())
        await self.start_process()
        return await self.engine.read_clone_status()

    async def attach_to(self, primary: "EngineInstance", *, acking: bool = True) -> None:
        allowed_replicas = (await primary.engine.read_status()).allowed_replicas
        await primary.engine.set_allowed_replicas(allowed_replicas | {self.name})
        await self.engine.set_source(primary.address, acking=acking)
        await self.wait_for_status(lambda status: status.is_source_connected)
        await primary.wait_for_status(lambda status: self.name in status.connected_replicas)

    async def detach(self) -> None:
        await self.engine.set_source(None, acking=False)

    async def promote(self, ack_count: int | None) -> None:
        await self.engine.set_ack_count(ack_count)
        await self.engine.set_read_only(is_read_only=False)
        await self.engine.set_gate(is_open=True)

    async def release_resources(self) -> None:
        await self.engine.stop()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._port_reservation.close()


class SimInstance(EngineInstance):
    engine_class = SimEngine
    pid_file_name = "sim.pid"

    async def _run_command(self, *arguments: str) -> str | bytes | None:
        reader, writer = await asyncio.open_connection("127.0.0.1", self.context.port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            return await RespClient(reader, writer).run_command(*arguments)
        return ""

    async def write_row(self, key: str, value: str = "value") -> bool:
        return await self._run_command("SET", key, value) == "+OK"

    async def read_row(self, key: str) -> str | None:
        reply = await self._run_command("GET", key)
        return reply and reply.decode()

    async def set_applier_stalled(self, *, is_stalled: bool) -> None:
        set_faults(self.context.runtime_directory, stall_applier=is_stalled)

    async def set_ack_timeout(self, milliseconds: int) -> None:
        call_admin(self.context.runtime_directory, "set_ack_timeout", seconds=milliseconds / 1000)


class MysqlInstance(EngineInstance):
    engine_class = MysqlEngine
    pid_file_name = "mysqld.pid"

    def open_app_session(self) -> contextlib.AbstractAsyncContextManager[Session]:
        return open_app_session("127.0.0.1", self.context.port)

    @contextlib.asynccontextmanager
    async def open_root_session(self) -> AsyncIterator[Session]:
        with contextlib.closing(await connect_as_superuser(self.context.runtime_directory)) as connection:
            yield Session(connection)

    async def execute_as_root(self, statements: str, *parameters: object):
        """Return the first value of the last statement."""
        async with self.open_root_session() as session:
            return await session.read_value(statements, *parameters)

    async def is_waiting_in_statement(self, task: asyncio.Task, pattern: str) -> bool:
        """Return whether `task` is incomplete while the server runs a statement that is LIKE `pattern`."""
        query = (
            "SELECT COUNT(*) FROM performance_schema.processlist WHERE info LIKE %s AND id != CONNECTION_ID()"
        )
        return await is_blocked(task, lambda: self.execute_as_root(query, pattern))

    async def write_row(self, key: str, value: str = "value") -> bool:
        with contextlib.suppress(MySQLError, EngineError):
            async with self.open_app_session() as session:
                await session.execute("REPLACE INTO items VALUES (%s, %s)", key, value)
            return True
        return False

    async def read_row(self, key: str) -> str | None:
        async with self.open_app_session() as session:
            return await session.read_value("SELECT value FROM items WHERE name = %s", key)

    async def set_applier_stalled(self, *, is_stalled: bool) -> None:
        await self.execute_as_root(f"{'STOP' if is_stalled else 'START'} REPLICA SQL_THREAD")

    async def set_ack_timeout(self, milliseconds: int) -> None:
        await self.execute_as_root("SET GLOBAL rpl_semi_sync_source_timeout = %s", milliseconds)


class EngineCluster:
    """Members start from a copy of an initialized directory, which is faster than a clone and equivalent."""

    def __init__(self, directory: Path, mysqld_path: Path | None, template_directory: Path) -> None:
        self.is_mysql = mysqld_path is not None
        self._directory = directory
        self._mysqld_path = mysqld_path
        self._template_directory = template_directory
        self._instances: list[EngineInstance] = []

    def create_instance(self, **context_changes: object) -> EngineInstance:
        name = f"test-{len(self._instances) + 1}"
        bootstrap_path = self._directory / "bootstrap.sql"
        bootstrap_path.write_text(BOOTSTRAP_SCRIPT)
        mysql_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS)
        context = InstanceContext(
            cluster="test",
            instance=name,
            data_directory=self._directory / name / "data",
            runtime_directory=self._directory / name / "run",
            bind_host="127.0.0.1",
            port=0,
            settings=mysql_settings
            if self.is_mysql
            else SimSettings(data_size=32 * 1024**2, compression_ratio=1),
            cluster_secret="secret-of-the-test-cluster",
            mysqld_path=str(self._mysqld_path),
            mysql_bootstrap_file=bootstrap_path,
            temporary_root=Path("/dev/shm"),
        )
        instance_class = MysqlInstance if self.is_mysql else SimInstance
        self._instances.append(instance_class(replace(context, **context_changes)))
        return self._instances[-1]

    async def start_copies(self, count: int, **context_changes: object) -> list[EngineInstance]:
        """Return fenced instances that hold the same initial data."""
        instances = [self.create_instance(**context_changes) for _ in range(count)]
        if not self._template_directory.exists():
            await instances[0].engine.initialize(is_first_copy=True)
            shutil.copytree(instances[0].context.data_directory, self._template_directory)
        for instance in instances:
            if not instance.engine.has_data_files():
                shutil.copytree(self._template_directory, instance.context.data_directory, dirs_exist_ok=True)
        await asyncio.gather(*(instance.start_process() for instance in instances))
        return instances

    async def start_members(self, replica_count: int, ack_count: int | None) -> list[EngineInstance]:
        """Return a writable primary, followed by replicas that serve reads and are not attached."""
        primary, *replicas = await self.start_copies(1 + replica_count)
        await primary.promote(ack_count)
        for replica in replicas:
            await replica.engine.set_gate(is_open=True)
        return [primary, *replicas]

    async def start_recipient(self, **context_changes: object) -> EngineInstance:
        recipient = self.create_instance(**context_changes)
        await recipient.engine.initialize(is_first_copy=False)
        await recipient.start_process()
        return recipient

    async def __aenter__(self) -> "EngineCluster":
        return self

    async def __aexit__(self, *_: object) -> None:
        for instance in self._instances:
            await instance.release_resources()
            shutil.rmtree(instance.context.data_directory, ignore_errors=True)
