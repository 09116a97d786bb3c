"""Disconnects the client of a waiting commit that a reconnecting acker would skip.

A rotation of the log waits only for commits with an XID event, which XA COMMIT lacks. Previous_gtids of the
new file then omits that commit, so a receiver starts in the new file, and its first ack releases the commit.
"""

import asyncio
import re
import time
from collections.abc import Set
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients import xa
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.log.log_tail import find_first_number

STABLE_ACKER_TIMEOUT = 0.25
"""Seconds for which such a commit may wait for ackers that have been connected since before the rotation."""


def parse_owners(gtid_owned: str, server_uuid: str) -> dict[int, int]:
    """Map transaction numbers to session IDs. The server prints no separator between two UUIDs."""
    match = re.search(f"{server_uuid}(:[0-9]+#[0-9]+)+", gtid_owned)
    entries = re.findall(":([0-9]+)#([0-9]+)", match[0] if match else "")
    return {int(number): int(session_id) for number, session_id in entries}


class SkippedCommitGuard:
    """Valid for one run of the server."""

    def __init__(self, keyring_path: Path) -> None:
        self._keyring_path = keyring_path
        self._checked_path: Path | None = None
        """No client awaits a commit in an earlier file than this."""
        self._dump_thread_ids: Set[int] | None = None
        self._found_at: float | None = None

    async def end_skippable_commits(
        self, session: Session, log_path: Path, server_uuid: str, dump_thread_ids: Set[int] | None
    ) -> None:
        """`log_path` is the current file. `dump_thread_ids` is None while a replica is disconnected."""
        if log_path != self._checked_path:
            session_ids = await self._list_earlier_commits(session, log_path, server_uuid)
            self._found_at = self._found_at or time.monotonic()
            is_stable = dump_thread_ids is not None and dump_thread_ids == self._dump_thread_ids
            if session_ids and is_stable and time.monotonic() - self._found_at < STABLE_ACKER_TIMEOUT:
                return
            await session.kill_threads(session_ids)
        self._checked_path, self._dump_thread_ids, self._found_at = log_path, dump_thread_ids, None

    async def _list_earlier_commits(self, session: Session, log_path: Path, server_uuid: str) -> set[int]:
        async def read_owners() -> dict[int, int]:
            return parse_owners(await session.read_value("SELECT @@global.gtid_owned"), server_uuid)

        if not (owners := await read_owners()):
            return set()
        is_waiting = await session.list_threads("state LIKE %s", "Waiting for semi-sync ACK%")
        try:
            first_number = await asyncio.to_thread(
                find_first_number, log_path, self._keyring_path, server_uuid
            )
        except (EngineError, OSError):
            # The key of the file can be on a key server. Any XA statement may then precede the file.
            xa_session_ids = await xa.list_running_statements(session)
            numbers = {number for number, session_id in owners.items() if session_id in xa_session_ids}
        else:
            # A commit gets its number just before it is written, and waits only afterward.
            numbers = {number for number in owners if (number < first_number if first_number else is_waiting)}
        return {owners[number] for number in numbers and numbers & (await read_owners()).keys()}
