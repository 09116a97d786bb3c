"""XA PREPARE and XA COMMIT ignore super_read_only, and any session can commit a prepared transaction."""

import asyncio
import contextlib
import itertools
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.server.log_search import read_events_after_gtid
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.transport.files import write_private_file

STATE_FILE_NAME = "xa-branches.json"
MAX_EXAMINED_COUNT = 20
"""For one status read. Each transaction costs a search of a log file."""


async def has_used_xa(session: Session) -> bool:
    prepared, counters = await session.execute_batch(
        "XA RECOVER CONVERT XID; SHOW GLOBAL STATUS "
        "WHERE variable_name IN ('Com_xa_start', 'Com_xa_commit', 'Com_xa_rollback') AND value != '0'"
    )
    return bool(prepared or counters)


async def list_running_statements(session: Session) -> set[int]:
    """Return the threads of clients that may still log an XA statement, which KILL does not prevent."""
    return await session.list_statement_threads(
        "id != CONNECTION_ID() AND user != 'system user' "
        # The atomic group tries only the first XA. Trying each can exceed regexp_time_limit.
        "AND CONVERT(info USING utf8mb4) "
        "REGEXP '(?is)^(?>.*?(?<![a-z_])XA[^a-z_]).*(PREPARE|COMMIT|ROLLBACK)'",
        ("xa_prepare", "xa_commit", "xa_rollback"),
    )


class _State(Struct, frozen=True):
    may_hold_own_branches: bool = False
    """Set while the server is a primary, and until the branches from that time are resolved."""
    examined_set: str | None = None
    """The transactions of the server's own UUID. None until it is first seen as a replica."""
    incarnation: str = ""
    """That UUID."""
    pending_set: str = ""
    """The local transactions that a later status read must examine."""


class BranchMonitor:
    """Its state outlives the agent and the server, as a prepared branch does."""

    def __init__(self, context: InstanceContext) -> None:
        self._path = context.runtime_directory / STATE_FILE_NAME
        self._keyring_path = context.keyring_path
        self._state = self._stored_state = _State()
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._state = self._stored_state = msgspec.json.decode(self._path.read_bytes(), type=_State)
        self._own_branches: set[tuple[object, ...]] | None = None
        self.committed_set = EMPTY_GTID_SET
        """The XA COMMIT statements that clients have run on the server as a replica."""

    @property
    def own_branch_count(self) -> int:
        return len(self._own_branches or ())

    async def track_primary(self) -> None:
        self._own_branches = None
        await self._store_state(_State(may_hold_own_branches=True))

    async def track_replica(
        self, session: Session, logged_set: GtidSet, incarnation: str, index_path: Path
    ) -> None:
        if self._state.may_hold_own_branches:
            branches = {tuple(row.values()) for row in await session.execute("XA RECOVER CONVERT XID")}
            self._own_branches = branches if self._own_branches is None else self._own_branches & branches
        own_set = logged_set - logged_set.exclude_uuid(incarnation)
        pending_set = GtidSet.parse(self._state.pending_set) & logged_set
        if self._state.examined_set is not None:
            examined_set = GtidSet.parse(self._state.examined_set)
            if (new_set := own_set - examined_set) and await has_used_xa(session):
                pending_set |= new_set
            if self._state.incarnation and self._state.incarnation != incarnation:
                pending_set |= logged_set - logged_set.exclude_uuid(self._state.incarnation) - examined_set
        for origin, number in list(itertools.islice(pending_set.iterate_gtids(), MAX_EXAMINED_COUNT)):
            # An unreadable transaction stays pending, and must not fail every status read.
            with contextlib.suppress(EngineError, OSError, ValueError):
                events = await read_events_after_gtid(
                    session, index_path, self._keyring_path, (origin, number), 1
                )
                pending_set -= (gtid_set := GtidSet.from_intervals([(origin, number, number)]))
                if any(event["Info"].startswith("XA COMMIT") for event in events):
                    self.committed_set |= gtid_set
        await self._store_state(_State(bool(self._own_branches), str(own_set), incarnation, str(pending_set)))

    async def _store_state(self, state: _State) -> None:
        self._state = state
        # A full disk must not fail the status read that reports it.
        with contextlib.suppress(OSError):
            if state != self._stored_state:
                content = msgspec.json.encode(state)
                await asyncio.to_thread(write_private_file, self._path, content, is_durable=True)
                self._stored_state = state
