"""What the agent last observed of an instance's log. It outlives the agent, but need not outlive the boot.

It changes with every status and is written before the report, so it is never fsynced. In the service's
runtime directory it is in memory, where no disk delays it and no rollback of a snapshot reaches it.
"""

import contextlib
import hashlib
import os
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.continuity import (
    LogContinuity,
    expire_continuity,
    interrupt_continuity,
)

RUNTIME_DIRECTORY_VARIABLE = "RUNTIME_DIRECTORY"
FILE_NAME = "position.json"
BLOCK_SIZE = 512


class LogPosition(Struct, frozen=True):
    continuity: LogContinuity | None = None
    acknowledged_set: GtidSet = EMPTY_GTID_SET
    """What the instance's last primary incarnation was observed to have committed with acks."""


def read_uptime() -> float:
    """Whole seconds, so that an unchanged position is not written with every status."""
    return float(int(time.clock_gettime(time.CLOCK_BOOTTIME)))


class PositionFile:
    def __init__(self, instance_directory: Path, default: LogPosition) -> None:
        self._path = instance_directory / FILE_NAME
        if runtime_directory := os.environ.get(RUNTIME_DIRECTORY_VARIABLE):
            name = hashlib.sha256(bytes(self._path)).hexdigest()[:16]
            self._path = Path(runtime_directory.partition(":")[0], f"{name}-{FILE_NAME}")
        self._size = 0
        self.may_be_restored = False
        """It stays set until the next status, which can be the first of an incarnation."""
        self.current = default
        with contextlib.suppress(OSError, msgspec.DecodeError):
            content = self._path.read_bytes()
            self._size = len(content)
            self.current = msgspec.json.decode(content, type=LogPosition)
        self.interrupt_continuity()

    def interrupt_continuity(self) -> None:
        if continuity := self.current.continuity:
            self.current = replace(self.current, continuity=interrupt_continuity(continuity))

    def expire_continuity(self) -> None:
        if continuity := self.current.continuity:
            self.current = replace(self.current, continuity=expire_continuity(continuity, read_uptime()))

    def save(self, **changes: Any) -> None:
        """If the write fails, the next agent finds no position, and so claims no continuity."""
        if (position := replace(self.current, **changes)) == self.current:
            return
        self.current, content = position, msgspec.json.encode(position)
        # One padded write replaces the content, where a truncation would leave it empty for a moment.
        self._size = max(self._size, len(content) + -len(content) % BLOCK_SIZE)
        try:
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, content.ljust(self._size))
            finally:
                os.close(descriptor)
        except OSError:
            self.delete()

    def delete(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()
