"""The write gate: offline_mode, and the end of the sessions that it spares."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from ackctl.engines.mysql.clients import xa
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    CLONE_USER,
    MARKER_USER,
    REPLICA_USER_PREFIX,
)
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, SerialSession, Session
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD

RUNNING_WRITE_TIMEOUT = 0.05
"""Seconds for which a write may delay super_read_only before its session is killed, and again afterward."""

_SET_READ_ONLY = (
    f"SET SESSION lock_wait_timeout = {365 * 86400}; "
    "FLUSH TABLES WITH READ LOCK; SET GLOBAL super_read_only = ON; UNLOCK TABLES"
)
"""The assignment alone would release its lock between read_only and super_read_only."""
_FLUSH_WAIT_STATE = "Waiting for table flush"
_READ_ONLY_WAIT_STATES = ("Waiting for global read lock", _FLUSH_WAIT_STATE, "Waiting for commit lock")
_COMMIT_STATES = (
    "Waiting for semi-sync ACK from replica",
    "Waiting for semi-sync ACK from slave",
    "waiting for handler commit",
)
_INTERNAL_USERS = ("system user", "unauthenticated user", "event_scheduler", "mysql.session")
_PRIVILEGED_USERS_QUERY = (
    "SELECT user FROM mysql.user GROUP BY user HAVING MIN(account_locked = 'N' AND (super_priv = 'Y' "
    "OR (user, host) IN (SELECT user, host FROM mysql.global_grants WHERE priv = 'CONNECTION_ADMIN')))"
)
"""The user names of which every account may pass the gate without a role."""


async def set_offline_mode(session: Session, *, is_enabled: bool) -> None:
    # Each assignment of ON kills the logins in progress, those of replicas too.
    if bool(await session.read_value("SELECT @@global.offline_mode")) != is_enabled:
        await session.execute("SET GLOBAL offline_mode = %s", int(is_enabled))


async def end_spared_sessions(session: Session) -> None:
    # offline_mode spares a session that had CONNECTION_ADMIN at its login, also after a REVOKE.
    await session.kill_threads(
        await session.list_threads(
            "command != 'Killed' AND user NOT IN %s "
            f"AND (state IN %s OR user NOT IN ({_PRIVILEGED_USERS_QUERY}))",
            (ADMIN_USER, MARKER_USER, *_INTERNAL_USERS),
            _COMMIT_STATES,
        )
    )
    query = "SELECT @@global.read_only AND @@global.rpl_semi_sync_source_enabled"
    if await session.read_value(query) and await xa.has_used_xa(session):
        await _end_client_sessions(session)


async def _end_client_sessions(session: Session) -> None:
    """KILL closes the socket before it returns, so a statement that still commits gets no answer."""
    await session.kill_threads(
        await session.list_threads(
            f"command != 'Killed' AND NOT {IS_DUMP_THREAD} AND user NOT IN %s AND user NOT REGEXP %s",
            (ADMIN_USER, MARKER_USER, CLONE_USER, *_INTERNAL_USERS),
            f"^{REPLICA_USER_PREFIX}[0-9]+$",
        )
    )


@contextlib.asynccontextmanager
async def exclude_clients(
    gate_session: SerialSession, locking_session: Session, kill_server: Callable[[str], None]
) -> AsyncIterator[bool]:
    """Implement `Engine.exclude_clients`. offline_mode neither ends nor refuses a privileged session.

    The global read lock waits for the commits that wait for acks, but its request already blocks every new
    write, which super_read_only then refuses. Only the sessions that precede the request need to be killed.
    """
    is_read_only = await locking_session.read_value("SELECT @@global.read_only AND @@global.super_read_only")
    request = asyncio.create_task(locking_session.execute("DO 0" if is_read_only else _SET_READ_ONLY))
    try:
        await asyncio.wait([request], timeout=RUNNING_WRITE_TIMEOUT)
        async with gate_session.acquire() as session:
            while not request.done():
                if await session.list_threads(
                    "id = %s AND state IN %s", locking_session.thread_id, _READ_ONLY_WAIT_STATES
                ):
                    await _end_client_sessions(session)
                    await asyncio.wait([request], timeout=RUNNING_WRITE_TIMEOUT)
                    break
                await asyncio.wait([request], timeout=POLL_INTERVAL)
            await end_spared_sessions(session)
        if request.done():
            request.result()
        try:
            yield not request.done()
            while not (await asyncio.wait([request], timeout=RUNNING_WRITE_TIMEOUT))[0]:
                # The flush also waits for a read that has begun since the request.
                async with gate_session.acquire() as session:
                    if await session.list_threads(
                        "id = %s AND state = %s", locking_session.thread_id, _FLUSH_WAIT_STATE
                    ):
                        await _end_client_sessions(session)
            request.result()
        finally:
            if not request.done() or request.exception():
                # Semi-sync may be off, and the end of the request would admit the writes behind it.
                kill_server("a release of waiting commits was interrupted")
    finally:
        request.cancel()
        await asyncio.wait([request])
    async with gate_session.acquire() as session:
        killed_ids = await session.list_threads("command = 'Killed'")
        await session.wait_for_exit(killed_ids and killed_ids & await xa.list_running_statements(session))
