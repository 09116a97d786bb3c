"""Behavior that the simulator lacks. Numbers are rows of docs/development/mysql-driver.md."""

import asyncio
import contextlib
import signal
from dataclasses import replace

import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql


@pytest.mark.parametrize("target", ["QUERY", "CONNECTION"])
async def test_07_kill_does_not_end_the_wait(mysql_cluster, target):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    write = await primary.start_waiting_write("key")
    thread_id = await primary.execute_as_root(
        "SELECT id FROM performance_schema.processlist WHERE user = 'app'"
    )
    await primary.execute_as_root(f"KILL {target} {thread_id}")
    assert await primary.is_waiting_for_acks(write) if target == "QUERY" else not await get_result(write)
    assert (await primary.engine.read_status()).has_waiting_commits
    await replica.attach_to(primary)
    await primary.wait_until_applied(primary)
    assert await primary.read_row("key") == "value"


async def test_09_gate_also_fails_the_waiting_commits_of_privileged_accounts(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    writes = []
    for count in (1, 2):
        statement = f"INSERT INTO app.items VALUES ('key{count}', '')"
        writes.append(primary.start_task(primary.execute_as_root(statement)))
        await primary.wait_for_status(lambda status, n=count: len(status.held_set - status.applied_set) == n)
    await primary.engine.set_gate(is_open=False)
    await primary.engine.set_ack_count(None)
    for write in writes:
        with pytest.raises(EngineError, match="Lost connection"):
            await get_result(write)


async def test_10_login_that_began_before_the_denial_is_ended(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    reader, writer = await asyncio.open_connection("127.0.0.1", primary.context.port)
    with contextlib.closing(writer):
        assert b"caching_sha2_password" in await reader.read(1024)
        await primary.engine.set_allowed_replicas(frozenset())
        query = "SELECT COUNT(*) FROM performance_schema.processlist WHERE user = 'unauthenticated user'"
        assert await primary.execute_as_root(query) == 0


async def test_12_replica_variable_has_no_effect_on_a_running_receiver(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root("SET GLOBAL rpl_semi_sync_replica_enabled = OFF")
    assert (await replica.engine.read_status()).is_acking
    assert await get_result(primary.write_row("acked"))
    await replica.attach_to(primary, acking=False)
    await replica.execute_as_root("SET GLOBAL rpl_semi_sync_replica_enabled = ON")
    assert await primary.is_waiting_for_acks(await primary.start_waiting_write("waiting"))


async def test_20_pending_rotation_blocks_markers_until_commits_are_released(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    await primary.start_waiting_write("key")
    held_set = (await primary.engine.read_status()).held_set
    assert await primary.is_waiting_in_statement(
        primary.start_task(primary.execute_as_root("FLUSH LOCAL BINARY LOGS")), "FLUSH%"
    )
    marker = primary.start_task(primary.engine.write_marker())
    assert await primary.is_waiting_for_acks(marker)
    assert (await get_result(primary.engine.read_status())).held_set == held_set
    await get_result(primary.engine.set_gate(is_open=False))
    await get_result(primary.engine.set_ack_count(None))
    assert held_set <= await get_result(marker)


async def test_21_open_sessions_work_while_an_account_statement_blocks_logins(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    statement = primary.start_task(primary.execute_as_root("CREATE USER auditor"))
    await primary.wait_for_status(lambda status: status.has_waiting_commits)
    assert await primary.is_waiting_for_acks(primary.start_task(primary.read_row("key")))
    await primary.wait_for_status(lambda status: status.are_logins_blocked)
    await get_result(primary.engine.set_gate(is_open=False))
    with pytest.raises(EngineError, match="Lost connection"):
        await get_result(statement)
    await get_result(primary.engine.set_ack_count(None))
    await get_result(primary.engine.write_marker())


async def start_replica_with_partial_transaction(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    assert await primary.write_row("first")
    await replica.wait_until_applied(primary)
    replica.send_signal(signal.SIGSTOP)
    # 40 MB exceed the socket buffers, so the replica gets only a part of the transaction.
    await primary.execute_as_root(
        "INSERT INTO app.items WITH RECURSIVE numbers (number) AS "
        "(SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < 1000) "
        "SELECT number, REPEAT('x', 40000) FROM numbers"
    )
    sent_size_query = (
        "SELECT MAX(variable_value + 0) FROM performance_schema.status_by_thread "
        "JOIN performance_schema.threads USING (thread_id) "
        "WHERE variable_name = 'Bytes_sent' AND processlist_command LIKE 'Binlog Dump%'"
    )
    await wait_until(lambda: primary.execute_as_root(sent_size_query), lambda size: (size or 0) > 100_000)
    await primary.engine.stop()
    replica.send_signal(signal.SIGCONT)
    await wait_until(lambda: replica.execute_as_root("SELECT @@global.gtid_owned"))
    await replica.detach()
    return primary, replica


async def test_shutdown_does_not_wait_for_a_partly_received_transaction(mysql_cluster):
    _, replica = await start_replica_with_partial_transaction(mysql_cluster)
    await replica.engine.prepare_shutdown()
    await replica.engine.disconnect()
    assert replica.engine.begin_shutdown()
    await get_result(replica.engine.wait_for_exit())
    error_log = (replica.context.runtime_directory / "error.log").read_text()
    assert "Shutdown completed" in error_log
    await replica.start_process()
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.items WHERE name = '2'") == 0


async def test_promotion_rolls_back_a_partly_received_transaction(mysql_cluster):
    primary, replica = await start_replica_with_partial_transaction(mysql_cluster)
    status = await replica.engine.read_status()
    assert status.held_set == status.applied_set

    await get_result(replica.engine.set_allowed_replicas(frozenset({primary.name})))
    await get_result(replica.promote(None))
    assert await get_result(replica.write_row("1"))
    assert await replica.read_row("2") is None
    assert (await replica.engine.read_status()).replication_error is None


async def test_replica_with_a_failed_applier_changes_its_source_and_keeps_its_relay_log(mysql_cluster):
    primary, replica, other = await mysql_cluster.start_members(2, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root(
        "SET sql_log_bin = OFF; SET GLOBAL super_read_only = OFF; DROP TABLE app.items"
    )
    assert await primary.write_row("key")
    status = await replica.wait_for_status(lambda status: not status.is_applier_running)
    assert status.replication_error and status.unsafe_settings == ("super_read_only=0",)
    assert "app.items" in status.replication_error
    await replica.engine.set_source(other.address, acking=False)
    changed_status = await replica.wait_for_status(lambda status: not status.is_applier_running)
    assert (changed_status.source_address, changed_status.held_set) == (other.address, status.held_set)

    await replica.execute_as_root(
        "SET sql_log_bin = OFF; CREATE TABLE app.items (name VARCHAR(64) PRIMARY KEY, value LONGTEXT)"
    )
    await replica.detach()
    await replica.wait_until_applied(primary)
    assert await replica.read_row("key") == "value"


async def test_drifted_settings_are_restored_and_persisted_ones_are_ignored(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    await primary.execute_as_root(
        "STOP REPLICA; "
        "SET PERSIST sync_binlog = 0, binlog_format = MIXED, rpl_semi_sync_source_wait_point = AFTER_COMMIT, "
        "binlog_order_commits = OFF, offline_mode = OFF, read_only = OFF; START REPLICA SQL_THREAD"
    )
    assert len((await primary.engine.read_status()).unsafe_settings) == 4
    await primary.engine.restore_safe_settings()
    assert (await primary.engine.read_status()).unsafe_settings == ()
    await primary.restart_process()
    status = await primary.engine.read_status()
    assert status.unsafe_settings == () and status.is_read_only and not status.is_gate_open


async def test_flush_status_does_not_hide_a_reported_fallback(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    await primary.engine.set_ack_count(None)
    assert (await primary.engine.read_status()).fallback_count == 1
    await primary.execute_as_root("FLUSH LOCAL STATUS")
    assert (await primary.engine.read_status()).fallback_count == 1


async def test_markers_leave_no_row(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    for _ in range(3):
        await primary.engine.write_marker()
    assert await primary.execute_as_root("SELECT COUNT(*) FROM ackctl.markers") == 0


async def test_replica_refuses_a_source_with_another_certificate(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    source = await mysql_cluster.start_recipient(cluster_secret="secret-of-another-cluster")
    await replica.engine.set_source(source.address, acking=True)
    status = await replica.wait_for_status(lambda status: status.replication_error)
    assert "certificate verify failed" in status.replication_error


async def test_long_path_works_and_a_bad_option_is_named(mysql_cluster, tmp_path):
    directory = tmp_path / ("long path #" * 12)
    instance = await mysql_cluster.start_recipient(
        data_directory=directory / "data", runtime_directory=directory / "run"
    )
    await instance.engine.stop()
    settings = MysqlSettings({"innodb_no_such_option": "1"})
    instance.engine = instance.engine_class(replace(instance.context, settings=settings))
    with pytest.raises(EngineError, match="unknown variable 'innodb_no_such_option=1'"):
        await instance.start_process()


async def test_bad_option_that_a_recipient_omits_is_named_by_a_server_with_data(mysql_cluster):
    (instance,) = await mysql_cluster.start_copies(1)
    await instance.engine.stop()
    settings = MysqlSettings({"no_such_option": "1"})
    instance.engine = instance.engine_class(replace(instance.context, settings=settings))
    with pytest.raises(EngineError, match="unknown variable 'no_such_option=1'"):
        await instance.start_process()
