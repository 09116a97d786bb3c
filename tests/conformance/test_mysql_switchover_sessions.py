"""The sessions that a switchover keeps must not lock writers out."""

import pytest

from ackctl.engines.interface import EngineError
from tests.support.engine_cluster import wait_until


@pytest.mark.parametrize(
    ("grant", "expected"),
    [
        ("PROCESS, CONNECTION_ADMIN ON *.* TO app@'192.0.2.1'", (False, False)),
        ("PROCESS ON *.* TO app", (True, False)),
        ("CONNECTION_ADMIN ON *.* TO app", (True, True)),
    ],
)
async def test_session_has_the_privileges_of_its_own_account(mysql_cluster, grant, expected):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(f"CREATE USER app@'192.0.2.1'; GRANT {grant}")
    async with server.open_app_session():
        (session,) = [item for item in await server.engine.list_client_sessions() if item.user == "app"]
    assert session.is_operator == expected[0]
    assert session.is_administrator == expected[1]


async def test_promoted_replica_closes_its_readers_at_the_connection_limit(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.engine.set_read_only(is_read_only=True)
    async with server.open_root_session() as root, server.open_app_session() as reader:

        async def wait_for_account_limit(limit):
            await wait_until(lambda: root.read_value("SELECT @@global.max_user_connections = %s", limit))

        await root.execute("SET GLOBAL max_connections = 2")
        await wait_for_account_limit(1)
        await reader.execute("SELECT 1")
        await server.engine.set_ack_count(1)
        await server.engine.admit_markers()
        await server.engine.set_gate(is_open=True)
        await wait_for_account_limit(2)
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")
        async with server.open_app_session() as writer:
            await wait_for_account_limit(1)
            await writer.execute("SELECT 1")
