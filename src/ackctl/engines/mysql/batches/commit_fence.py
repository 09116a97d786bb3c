"""Keeps administrators' writes from succeeding while batches need super_read_only = OFF.

Batches are not logged. Semi-sync, with a count that no cluster reaches, makes each logged commit wait until
its session is closed. The commit then makes the copy errant, but its client has seen no success.
"""

import asyncio
import contextlib

import psutil
import structlog
from asyncmy.constants import ER

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration.imported import find_server_process
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, SerialSession, Session, StatementError
from ackctl.engines.mysql.primary import gate, semi_sync

_ACK_COUNT = "rpl_semi_sync_source_wait_for_replica_count"
_LOGIN_TIMEOUT = 2.0
ACK_COUNT_OFFSET = 100
"""It distinguishes the fence from a primary's K, and keeps the previous count for the next agent."""


def is_fence_count(ack_count: int) -> bool:
    return ack_count > ACK_COUNT_OFFSET


async def has_fence(session: Session) -> bool:
    return is_fence_count(await session.read_value(f"SELECT @@global.{_ACK_COUNT}"))


async def has_fenced_commits(session: Session) -> bool:
    (counter,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source_wait_sessions'")
    return int(counter["Value"]) > 0 and await has_fence(session)


async def permit_unlogged_writes(session: Session) -> None:
    """MySQL's applier must be stopped, because its commits would wait too."""
    if await session.read_value("SELECT @@global.read_only AND NOT @@global.rpl_semi_sync_source_enabled"):
        ack_count = await session.read_value(f"SELECT @@global.{_ACK_COUNT}")
        fence_count = ack_count if is_fence_count(ack_count) else ack_count + ACK_COUNT_OFFSET
        await semi_sync.set_ack_count(session, fence_count, None)
    await session.execute("SET GLOBAL super_read_only = OFF")


async def restore_super_read_only(session: Session, context: InstanceContext) -> None:
    if await has_fence(session):
        with contextlib.closing(Connector(context)) as connector:
            process = await asyncio.to_thread(find_server_process, context.data_directory)
            await _remove_fence(session, connector, process)
    elif await session.read_value("SELECT @@global.read_only AND NOT @@global.super_read_only"):
        await session.execute("SET GLOBAL super_read_only = ON")


async def _remove_fence(session: Session, connector: Connector, process: psutil.Process | None) -> None:
    """Disabling semi-sync reports success to each waiting commit whose session is still open."""

    def kill_server(cause: str) -> None:
        structlog.get_logger().warning("server_killed", pid=process and process.pid, cause=cause)
        with contextlib.suppress(psutil.NoSuchProcess):
            if process:
                process.kill()

    async def open_session() -> Session:
        """An account statement blocks every login while it waits."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LOGIN_TIMEOUT):
                    return await connector.open_session(ADMIN_USER)
            if await has_fenced_commits(session):
                kill_server("an account statement blocks logins during batches")

    locking_session = await open_session()
    while not await has_fenced_commits(session):
        try:
            await locking_session.execute("SET lock_wait_timeout = 1; SET GLOBAL super_read_only = ON")
            break
        except StatementError as error:
            if error.code != ER.LOCK_WAIT_TIMEOUT:
                raise
    async with contextlib.AsyncExitStack() as stack:
        if await has_fenced_commits(session):
            gate_session = SerialSession(connector, await open_session())
            await stack.enter_async_context(gate.exclude_clients(gate_session, locking_session, kill_server))
        await semi_sync.set_ack_count(session, None, process.pid if process else None)
    await session.execute(f"SET GLOBAL {_ACK_COUNT} = @@global.{_ACK_COUNT} - {ACK_COUNT_OFFSET}")
