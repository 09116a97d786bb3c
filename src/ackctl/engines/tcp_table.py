"""The kernel's view of an engine's connections, from sock_diag(7).

A read of /proc/net/tcp formats every socket of the host, and can take longer than its evidence is valid.
"""

import os
import socket
import struct
from collections.abc import Iterator

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
DUMP_REQUEST_FLAGS = 0x301
ESTABLISHED_STATE_MASK = 1 << 1
RETRANSMIT_TIMER = 1
RECEIVE_SIZE = 64 * 1024

_HEADER = struct.Struct("=IHH8x")
"""nlmsghdr: length, type and flags."""
_REQUEST = struct.Struct("=BB2xIH46x")
"""inet_diag_req_v2: family, protocol, states and local port."""
_CONNECTION = struct.Struct("!2xBB2xH")
"""inet_diag_msg: timer, retransmission count and remote port."""


def list_responsive_peer_ports(local_port: int) -> set[int]:
    """Return the remote ports of the established connections to `local_port` that do not retransmit."""
    return {
        peer_port
        for family in (socket.AF_INET, socket.AF_INET6)
        for timer, retry_count, peer_port in _iterate_connections(family, local_port)
        if not (timer == RETRANSMIT_TIMER and retry_count)
    }


def _iterate_connections(family: int, local_port: int) -> Iterator[tuple[int, ...]]:
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, ESTABLISHED_STATE_MASK, socket.htons(local_port))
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
                yield _CONNECTION.unpack_from(messages, _HEADER.size)
                messages = messages[length:]
