"""The example HAProxy setup ends the sessions on a deposed primary, also queued ones and after a reload."""

import contextlib
import csv
import http.server
import re
import select
import signal
import socket
import subprocess
import tempfile
import threading

import psutil
import pytest

from ackctl.cli import haproxy
from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import format_haproxy_configuration
from tests.support.programs import find_utility

BACKEND = "payments-primary"
TIMEOUT = 30


class AgentHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(self.server.status)
        self.send_header("X-Ackctl-Instance", self.server.instance)
        self.send_header("X-Ackctl-Deposed", self.server.deposed_names)
        if self.server.refusal:
            self.send_header("X-Ackctl-Refusal", self.server.refusal)
        self.end_headers()

    def log_message(self, *arguments):
        pass


def start_host(cleanup, instance, status):
    host = cleanup.enter_context(http.server.HTTPServer(("127.0.0.1", 0), AgentHandler))
    host.instance, host.status, host.deposed_names, host.refusal = instance, status, "", ""
    host.database = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    host.database.settimeout(TIMEOUT)
    threading.Thread(target=host.serve_forever, args=(0.01,)).start()
    cleanup.callback(host.shutdown)
    return host


@pytest.mark.parametrize("reload_count", [0, 1, 2])
def test_sessions_on_a_deposed_primary_end_before_its_successor_serves(tmp_path, reload_count):
    with contextlib.ExitStack() as cleanup:
        primary, successor = start_host(cleanup, "db-1", 200), start_host(cleanup, "db-2", 503)
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        descriptors = [listener.fileno() for listener in listeners]
        socket_path = f"{cleanup.enter_context(tempfile.TemporaryDirectory())}/admin.sock"
        text = format_haproxy_configuration(socket_path, *descriptors).replace("bind 127.0.0.1:", "bind fd@")
        (tmp_path / "haproxy.cfg").write_text(text)
        command = [find_utility("haproxy"), "-f", tmp_path / "haproxy.cfg"]
        master = cleanup.enter_context(subprocess.Popen(command, pass_fds=descriptors))
        cleanup.callback(master.terminate)
        worker_ids, sessions = [], []

        def find_new_worker():
            with contextlib.suppress(OSError):
                match = re.search(
                    r"^Pid: (\d+)", haproxy.run_commands(socket_path, "show info"), re.MULTILINE
                )
                return match and int(match[1]) not in worker_ids and int(match[1])

        def read_statistics(server):
            rows = csv.DictReader(haproxy.run_commands(socket_path, "show stat").splitlines())
            return next(row for row in rows if (row["# pxname"], row["svname"]) == (BACKEND, server))

        def connect_client():
            return cleanup.enter_context(socket.create_connection(listeners[0].getsockname(), TIMEOUT))

        def accept_connections(host, count):
            for _ in range(count):
                cleanup.enter_context(host.database.accept()[0])

        for _ in range(1 + reload_count):
            if worker_ids:
                master.send_signal(signal.SIGUSR2)
            worker_ids.append(wait_until(find_new_worker, "a new worker"))
            # These wait in the queue, because no server has passed a check yet.
            sessions += [connect_client() for _ in range(3)]
            wait_until(lambda: read_statistics("queue")["qcur"] == "3", "three queued connections")
            for slot, host in (("ackctl1", primary), ("ackctl2", successor)):
                endpoint = haproxy.Endpoint(*host.database.getsockname(), *host.server_address)
                haproxy._assign_slot(socket_path, BACKEND, slot, endpoint)
            accept_connections(primary, 3)
            sessions.append(connect_client())
            accept_connections(primary, 1)
            # A reload ends no session.
            assert select.select(sessions, [], [], 1.2)[0] == []

        primary.status = 503
        successor.deposed_names, successor.status = "db-1", 200
        wait_until(
            lambda: read_statistics("ackctl2")["status"] == "UP", "the successor's check", interval=0.001
        )
        assert select.select(sessions, [], [], 0)[0] == sessions
        connect_client()
        accept_connections(successor, 1)
        for session in sessions:
            session.close()
        wait_until(lambda: not any(map(psutil.pid_exists, worker_ids[:-1])), "the exit of old workers")
