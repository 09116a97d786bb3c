"""Keeps connections free for replication, clones and the agent when clients use all of theirs.

MySQL reserves one connection for all privileged accounts together. The driver therefore raises
max_connections by a reserve, and holds clients to the declared value through max_user_connections, which
does not apply to an account that has its own limit.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from ackctl.config.mysql_options import MAX_CONNECTION_COUNT
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.client_sessions import end_idle_sessions, list_sessions
from ackctl.engines.mysql.clients.procedure_calls import HAS_NEVER_WRITTEN
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, IS_OWN_USER
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Connector, SerialSession, Session
from ackctl.transport.files import write_private_file

RESERVED_CONNECTION_COUNT = 200
"""The agent needs up to 40 sessions, and each of 8 replicas 2, or 17 while it clones at MySQL's default."""
STATE_FILE_NAME = "connection-limits.json"

_USAGE_QUERY = f"""
    SELECT @@global.max_connections AS max_connections, @@global.max_user_connections AS max_user_connections,
        COUNT(*) AS client_count FROM information_schema.processlist
        WHERE NOT {IS_OWN_USER} AND user NOT IN ('system user', 'unauthenticated user', 'event_scheduler')
"""
_ROLE_QUERY = """
    SELECT @@global.super_read_only AND NOT @@global.rpl_semi_sync_source_enabled AS is_replica,
        MAX(id) AS last_session_id FROM information_schema.processlist
"""
_READER_QUERIES = f"""
    SELECT thread_id AS thread_id, processlist_id AS id FROM performance_schema.threads
    WHERE connection_type IS NOT NULL AND processlist_id <= %s;
    SELECT thread_id AS thread_id FROM performance_schema.memory_summary_by_thread_by_event_name
    WHERE {HAS_NEVER_WRITTEN};
    SELECT owner_thread_id AS thread_id FROM performance_schema.metadata_locks
    WHERE object_type IN ('USER LEVEL LOCK', 'LOCKING SERVICE')
"""
_RESTORATION_STATEMENT = "SET @ackctl_sleep = SLEEP(1e7), GLOBAL max_user_connections = %s"
"""SLEEP returns within 5 s of the end of its connection, and the server then completes the statement."""


class Limits(NamedTuple):
    max_connections: int
    max_user_connections: int


class _State(Struct, frozen=True):
    """Lets the next agent tell the driver's values from the user's."""

    incarnation: str
    user_limits: Limits
    own_limits: tuple[Limits, ...]
    """Those in effect. During a change, those before and after it."""
    last_reader_id: int = 0


def compute_limits(user_limits: Limits, client_count: int) -> Limits:
    """With max_user_connections=1, MySQL refuses every account that has a session, and ends no session."""
    total_limit, account_limit = user_limits
    return Limits(
        min(max(total_limit, client_count) + RESERVED_CONNECTION_COUNT, MAX_CONNECTION_COUNT),
        1 if client_count >= total_limit else min(account_limit or total_limit, total_limit),
    )


async def _replace_limit(session: Session, name: str, current: Limits, expected: Limits) -> None:
    """Keep a value that the user has set since `current` was read."""
    if (old_value := getattr(current, name)) != (new_value := getattr(expected, name)):
        await session.execute(
            f"SET GLOBAL {name} = CAST(IF(@@global.{name} = %s, %s, @@global.{name}) AS UNSIGNED)",
            old_value,
            new_value,
        )


class ConnectionLimiter:
    """Valid for one run of the server."""

    def __init__(self, runtime_directory: Path, connector: Connector) -> None:
        self._path = runtime_directory / STATE_FILE_NAME
        self._connector = connector
        self._incarnation = incarnation = connector.server_uuid
        self._restoration: tuple[Session, asyncio.Task[None]] | None = None
        self._state: _State | None = None
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            state = msgspec.json.decode(self._path.read_bytes(), type=_State)
            self._state = state if state.incarnation == incarnation else None
        self._last_reader_id = self._state.last_reader_id if self._state else 0
        """The highest session ID when the server was last seen as a replica."""

    def get_user_variables(self) -> dict[str, str]:
        return (
            {name: str(value) for name, value in self._state.user_limits._asdict().items()}
            if self._state
            else {}
        )

    async def add_reserve(self, session: Session) -> None:
        """The agent's first session can have taken the only free connection."""
        current, user_limits, client_count = await self._read_usage(session)
        expected = current._replace(max_connections=compute_limits(user_limits, client_count).max_connections)
        if current.max_user_connections == 1:
            # The new connection has killed the statement that would restore it.
            expected = expected._replace(
                max_user_connections=compute_limits(user_limits, 0).max_user_connections
            )
        await self._set_limits(session, user_limits, current, expected)

    async def restore_user_limits(self, session: Session) -> None:
        current, user_limits, _ = await self._read_usage(session)
        await self._set_limits(session, user_limits, current, user_limits)

    async def enforce_limits(self, serial_session: SerialSession) -> list[str]:
        """Return the warnings. A value that the user has changed with SET GLOBAL becomes the new limit."""
        async with serial_session.acquire() as session:
            current, user_limits, client_count = await self._read_usage(session)
            if await self._detect_promotion(session) and client_count >= user_limits.max_connections:
                await self._end_kept_readers(session)
                current, user_limits, client_count = await self._read_usage(session)
        if (expected := compute_limits(user_limits, client_count)) != current:
            async with serial_session.acquire() as session:
                await self._set_limits(session, user_limits, current, expected)
        if client_count < user_limits.max_connections:
            return []
        return [f"clients use all of max_connections={user_limits.max_connections}; further ones are refused"]

    async def _detect_promotion(self, session: Session) -> bool:
        """Return whether the server is a primary that can have sessions from its time as a replica."""
        ((row,),) = await session.query_processlist(_ROLE_QUERY)
        if row["is_replica"]:
            self._last_reader_id = row["last_session_id"]
            return False
        if self._state and self._state.last_reader_id != self._last_reader_id:
            await self._store_state(self._state.user_limits, *self._state.own_limits)
        return self._last_reader_id > 0

    async def _end_kept_readers(self, session: Session) -> None:
        """Writers need their connections, and the readers can reconnect to a replica."""
        threads, readers, locks = await session.execute_batch(_READER_QUERIES, self._last_reader_id)
        thread_ids = {row["thread_id"] for row in readers} - {row["thread_id"] for row in locks}
        kept_ids = {row["id"] for row in threads if row["thread_id"] in thread_ids}
        reader_ids = [
            client.session_id
            for client in await list_sessions(session)
            if client.session_id in kept_ids
            and not (client.is_administrator or client.is_writing or client.holds_backup_lock)
        ]
        await end_idle_sessions(session, reader_ids, ends_transactions=True)

    async def _read_usage(self, session: Session) -> tuple[Limits, Limits, int]:
        ((usage,),) = await session.query_processlist(_USAGE_QUERY)
        current = Limits(usage["max_connections"], usage["max_user_connections"])
        return current, self._find_user_limits(current), usage["client_count"]

    async def _set_limits(
        self, session: Session, user_limits: Limits, current: Limits, expected: Limits
    ) -> None:
        if expected != current:
            is_refusing = expected.max_user_connections == 1
            restored = compute_limits(user_limits, 0) if is_refusing else expected
            await self._store_state(user_limits, current, expected, restored)
            await _replace_limit(session, "max_connections", current, expected)
            if self._restoration:
                await session.end_threads([self._restoration[0].thread_id])
                self._restoration = None
            if is_refusing and restored.max_user_connections != 1:
                await self._start_restoration(session, restored.max_user_connections)
            await _replace_limit(session, "max_user_connections", current, expected)
            await self._store_state(user_limits, expected, restored)

    async def _start_restoration(self, session: Session, account_limit: int) -> None:
        """Make the server end the refusal by itself if the agent stops."""
        sleeping_session = await self._connector.open_session(ADMIN_USER)

        async def run_statement() -> None:
            with contextlib.closing(sleeping_session), contextlib.suppress(EngineError):
                await sleeping_session.execute(_RESTORATION_STATEMENT, account_limit)

        task = asyncio.create_task(run_statement())
        self._restoration = sleeping_session, task
        while not (
            task.done()
            or await session.list_threads("id = %s AND state = 'User sleep'", sleeping_session.thread_id)
        ):
            await asyncio.sleep(POLL_INTERVAL)

    def _find_user_limits(self, current: Limits) -> Limits:
        if (state := self._state) is None:
            return current
        return Limits._make(
            state.user_limits[index] if any(value == own[index] for own in state.own_limits) else value
            for index, value in enumerate(current)
        )

    async def _store_state(self, user_limits: Limits, *own_limits: Limits) -> None:
        self._state = _State(self._incarnation, user_limits, own_limits, self._last_reader_id)
        # A full disk must not keep clients locked out.
        with contextlib.suppress(OSError):
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(self._state))
