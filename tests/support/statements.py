"""Single statements on a MySQL instance of a local fleet."""

import asyncio

from ackctl.engines.mysql.connection.sessions import connect_as_root


def run_as_administrator(fleet, instance, statement, connect=connect_as_root):
    async def run_statement():
        connection = await connect(fleet.get_instance(instance).runtime_directory)
        try:
            async with connection.cursor() as cursor:
                await cursor.execute(statement)
                return await cursor.fetchall()
        finally:
            connection.close()

    return asyncio.run(run_statement())
