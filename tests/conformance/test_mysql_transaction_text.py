"""MySQL 9 fails reads of innodb_trx while a transaction's statement is not valid utf8mb3."""

import asyncio
from unittest import mock

import pytest

from ackctl.engines.mysql.clients.locks import ROW_WAITERS_QUERY
from ackctl.engines.mysql.clients.transactions import query_transactions
from ackctl.engines.mysql.connection.sessions import StatementError
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster, get_result, wait_until

pytestmark = pytest.mark.mysql


@pytest.fixture
async def server(tmp_path, template_directory):
    mysqld_path = install_package("mysql-9") / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, template_directory / "mysql-9") as cluster:
        yield (await cluster.start_members(0, ack_count=None))[0]


@pytest.mark.parametrize("is_deadlocked", [False, True])
async def test_demotion_ends_only_a_deadlocked_write_with_a_4_byte_character(server, is_deadlocked):
    async with server.open_app_session() as holder, server.open_root_session() as root:
        await holder.execute("BEGIN; INSERT INTO items VALUES ('balance', 'first')")
        write = server.start_task(server.write_row("balance", "😀"))
        await wait_until(lambda: root.execute("SELECT 1 FROM performance_schema.data_lock_waits"))
        waiter_ids = await root.list_threads("user = 'app' AND command = 'Query'")
        with pytest.raises(StatementError, match="3854"):
            await root.execute(ROW_WAITERS_QUERY)
        (waiters,) = await query_transactions(root, ROW_WAITERS_QUERY)
        assert [row["id"] for row in waiters] == list(waiter_ids)

        demotion = server.start_task(server.engine.set_read_only(is_read_only=True))
        await wait_until(lambda: root.list_threads("state = 'Waiting for global read lock'"))
        if is_deadlocked:
            with pytest.raises(StatementError, match="1290"):
                # Less than innodb_lock_wait_timeout, which would end the deadlock too.
                await asyncio.wait_for(holder.execute("INSERT INTO items VALUES ('payment', '')"), 20)
        else:
            await holder.execute("COMMIT")
        await get_result(demotion)
        assert bool(await get_result(write)) != is_deadlocked


async def test_locked_rows_are_not_scanned_if_no_write_waits_for_one(server):
    async with server.open_root_session() as root:
        await root.execute("DO GET_LOCK('a', 0)")
        server.start_task(
            server.execute_as_root(
                "BEGIN; INSERT INTO app.items VALUES ('key', ''); DO GET_LOCK('a', 600), '😀'"
            )
        )
        await wait_until(lambda: root.list_threads("state = 'User lock'"))

        with mock.patch.object(root, "execute_batch", wraps=root.execute_batch) as execute_batch:
            (waiters,) = await query_transactions(root, ROW_WAITERS_QUERY)

        assert not waiters and execute_batch.call_count > 1
        assert not any("data_locks" in call.args[0] for call in execute_batch.call_args_list)


async def test_locked_rows_are_not_scanned_while_a_write_waits_for_one(server):
    async with server.open_app_session() as holder, server.open_root_session() as root:
        await holder.execute("BEGIN; INSERT INTO items VALUES ('balance', 'first')")
        server.start_task(server.write_row("balance", "😀"))
        await wait_until(lambda: root.execute("SELECT 1 FROM performance_schema.data_lock_waits"))
        waiter_ids = await root.list_threads("user = 'app' AND info LIKE 'REPLACE%'")

        with mock.patch.object(root, "execute_batch", wraps=root.execute_batch) as execute_batch:
            (waiters,) = await query_transactions(root, ROW_WAITERS_QUERY)

        assert [row["id"] for row in waiters] == list(waiter_ids) and execute_batch.call_count > 1
        assert not any("data_locks" in call.args[0] for call in execute_batch.call_args_list)
