"""Sessions with another member's server, over TLS."""

import ssl

import asyncmy
from asyncmy.errors import MySQLError

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration.files import get_authority_path
from ackctl.engines.mysql.connection.credentials import derive_password
from ackctl.engines.mysql.connection.sessions import Session, StatementError, log_in


async def open_remote_session(context: InstanceContext, host: str, port: int, user: str) -> Session:
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # As for replication, the certificate identifies the cluster and not a host.
    tls_context.check_hostname = False
    tls_context.load_verify_locations(context.data_directory / get_authority_path(context))
    connection = asyncmy.Connection(  # type: ignore[no-untyped-call]
        host=host, port=port, user=user, password=derive_password(context, user), ssl=tls_context
    )
    try:
        await log_in(connection)
    except BaseException as error:
        connection.close()
        if isinstance(error, MySQLError):
            raise StatementError(f"login of {user} at {host}:{port}", error) from None
        raise
    return Session(connection)
