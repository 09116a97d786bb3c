"""The transactions that were applied in batches. As on MySQL, no replica can receive them from this copy."""

from pathlib import Path

import msgspec

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.sim import files
from ackctl.sim.gtid_tracker import GtidTracker

FILE_NAME = "unlogged.json"


class UnloggedTransactions:
    def __init__(self, directory: Path, applied: GtidTracker) -> None:
        self._path = directory / FILE_NAME
        self._applied = applied
        self._earlier_set = EMPTY_GTID_SET
        self._start_set: GtidSet | None = None
        """What was applied when the current run of batches began."""
        if self._path.exists():
            self._earlier_set, self._start_set = msgspec.json.decode(
                self._path.read_bytes(), type=tuple[GtidSet, GtidSet | None]
            )
            self.set_batching(is_batching=False)

    @property
    def is_batching(self) -> bool:
        return self._start_set is not None

    def get_set(self) -> GtidSet:
        if self._start_set is None:
            return self._earlier_set
        return self._earlier_set | (self._applied.get_set() - self._start_set)

    def set_batching(self, *, is_batching: bool) -> None:
        if is_batching != self.is_batching:
            state = self.get_set(), self._applied.get_set() if is_batching else None
            files.write_atomically(self._path, msgspec.json.encode(state))
            self._earlier_set, self._start_set = state
