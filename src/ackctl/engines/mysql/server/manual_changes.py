"""Finds a change that was undone before a poll, from the time that the server keeps for it."""

import contextlib
import math
import time
from pathlib import Path

import msgspec

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.page_cache import read_polled_file
from ackctl.transport.files import write_private_file

CHECK_INTERVAL = 0.5


class _AcceptedChanges(msgspec.Struct, frozen=True):
    changed_at: float
    count: int


class ChangeTracker:
    """Its file outlives the agent. Changes that precede the file, as before an adoption, are accepted."""

    def __init__(self, path: Path, query: str) -> None:
        """`query` returns the Unix time of the last change, or NULL."""
        self._path = path
        self._query = query
        self._checked_at = -math.inf

    def _load_accepted(self) -> _AcceptedChanges | None:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(read_polled_file(self._path), type=_AcceptedChanges)
        return None

    def get_accepted_count(self) -> int:
        return accepted.count if (accepted := self._load_accepted()) else 0

    async def has_change(self, session: Session) -> bool:
        """After a negative answer, the server is not asked again for `CHECK_INTERVAL`."""
        if time.monotonic() - self._checked_at < CHECK_INTERVAL:
            return False
        if (accepted := self._load_accepted()) is None:
            await self.accept_changes(session)
        elif float(await session.read_value(self._query) or 0) > accepted.changed_at:
            return True
        self._checked_at = time.monotonic()
        return False

    async def accept_changes(self, session: Session) -> None:
        changed_at, previous = float(await session.read_value(self._query) or 0), self._load_accepted()
        accepted = _AcceptedChanges(changed_at, previous.count + 1 if previous else 0)
        # A full disk must not fail a status read.
        with contextlib.suppress(OSError):
            write_private_file(self._path, msgspec.json.encode(accepted))
