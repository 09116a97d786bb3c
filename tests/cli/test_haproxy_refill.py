"""`ackctl haproxy` refills empty slots whatever the controller, the name service and the cluster count."""

import contextlib
import socket
import subprocess
import tempfile
import threading
from types import SimpleNamespace

import pytest

from ackctl.cli import haproxy, options
from ackctl.cli.haproxy import Endpoint
from ackctl.lab.waiting import wait_until
from tests.support.programs import find_utility

ENDPOINT = Endpoint("127.0.0.1", 1, "127.0.0.1", 2)


class StopCommandError(Exception):
    pass


@pytest.fixture
def start_haproxy(tmp_path):
    with contextlib.ExitStack() as cleanup:

        def start(cluster_count):
            socket_path = f"{cleanup.enter_context(tempfile.TemporaryDirectory())}/admin.sock"
            lines = ["global", f"stats socket {socket_path} level admin", "maxconn 10"]
            for index in range(cluster_count):
                lines += [
                    f"backend pay{index}-primary",
                    "server-template ackctl 2 127.0.0.1:1 check disabled",
                ]
            (tmp_path / "haproxy.cfg").write_text("\n".join([*lines, ""]))
            command = [find_utility("haproxy"), "-q", "-f", tmp_path / "haproxy.cfg"]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)

            def has_started():
                with contextlib.suppress(OSError):
                    return haproxy.read_backends(socket_path)

            wait_until(has_started, "HAProxy's socket")
            return socket_path

        yield start


def create_client(*hosts, before_call=lambda: None):
    instances = [SimpleNamespace(name=host, address=f"{host}:1", agent_address=f"{host}:2") for host in hosts]

    def read_status(route, request):
        before_call()
        status = SimpleNamespace(writes="accepted", reason_code="converged", instances=instances)
        return SimpleNamespace(clusters=[status])

    return SimpleNamespace(call=read_status)


def has_endpoint(socket_path):
    return all(ENDPOINT in slots.values() for slots in haproxy.read_backends(socket_path).values())


def test_refill_of_400_clusters_reads_the_slots_a_fixed_number_of_times(start_haproxy, monkeypatch):
    socket_path, read_backends, reads = start_haproxy(400), haproxy.read_backends, []
    monkeypatch.setattr(haproxy, "read_backends", lambda path: reads.append(path) or read_backends(path))
    assert haproxy.BackendSynchronizer(create_client("127.0.0.1"), socket_path).synchronize_backends() == []
    assert len(reads) <= 3
    assert has_endpoint(socket_path)


def test_name_that_does_not_resolve_affects_only_its_instance(start_haproxy, monkeypatch):
    socket_path, resolve_name = start_haproxy(1), socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda *address, **_: resolve_name(*address, flags=socket.AI_NUMERICHOST)
    )
    synchronizer = haproxy.BackendSynchronizer(create_client("retired.invalid", "127.0.0.1"), socket_path)
    (error,) = synchronizer.synchronize_backends()
    assert has_endpoint(socket_path)
    assert "retired.invalid" in error


def test_slots_are_refilled_while_the_controller_does_not_answer(start_haproxy, monkeypatch):
    socket_path = start_haproxy(1)
    is_suspended, is_waiting, is_finished = (threading.Event() for _ in range(3))

    def block_while_suspended():
        if is_suspended.is_set():
            is_waiting.set()
            is_finished.wait()
            raise StopCommandError

    def run_command():
        with contextlib.suppress(StopCommandError):
            haproxy.follow_backends.callback(socket_path, once=False, config=None)

    client = create_client("127.0.0.1", before_call=block_while_suspended)
    monkeypatch.setattr(options, "create_client", lambda config: client)
    (thread := threading.Thread(target=run_command)).start()
    try:
        wait_until(lambda: has_endpoint(socket_path), "the first fill")
        is_suspended.set()
        wait_until(is_waiting.is_set, "a request to the suspended controller")
        haproxy.run_commands(socket_path, "set server pay0-primary/ackctl1 state maint")
        wait_until(lambda: has_endpoint(socket_path), "the refill")
    finally:
        is_suspended.set()
        is_finished.set()
        thread.join()


@pytest.mark.parametrize("listening_host", ["127.0.0.1", "127.0.0.2", None])
def test_slot_gets_the_address_of_a_name_on_which_the_server_listens(
    start_haproxy, monkeypatch, listening_host
):
    socket_path, resolve_name = start_haproxy(1), socket.getaddrinfo

    def resolve_dual_stack_name(host, *arguments, **keywords):
        hosts = ("::1", "127.0.0.1", "127.0.0.2") if host == "db.invalid" else (host,)
        return [entry for item in hosts for entry in resolve_name(item, *arguments, **keywords)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_dual_stack_name)
    with socket.socket() as server, socket.socket() as reservation:
        reservation.bind(("127.0.0.2" if listening_host == "127.0.0.1" else "127.0.0.1", 0))
        port = reservation.getsockname()[1]
        if listening_host:
            server.bind((listening_host, port))
            server.listen()
        client = create_client("db.invalid")
        (instance,) = client.call(None, None).clusters[0].instances
        instance.address = instance.agent_address = f"db.invalid:{port}"
        assert haproxy.BackendSynchronizer(client, socket_path).synchronize_backends() == []
    expected_host = listening_host or "127.0.0.1"
    expected_endpoint = Endpoint(expected_host, port, expected_host, port)
    assert expected_endpoint in haproxy.read_backends(socket_path)["pay0-primary"].values()
