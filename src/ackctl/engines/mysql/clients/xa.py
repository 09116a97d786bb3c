"""XA PREPARE and XA COMMIT ignore super_read_only, and any session can commit a prepared transaction."""

from ackctl.engines.mysql.connection.sessions import Session


async def has_used_xa(session: Session) -> bool:
    prepared, counters = await session.execute_batch(
        "XA RECOVER CONVERT XID; SHOW GLOBAL STATUS "
        "WHERE variable_name IN ('Com_xa_start', 'Com_xa_commit', 'Com_xa_rollback') AND value != '0'"
    )
    return bool(prepared or counters)


async def list_running_statements(session: Session) -> set[int]:
    """Return the threads of clients that may still log an XA statement, which KILL does not prevent."""
    return await session.list_threads(
        "id != CONNECTION_ID() AND user != 'system user' "
        "AND CONVERT(info USING utf8mb4) REGEXP '(?is)(?<![a-z_])XA[^a-z_].*(PREPARE|COMMIT|ROLLBACK)'"
    )
