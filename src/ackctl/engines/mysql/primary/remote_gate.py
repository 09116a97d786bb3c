"""Closes the gate of a deposed primary or a detached replica over TCP, when its own agent cannot."""

import contextlib

from ackctl.config.mysql_options import UNLIMITED_CONNECTIONS
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.accounts.password_rotation import add_second_password
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.connection.credentials import derive_password
from ackctl.engines.mysql.connection.password_hash import format_identification
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.server.remote import open_remote_session
from ackctl.transport.addresses import parse_address

FENCE_USER = "ackctl_fence"


async def ensure_fence_account(session: Session, context: InstanceContext) -> None:
    """Do nothing on a read-only server or during a backup. `session` must not log its statements."""
    query = """
        SELECT @@global.super_read_only
            OR EXISTS (SELECT 1 FROM mysql.global_grants WHERE user = %s AND priv = 'CONNECTION_ADMIN')
    """
    if await session.read_value(query, FENCE_USER) or await list_backup_lock_holders(session):
        return
    identification = format_identification(derive_password(context, FENCE_USER))
    # root.cnf may have created an account with that name and its own password.
    await session.execute(
        f"DROP USER IF EXISTS {FENCE_USER}; "
        f"CREATE USER {FENCE_USER} {identification} REQUIRE SSL {UNLIMITED_CONNECTIONS} "
        "PASSWORD EXPIRE NEVER; "
        f"GRANT SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN, SYSTEM_USER ON *.* TO {FENCE_USER}"
    )
    await add_second_password(session, context, FENCE_USER)


async def close_remote_gate(
    context: InstanceContext, address: str, incarnation: str, *, is_replica: bool
) -> None:
    host, port = parse_address(address)
    with contextlib.closing(await open_remote_session(context, host, port, FENCE_USER)) as session:
        query = "SELECT @@server_uuid = %s AND NOT @@global.offline_mode AND (%s OR NOT @@global.read_only)"
        if await session.read_value(query, incarnation, is_replica):
            await session.execute("SET GLOBAL offline_mode = ON")
