"""Sessions of root.cnf. The other helpers with `root` in their names use superuser.cnf."""

import contextlib

from ackctl.engines.mysql.connection.sessions import Session, StatementError, connect_as_root


@contextlib.asynccontextmanager
async def open_administrator_session(instance):
    with contextlib.closing(await connect_as_root(instance.context.runtime_directory)) as connection:
        yield Session(connection)


async def get_error_code(instance, statements):
    """Return None if root.cnf may run `statements`."""
    async with open_administrator_session(instance) as session:
        try:
            await session.execute(statements)
        except StatementError as error:
            return error.code
    return None
