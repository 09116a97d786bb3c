"""Account statements on a read-only server."""

import contextlib
from collections.abc import AsyncIterator

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.server.events import stop_scheduler


@contextlib.asynccontextmanager
async def suspend_super_read_only(session: Session) -> AsyncIterator[None]:
    """Permit account statements, which super_read_only rejects. read_only still excludes clients.

    After a cancellation the variable stays OFF; the status then reports it as an unsafe setting.
    """
    if not await session.read_value("SELECT @@global.super_read_only"):
        yield
        return
    await replication.discard_partial_transaction(session)
    await stop_scheduler(session)
    await session.execute("SET GLOBAL super_read_only = OFF")
    try:
        yield
    finally:
        if session.is_open:
            await session.execute("SET GLOBAL super_read_only = ON")
