"""A session of an application that stays open during a scenario."""

import contextlib
import subprocess

import redis

from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.tools import find_program
from ackctl.transport.addresses import parse_address


@contextlib.contextmanager
def open_reader(scenario, name):
    """Yield a function that returns whether a read on one connection succeeds."""
    host, port = parse_address(scenario.addresses[name])
    if scenario.engine == "sim":

        def read_key():
            with contextlib.suppress(redis.RedisError):
                return client.get("key") is None
            return False

        with redis.Redis(host, port, retry=None) as client:
            yield read_key
        return
    account = ensure_application_account(scenario.fleet.directory)
    command = [find_program("mysqld").with_name("mysql"), "--no-defaults", "--skip-reconnect", "-nN"]
    command += [f"-h{host}", f"-P{port}", f"-u{account.user}", f"-p{account.password}"]

    def read_row():
        with contextlib.suppress(BrokenPipeError):
            process.stdin.write(b"SELECT COUNT(*) FROM app.single_write;\n")
        return bool(process.stdout.readline())

    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        yield read_row
