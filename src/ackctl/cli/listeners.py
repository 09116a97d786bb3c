"""The IP address on which a server listens, among those of its host name."""

import contextlib
import socket
import time

from ackctl.transport.addresses import parse_address

CONNECT_TIMEOUT = 1.0
RECHECK_INTERVAL = 60.0
"""mysqld counts each probe in `Aborted_connects`."""


class ListenerResolver:
    """A server binds one address of its name, and an HAProxy slot holds only one."""

    def __init__(self) -> None:
        self._listeners: dict[str, tuple[str, float]] = {}
        """By host:port, the IP address that last accepted a connection, and the time of the next probe."""

    def resolve_address(self, address: str) -> tuple[str, int]:
        """If no IP address of `address` accepts a connection, return the last one that did.

        The default is the first IPv4 address, which mysqld binds.
        """
        host, port = parse_address(address)
        listener, recheck_at = self._listeners.get(address, ("", 0.0))
        entries = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        entries.sort(key=lambda entry: (entry[4][0] != listener, entry[0] != socket.AF_INET))
        candidates = list(dict.fromkeys(str(entry[4][0]) for entry in entries))
        is_verified = candidates[0] == listener and time.monotonic() < recheck_at
        for candidate in () if is_verified or len(candidates) == 1 else candidates:
            with contextlib.suppress(OSError), socket.create_connection((candidate, port), CONNECT_TIMEOUT):
                self._listeners[address] = candidate, time.monotonic() + RECHECK_INTERVAL
                return candidate, port
        return candidates[0], port
