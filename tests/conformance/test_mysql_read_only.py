"""The agent changes the accounts of a read-only server, and no client can write meanwhile."""

import asyncio
import contextlib

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import derive_password, get_replica_user
from ackctl.engines.mysql.connection.sessions import StatementError
from tests.support.engine_cluster import get_result, wait_until

STATE_QUERY = (
    "SELECT CONCAT_WS('/', @@init_replica, @@replica_parallel_workers, @@super_read_only, "
    "@@max_prepared_stmt_count, (SELECT COUNT(*) FROM mysql.slave_master_info))"
)


async def change_allow_list(engine, index):
    await engine.set_allowed_replicas(frozenset({f"test-{10 + index}"}))


async def prepare_promotion(engine, index):
    await engine.prepare_promotion(frozenset({"test-9"}))


async def rotate_passwords(engine, index):
    engine.declare_secrets((engine.context.cluster_secret, f"secret-{index}"))
    await engine.update_passwords()
    assert not engine.has_pending_passwords()


@pytest.mark.parametrize("change_accounts", [change_allow_list, prepare_promotion, rotate_passwords])
async def test_neither_a_definer_nor_root_writes_during_an_account_change(mysql_cluster, change_accounts):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root("CREATE PROCEDURE app.add_item() INSERT INTO app.items VALUES (UUID(), '')")
    await server.engine.set_read_only(is_read_only=True)
    is_finished = asyncio.Event()

    async def collect_outcomes(session):
        outcomes = set()
        while not is_finished.is_set():
            try:
                await session.execute("CALL app.add_item()")
                outcomes.add("success")
            except StatementError as error:
                outcomes.add(error.code)
        return outcomes

    async with server.open_app_session() as application, server.open_root_session() as root:
        clients = [server.start_task(collect_outcomes(session)) for session in (application, root)]
        for index in range(5):
            await change_accounts(server.engine, index)
        is_finished.set()
        assert await get_result(asyncio.gather(*clients)) == [{1290}, {1290}]


async def test_account_change_leaves_no_gtid_setting_or_password(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    state, held_set = await server.execute_as_root(STATE_QUERY), (await server.engine.read_status()).held_set
    log_path = server.context.runtime_directory / "general.log"
    await server.execute_as_root("SET GLOBAL general_log_file = %s, GLOBAL general_log = ON", str(log_path))
    await server.engine.set_allowed_replicas(frozenset({"test-2"}))
    status = await server.engine.read_status()
    assert (status.allowed_replicas, status.held_set) == ({"test-2"}, held_set)
    assert await server.execute_as_root(STATE_QUERY) == state
    password = derive_password(server.context, get_replica_user(server.context, "test-2"))
    assert password.encode() not in log_path.read_bytes()


async def test_next_connection_removes_an_interrupted_account_change(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    state = await server.execute_as_root(STATE_QUERY)
    async with server.open_root_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        change = server.start_task(server.engine.set_allowed_replicas(frozenset({"test-2"})))
        await wait_until(lambda: backup.list_threads("state = 'Waiting for backup lock'"))
        change.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await change
        await get_result(server.engine.connect())
    assert await server.execute_as_root(STATE_QUERY) == state
    assert not (await server.engine.read_status()).allowed_replicas


async def test_failed_account_change_is_an_error(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    user = get_replica_user(server.context, "test-2")
    # The account that the driver creates has SYSTEM_USER, so it cannot be a mandatory role.
    await server.execute_as_root(
        "SET sql_log_bin = OFF, GLOBAL super_read_only = OFF; CREATE USER %s; "
        "SET GLOBAL super_read_only = ON",
        user,
    )
    state = await server.execute_as_root(STATE_QUERY)
    await server.execute_as_root("SET GLOBAL mandatory_roles = %s", user)
    with pytest.raises(EngineError, match="mandatory role"):
        await server.engine.set_allowed_replicas(frozenset())
    assert await server.execute_as_root(STATE_QUERY) == state


async def test_account_change_succeeds_at_the_prepared_statement_limit(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    async with server.open_root_session() as client:
        await client.execute("SET GLOBAL max_prepared_stmt_count = 1; PREPARE leaked FROM 'SELECT 1'")
        await server.engine.set_allowed_replicas(frozenset({"test-2"}))
        assert await client.read_value("SELECT @@max_prepared_stmt_count") == 1
    assert (await server.engine.read_status()).allowed_replicas == {"test-2"}
