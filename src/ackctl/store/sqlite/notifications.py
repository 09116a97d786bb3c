"""Commit notifications between processes: one FIFO per open store, in a directory beside the file."""

import contextlib
import errno
import os
import secrets
from pathlib import Path

_SUFFIX = ".fifo"


def create_notification_directory(database_path: Path) -> Path:
    directory = database_path.with_name(f"{database_path.name}-watchers")
    database_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.mkdir(mode=0o700, exist_ok=True)
    return directory


class Subscription:
    def __init__(self, directory: Path) -> None:
        temporary_path = directory / secrets.token_hex(8)
        os.mkfifo(temporary_path, 0o600)
        # O_RDWR keeps the FIFO from reporting end of file after each notifier closes it.
        self.descriptor = os.open(temporary_path, os.O_RDWR | os.O_NONBLOCK)
        # Notifiers delete a FIFO that has no reader, so it gets its suffix only now.
        self._path = temporary_path.rename(temporary_path.with_suffix(_SUFFIX))

    def drain_notifications(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.read(self.descriptor, 65536)

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
        os.close(self.descriptor)


def notify_subscribers(directory: Path) -> None:
    """Never block or fail: subscribers also poll."""
    for path in directory.glob(f"*{_SUFFIX}"):
        try:
            with open(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as fifo:
                fifo.write(b"\0")
        except OSError as error:
            if error.errno == errno.ENXIO:
                path.unlink(missing_ok=True)
