"""The kernel's view of an engine's connections."""

import contextlib
from pathlib import Path

TABLE_PATHS = (Path("/proc/net/tcp"), Path("/proc/net/tcp6"))
ESTABLISHED_STATE = "01"


def list_responsive_peer_ports(local_port: int) -> set[int]:
    """Return the remote ports of the established connections to `local_port` that do not retransmit."""
    ports, suffix = set(), f":{local_port:04X}"
    for path in TABLE_PATHS:
        with contextlib.suppress(FileNotFoundError):
            for line in path.read_text().splitlines()[1:]:
                _, local_address, peer_address, state, _, _, retry_count, _ = line.split(maxsplit=7)
                if local_address.endswith(suffix) and state == ESTABLISHED_STATE and not int(retry_count, 16):
                    ports.add(int(peer_address[-4:], 16))
    return ports
