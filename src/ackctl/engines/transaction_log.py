"""Reads an instance's log for the archive, and replays the archive. The bytes have the engine's format."""

import math
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

CHUNK_SIZE = 1024**2
"""The scan of a chunk holds the GIL for a few milliseconds."""


class MissingLogError(Exception):
    """The log cannot supply the next transaction."""


class ReplayError(Exception):
    """The engine has refused an archived transaction."""


class LogCursor(Struct, frozen=True):
    file_name: str
    offset: int = 0
    """0 before the file's header has been checked."""
    pending_size: int = 0
    """The bytes from `offset` to the end of a transaction of which an earlier chunk had the start."""


class LogChunk(Struct, frozen=True):
    cursor: LogCursor
    data: bytes = b""
    gtid_set: GtidSet = EMPTY_GTID_SET
    """The transactions that begin in `data`."""
    last_commit_time: float = 0.0


class GtidCollector:
    """Builds a set at the cost of one comparison for each transaction that follows the previous one."""

    def __init__(self) -> None:
        self._intervals: list[tuple[str, int, int]] = []
        self._origin, self._first, self._last = "", 0, 0

    def add_gtid(self, origin: str, number: int) -> None:
        if number != self._last + 1 or origin != self._origin:
            self._intervals += [(self._origin, self._first, self._last)] * bool(self._origin)
            self._origin, self._first = origin, number
        self._last = number

    def get_set(self) -> GtidSet:
        return GtidSet.from_intervals(
            self._intervals + [(self._origin, self._first, self._last)] * bool(self._origin)
        )


class ReplayLimit:
    """Ends a replay before `before_set`, or before the first commit after `to_time`."""

    def __init__(self, to_time: float | None, before_set: GtidSet) -> None:
        self._to_time = math.inf if to_time is None else to_time
        self._before_gtid = next(before_set.iterate_gtids(), None)
        self.admitted = GtidCollector()
        self.is_reached = False

    def admit_transaction(self, origin: str, number: int, commit_time: float) -> bool:
        self.is_reached = (
            self.is_reached or commit_time > self._to_time or (origin, number) == self._before_gtid
        )
        if not self.is_reached:
            self.admitted.add_gtid(origin, number)
        return not self.is_reached


class TransactionLog(ABC):
    """Reads need no process, and block on the disk."""

    @abstractmethod
    def list_paths(self) -> list[Path]:
        """Return the oldest first."""

    @abstractmethod
    def open_file(self, path: Path) -> BinaryIO: ...

    @abstractmethod
    def read_header(self, file: BinaryIO) -> GtidSet:
        """Return the transactions that were logged before `file`, and leave it at its first one."""

    @abstractmethod
    def scan_file(self, file: BinaryIO, cursor: LogCursor, needed_set: GtidSet) -> LogChunk | None:
        """Copy the next transactions of `needed_set`, and pass none after its last. None at the end."""

    @abstractmethod
    async def replay_parts(self, parts: AsyncIterator[bytes], limit: ReplayLimit) -> None:
        """Apply concatenated chunks on a fenced, connected instance, which skips what it already has."""

    def _read_previous_set(self, path: Path) -> GtidSet:
        with self.open_file(path) as file:
            return self.read_header(file)

    def read_recent_set(self) -> GtidSet:
        """Return a position that a whole file follows, so that a lagging replica has passed it too."""
        return self._read_previous_set(self.list_paths()[-2:][0])

    def read_chunk(self, needed_set: GtidSet, cursor: LogCursor | None) -> LogChunk:
        """The caller must know that `needed_set` was logged. The result can be empty but for its cursor."""
        paths = self.list_paths()
        if cursor is None:
            index = len(paths) - 1
            while index > 0 and self._read_previous_set(paths[index]) & needed_set:
                index -= 1
            # A header can omit an XA COMMIT of the file before it.
            paths = paths[max(0, index - 1) :]
            cursor = LogCursor(paths[0].name if paths else "")
        paths = paths[
            next((i for i, path in enumerate(paths) if path.name == cursor.file_name), len(paths)) :
        ]
        if not paths:
            raise MissingLogError(f"the log file {cursor.file_name} is purged")
        with self.open_file(paths[0]) as file:
            if not cursor.offset:
                if missing_set := self.read_header(file) & needed_set:
                    raise MissingLogError(f"the log lacks {missing_set}")
                cursor = LogCursor(cursor.file_name, file.tell())
            try:
                if chunk := self.scan_file(file, cursor, needed_set):
                    return chunk
            except MissingLogError:
                # The next file's header tells whether the damage hides a needed transaction.
                if len(paths) == 1:
                    raise
        if cursor.pending_size or len(paths) == 1:
            raise MissingLogError(f"the log lacks {needed_set or 'the end of a transaction'}")
        return LogChunk(LogCursor(paths[1].name))
