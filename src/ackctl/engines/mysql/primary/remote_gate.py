"""Closes the gate of a deposed primary or a detached replica over TCP, when its own agent cannot."""

import contextlib
import ssl

import asyncmy
from asyncmy.errors import MySQLError

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.configuration.files import get_authority_path
from ackctl.engines.mysql.configuration.options import UNLIMITED_CONNECTIONS
from ackctl.engines.mysql.connection.credentials import derive_password
from ackctl.engines.mysql.connection.password_hash import format_identification
from ackctl.engines.mysql.connection.sessions import Session, StatementError, log_in
from ackctl.engines.mysql.server.password_rotation import add_second_password
from ackctl.transport.addresses import parse_address

FENCE_USER = "ackctl_fence"


async def ensure_fence_account(session: Session, context: InstanceContext) -> None:
    """Do nothing on a read-only server or during a backup. `session` must not log its statements."""
    query = "SELECT @@global.super_read_only OR EXISTS (SELECT 1 FROM mysql.global_grants WHERE user = %s)"
    if await session.read_value(query, FENCE_USER) or await list_backup_lock_holders(session):
        return
    identification = format_identification(derive_password(context, FENCE_USER))
    await session.execute(
        f"CREATE USER IF NOT EXISTS {FENCE_USER} {identification} REQUIRE SSL {UNLIMITED_CONNECTIONS} "
        "PASSWORD EXPIRE NEVER; "
        f"GRANT SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN ON *.* TO {FENCE_USER}"
    )
    await add_second_password(session, context, FENCE_USER)


async def close_remote_gate(
    context: InstanceContext, address: str, incarnation: str, *, is_replica: bool
) -> None:
    host, port = parse_address(address)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # As for replication, the certificate identifies the cluster and not a host.
    tls_context.check_hostname = False
    tls_context.load_verify_locations(context.data_directory / get_authority_path(context))
    connection = asyncmy.Connection(  # type: ignore[no-untyped-call]
        host=host, port=port, user=FENCE_USER, password=derive_password(context, FENCE_USER), ssl=tls_context
    )
    with contextlib.closing(Session(connection)) as session:
        try:
            await log_in(connection)
        except MySQLError as error:
            raise StatementError(f"login of {FENCE_USER} at {address}", error) from None
        query = "SELECT @@server_uuid = %s AND NOT @@global.offline_mode AND (%s OR NOT @@global.read_only)"
        if await session.read_value(query, incarnation, is_replica):
            await session.execute("SET GLOBAL offline_mode = ON")
