"""A demotion completes although the transactions that it blocks hold rows that running writes need."""

import asyncio

import pytest

from ackctl.engines.mysql.connection.sessions import StatementError
from tests.support.engine_cluster import get_result, wait_until


async def start_blocked_demotion(server, holder):
    await holder.execute("BEGIN; INSERT INTO items VALUES ('balance', 'first')")
    write = server.start_task(server.write_row("balance", "second"))
    await wait_until(
        lambda: server.execute_as_root("SELECT COUNT(*) FROM performance_schema.data_lock_waits")
    )
    demotion = server.start_task(server.engine.set_read_only(is_read_only=True))
    async with server.open_root_session() as root:
        await wait_until(lambda: root.list_threads("state = 'Waiting for global read lock'"))
    return write, demotion


@pytest.mark.parametrize("has_run_call", [False, True])
async def test_demotion_ends_a_write_that_waits_for_a_blocked_transaction(mysql_cluster, has_run_call):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    if has_run_call:
        await server.execute_as_root("CREATE PROCEDURE app.no_op() DO 0; CALL app.no_op()")
    async with server.open_app_session() as holder:
        write, demotion = await start_blocked_demotion(server, holder)
        with pytest.raises(StatementError, match="1290"):
            # Less than innodb_lock_wait_timeout, which would end the deadlock too.
            await asyncio.wait_for(holder.execute("INSERT INTO items VALUES ('payment', '')"), 20)
        await get_result(demotion)
        assert not await get_result(write)
    assert await server.read_row("balance") is None


async def test_demotion_awaits_a_write_whose_blocker_can_commit(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as holder:
        write, demotion = await start_blocked_demotion(server, holder)
        assert await server.is_waiting_in_statement(write, "%items%")
        await holder.execute("COMMIT")
        await get_result(demotion)
        assert await get_result(write)
