"""A session that has entered through the reader port stays through its replica's promotion."""

import contextlib
import select
import signal
import socket
import subprocess
import tempfile

import pytest

from ackctl.cli import haproxy
from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import format_haproxy_configuration
from tests.cli.test_haproxy_failover import TIMEOUT, start_host
from tests.support.programs import find_utility


@pytest.mark.parametrize("reload_count", [0, 1, 2])
def test_reader_sessions_end_only_on_the_deposed_primary(tmp_path, reload_count):
    with contextlib.ExitStack() as cleanup:
        hosts = [start_host(cleanup, f"db-{index}", status) for index, status in enumerate((200, 200, 503))]
        primary, replica, successor = hosts
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        descriptors = [listener.fileno() for listener in listeners]
        socket_path = f"{cleanup.enter_context(tempfile.TemporaryDirectory())}/admin.sock"
        text = format_haproxy_configuration(socket_path, *descriptors).replace("bind 127.0.0.1:", "bind fd@")
        (tmp_path / "haproxy.cfg").write_text(text)
        command = [find_utility("haproxy"), "-f", tmp_path / "haproxy.cfg"]
        master = cleanup.enter_context(subprocess.Popen(command, pass_fds=descriptors))
        cleanup.callback(master.terminate)

        def has_statistics_row(prefix, status):
            with contextlib.suppress(OSError):
                rows = haproxy.run_commands(socket_path, "show stat").splitlines()
                return any(row.startswith(prefix) and status in row for row in rows)

        def open_session(listener, backend, slot, host):
            wait_until(lambda: has_statistics_row(f"{backend},{slot},", "MAINT"), "the start of HAProxy")
            endpoint = haproxy.Endpoint(*host.database.getsockname(), *host.server_address)
            haproxy._assign_slot(socket_path, backend, slot, endpoint)
            wait_until(lambda: has_statistics_row(f"{backend},{slot},", ",UP,"), f"the check of {slot}")
            session = cleanup.enter_context(socket.create_connection(listener.getsockname(), TIMEOUT))
            cleanup.enter_context(host.database.accept()[0])
            return session

        def reload_haproxy(assigned_slot):
            master.send_signal(signal.SIGUSR2)
            wait_until(lambda: has_statistics_row(assigned_slot, "MAINT"), "a new worker")

        deposed_reader = open_session(listeners[1], "payments-replicas", "ackctl3", primary)
        other_reader = open_session(listeners[1], "payments-replicas", "ackctl1", replica)
        if reload_count:
            # The readers' process does not see the promotion.
            reload_haproxy("payments-replicas,ackctl1,")
        open_session(listeners[0], "payments-primary", "ackctl1", primary)
        if reload_count == 2:
            # Neither does the process that sees the failover.
            reload_haproxy("payments-primary,ackctl1,")
        primary.status = 503
        successor.deposed_names, successor.status = primary.instance, 200
        open_session(listeners[0], "payments-primary", "ackctl2", successor)
        assert select.select([deposed_reader, other_reader], [], [], 0)[0] == [deposed_reader]
