"""What an administrator can do between two polls: the changes that leave a trace, and those that do not."""

import pytest

from ackctl.engines.interface import EngineError
from tests.support.batching_acker import connect_acker
from tests.support.engine_cluster import get_result
from tests.support.log_readers import disable_acker_check

ACK_COUNT = "rpl_semi_sync_source_wait_for_replica_count"


async def restart_agent(instance):
    await instance.engine.disconnect()
    instance.engine = instance.engine_class(instance.context)
    await instance.engine.connect()


async def test_reverted_change_of_semi_sync_counts_as_one_fallback(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=2)
    expected_count = (await primary.engine.read_status()).fallback_count
    for name, values in {
        ACK_COUNT: ("1", "2"),
        "rpl_semi_sync_source_wait_point": ("AFTER_COMMIT", "AFTER_SYNC"),
        "rpl_semi_sync_source_enabled": ("OFF", "ON"),
    }.items():
        await primary.execute_as_root("; ".join(f"SET GLOBAL {name} = {value}" for value in values))
        expected_count += 1
        for _ in range(2):
            await restart_agent(primary)
            status = await primary.engine.read_status()
            assert (status.fallback_count, status.ack_count, status.unsafe_settings) == (
                expected_count,
                2,
                (),
            )
    for ack_count in (1, 2):
        await primary.engine.set_ack_count(ack_count)
    await restart_agent(primary)
    assert (await primary.engine.read_status()).fallback_count == expected_count

    await primary.execute_as_root(f"SET GLOBAL {ACK_COUNT} = 1; SET GLOBAL {ACK_COUNT} = 2")
    await primary.wait_for_status(lambda status: status.fallback_count == expected_count + 1)


async def test_filter_that_came_and_went_marks_a_replica_but_no_primary(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root("SET GLOBAL init_replica = ''")
    statement = "STOP REPLICA SQL_THREAD; CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = ({})"
    await replica.execute_as_root(statement.format("app") + "; START REPLICA SQL_THREAD")
    assert await primary.write_row("key")
    gtid_set = (await primary.engine.read_status()).applied_set
    await replica.execute_as_root("DO WAIT_FOR_EXECUTED_GTID_SET(%s)", str(gtid_set))
    for instance in (primary, replica):
        await instance.execute_as_root(statement.format(""))
        await restart_agent(instance)
    assert (await primary.engine.read_status()).unsafe_settings == ()
    assert await replica.read_row("key") is None

    assert (await replica.engine.read_status()).unsafe_settings == ("replication_filter=removed",)
    await replica.engine.restore_safe_settings()
    status = await replica.engine.read_status()
    assert status.unsafe_settings == () and ":replication_filter:" in str(status.applied_set - gtid_set)


async def test_one_statement_of_an_administrator_releases_a_waiting_commit(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    write = await primary.start_waiting_write("key")
    with pytest.raises(EngineError, match="force_plus_permanent"):
        await primary.execute_as_root("UNINSTALL PLUGIN rpl_semi_sync_source")
    async with primary.open_app_session() as session:
        for statement in ("SET GLOBAL rpl_semi_sync_source_enabled = OFF", "SET sql_log_bin = OFF"):
            with pytest.raises(EngineError, match="Access denied"):
                await session.execute(statement)
    await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
    assert await get_result(write)


async def test_unlogged_write_succeeds_without_acks_and_changes_no_position(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    query = "SHOW BINARY LOG STATUS; SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source%'"
    async with primary.open_root_session() as session:
        expected_rows = await session.execute_batch(query)
        await primary.execute_as_root("SET sql_log_bin = OFF; INSERT INTO app.items VALUES ('key', 'value')")
        assert await session.execute_batch(query) == expected_rows
    assert await primary.read_row("key") == "value"


async def test_account_with_log_access_releases_a_commit_without_the_guard(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    disable_acker_check(primary.context.runtime_directory)
    write = await primary.start_waiting_write("key")
    await primary.execute_as_root(
        "SET sql_log_bin = OFF; CREATE USER reader IDENTIFIED BY 'password'; "
        "GRANT REPLICATION SLAVE ON *.* TO reader"
    )
    async with connect_acker(primary.address, "reader", "password", log_name="binlog.999999"):
        assert await get_result(write)
