"""A local MySQL cluster behind the example HAProxy configuration."""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import pymysql

from ackctl.api.mysql_account import MysqlAccount
from ackctl.engines.mysql.connection.sessions import SOCKET_NAME, SUPERUSER_OPTION_FILE_NAME
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address

CLUSTER = "payments"
EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "haproxy"
TIMEOUT = 600.0


class Frontend(NamedTuple):
    port: int
    account: MysqlAccount
    host: str = "127.0.0.1"

    def open_connection(self) -> Any:
        account = self.account
        return pymysql.connect(
            host=self.host,
            port=self.port,
            user=account.user,
            password=account.password,
            database=account.database,
            autocommit=True,
            ssl_disabled=True,
        )

    def run_query(self, statement: str) -> Any:
        with self.open_connection() as connection:
            return fetch_rows(connection, statement)

    def reaches_server(self, *, is_read_only: bool) -> bool:
        with contextlib.suppress(pymysql.OperationalError):
            return bool(self.run_query("SELECT @@read_only")[0][0] == is_read_only)
        return False


class Deployment(NamedTuple):
    fleet: LocalFleet
    primary: Frontend
    replicas: Frontend

    def get_server(self, name: str) -> Frontend:
        (address,) = (item.address for item in self.fleet.get_status(CLUSTER).instances if item.name == name)
        host, port = parse_address(address)
        return Frontend(port, self.primary.account, host)

    def open_root_connection(self, name: str) -> Any:
        directory = self.fleet.get_instance(name).runtime_directory
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            return pymysql.connect(
                unix_socket=f"/proc/self/fd/{descriptor}/{SOCKET_NAME}",
                read_default_file=str(directory / SUPERUSER_OPTION_FILE_NAME),
                autocommit=True,
            )
        finally:
            os.close(descriptor)

    def change_cluster(self, command: str, *arguments: str) -> None:
        self.fleet.run_command(command, CLUSTER, *arguments, "--wait", timeout=TIMEOUT)


def fetch_rows(connection: Any, statement: str) -> Any:
    with connection.cursor() as cursor:
        cursor.execute(statement)
        return cursor.fetchall()


@contextlib.contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def format_haproxy_configuration(socket_path: str, primary_port: int, replica_port: int) -> str:
    """Replace only the addresses and paths of the example."""
    return (
        (EXAMPLE_DIRECTORY / "haproxy.cfg")
        .read_text()
        .replace("/run/haproxy/admin.sock", socket_path)
        .replace("/etc/haproxy/", f"{EXAMPLE_DIRECTORY}/")
        .replace("abns@", f"abns@{uuid.uuid4().hex}-")
        .replace(":3306\n", f":{primary_port}\n")
        .replace(":3307\n", f":{replica_port}\n")
    )


@contextlib.contextmanager
def run_haproxy(fleet: LocalFleet, program: str = "haproxy") -> Iterator[Deployment]:
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        account = ensure_application_account(fleet.directory)
        primary, replicas = (Frontend(probe.getsockname()[1], account) for probe in (first, second))
    with tempfile.TemporaryDirectory() as socket_directory:
        socket_path, path = f"{socket_directory}/admin.sock", fleet.directory / "haproxy.cfg"
        path.write_text(format_haproxy_configuration(socket_path, primary.port, replicas.port))
        command = [
            sys.executable,
            "-m",
            "ackctl",
            "--config",
            str(fleet.directory / "client.toml"),
            "haproxy",
            socket_path,
        ]
        with (
            run_process([program, "-f", str(path)], fleet.directory / "haproxy.log"),
            run_process(command, fleet.directory / "backends.log"),
        ):
            wait_until(
                lambda: (
                    primary.reaches_server(is_read_only=False) and replicas.reaches_server(is_read_only=True)
                ),
                lambda: (
                    "both backends; "
                    + "".join(
                        (fleet.directory / name).read_text() for name in ("haproxy.log", "backends.log")
                    )
                ),
                60.0,
            )
            yield Deployment(fleet, primary, replicas)
