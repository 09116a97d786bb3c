"""Run one instance until it is killed or shut down."""

import asyncio
import logging
import signal
import socket
import time
from pathlib import Path

from ackctl.sim import files
from ackctl.sim.admin import Admin
from ackctl.sim.client import ClientConnection
from ackctl.sim.database import Database
from ackctl.sim.link import Link
from ackctl.sim.options import (
    GUARD_FILE,
    LINK_FILE,
    SHUTDOWN_FILE,
    STARTING_FILE,
    STOP_REQUEST_FILE,
    read_options,
)

LISTEN_BACKLOG = 1024
START_STEP_DURATION = 0.05
SHUTDOWN_FLUSH_DELAY = 0.05

logger = logging.getLogger(__name__)


async def serve_instance(runtime_directory: Path) -> None:
    options = read_options(runtime_directory)
    database = Database(options, Link(options.link_bandwidth, runtime_directory / LINK_FILE))
    has_data = bool(database.storage.table.applied.get_set())
    _simulate_start(runtime_directory, options.start_time + options.recovery_time * has_data)
    admin = Admin(database)
    loop = asyncio.get_running_loop()
    shutdown_requested = asyncio.Event()

    def handle_signal() -> None:
        if (runtime_directory / GUARD_FILE).exists():
            (runtime_directory / STOP_REQUEST_FILE).touch()
        else:
            shutdown_requested.set()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, handle_signal)
    server = await loop.create_server(
        lambda: ClientConnection(database, admin),
        sock=_bind_socket(options.bind_host, options.port),
        backlog=LISTEN_BACKLOG,
    )
    (runtime_directory / STARTING_FILE).unlink(missing_ok=True)
    logger.info("%s is listening on port %d as %s", options.instance, options.port, database.incarnation)
    await shutdown_requested.wait()

    # As in MySQL, a graceful shutdown reports success for commits that still wait for acks.
    files.write_atomically(runtime_directory / SHUTDOWN_FILE, b"")
    logger.warning("shutting down")
    server.close()
    database.is_gate_open = False
    database.receiver.set_source(None, acking=False)
    database.is_read_only = True
    database.committer.set_ack_count(None)
    database.storage.log.sync_records()
    await asyncio.sleep(SHUTDOWN_FLUSH_DELAY)


def _simulate_start(runtime_directory: Path, duration: float) -> None:
    """As MySQL does, refuse connections and do I/O. A suspended process makes no progress."""
    while duration > 0:
        (runtime_directory / STARTING_FILE).write_text(f"{duration:.2f}\n")
        time.sleep(min(duration, START_STEP_DURATION))
        duration -= START_STEP_DURATION


def _bind_socket(host: str, port: int) -> socket.socket:
    """The event loop would resolve `host` in a thread pool that then stays for the life of the process."""
    return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
