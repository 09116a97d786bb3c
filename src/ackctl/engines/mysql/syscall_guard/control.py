"""The guard's main thread, which answers the agent until the server exits."""

import contextlib
import json
import os
import select
import socket
import time
from typing import NamedTuple

from ackctl.engines.mysql.syscall_guard.dispatcher import Dispatcher
from ackctl.engines.mysql.syscall_guard.server import GuardedServer
from ackctl.engines.mysql.syscall_guard.settings import FIFO_NAME, FINAL_REPORT_NAME, SOCKET_NAME

_PROBE_TIMEOUT = 0.5


class ControlFiles(NamedTuple):
    """The guard creates no file after the server's exit, when the directory may be under deletion."""

    runtime_directory: int
    fifo: int
    final_report: int
    probe_listener: socket.socket


def create_control_files(runtime_directory: str) -> ControlFiles:
    directory = os.open(runtime_directory, os.O_RDONLY)
    os.mkfifo(FIFO_NAME, 0o600, dir_fd=directory)
    probe_listener = socket.socket(socket.AF_UNIX)
    probe_listener.bind(f"/proc/self/fd/{directory}/{SOCKET_NAME}")
    os.chmod(SOCKET_NAME, 0o600, dir_fd=directory)
    probe_listener.listen()
    return ControlFiles(
        directory,
        os.open(FIFO_NAME, os.O_RDWR, dir_fd=directory),
        os.open(FINAL_REPORT_NAME, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600, dir_fd=directory),
        probe_listener,
    )


def _encode_report(server: GuardedServer, last_event_number: int, **fields: object) -> bytes:
    report = {
        "server_pid": server.pid,
        "events": server.list_events(last_event_number),
        "is_rotation_delayed": server.is_rotation_delayed,
        "has_unreadable_sessions": server.has_unreadable_sessions,
    }
    return json.dumps(report | fields).encode()


def _answer_probe(server: GuardedServer, probe_listener: socket.socket) -> None:
    with contextlib.suppress(OSError, ValueError), probe_listener.accept()[0] as connection:
        connection.settimeout(_PROBE_TIMEOUT)
        with connection.makefile("rb") as reader:
            probe = json.loads(reader.readline())
        server.settings = server.settings._replace(passwords=probe["passwords"])
        server.agent_deadline = time.monotonic() + probe["status_lifetime"]
        connection.sendall(_encode_report(server, probe["last_event_number"]))


def serve_agent(
    server: GuardedServer, server_pidfd: int, files: ControlFiles, dispatcher: Dispatcher
) -> None:
    """Return when the server has exited and the final report is written."""
    poller = select.poll()
    for descriptor in (server_pidfd, files.fifo, files.probe_listener.fileno()):
        poller.register(descriptor, select.POLLIN)
    while server_pidfd not in (readable := dict(poller.poll())):
        if files.fifo in readable:
            poller.unregister(files.fifo)
            dispatcher.shutdown_hook.permit_shutdown()
            server.close_idle_sessions()
        else:
            _answer_probe(server, files.probe_listener)
            server.ensure_idle_session()
    os.write(
        files.final_report, _encode_report(server, 0, relay_log_end=dispatcher.relay_log_hook.read_end())
    )
