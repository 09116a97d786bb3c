"""Replication, clones and the agent can connect while clients use all of max_connections."""

import contextlib

import asyncmy
import pytest
from asyncmy.errors import MySQLError

from tests.support.engine_cluster import UNLIMITED_RATE, get_result, wait_until

pytestmark = pytest.mark.mysql

CLIENT_LIMIT = 20
REFUSAL_ERRORS = (1040, 1203)


async def test_own_connections_have_room_while_clients_are_refused(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    recipient = await mysql_cluster.start_recipient()
    connections = []

    async def open_client_connection(user):
        connection = asyncmy.Connection(host="127.0.0.1", port=primary.context.port, user=user)
        cleanup.callback(connection.close)
        try:
            await connection.connect()
        except MySQLError as error:
            assert error.args[0] in REFUSAL_ERRORS
            return False
        connections.append(connection)
        return True

    async with contextlib.AsyncExitStack() as cleanup, primary.open_root_session() as root:

        async def wait_for_account_limit(limit):
            await wait_until(lambda: root.read_value("SELECT @@global.max_user_connections = %s", limit))

        await wait_for_account_limit(1000)
        await root.execute(
            "SET sql_log_bin = 0; CREATE USER first, second; SET GLOBAL max_connections = %s",
            CLIENT_LIMIT,
        )
        await wait_for_account_limit(CLIENT_LIMIT)
        for index in range(CLIENT_LIMIT - 1):
            assert await open_client_connection(("first", "second")[index % 2])
        await wait_for_account_limit(1)
        assert [await open_client_connection(user) for user in ("first", "second")] == [False, False]
        status = await primary.wait_for_status(lambda status: status.warnings)
        assert f"max_connections={CLIENT_LIMIT}" in status.warnings[0].message

        await primary.engine.disconnect()
        primary.engine = primary.engine_class(primary.context)
        await primary.engine.connect()
        await replica.attach_to(primary)
        await get_result(primary.engine.write_marker())
        await recipient.engine.start_clone(primary.address, UNLIMITED_RATE)
        assert (await recipient.wait_for_clone(lambda clone: clone.is_complete or clone.error)).is_complete
        assert not await open_client_connection("first")
        for connection in connections:
            await connection.query("SELECT 1")

        await connections.pop().ensure_closed()
        await wait_until(lambda: open_client_connection("first"))
