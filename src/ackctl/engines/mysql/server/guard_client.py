"""The files through which the driver controls a guard, also one that an earlier release has started."""

import contextlib
import os
import re
import signal
from collections.abc import Iterator
from pathlib import Path

from ackctl.engines.mysql.syscall_guard import settings

_SHUTDOWN_SIGNAL_MASK = sum(1 << (number - 1) for number in (signal.SIGTERM, signal.SIGQUIT, signal.SIGUSR2))
_PENDING_MASK_PATTERN = re.compile(rb"(?:Sig|Shd)Pnd:\s*(\w+)")
"""SHUTDOWN signals the thread, and `kill` the process."""


class GuardClient:
    def __init__(self, runtime_directory: Path) -> None:
        self._directory = runtime_directory
        self._thread_path = runtime_directory / settings.THREAD_FILE_NAME
        self._fifo_path = runtime_directory / settings.FIFO_NAME
        self._version_path = runtime_directory / settings.VERSION_FILE_NAME

    def remove_files(self) -> None:
        """Call before each start, and for a server that something else has started."""
        for name in settings.FILE_NAMES:
            (self._directory / name).unlink(missing_ok=True)

    def is_current(self, server_pid: int | None) -> bool:
        """Return whether the process runs under a guard with every hook of this release."""
        with contextlib.suppress(OSError):
            pid, version = map(int, os.readlink(self._version_path).split("/"))
            return pid == server_pid and version >= settings.GUARD_VERSION
        return False

    def read_guarded_pid(self) -> int | None:
        """Return the process, running or not, that has been unable to begin a shutdown."""
        with contextlib.suppress(OSError):
            return int(os.readlink(self._thread_path).partition("/")[0])
        return None

    def has_pending_signal(self) -> bool:
        with contextlib.suppress(OSError):
            status = Path("/proc", os.readlink(self._thread_path), "status").read_bytes()
            masks = _PENDING_MASK_PATTERN.findall(status)
            return any(int(mask, 16) & _SHUTDOWN_SIGNAL_MASK for mask in masks)
        return False

    def is_running(self) -> bool:
        with self._open_fifo() as fifo:
            return fifo is not None

    def permit_shutdown(self) -> bool:
        """Return False if the server still cannot shut down, because its guard has been killed."""
        with self._open_fifo() as fifo:
            if fifo is None:
                return self.read_guarded_pid() is None
            self._thread_path.unlink(missing_ok=True)
            self._version_path.unlink(missing_ok=True)
            os.write(fifo, b"\n")
            return True

    @contextlib.contextmanager
    def _open_fifo(self) -> Iterator[int | None]:
        fifo = None
        with contextlib.suppress(OSError):
            fifo = os.open(self._fifo_path, os.O_WRONLY | os.O_NONBLOCK)
        try:
            yield fifo
        finally:
            if fifo is not None:
                os.close(fifo)
