"""A demotion completes whatever leads from a write that it awaits to a write that it blocks."""

import asyncio
import contextlib
from unittest.mock import create_autospec

import pytest

from ackctl.engines.mysql.clients.locks import MAX_EXAMINED_WAITER_COUNT, ROW_WAITERS_QUERY
from ackctl.engines.mysql.clients.procedure_calls import LOCK_WAIT_TIMEOUT
from ackctl.engines.mysql.connection.sessions import Session, StatementError
from tests.support.engine_cluster import get_result, wait_until

PAYMENT = "INSERT INTO app.items VALUES ('payment', '')"
AUDIT = "INSERT INTO app.items VALUES ('audit', '')"
ACQUIRE_LOCK = "DO GET_LOCK('account', -1)"
ROW_WAIT_QUERY = "SELECT COUNT(*) FROM performance_schema.data_lock_waits"


async def wait_for_state(server, state):
    async with server.open_root_session() as root:
        await wait_until(lambda: root.list_threads("state = %s", state))


async def start_demotion(server):
    demotion = server.start_task(server.engine.set_read_only(is_read_only=True))
    await wait_for_state(server, "Waiting for global read lock")
    return demotion


async def expect_error(statement, code):
    with pytest.raises(StatementError, match=str(code)):
        # Less than innodb_lock_wait_timeout, which would end a wait for a row too.
        await asyncio.wait_for(statement, 20)


@pytest.mark.parametrize("has_committed", [False, True])
async def test_demotion_ends_a_call_that_waits_for_the_user_lock_of_a_blocked_write(
    mysql_cluster, has_committed
):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    prefix = "" if has_committed else "START TRANSACTION;"
    await server.execute_as_root(
        f"CREATE PROCEDURE app.pay() BEGIN {prefix} {PAYMENT}; {ACQUIRE_LOCK}; {AUDIT}; COMMIT; END; "
        "CREATE PROCEDURE app.no_op() DO 0; CALL app.no_op()"
    )
    async with server.open_app_session() as holder, server.open_app_session() as client:
        await holder.execute(ACQUIRE_LOCK)
        call = server.start_task(client.execute("CALL pay()"))
        await wait_for_state(server, "User lock")
        demotion = await start_demotion(server)
        await expect_error(holder.execute(AUDIT), 1290)
        await get_result(demotion)
        await expect_error(call, 2013)
    assert (await server.read_row("payment") is not None) == has_committed


async def test_demotion_ends_a_write_whose_blocker_waits_for_another_connection(mysql_cluster):
    """The client of `outer` awaits `inner`, which no table of the server shows."""
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with (
        server.open_app_session() as outer,
        server.open_app_session() as inner,
        server.open_app_session() as client,
        server.open_app_session() as reader,
    ):
        await outer.execute(f"BEGIN; {PAYMENT}; {ACQUIRE_LOCK}")
        write = server.start_task(client.execute(PAYMENT))
        read = server.start_task(reader.execute(ACQUIRE_LOCK))
        await wait_until(lambda: server.execute_as_root(ROW_WAIT_QUERY))
        demotion = await start_demotion(server)
        await expect_error(inner.execute(AUDIT), 1290)
        await get_result(demotion)
        await expect_error(write, 2013)
        await outer.execute("DO RELEASE_LOCK('account')")
        await get_result(read)


@pytest.mark.parametrize("is_call", [False, True])
async def test_demotion_keeps_the_writes_that_wait_behind_a_running_write(mysql_cluster, is_call):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        "CREATE FUNCTION app.pause() RETURNS INT NO SQL BEGIN "
        "WHILE IS_USED_LOCK('account') DO DO SLEEP(0.05); END WHILE; RETURN 0; END; "
        f"CREATE PROCEDURE app.pay() BEGIN START TRANSACTION; {PAYMENT}; DO pause(); COMMIT; END; "
        "CREATE PROCEDURE app.no_op() DO 0; CALL app.no_op()"
    )
    async with server.open_app_session() as holder, server.open_root_session() as root:
        await root.execute(ACQUIRE_LOCK)
        long_write = server.start_task(
            holder.execute("CALL pay()" if is_call else f"{PAYMENT}, (pause(), '')")
        )
        await wait_for_state(server, "User sleep")
        write = server.start_task(server.write_row("payment"))
        await wait_until(lambda: root.read_value(ROW_WAIT_QUERY))
        demotion = await start_demotion(server)
        blocked_write = server.start_task(server.write_row("other"))
        done, _ = await asyncio.wait([write, long_write, demotion], timeout=3 * LOCK_WAIT_TIMEOUT)
        assert not done
        await root.execute("DO RELEASE_LOCK('account')")
        await get_result(asyncio.gather(long_write, demotion, blocked_write))
        assert await get_result(write)


async def test_demotion_ends_a_long_queue_without_reading_each_pair_of_waiters(mysql_cluster, monkeypatch):
    spy = create_autospec(Session.execute_batch, side_effect=Session.execute_batch)
    monkeypatch.setattr(Session, "execute_batch", spy)
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"SET GLOBAL max_connections = 1000, innodb_deadlock_detect = OFF; {PAYMENT}"
    )
    update = "UPDATE items SET value = UUID() WHERE name = 'payment'"
    async with contextlib.AsyncExitStack() as stack:
        root = await stack.enter_async_context(server.open_root_session())
        holder, *clients = [
            await stack.enter_async_context(server.open_app_session())
            for _ in range(MAX_EXAMINED_WAITER_COUNT + 2)
        ]
        await holder.execute(f"BEGIN; {update}")
        writes = [server.start_task(client.execute(update)) for client in clients]

        async def count_waiters():
            await asyncio.sleep(0.15)  # innodb_trx is stale until it goes unread for 0.1 s.
            return len(await root.execute(ROW_WAITERS_QUERY))

        await wait_until(count_waiters, lambda count: count == len(clients))
        demotion = await start_demotion(server)
        await expect_error(holder.execute(AUDIT), 1290)
        await get_result(demotion)
        errors = await asyncio.gather(*writes, return_exceptions=True)
        assert {error.code for error in errors} == {2013}
    statements = [call.args[1] for call in spy.call_args_list]
    assert "data_lock_waits" not in "".join(statements[: statements.index("KILL CONNECTION %s")])
