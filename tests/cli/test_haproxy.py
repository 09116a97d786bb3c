"""The assignment of instances to HAProxy's server slots, and the example configuration."""

import contextlib
import http.server
import select
import socket
import subprocess
import tempfile
import threading
import time
from types import SimpleNamespace

import pytest

from ackctl.cli import haproxy
from ackctl.cli.errors import CommandFailedError
from ackctl.cli.haproxy import Endpoint, plan_slot_changes
from ackctl.lab.waiting import wait_until
from benchmarks.clients.deployment import format_haproxy_configuration
from tests.support.programs import find_utility

FIRST, SECOND, THIRD = (Endpoint("127.0.0.1", port, "127.0.0.1", 7400) for port in (1, 2, 3))


@pytest.mark.parametrize(
    ("endpoints", "expected_changes"),
    [
        ({"a": FIRST, "b": SECOND}, []),
        ({"a": FIRST, "b": None}, []),
        ({"a": FIRST, "c": THIRD}, [("slot2", None), ("slot2", THIRD)]),
    ],
)
def test_only_the_slot_of_a_removed_instance_changes(endpoints, expected_changes):
    assert list(plan_slot_changes({"slot1": FIRST, "slot2": SECOND}, endpoints)) == expected_changes


def test_full_template_is_reported():
    with pytest.raises(CommandFailedError, match="none of 1 slots is free for b"):
        list(plan_slot_changes({"slot1": FIRST}, {"a": FIRST, "b": SECOND}))


@pytest.mark.parametrize(
    ("writes", "reason_code", "listed_ports", "expected_slots"),
    [
        ("accepted", "converged", [1], [FIRST, None, None]),
        ("unknown", "adoption_required", [], [FIRST, SECOND, None]),
        ("accepted", "adoption_required", [1, 3], [FIRST, SECOND, THIRD]),
        ("unknown", "unobserved", [3], [FIRST, SECOND, THIRD]),
    ],
)
def test_record_that_may_be_outdated_frees_no_slot(
    monkeypatch, writes, reason_code, listed_ports, expected_slots
):
    slots = {"ackctl1": FIRST, "ackctl2": SECOND, "ackctl3": None}
    monkeypatch.setattr(haproxy, "read_backends", lambda path: {"pay-primary": dict(slots)})
    monkeypatch.setattr(
        haproxy, "_assign_slot", lambda path, _, name, endpoint: slots.update({name: endpoint})
    )
    instances = [
        SimpleNamespace(name=f"pay-{port}", address=f"127.0.0.1:{port}", agent_address="127.0.0.1:7400")
        for port in listed_ports
    ]
    status = SimpleNamespace(writes=writes, reason_code=reason_code, instances=instances)
    client = SimpleNamespace(call=lambda route, request: SimpleNamespace(clusters=[status]))
    assert haproxy.BackendSynchronizer(client, None).synchronize_backends() == []
    assert list(slots.values()) == expected_slots


class HealthyAgentHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *arguments):
        pass


def test_example_queues_new_connections_until_the_primarys_agent_answers(tmp_path):
    with contextlib.ExitStack() as cleanup:
        database = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        agent = cleanup.enter_context(
            http.server.HTTPServer(("127.0.0.1", 0), HealthyAgentHandler, bind_and_activate=False)
        )
        agent.server_bind()
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        descriptors = [listener.fileno() for listener in listeners]
        socket_path = f"{cleanup.enter_context(tempfile.TemporaryDirectory())}/admin.sock"
        text = format_haproxy_configuration(socket_path, *descriptors).replace("bind 127.0.0.1:", "bind fd@")
        (tmp_path / "haproxy.cfg").write_text(text.replace("inter 200ms", "inter 5ms"))
        command = [find_utility("haproxy"), "-f", tmp_path / "haproxy.cfg"]
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command, pass_fds=descriptors)).kill)

        def has_started():
            with contextlib.suppress(OSError):
                return haproxy.read_backends(socket_path)

        wait_until(has_started, "HAProxy's socket")
        address = listeners[0].getsockname()
        clients = [cleanup.enter_context(socket.create_connection(address, timeout=30)) for _ in range(3)]
        endpoint = Endpoint(*database.getsockname(), *agent.server_address)
        haproxy._assign_slot(socket_path, "payments-primary", "ackctl1", endpoint)
        # No client is disconnected, and none reaches a server that has passed no check.
        assert select.select([*clients, database], [], [], 0.5)[0] == []

        agent.server_activate()
        threading.Thread(target=agent.serve_forever, args=(0.01,)).start()
        cleanup.callback(agent.shutdown)
        database.settimeout(30)
        for _ in clients:
            cleanup.enter_context(database.accept()[0]).sendall(b"greeting")
        assert [client.recv(8) for client in clients] == [b"greeting"] * 3

        # A connection that arrives as the check passes must not stay in the queue.
        for _ in range(200):
            with contextlib.ExitStack() as connections:
                haproxy.run_commands(socket_path, "set server payments-primary/ackctl1 health down")
                for _ in range(25):
                    connections.enter_context(socket.create_connection(address, timeout=30))
                    time.sleep(0.0003)
                for _ in range(25):
                    connections.enter_context(database.accept()[0])
