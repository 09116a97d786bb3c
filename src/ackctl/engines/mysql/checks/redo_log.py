"""Undoes ALTER INSTANCE DISABLE INNODB REDO_LOG, after which a server cannot recover from a crash."""

import contextlib

from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, SerialSession


async def ensure_redo_log(connector: Connector, serial_session: SerialSession) -> list[str]:
    """The statement waits for DDL and backups, so it has its own session and delays no change of the role."""
    async with serial_session.acquire() as session:
        (row,) = await session.execute("SHOW GLOBAL STATUS LIKE 'Innodb_redo_log_enabled'")
    if row["Value"] == "ON":
        return []
    with contextlib.closing(await connector.open_session(ADMIN_USER)) as session:
        await session.execute("SET SESSION lock_wait_timeout = 1")
        await session.execute("ALTER INSTANCE ENABLE INNODB REDO_LOG")
    return ["the redo log was disabled, so a crash would have destroyed this copy; it is enabled again"]
