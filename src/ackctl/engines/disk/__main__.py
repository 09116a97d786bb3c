"""Usage: python -m ackctl.engines.disk DIRECTORY CAPACITY_FILE, with a listening socket as standard input.

It limits the device that holds DIRECTORY, and keeps the capacity that it learns in CAPACITY_FILE.
"""

import contextlib
import signal
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from ackctl.engines.disk.capacity_file import load_capacity
from ackctl.engines.disk.device import Device
from ackctl.engines.disk.messages import DiskCapacity
from ackctl.engines.disk.server import LimiterServer
from ackctl.transport.files import write_private_file


def run_limiter(directory: Path, capacity_path: Path) -> None:
    # The exit resumes the suspended processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with ThreadPoolExecutor(1) as executor, contextlib.closing(socket.socket(fileno=0)) as listener:

        def store_capacity(capacity: DiskCapacity) -> None:
            executor.submit(write_private_file, capacity_path, msgspec.json.encode(capacity))

        LimiterServer(listener, Device(directory), load_capacity(capacity_path), store_capacity).serve_jobs()


if __name__ == "__main__":
    run_limiter(*map(Path, sys.argv[1:]))
