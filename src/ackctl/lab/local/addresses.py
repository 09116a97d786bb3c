"""Loopback addresses that no concurrent fleet uses, so that none takes the port of a process that is down."""

import collections
import random
import socket
from collections.abc import Sequence

from ackctl.lab.errors import LabError

RESERVATION_PORT = 9999
RETAINED_RESERVATION_COUNT = 3
"""The number of fleets that one process can run at once without a shared subnet."""

_subnet_reservations: collections.deque[socket.socket] = collections.deque()


def reserve_host(hosts: Sequence[str]) -> socket.socket:
    """Return a socket that is bound to one of `hosts`. No other call selects that host until it is closed."""
    reservation = socket.socket(type=socket.SOCK_DGRAM)
    # Independent of any seeded generator, since concurrent processes must differ.
    for host in random.SystemRandom().sample(hosts, len(hosts)):
        try:
            reservation.bind((host, RESERVATION_PORT))
        except OSError:
            continue
        return reservation
    reservation.close()
    raise LabError(f"UDP port {RESERVATION_PORT} is in use on every address from {hosts[0]} to {hosts[-1]}")


def reserve_subnet() -> str:
    """Return the first two octets of a subnet. The reservation ends with this process, at the latest."""
    if len(_subnet_reservations) == RETAINED_RESERVATION_COUNT:
        _subnet_reservations.popleft().close()
    _subnet_reservations.append(reserve_host([f"127.{octet}.0.1" for octet in range(1, 255)]))
    host: str = _subnet_reservations[-1].getsockname()[0]
    return host.removesuffix(".0.1")
