"""The driver's side of `signal_filter`. It also works for a server that an earlier agent started."""

import contextlib
import os
import re
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

from ackctl.engines.mysql.server import signal_filter

_SHUTDOWN_SIGNAL_MASK = sum(1 << (number - 1) for number in (signal.SIGTERM, signal.SIGQUIT, signal.SIGUSR2))
_PENDING_MASK_PATTERN = re.compile(rb"(?:Sig|Shd)Pnd:\s*(\w+)")
"""SHUTDOWN signals the thread, and `kill` the process."""


class ShutdownGuard:
    def __init__(self, runtime_directory: Path) -> None:
        self._directory = runtime_directory
        self._thread_path = runtime_directory / signal_filter.THREAD_FILE_NAME
        self._fifo_path = runtime_directory / signal_filter.FIFO_NAME

    def wrap_command(self, command: list[str]) -> list[str]:
        return [sys.executable, "-I", "-S", signal_filter.__file__, str(self._directory), *command]

    def remove_files(self) -> None:
        """Call before each start, and for a server that something else has started."""
        self._thread_path.unlink(missing_ok=True)
        self._fifo_path.unlink(missing_ok=True)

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
