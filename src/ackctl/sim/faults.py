"""Inject faults into an instance from another process. The functions block."""

import json
import socket
from pathlib import Path
from typing import Any

from ackctl.sim import files
from ackctl.sim.log import list_segments
from ackctl.sim.options import read_options
from ackctl.sim.records import RECORD_HEADER, read_records
from ackctl.sim.resp import encode_array

ADMIN_TIMEOUT = 10.0


class AdminError(OSError):
    """The instance refused an admin call or closed the session."""


def call_admin(runtime_directory: Path, method: str, **arguments: object) -> Any:
    """Call an admin method on a session of its own, as an operator who bypasses the agent would."""
    options = read_options(runtime_directory)
    host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(options.bind_host, options.bind_host)
    with (
        socket.create_connection((host, options.port), ADMIN_TIMEOUT) as connection,
        connection.makefile("rb") as replies,
    ):
        connection.sendall(encode_array([b"ADMIN", options.admin_password.encode()]))
        if (greeting := replies.readline()) != b"+OK\r\n":
            raise AdminError(f"{options.instance}: admin login failed: {greeting!r}")
        connection.sendall(json.dumps({"id": 1, "method": method, "arguments": arguments}).encode() + b"\n")
        reply = json.loads(replies.readline() or '{"error": "the session ended"}')
    if "error" in reply:
        raise AdminError(f"{options.instance}: {method} failed: {reply['error']}")
    return reply["result"]


def set_faults(runtime_directory: Path, **faults: bool) -> None:
    """Set the named fields of `ackctl.sim.switches.Faults`. A restart clears them."""
    call_admin(runtime_directory, "set_faults", faults=faults)


def drop_unsynced_data(data_directory: Path) -> int:
    """Truncate the log of a killed instance to its last fsync, and return the number of bytes dropped."""
    segments = list_segments(data_directory)
    if not segments:
        return 0
    segment = segments[-1]
    content = (data_directory / files.SYNC_POSITION_FILE).read_bytes()
    synced_position: int = files.SYNC_POSITION.unpack(content)[0] if content else 0
    synced_size = max(segment.header_size, synced_position - segment.start_position)
    with segment.path.open("r+b") as file:
        file.seek(synced_size)
        dropped_size = sum(RECORD_HEADER.size + len(payload) for payload, _ in read_records(file))
        file.truncate(synced_size)
    return dropped_size
