"""The tables whose rows an instance suspects to differ between copies. They outlive a power loss."""

import contextlib
import threading
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from ackctl.protocol.findings import SuspectTable, append_suspect
from ackctl.transport.files import write_private_file

FILE_NAME = "suspect-tables.json"


class SuspectFile:
    def __init__(self, runtime_directory: Path) -> None:
        self._path = runtime_directory / FILE_NAME
        self._lock = threading.Lock()
        self.suspects: tuple[SuspectTable, ...] = ()
        self.awaits_comparison: Callable[[SuspectTable], bool] = lambda _: False
        """The agent, which has the configuration, sets this."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.suspects = msgspec.json.decode(self._path.read_bytes(), type=tuple[SuspectTable, ...])

    def list_pending_tables(self) -> frozenset[str]:
        """Return the tables that a comparison has yet to find by their names."""
        return frozenset(item.table for item in self.suspects if item.table and self.awaits_comparison(item))

    def add_suspect(self, table: str | None, reason: str, **flags: bool) -> None:
        """The arguments are those of `append_suspect`. The suspect is reported even after an OSError."""
        with self._lock:
            self.suspects = append_suspect(self.suspects, table, reason, time.time(), **flags)
            write_private_file(self._path, msgspec.json.encode(self.suspects), is_durable=True)
