"""The sessions that a switchover keeps must not lock writers out."""

import contextlib

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.client_sessions import list_sessions
from ackctl.engines.mysql.clients.operators import read_privileges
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


@pytest.mark.parametrize(
    "statement", ["INSERT INTO items VALUES ('key', '')", "DO GET_LOCK('settlement', 0)"]
)
async def test_promoted_replica_keeps_a_writer_at_the_connection_limit(mysql_cluster, statement):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with (
        server.open_root_session() as root,
        server.open_app_session() as writer,
        server.open_app_session() as reader,
    ):

        async def wait_for_account_limit(limit):
            await wait_until(lambda: root.read_value("SELECT @@global.max_user_connections = %s", limit))

        await writer.execute(f"{statement}; BEGIN; TABLE items")
        await server.engine.set_read_only(is_read_only=True)
        await root.execute("SET GLOBAL max_connections = 3")
        await wait_for_account_limit(1)
        await server.engine.set_ack_count(1)
        await server.engine.admit_markers()
        await server.engine.set_gate(is_open=True)
        await wait_for_account_limit(3)
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")
        await writer.execute("SELECT 1")


@pytest.mark.parametrize("statement", ["SELECT * FROM items FOR UPDATE", "LOCK TABLES items WRITE"])
async def test_refused_lock_counts_as_a_failed_write(mysql_cluster, statement):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.engine.set_read_only(is_read_only=True)
    async with server.open_app_session() as client:
        with pytest.raises(EngineError, match="1290"):
            await client.execute(statement)
        session_id = await client.read_value("SELECT CONNECTION_ID()")
        assert (await server.engine.count_failed_writes()).get(session_id) == 1


async def test_refusal_of_any_statement_counts_as_a_failed_write(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.engine.set_read_only(is_read_only=True)
    statements = ["START TRANSACTION READ WRITE", "TRUNCATE items", "CREATE TABLE t (id INT PRIMARY KEY)"]
    async with server.open_app_session() as client:
        session_id = await client.read_value("SELECT CONNECTION_ID()")
        for statement in ("SHOW CREATE TABLE missing", "SHOW MASTER STATUS"):
            with pytest.raises(EngineError):
                await client.execute(statement)
        for expected_count, statement in enumerate(statements, 1):
            with pytest.raises(EngineError, match="1290"):
                await client.execute(statement)
            await client.execute("DO 0")  # The server counts a statement after its answer.
            assert (await server.engine.count_failed_writes()).get(session_id) == expected_count


async def test_list_of_sessions_does_not_read_the_accounts_for_each_session(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    account_count, session_count = 300, 100
    accounts = ", ".join(f"app@'host-{index}.example'" for index in range(account_count))
    await server.execute_as_root(f"CREATE USER {accounts}; GRANT PROCESS ON *.* TO app")
    query = (
        "SELECT variable_value AS variable_value FROM performance_schema.status_by_thread "
        "WHERE variable_name LIKE 'Handler_read%' AND thread_id = PS_CURRENT_THREAD_ID()"
    )
    async with contextlib.AsyncExitStack() as stack:
        root = await stack.enter_async_context(server.open_root_session())
        for _ in range(session_count):
            await stack.enter_async_context(server.open_app_session())
        sessions = await list_sessions(root)
        read_count = sum(int(row["variable_value"]) for row in await root.execute(query))
    assert sum(item.is_operator and not item.is_administrator for item in sessions) == session_count
    assert 0 < read_count < account_count * session_count


@pytest.mark.parametrize(
    ("host", "is_match"),
    [
        ("127.0.0.1", True),
        ("127.0._.%", True),
        ("127.0.0.0/8", True),
        ("127.0.0.0/255.0.0.0", True),
        ("192.0.2.0/24", False),
        ("127.0.1.%", False),
        ("127.%.2", False),
    ],
)
async def test_most_specific_matching_account_decides(mysql_cluster, host, is_match):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root("CREATE USER app@%s; GRANT PROCESS ON *.* TO app@%s", host, host)
    async with server.open_root_session() as root:
        privileges = await read_privileges(root, [{"user": "app", "host": "127.0.0.1"}])
    assert privileges["app", "127.0.0.1"].is_operator == is_match
