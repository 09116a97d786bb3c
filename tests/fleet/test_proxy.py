"""The proxy between two plain sockets."""

import contextlib
import os
import select
import socket
import threading
import time
from dataclasses import dataclass

import pytest

from ackctl.config.fleet_file import Fleet
from ackctl.lab.local.layout import FleetOptions, create_layout
from ackctl.lab.network.client import ProxyClient
from ackctl.lab.network.messages import AddRule, HoldConnections, RemoveRule, ResetConnections, Route

OUTBOUND = frozenset({("client", "server")})
INBOUND = frozenset({("server", "client")})
TIMEOUT = 30.0


@dataclass
class Network:
    proxy: ProxyClient
    listener: socket.socket
    proxy_address: tuple[str, int]
    cleanup: contextlib.ExitStack

    def dial(self) -> socket.socket:
        return self.cleanup.enter_context(socket.create_connection(self.proxy_address, TIMEOUT))

    def accept(self) -> socket.socket:
        server = self.cleanup.enter_context(self.listener.accept()[0])
        server.settimeout(TIMEOUT)
        return server

    def connect(self) -> tuple[socket.socket, socket.socket]:
        client, server = self.dial(), self.accept()
        assert_delivered(client, server)
        return client, server


@pytest.fixture
def network(tmp_path):
    layout = create_layout(Fleet(), FleetOptions(host_count=2, injects_faults=True))
    source, target = layout.get_nodes("agent")
    proxy_host = layout.get_proxy_host(source, target)
    with contextlib.ExitStack() as cleanup:
        listener = cleanup.enter_context(socket.create_server((target.host, target.port)))
        listener.settimeout(TIMEOUT)
        proxy = ProxyClient(
            (Route("client", "server", proxy_host, target.host, (target.port,)),), tmp_path / "log"
        )
        cleanup.callback(proxy.stop)
        yield Network(proxy, listener, (proxy_host, target.port), cleanup)
    assert (tmp_path / "log").read_text() == ""


def assert_delivered(sender: socket.socket, receiver: socket.socket) -> None:
    sender.sendall(b"ping")
    assert receiver.recv(4) == b"ping"


def is_silent(connection: socket.socket) -> bool:
    return not select.select([connection], [], [], 0.3)[0]


def is_closed(connection: socket.socket) -> bool:
    try:
        return connection.recv(100) == b""
    except ConnectionResetError:
        return True


def test_one_way_partition_holds_bytes_and_close_until_removed(network):
    client, server = network.connect()
    network.proxy.send_command(AddRule(rule_id=1, pairs=OUTBOUND, is_blocked=True))
    assert_delivered(server, client)
    client.sendall(b"late")
    client.close()
    assert is_silent(server)
    network.proxy.send_command(RemoveRule(1))
    assert server.recv(4) == b"late"
    assert is_closed(server)


def test_connection_opens_only_after_every_overlapping_partition_ends(network):
    network.proxy.send_command(AddRule(rule_id=1, pairs=OUTBOUND, is_blocked=True))
    network.proxy.send_command(AddRule(rule_id=2, pairs=INBOUND, is_blocked=True))
    client = network.dial()
    network.proxy.send_command(RemoveRule(1))
    assert is_silent(network.listener)
    network.proxy.send_command(RemoveRule(2))
    assert_delivered(client, network.accept())


def test_reset_drops_held_bytes(network):
    client, server = network.connect()
    network.proxy.send_command(AddRule(rule_id=1, pairs=OUTBOUND, is_blocked=True))
    client.sendall(b"lost")
    network.proxy.send_command(ResetConnections(OUTBOUND))
    network.proxy.send_command(RemoveRule(1))
    assert is_closed(server)
    assert is_closed(client)


def test_held_bytes_arrive_after_those_of_a_newer_connection(network):
    client, server = network.connect()
    network.proxy.send_command(HoldConnections(1, OUTBOUND))
    client.sendall(b"old")
    network.connect()
    assert is_silent(server)
    network.proxy.send_command(RemoveRule(1))
    assert server.recv(3) == b"old"


def test_half_open_connection_closes_at_one_end(network):
    client, server = network.connect()
    network.proxy.send_command(HoldConnections(1, OUTBOUND, is_half_open=True))
    assert is_closed(server)
    client.sendall(b"unanswered")
    assert is_silent(client)
    network.proxy.send_command(RemoveRule(1))
    assert is_closed(client)


@pytest.mark.parametrize(
    ("impairment", "size", "min_duration"),
    [({}, 20_000_000, 0.0), ({"delay": 0.3}, 10, 0.29), ({"bandwidth": 2_000_000}, 1_000_000, 0.49)],
)
def test_bytes_arrive_intact_and_no_earlier_than_the_rule_allows(network, impairment, size, min_duration):
    client, server = network.connect()
    network.proxy.send_command(AddRule(rule_id=1, pairs=OUTBOUND, **impairment))
    payload = os.urandom(size)
    started_at = time.monotonic()
    sender = threading.Thread(target=client.sendall, args=(payload,))
    sender.start()
    with server.makefile("rb") as stream:
        assert stream.read(size) == payload
    sender.join()
    assert time.monotonic() - started_at >= min_duration


def test_client_is_disconnected_when_the_target_is_down(network):
    network.listener.close()
    assert is_closed(network.dial())
