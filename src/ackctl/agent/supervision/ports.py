"""Port assignment for instances."""

import socket
from collections.abc import Collection
from itertools import chain

from ackctl.agent.settings import AgentSettings


def find_free_port(settings: AgentSettings, assigned_ports: Collection[int], previous_port: int) -> int:
    """Search cyclically from `previous_port`, so that a stale client rarely reaches another instance."""
    first_port, last_port = settings.port_range
    start_port = previous_port + 1 if first_port <= previous_port < last_port else first_port
    for port in chain(range(start_port, last_port + 1), range(first_port, start_port)):
        if port not in assigned_ports and _can_bind(settings.bind_host, port):
            return port
    raise OSError(
        f"no port in port_range=[{first_port}, {last_port}] is free on bind_host={settings.bind_host}"
    )


def _can_bind(host: str, port: int) -> bool:
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((host, port))
        except OSError:
            return False
    return True
