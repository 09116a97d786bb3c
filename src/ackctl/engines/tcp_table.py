"""The kernel's view of an engine's connections, from sock_diag(7).

A read of /proc/net/tcp formats every socket of the host, and can take longer than its evidence is valid.
"""

import math
import os
import socket
import struct
from collections.abc import Iterator

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
DUMP_REQUEST_FLAGS = 0x301
ESTABLISHED_STATE_MASK = 1 << 1
RETRANSMIT_TIMER = 1
INET_DIAG_INFO = 2
RECEIVE_SIZE = 64 * 1024

_HEADER = struct.Struct("=IHH8x")
"""nlmsghdr: length, type and flags."""
_REQUEST = struct.Struct("=BBBxIH46x")
"""inet_diag_req_v2: family, protocol, extensions, states and local port."""
_CONNECTION = struct.Struct("!2xBB2xH64x")
"""inet_diag_msg: timer, retransmission count and remote port."""
_ATTRIBUTE = struct.Struct("=HH")
"""rtattr: length and type."""
_TCP_INFO = struct.Struct("=56xI")
"""tcp_info: milliseconds since the last acknowledgement."""


def list_responsive_peer_ports(local_port: int, max_ack_age: float = math.inf) -> set[int]:
    """Return the remote ports of the established connections to `local_port` that do not retransmit.

    Each has acknowledged a segment within the last `max_ack_age` seconds.
    """
    return {
        peer_port
        for family in (socket.AF_INET, socket.AF_INET6)
        for timer, retry_count, peer_port, ack_age in _iterate_connections(family, local_port)
        if not (timer == RETRANSMIT_TIMER and retry_count) and ack_age <= max_ack_age
    }


def _parse_ack_age(attributes: memoryview) -> float:
    while attributes:
        length, attribute_type = _ATTRIBUTE.unpack_from(attributes)
        if attribute_type == INET_DIAG_INFO:
            return int(_TCP_INFO.unpack_from(attributes, _ATTRIBUTE.size)[0]) / 1000
        attributes = attributes[length + -length % 4 :]
    return math.inf


def _iterate_connections(family: int, local_port: int) -> Iterator[tuple[int, int, int, float]]:
    extensions = 1 << (INET_DIAG_INFO - 1)
    request = _REQUEST.pack(
        family, socket.IPPROTO_TCP, extensions, ESTABLISHED_STATE_MASK, socket.htons(local_port)
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as channel:
        channel.send(
            _HEADER.pack(_HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, DUMP_REQUEST_FLAGS) + request
        )
        while True:
            messages = memoryview(channel.recv(RECEIVE_SIZE))
            while messages:
                length, message_type, _ = _HEADER.unpack_from(messages)
                if message_type != SOCK_DIAG_BY_FAMILY:
                    # NLMSG_DONE and NLMSG_ERROR both carry a negated errno.
                    if error_number := -struct.unpack_from("=i", messages, _HEADER.size)[0]:
                        raise OSError(error_number, f"sock_diag: {os.strerror(error_number)}")
                    return
                timer, retry_count, peer_port = _CONNECTION.unpack_from(messages, _HEADER.size)
                attributes = messages[_HEADER.size + _CONNECTION.size : length]
                yield timer, retry_count, peer_port, _parse_ack_age(attributes)
                messages = messages[length:]
