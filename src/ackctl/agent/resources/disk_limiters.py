"""Starts the limiter of each block device on demand. A limiter outlives the agent while it has a job."""

import asyncio
import contextlib
import math
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import structlog

from ackctl.engines.disk.capacity_file import load_capacity
from ackctl.engines.disk.client import LimiterConnection, connect_to_limiter, shorten_socket_path
from ackctl.engines.disk.device import get_counters_path
from ackctl.engines.disk.messages import CapacityDeclaration, DiskCapacity, DiskReport

LIMITER_COMMAND = (sys.executable, "-m", "ackctl.engines.disk")
POLL_INTERVAL = 0.5
USAGE_TIMEOUT = 5.0
"""A limiter is restarted until this long after the last request for its path."""


class DeviceLimiter:
    def __init__(self, state_directory: Path, directory: Path) -> None:
        """The device's number can change at a boot, so its file system names the stored capacity."""
        self.socket_path = str(state_directory / f"{directory.stat().st_dev:x}.sock")
        self._capacity_path = state_directory / f"{os.statvfs(directory).f_fsid:x}.json"
        self.report = DiskReport(capacity=load_capacity(self._capacity_path))
        self.declared_capacity = DiskCapacity()
        self.directory = directory
        """Where the process creates its probe files."""
        self._used_at = -math.inf
        self._task: asyncio.Task[None] | None = None

    def ensure_running(self) -> None:
        self._used_at = time.monotonic()
        if self._task is None or self._task.done():
            self._ensure_process()
            self._task = asyncio.create_task(self._poll_reports())

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    async def _poll_reports(self) -> None:
        with contextlib.closing(LimiterConnection(self.socket_path)) as connection:
            while time.monotonic() - self._used_at < USAGE_TIMEOUT:
                declaration = CapacityDeclaration(self.declared_capacity)
                if report := await connection.exchange_message(declaration, DiskReport):
                    self.report = report
                else:
                    self._ensure_process()
                await asyncio.sleep(POLL_INTERVAL)
        self.report = DiskReport(capacity=self.report.capacity)

    def _ensure_process(self) -> None:
        try:
            try:
                connect_to_limiter(self.socket_path).close()
            except (FileNotFoundError, ConnectionRefusedError):
                self._start_process()
        except OSError as error:
            structlog.get_logger().warning("disk_limiter_unavailable", error=str(error))

    def _start_process(self) -> None:
        """The process inherits the listening socket, so jobs can connect at once."""
        path = Path(self.socket_path)
        path.parent.mkdir(mode=0o700, exist_ok=True)
        path.unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            with shorten_socket_path(self.socket_path) as name:
                listener.bind(name)
            listener.listen()
            with path.with_suffix(".log").open("wb") as log_file:
                child = subprocess.Popen(
                    [*LIMITER_COMMAND, self.directory.absolute(), self._capacity_path],
                    cwd="/",
                    stdin=listener.fileno(),
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                )
        threading.Thread(target=child.wait, name=f"wait-{child.pid}", daemon=True).start()


class DiskLimiters:
    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory.absolute() / "disks"
        self._limiters: dict[int, DeviceLimiter] = {}
        self._own_limiter = self._find_limiter(state_directory)

    def ensure_limiter(self, directory: Path, declared_capacity: DiskCapacity) -> DeviceLimiter | None:
        """Return None for a file system that has no counters. Call at least once a second."""
        if limiter := self._find_limiter(directory):
            limiter.declared_capacity = declared_capacity
            limiter.ensure_running()
        return limiter

    def get_learned_capacity(self) -> DiskCapacity:
        """Of the device that holds the state directory, and so the data of each new instance."""
        return self._own_limiter.report.capacity if self._own_limiter else DiskCapacity()

    def close(self) -> None:
        for limiter in self._limiters.values():
            limiter.close()

    def _find_limiter(self, directory: Path) -> DeviceLimiter | None:
        with contextlib.suppress(OSError):
            number = directory.stat().st_dev
            if number not in self._limiters and get_counters_path(number).exists():
                self._limiters[number] = DeviceLimiter(self._directory, directory)
            if (limiter := self._limiters.get(number)) and not limiter.directory.exists():
                limiter.directory = directory
            return limiter
        return None
