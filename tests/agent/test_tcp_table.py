import ctypes
import socket
import struct

import pytest

from ackctl.engines.tcp_table import list_responsive_peer_ports
from ackctl.lab.waiting import wait_until

SO_ATTACH_FILTER = 26
BPF_RETURN = 6


def drop_incoming_packets(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


@pytest.mark.parametrize("interrupt_peer", [drop_incoming_packets, socket.socket.close])
def test_peer_that_is_unreachable_or_has_closed_is_not_responsive(interrupt_peer):
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as peer,
        server.accept()[0] as connection,
    ):
        port = server.getsockname()[1]
        wait_until(lambda: peer.getsockname()[1] in list_responsive_peer_ports(port), "a responsive peer")
        peer_port = peer.getsockname()[1]
        interrupt_peer(peer)
        connection.send(b"heartbeat")
        wait_until(lambda: peer_port not in list_responsive_peer_ports(port), "an unresponsive peer")


def test_idle_connection_exceeds_the_max_ack_age_until_its_next_segment():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as peer,
        server.accept()[0] as connection,
    ):
        port, peer_port = server.getsockname()[1], peer.getsockname()[1]

        def list_ports_after_heartbeat():
            connection.send(b"heartbeat")
            return list_responsive_peer_ports(port, max_ack_age=0.5)

        wait_until(lambda: not list_responsive_peer_ports(port, max_ack_age=0.5), "an old acknowledgement")
        assert list_responsive_peer_ports(port) == {peer_port}
        wait_until(lambda: list_ports_after_heartbeat() == {peer_port}, "a new acknowledgement")
