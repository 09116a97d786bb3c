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
_UUID_PATTERN = re.compile(r"([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})")


def _parse_all_owners(gtid_owned: str) -> dict[tuple[str, int], int]:
    """Map each origin, with its tag, and number to a session ID. No separator precedes a UUID."""
    owners, parts = {}, _UUID_PATTERN.split(gtid_owned)
    for server_uuid, entries in zip(parts[1::2], parts[2::2], strict=True):
        origin = server_uuid
        for tag, number, session_id in re.findall(r":(?:([a-z_]\w*)|([0-9]+)#([0-9]+))", entries):
            if tag:
                origin = f"{server_uuid}:{tag}"
            else:
                owners[origin, int(number)] = int(session_id)
    return owners


def parse_owners(gtid_owned: str, server_uuid: str) -> dict[int, int]:
    """Map the server's untagged transaction numbers to session IDs."""
    owners = _parse_all_owners(gtid_owned).items()
    return {number: session_id for (origin, number), session_id in owners if origin == server_uuid}


class SkippedCommitGuard:
    """Valid for one run of the server."""

    def __init__(self, keyring_path: Path) -> None:
        self._keyring_path = keyring_path
        self._checked_path: Path | None = None
        """No client awaits a commit in an earlier file than this."""
        self._dump_thread_ids: Set[int] | None = None
        self._found_at: float | None = None
        self._found_gtids: dict[Path, Set[tuple[str, int]]] = {}
        """A GTID that gets its owner after the first check of a file cannot precede that file."""

    async def end_skippable_commits(
        self, session: Session, log_path: Path, server_uuid: str, dump_thread_ids: Set[int] | None
    ) -> None:
        """`log_path` is the current file. `dump_thread_ids` is None while a replica is disconnected."""
        if log_path != self._checked_path:
            owners = await self._find_earlier_commits(session, log_path, server_uuid)
            session_ids = {
                owners[gtid] for gtid in owners.keys() & self._found_gtids.setdefault(log_path, owners.keys())
            }
            self._found_at = self._found_at or time.monotonic()
            is_stable = dump_thread_ids is not None and dump_thread_ids == self._dump_thread_ids
            if session_ids and is_stable and time.monotonic() - self._found_at < STABLE_ACKER_TIMEOUT:
                return
            await session.kill_threads(session_ids)
        self._checked_path, self._dump_thread_ids = log_path, dump_thread_ids
        self._found_at, self._found_gtids = None, {}

    async def _find_earlier_commits(
        self, session: Session, log_path: Path, server_uuid: str
    ) -> dict[tuple[str, int], int]:
        """Return the session ID of each owned GTID that may precede `log_path`."""

        async def read_owners() -> dict[tuple[str, int], int]:
            return _parse_all_owners(await session.read_value("SELECT @@global.gtid_owned"))

        if not (owners := await read_owners()):
            return {}
        is_waiting = await session.list_threads("state LIKE %s", "Waiting for semi-sync ACK%")
        first_number, gtids = None, set()
        own_gtids = {gtid for gtid in owners if gtid[0] == server_uuid}
        try:
            first_number = await asyncio.to_thread(
                find_first_number, log_path, self._keyring_path, server_uuid
            )
        except (EngineError, OSError):
            # The key of the file can be on a key server.
            unordered_gtids = set(owners)
        else:
            # A commit gets its number just before it is written, and waits only afterward.
            gtids = {gtid for gtid in own_gtids if (gtid[1] < first_number if first_number else is_waiting)}
            unordered_gtids = owners.keys() - own_gtids
        if unordered_gtids:
            # Their numbers do not tell their file, so any XA statement may precede this one.
            xa_session_ids = await xa.list_running_statements(session)
            gtids |= {gtid for gtid in unordered_gtids if owners[gtid] in xa_session_ids}
        owners = await read_owners() if gtids else {}
        # Commits end in the order of the log.
        if first_number and (server_uuid, first_number) not in owners:
            return {}
        return {gtid: owners[gtid] for gtid in gtids & owners.keys()}
