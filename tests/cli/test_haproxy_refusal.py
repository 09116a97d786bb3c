"""The example HAProxy setup answers new and queued connections with the cause of a closed gate."""

import contextlib
import csv
import socket
import subprocess
import tempfile

import pymysql
import pytest

from ackctl.cli import haproxy
from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import format_haproxy_configuration
from tests.cli.test_haproxy_failover import BACKEND, TIMEOUT, start_host
from tests.support.programs import find_utility

REFUSAL = "payments: writes are refused: too few ackers are connected; required acks=2, available acks=1"


def test_connections_get_the_refusal_until_a_primary_passes_its_check(tmp_path):
    with contextlib.ExitStack() as cleanup:
        primary, successor = start_host(cleanup, "db-1", 503), start_host(cleanup, "db-2", 503)
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        descriptors = [listener.fileno() for listener in listeners]
        socket_path = f"{cleanup.enter_context(tempfile.TemporaryDirectory())}/admin.sock"
        text = format_haproxy_configuration(socket_path, *descriptors).replace("bind 127.0.0.1:", "bind fd@")
        # No timer may expire while the machine pauses.
        (tmp_path / "haproxy.cfg").write_text(text.replace("timeout queue 10s", "timeout queue 10m"))
        command = [find_utility("haproxy"), "-f", tmp_path / "haproxy.cfg"]
        master = cleanup.enter_context(subprocess.Popen(command, pass_fds=descriptors))
        cleanup.callback(master.terminate)

        def has_statistic(server, field, expected_value):
            with contextlib.suppress(OSError):
                rows = csv.DictReader(haproxy.run_commands(socket_path, "show stat").splitlines())
                values = {(row["# pxname"], row["svname"]): row[field] for row in rows}
                return values.get((BACKEND, server)) == expected_value

        def connect_client(listener):
            return cleanup.enter_context(socket.create_connection(listener.getsockname(), TIMEOUT))

        def assert_refused(session):
            connection = pymysql.Connection(user="app", defer_connect=True, read_timeout=TIMEOUT)
            with pytest.raises(pymysql.MySQLError) as error:
                connection.connect(session)
            assert error.value.args == (3032, REFUSAL)

        queued_sessions = [connect_client(listener) for listener in (*listeners, listeners[0])]
        wait_until(lambda: has_statistic("queue", "qcur", "3"), "three queued connections")
        for slot, host in (("ackctl1", primary), ("ackctl2", successor)):
            endpoint = haproxy.Endpoint(*host.database.getsockname(), *host.server_address)
            haproxy._assign_slot(socket_path, BACKEND, slot, endpoint)
        primary.refusal = REFUSAL
        for session in queued_sessions:
            assert_refused(session)
        for listener in listeners:
            assert_refused(connect_client(listener))

        successor.status = 200
        wait_until(lambda: has_statistic("ackctl2", "status", "UP"), "the successor's check")
        connect_client(listeners[0])
        cleanup.enter_context(successor.database.accept()[0])
