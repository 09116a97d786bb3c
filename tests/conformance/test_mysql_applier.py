"""What the MySQL driver reports of a busy applier, and how it treats readers and statement-based events."""

import contextlib
import os
import time
from unittest import mock

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.locks import list_applier_blockers
from ackctl.engines.mysql.replica.no_ops import is_no_op_statement
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.engines.mysql.replica.unsynced import try_stop_applier
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

REQUIRE_ROW_FORMAT = "CHANGE REPLICATION SOURCE TO GTID_ONLY = 1, REQUIRE_ROW_FORMAT = 1"


async def wait_for_sample(replica, predicate):
    def get_sample(status):
        return status.activities.get(ActivityKind.APPLY, ActivitySample())

    return get_sample(await replica.wait_for_status(lambda status: predicate(get_sample(status))))


async def test_each_lock_is_named_with_its_holder_and_can_be_preempted(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    update = "UPDATE app.items SET value = UUID()"
    for lock, statement, expected in [
        ("FLUSH TABLES WITH READ LOCK", "INSERT INTO app.items VALUES ('a', 'b')", "global read lock"),
        ("LOCK TABLES app.items READ LOCAL", update, "table metadata lock on app.items"),
        ("BEGIN; SELECT * FROM app.items FOR SHARE", update, "row lock"),
        ("BEGIN; SELECT * FROM app.items", "ALTER TABLE app.items COMMENT 'secret'", "COMMENT ?: waiting"),
    ]:
        async with replica.open_root_session() as session:
            session_id = await session.read_value(f"{lock}; SELECT CONNECTION_ID()")
            sent_at = time.monotonic()
            await primary.execute_as_root(statement)
            committed_at = time.monotonic()
            blocker = (await wait_for_sample(replica, lambda sample: sample.blocker)).blocker
            assert expected in blocker and f"held by session {session_id} of user ackctl_superuser" in blocker
            min_lag = time.monotonic() - committed_at
            assert min_lag <= (await replica.engine.read_status()).lag_seconds <= time.monotonic() - sent_at
            assert await replica.engine.end_blocking_sessions() == 1
            await replica.wait_until_applied(primary)
    await replica.wait_for_status(
        lambda status: status.lag_seconds == 0 and ActivityKind.APPLY not in status.activities
    )


async def test_search_for_blockers_does_not_pair_queued_readers_with_lock_holders(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    session_count, is_waiting = 150, "state = 'Waiting for table metadata lock'"
    async with contextlib.AsyncExitStack() as stack, replica.open_root_session() as root:
        for _ in range(session_count):
            holder = await stack.enter_async_context(replica.open_app_session())
            await holder.execute("BEGIN; TABLE items")
        await primary.execute_as_root("ALTER TABLE app.items ADD extra INT")
        await wait_until(lambda: root.list_threads(is_waiting))
        for _ in range(session_count):
            replica.start_task(replica.read_row("key"))
        await wait_until(lambda: root.list_threads(is_waiting), lambda ids: len(ids) > session_count)

        async def count_row_reads():
            rows = await root.execute("SHOW SESSION STATUS LIKE 'Handler_read%'")
            return sum(int(row["Value"]) for row in rows)

        initial_count = await count_row_reads()
        assert len(await list_applier_blockers(root)) == session_count
        assert await count_row_reads() - initial_count < session_count**2


async def test_long_statement_progresses(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(
        "SET binlog_format = STATEMENT; "
        "INSERT INTO app.items VALUES ('a', BENCHMARK(IF(@@global.read_only, 1e12, 1), SHA2('a', 256)))"
    )
    first = await wait_for_sample(replica, lambda sample: sample.detail)
    assert first.detail.startswith("INSERT INTO app.items VALUES (?, BENCHMARK") and first.blocker is None
    await wait_for_sample(replica, lambda sample: sample.position > first.position)


async def test_drain_ends_readers_and_spares_backups(mysql_cluster):
    _, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.execute_as_root("SET GLOBAL init_connect = 'SET @custom = 1'")
    async with (
        replica.open_app_session() as reader,
        replica.open_app_session() as read_committed_reader,
        replica.open_app_session() as snapshot,
        replica.open_app_session() as lock_holder,
        replica.open_root_session() as operator,
    ):
        await read_committed_reader.execute(
            "SET transaction_isolation = 'READ-COMMITTED'; BEGIN; TABLE items"
        )
        await snapshot.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT")
        await lock_holder.execute("LOCK TABLES items READ LOCAL")
        await replica.engine.set_draining(is_draining=True)
        assert (await replica.engine.read_status()).is_draining
        with pytest.raises((EngineError, MySQLError)):
            await replica.read_row("key")
        await snapshot.execute("TABLE items; COMMIT")
        await lock_holder.execute("TABLE items; UNLOCK TABLES")
        await replica.engine.set_draining(is_draining=True)
        for session in (reader, read_committed_reader, snapshot):
            with pytest.raises(EngineError):
                await session.execute("TABLE items")
        for session in (lock_holder, operator):
            await session.execute("TABLE app.items")
    await replica.execute_as_root(
        "SET sql_log_bin = 0, GLOBAL super_read_only = 0; GRANT PROCESS ON *.* TO app"
    )
    async with replica.open_app_session() as monitor:
        await replica.engine.set_draining(is_draining=True)
        assert await monitor.read_value("SELECT @custom") == 1
    await replica.execute_as_root(
        "SET sql_log_bin = 0; REVOKE PROCESS ON *.* FROM app; GRANT SELECT ON *.* TO app; "
        "CREATE ROLE backups, operations; GRANT RELOAD ON *.* TO backups; GRANT backups TO operations"
    )
    await replica.engine.set_draining(is_draining=True)
    with pytest.raises((EngineError, MySQLError)):
        await replica.read_row("key")
    await replica.execute_as_root("SET sql_log_bin = 0; GRANT operations TO app")
    await replica.engine.set_draining(is_draining=True)
    async with replica.open_app_session() as backup:
        await replica.engine.set_draining(is_draining=True)
        await backup.execute("TABLE items")
    await replica.engine.set_draining(is_draining=False)
    assert await replica.execute_as_root("SELECT @@init_connect") == "SET @custom = 1"


async def test_channel_that_requires_row_events_is_converted_without_a_loss(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.detach()
    await replica.execute_as_root(f"STOP REPLICA; {REQUIRE_ROW_FORMAT}")
    with mock.patch("ackctl.engines.mysql.replica.replication._permit_statement_events", return_value=False):
        await replica.attach_to(primary)
    await primary.execute_as_root("SET binlog_format = STATEMENT; INSERT INTO app.items VALUES ('a', 'b')")
    assert await primary.write_row("later")
    await replica.wait_for_status(lambda status: status.replication_error and not status.is_applier_running)
    held_set = (await replica.wait_until_held(primary)).held_set
    await primary.engine.set_allowed_replicas(frozenset())
    await replica.engine.set_source(primary.address, acking=True)
    assert (await replica.engine.read_status()).applied_set == held_set

    await replica.execute_as_root(f"STOP REPLICA; {REQUIRE_ROW_FORMAT}")
    await replica.attach_to(primary)
    await primary.execute_as_root("SET binlog_format = STATEMENT; UPDATE app.items SET value = 'c'")
    await replica.wait_until_applied(primary)
    assert [await replica.read_row(key) for key in ("a", "later")] == ["c", "c"]


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("FLUSH SLOW LOGS", True),
        ("use `a``; DROP`; /* job */ -- nightly\n analyze table report", True),
        ("use `; FLUSH `; DROP TABLE report", False),
        ("/*!80000 DROP TABLE */ flush", False),
        ("/* a */ DROP TABLE /* b */ flush", False),
        ("--\nCREATE TABLE jobs (\n  repair DATE)", False),
        ("--\nFLUSH STATUS", True),
        ("BEGIN", False),
        ("TRUNCATE TABLE `app`.`cache`", False),
    ],
)
def test_only_maintenance_statements_are_no_ops(statement, expected):
    assert is_no_op_statement(statement) == expected


async def test_relaxed_settings_are_restored_with_a_running_applier(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary, acking=False)
    query = (
        "SELECT CONCAT_WS(' ', @@sync_binlog, @@innodb_flush_log_at_trx_commit, COUNT(thread_id)) "
        "FROM performance_schema.replication_applier_status_by_worker"
    )
    durable_settings = await replica.execute_as_root(query)
    # An agent of release 0.3 left the applier in this state.
    await replica.execute_as_root(
        "STOP REPLICA SQL_THREAD; SET GLOBAL replica_parallel_workers = 8, "
        "replica_preserve_commit_order = OFF; START REPLICA SQL_THREAD"
    )
    for skips_fsync, expected in ((True, "0 2 8"), (False, durable_settings)):
        await replica.engine.set_skips_fsync(skips_fsync=skips_fsync)
        assert await primary.write_row("key", expected)
        status = await replica.wait_until_applied(primary)
        assert (status.skips_fsync, status.unsafe_settings) == (skips_fsync, ())
        assert await replica.execute_as_root(query) == expected
        assert status.is_applier_ordered != skips_fsync


async def test_stop_that_times_out_continues_and_restores_the_timeout(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root("SET GLOBAL rpl_stop_replica_timeout = 77")
    async with replica.open_root_session() as lock_holder, replica.open_root_session() as session:
        await lock_holder.execute("LOCK TABLES app.items READ")
        assert await primary.write_row("key")
        query = "SELECT COUNT(*) FROM performance_schema.metadata_locks WHERE lock_status = 'PENDING'"
        await wait_until(lambda: session.read_value(query))
        assert not await try_stop_applier(session)
        assert await session.read_value("SELECT @@global.rpl_stop_replica_timeout") == 77
    await replica.wait_for_status(lambda status: not status.is_applier_running)


@pytest.mark.parametrize("end", ["promotion", "agent_restart", "timeout"])
async def test_backlog_tuning_keeps_syncs_and_commit_order_and_ends(mysql_cluster, monkeypatch, end):
    monkeypatch.setattr("ackctl.engines.mysql.replica.backlog_tuning.MIN_BACKLOG_COUNT", 2)
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)

    async def read_settings():
        await replica.engine.read_status()
        async with replica.open_root_session() as session:
            workers = await session.execute(
                "SELECT thread_os_id AS id FROM performance_schema.threads WHERE name LIKE '%replica_worker'"
            )
            has_log_threads = await session.read_value(
                "SELECT variable_value = 'ON' FROM performance_schema.global_variables "
                "WHERE variable_name = 'innodb_log_writer_threads'"
            )
        return has_log_threads, {os.sched_getscheduler(worker["id"]) for worker in workers}

    default_settings = await read_settings()
    assert default_settings == (1, {os.SCHED_OTHER})
    async with replica.open_root_session() as lock_holder:
        await lock_holder.execute("LOCK TABLES app.items READ LOCAL")
        assert await primary.write_row("first") and await primary.write_row("second")
        await wait_until(read_settings, lambda settings: settings[1] == {os.SCHED_BATCH})
        # Without log writer threads, a large transaction can fill this small redo log and deadlock it.
        assert await read_settings() == (1, {os.SCHED_BATCH})
        if end == "timeout":
            monkeypatch.setattr("ackctl.engines.mysql.replica.backlog_tuning.HOLD_DURATION", 0.0)
            await replica.engine.read_status()
    status = await replica.wait_until_applied(primary)
    assert status.is_applier_ordered and not (status.skips_fsync or status.unsafe_settings)
    if end == "promotion":
        await replica.detach()
        await replica.engine.set_read_only(is_read_only=False)
    elif end == "agent_restart":
        await replica.engine.disconnect()
        await replica.execute_as_root("SET GLOBAL innodb_log_writer_threads = OFF")
        await replica.engine.connect()
    await wait_until(read_settings, lambda settings: settings == default_settings)


async def test_restarts_of_the_applier_return_the_memory_of_its_workers(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary, acking=False)
    sizes = {32: [], 8: []}
    for worker_count in 5 * tuple(sizes):
        await replica.execute_as_root(
            "STOP REPLICA SQL_THREAD; SET GLOBAL replica_parallel_workers = %s; START REPLICA SQL_THREAD",
            worker_count,
        )
        assert await primary.write_row("key", f"{len(sizes[worker_count])} {worker_count}")
        await replica.wait_until_applied(primary)
        sizes[worker_count].append(replica.engine.find_process().memory_info().rss)
    assert sizes[8][-1] < sizes[32][0] - 100 * 1024**2


async def test_no_ops_are_proved_after_a_crash_and_in_versioned_comments(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    initial_set = (await replica.engine.read_status()).applied_set
    await replica.execute_as_root("FLUSH SLOW LOGS; /*!50000 FLUSH STATUS */")
    await replica.restart_process()
    status = await replica.engine.read_status()
    assert len(status.no_op_set) == 2 and status.no_op_set == status.applied_set - initial_set
    await replica.execute_as_root("SET GLOBAL super_read_only = OFF")
    await replica.execute_as_root("/*!99999 FLUSH */ TRUNCATE app.items")
    assert (await replica.engine.read_status()).no_op_set == status.no_op_set


async def test_new_agent_does_not_search_the_log_for_proved_no_ops(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    await replica.execute_as_root("FLUSH SLOW LOGS; FLUSH SLOW LOGS")
    no_op_set = (await replica.engine.read_status()).no_op_set
    await replica.engine.disconnect()
    replica.engine = replica.engine_class(replica.context)
    await replica.engine.connect()
    with mock.patch("ackctl.engines.mysql.replica.no_ops.read_events_after_gtid", side_effect=AssertionError):
        assert len(no_op_set) == 2 and (await replica.engine.read_status()).no_op_set == no_op_set


async def test_backup_lock_blocks_no_receiver_and_can_be_preempted(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    replicas = frozenset({replica.name})
    await primary.engine.set_allowed_replicas(replicas)
    await replica.detach()
    await replica.execute_as_root(f"STOP REPLICA; {REQUIRE_ROW_FORMAT}")
    await primary.execute_as_root("SET sql_log_bin = 0; DROP USER ackctl_fence")
    async with primary.open_root_session() as primary_backup, replica.open_root_session() as replica_backup:
        session_id = await primary_backup.read_value("LOCK INSTANCE FOR BACKUP; SELECT CONNECTION_ID()")
        await replica_backup.execute("LOCK INSTANCE FOR BACKUP")
        await get_result(primary.engine.connect())
        with pytest.raises(EngineError, match="backup lock"):
            await get_result(primary.engine.commit_empty_transactions(EMPTY_GTID_SET))
        list_blockers = primary.engine.list_allow_list_blockers
        assert await list_blockers(replicas) == set()
        assert await list_blockers(frozenset()) == {session_id}

        await get_result(replica.attach_to(primary))
        assert await get_result(primary.write_row("key"))
        assert await primary_backup.read_value("SELECT 1") and await replica_backup.read_value("SELECT 1")

        await replica.detach()
        assert await replica.engine.end_blocking_sessions() == 1
        await get_result(replica.promote(1))


async def test_relay_log_that_a_backup_has_kept_is_purged_without_a_receiver(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with replica.open_root_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        for _ in range(3):
            await primary.execute_as_root("INSERT INTO app.items VALUES (UUID(), ''); FLUSH BINARY LOGS")
        await replica.wait_until_applied(primary)
        await replica.detach()
        await backup.execute("UNLOCK INSTANCE")
    assert (await replica.engine.read_log_inventory()).backlog_size > 0
    await replica.engine.purge_relay_log()
    await wait_until(replica.engine.read_log_inventory, lambda inventory: inventory.backlog_size == 0)


async def test_preparation_for_a_promotion_causes_no_deadlock_of_the_applier(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    assert await primary.write_row("first")
    await replica.wait_until_applied(primary)
    async with replica.open_root_session() as reader:
        await reader.execute("BEGIN; SELECT 1 FROM app.items WHERE name = 'first' FOR SHARE")
        assert await primary.write_row("first", "changed") and await primary.write_row("second")
        await wait_until(lambda: reader.list_threads("state LIKE %s", "Waiting for preceding%"))
        await get_result(replica.engine.prepare_promotion(frozenset({primary.name})))
        assert await reader.list_threads("state LIKE %s", "Waiting for preceding%")
    await replica.wait_until_applied(primary)
    query = "SELECT count_transactions_retries FROM performance_schema.replication_applier_status"
    assert await replica.execute_as_root(query) == 0


async def test_source_change_keeps_the_relay_log_of_a_failed_applier_that_is_still_exiting(
    mysql_cluster,
):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    await primary.execute_as_root("SET sql_log_bin = OFF; CREATE TABLE app.unlogged (id INT PRIMARY KEY)")
    await replica.set_applier_stalled(is_stalled=True)
    await primary.execute_as_root("INSERT INTO app.unlogged VALUES (1)")
    held_set = (await replica.wait_until_held(primary)).held_set
    await replica.set_applier_stalled(is_stalled=False)
    await replica.wait_for_status(lambda status: status.replication_error and not status.is_applier_running)

    async def read_exiting_channel(session):
        return await read_channel(session) | {"Replica_SQL_Running": "Yes"}

    with mock.patch("ackctl.engines.mysql.replica.replication.read_channel", read_exiting_channel):
        await replica.engine.set_source(replica.address, acking=False)
    assert (await replica.engine.read_status()).held_set == held_set
