"""Which sessions a drain ends, and what a stopped agent leaves to clients."""

import contextlib

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.connection_limits import RESERVED_CONNECTION_COUNT, ConnectionLimiter
from tests.support.engine_cluster import get_result, wait_until


async def test_removal_keeps_a_transaction_that_began_after_the_list_of_idle_sessions(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as reader:
        session_ids = {await reader.read_value("SELECT CONNECTION_ID()")}
        await reader.execute("BEGIN")
        await server.engine.end_sessions(session_ids)
        await reader.execute("COMMIT")
        async with server.open_root_session() as root:
            await wait_until(lambda: root.list_threads("user = 'app' AND command = 'Sleep'"))
        await server.engine.end_sessions(session_ids)
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")


async def test_drain_keeps_a_running_statement_of_a_read_committed_transaction(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as reader:
        async with server.open_root_session() as root:
            await root.execute("DO GET_LOCK('pause', 0)")
            await reader.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN")
            statement = server.start_task(reader.read_value("SELECT GET_LOCK('pause', -1)"))
            await wait_until(lambda: root.list_threads("state = 'User lock'"))
            await server.engine.set_draining(is_draining=True)
        assert await get_result(statement) == 1


async def test_agent_that_stops_at_the_connection_limit_leaves_accounts_their_connections(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with contextlib.AsyncExitStack() as stack, server.open_root_session() as root:
        for _ in range(3):
            await stack.enter_async_context(server.open_app_session())
        await root.execute("SET GLOBAL max_connections = 3")
        await wait_until(lambda: root.read_value("SELECT @@global.max_user_connections = 1"))
        await server.engine.disconnect()
        await wait_until(lambda: root.read_value("SELECT @@global.max_user_connections = 3"))


async def test_drain_ends_a_reader_that_shares_only_its_name_with_an_operator(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root("CREATE USER app@'192.0.2.1'; GRANT PROCESS ON *.* TO app@'192.0.2.1'")
    async with server.open_app_session() as reader:
        await server.engine.set_draining(is_draining=True)
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")


async def test_drain_ends_a_reader_that_has_released_its_table_lock(mysql_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.replica.readers.UNLOCKED_BACKUP_TIMEOUT", 0.0)
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as reader:
        await reader.execute("LOCK TABLES items READ")
        await server.engine.set_draining(is_draining=True)
        await reader.execute("UNLOCK TABLES")
        await server.engine.set_draining(is_draining=True)
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")


async def test_connection_limit_that_is_set_during_an_adjustment_is_kept(mysql_cluster, monkeypatch):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    store_state, pending_limits = ConnectionLimiter._store_state, [60]

    async def change_limit_and_store_state(limiter, user_limits, *own_limits):
        if user_limits.max_connections == 50 and pending_limits:
            await server.execute_as_root("SET GLOBAL max_connections = %s", pending_limits.pop())
        await store_state(limiter, user_limits, *own_limits)

    monkeypatch.setattr(ConnectionLimiter, "_store_state", change_limit_and_store_state)
    await server.execute_as_root("SET GLOBAL max_connections = 50")
    limit = await wait_until(
        lambda: server.execute_as_root("SELECT @@max_connections"), lambda value: value > 60
    )
    assert limit == 60 + RESERVED_CONNECTION_COUNT
