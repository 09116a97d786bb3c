"""A MySQL semi-sync cluster that is configured without ackctl, and clients that write to it."""

import asyncio
import contextlib
import itertools
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import asyncmy
import psutil
from asyncmy.errors import MySQLError

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.imported import find_server_process
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address

ROOT_PASSWORD = "root-Secret-8f3a"
APP_PASSWORD = "app-Secret-51c7"
SHARED_PASSWORD = "shared-Secret-e20d"
TIMEOUT = 180.0

_INITIAL_STATEMENTS = f"""\
ALTER USER root@localhost IDENTIFIED BY '{ROOT_PASSWORD}';
CREATE USER repl IDENTIFIED BY '{SHARED_PASSWORD}';
GRANT REPLICATION SLAVE ON *.* TO repl;
CREATE USER app IDENTIFIED BY '{APP_PASSWORD}';
CREATE DATABASE app;
GRANT ALL ON app.* TO app;
CREATE TABLE app.writes (id BIGINT PRIMARY KEY);
"""


def initialize_template(mysqld_path: Path, directory: Path) -> Path:
    """Return a data directory that each server copies."""
    (script_path := directory / "init.sql").write_text(_INITIAL_STATEMENTS)
    options = [f"--{name}={value}" for name, value in SMALL_FOOTPRINT_OPTIONS.items()]
    command = [mysqld_path, "--no-defaults", "--initialize-insecure", f"--datadir={directory / 'data'}"]
    subprocess.run([*command, f"--init-file={script_path}", *options], check=True, capture_output=True)
    (directory / "data" / "auto.cnf").unlink()
    return directory / "data"


async def connect_as_app(address: str) -> Session:
    host, port = parse_address(address)
    connection = asyncmy.Connection(
        host=host,
        port=port,
        user="app",
        password=APP_PASSWORD,
        autocommit=True,
        allow_public_key_retrieval=True,
    )
    try:
        await connection.connect()
    except BaseException:
        connection.close()
        raise
    return Session(connection)


def read_row_ids(address: str) -> set[int]:
    async def read_rows() -> list[Row]:
        with contextlib.closing(await connect_as_app(address)) as session:
            return await session.execute("SELECT id FROM app.writes")

    return {row["id"] for row in asyncio.run(read_rows())}


class ForeignServer:
    """Its files have other names and locations than those of a server that an agent creates."""

    def __init__(self, mysqld_path: Path, template: Path, directory: Path, address: str, server_id: int):
        self.mysqld_path, self.directory, self.address = mysqld_path, directory, address
        self.data_directory, self.option_file = directory / "datadir", directory / "server.cnf"
        self.login_file, self.socket_path = directory / "login.cnf", directory / "s.sock"
        self._children: list[subprocess.Popen] = []
        shutil.copytree(template, self.data_directory)
        (directory / "logs").mkdir()
        host, port = parse_address(address)
        options = SMALL_FOOTPRINT_OPTIONS | {
            "user": psutil.Process().username(),
            "datadir": self.data_directory,
            "socket": self.socket_path,
            "log-error": directory / "logs" / "server.err",
            "log-bin": directory / "logs" / "mysql-bin",
            "relay-log": "mysql-relay",
            "bind-address": host,
            "port": port,
            "server-id": server_id,
            "mysqlx": "OFF",
            "skip-name-resolve": "ON",
            "gtid-mode": "ON",
            "enforce-gtid-consistency": "ON",
            "max-allowed-packet": "32M",
            "sync-binlog": "0",
            "relay-log-recovery": "ON",
        }
        self.option_file.write_text(
            "[mysqld]\n" + "".join(f"{key} = {value}\n" for key, value in options.items())
        )
        self.login_file.touch(0o600)
        self.login_file.write_text(
            f'[client]\nuser=root\npassword="{ROOT_PASSWORD}"\nsocket={self.socket_path}\n'
        )

    def start(self) -> None:
        # mysqld refuses to start while the PID in this file exists, as that of an unreaped process does.
        Path(f"{self.socket_path}.lock").unlink(missing_ok=True)
        command = [self.mysqld_path, f"--defaults-file={self.option_file}"]
        self._children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def wait_until_running(self) -> None:
        def is_running() -> bool:
            with contextlib.suppress(MySQLError, OSError, EngineError):
                return bool(self.execute("SELECT 1"))
            return False

        def describe_wait() -> str:
            log_lines = (self.directory / "logs" / "server.err").read_text().splitlines()
            return f"the server in {self.directory} to answer; its log ends with {log_lines[-5:]}"

        wait_until(is_running, describe_wait, TIMEOUT)

    def find_process(self) -> psutil.Process | None:
        return find_server_process(self.data_directory)

    def kill(self) -> None:
        if process := self.find_process():
            kill_processes([process])
        for child in self._children:
            child.kill()
            child.wait()

    def execute(self, statements: str, *parameters: object) -> list[Row]:
        async def execute_statements() -> list[Row]:
            connection = asyncmy.Connection(
                unix_socket=str(self.socket_path), user="root", password=ROOT_PASSWORD, autocommit=True
            )
            with contextlib.closing(Session(connection)) as session:
                await connection.connect()
                return await session.execute(statements, *parameters)

        return asyncio.run(execute_statements())

    def read_variable(self, name: str) -> object:
        return self.execute(f"SELECT @@global.{name} AS value")[0]["value"]

    def read_channel(self) -> Row:
        return self.execute("SHOW REPLICA STATUS")[0]

    def enable_source(self, ack_count: int) -> None:
        self.execute(
            "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'; "
            "SET PERSIST rpl_semi_sync_source_wait_point = AFTER_COMMIT; "
            "SET PERSIST rpl_semi_sync_source_wait_for_replica_count = %s; "
            "SET PERSIST rpl_semi_sync_source_enabled = ON",
            ack_count,
        )

    def follow_source(self, source: "ForeignServer", *, acking: bool = True) -> None:
        if acking:
            self.execute(
                "INSTALL PLUGIN rpl_semi_sync_replica SONAME 'semisync_replica.so'; "
                "SET PERSIST rpl_semi_sync_replica_enabled = ON"
            )
        self.execute(
            "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_USER = 'repl', "
            "SOURCE_PASSWORD = %s, SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1, "
            "SOURCE_CONNECT_RETRY = 1; START REPLICA",
            *parse_address(source.address),
            SHARED_PASSWORD,
        )
        wait_until(lambda: self.read_channel()["Replica_IO_Running"] == "Yes", "the receiver", TIMEOUT)


@dataclass
class WriteLoad:
    """Clients that insert rows without a pause, and try each address in turn after an error."""

    addresses: Sequence[str]
    acknowledged_ids: list[int] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    longest_latency: float = 0.0
    is_stopped: bool = False
    _row_ids: Iterator[int] = field(default_factory=itertools.count)

    def wait_for_writes(self, write_count: int = 100) -> None:
        expected_count = len(self.acknowledged_ids) + write_count
        wait_until(
            lambda: len(self.acknowledged_ids) >= expected_count,
            lambda: f"writes: {self.errors[-3:]}",
            TIMEOUT,
        )

    async def run_client(self) -> None:
        for attempt in itertools.count():
            if self.is_stopped:
                return
            try:
                with contextlib.closing(
                    await connect_as_app(self.addresses[attempt % len(self.addresses)])
                ) as session:
                    while not self.is_stopped:
                        row_id, started_at = next(self._row_ids), time.monotonic()
                        await session.execute("INSERT INTO app.writes VALUES (%s)", row_id)
                        self.longest_latency = max(self.longest_latency, time.monotonic() - started_at)
                        self.acknowledged_ids.append(row_id)
                        await asyncio.sleep(0.01)
            except (MySQLError, OSError, EngineError) as error:
                self.errors.append(str(error))
                await asyncio.sleep(0.05)


@contextlib.contextmanager
def run_write_load(addresses: Sequence[str], client_count: int = 4) -> Iterator[WriteLoad]:
    load = WriteLoad(addresses)

    async def run_clients() -> None:
        clients = [asyncio.create_task(load.run_client()) for _ in range(client_count)]
        while not load.is_stopped:
            await asyncio.sleep(0.05)
        await asyncio.wait(clients, timeout=5.0)

    thread = threading.Thread(target=lambda: asyncio.run(run_clients()))
    thread.start()
    try:
        load.wait_for_writes()
        yield load
    finally:
        load.is_stopped = True
        thread.join()
