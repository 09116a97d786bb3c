"""Batches against MySQL's own applier, on each supported series."""

import asyncio
import contextlib
import os
import random
import signal
import sys
from dataclasses import replace

import psutil
import pytest

from ackctl.engines.interface import ApplierMode, EngineError
from ackctl.engines.mysql.batches import commit, commit_fence, runner
from ackctl.engines.mysql.batches.builder import MAX_TRANSACTION_SIZE
from ackctl.engines.mysql.batches.commit import BRANCH_TABLE, LOCK_NAMES
from ackctl.engines.mysql.batches.partition import is_table_independent
from ackctl.engines.mysql.batches.statements import TableMap
from ackctl.protocol.gtid import EMPTY_GTID_SET
from tests.support import conflicting_transactions, crashing_batch_worker
from tests.support.batches import (
    advance_batches,
    attach_replicas,
    commit_in_batches,
    commit_scripts,
    finish_catch_up,
    read_contents,
    start_backlog,
)
from tests.support.engine_cluster import wait_until
from tests.support.mysql_transactions import SCHEMA, create_transactions

pytestmark = pytest.mark.mysql

SEED = int(os.environ.get("ACKCTL_TEST_SEED", "1"))
FOREIGN_UUID = "11111111-2222-3333-4444-555555555555"
INSERT = "INSERT INTO keyless VALUES (9, 0, 'other')"
LARGE_INSERT = f"REPLACE INTO items VALUES ('large', REPEAT('x', {MAX_TRANSACTION_SIZE}))"
UNBATCHABLE_SCRIPTS = {
    "DDL": "ALTER TABLE parents ADD COLUMN extra INT INVISIBLE DEFAULT 3",
    "DDL with rows": "CREATE TABLE selected SELECT * FROM keyless",
    "XA": f"XA START 'a'; {INSERT}; XA END 'a'; XA PREPARE 'a'; XA COMMIT 'a'",
    "XA in one phase": f"XA START 'b'; {INSERT}; XA END 'b'; XA COMMIT 'b' ONE PHASE",
    "a statement after rows": "SET binlog_format = MIXED, transaction_isolation = 'REPEATABLE-READ'; BEGIN; "
    f"INSERT INTO keyless VALUES (9, 0, UUID()); {INSERT}; COMMIT",
    "statements with context": "SET binlog_format = STATEMENT, transaction_isolation = 'REPEATABLE-READ'; "
    "SET @name = 77; INSERT INTO audit (name) VALUES (@name + FLOOR(RAND() * 9))",
    "TRUNCATE and RENAME": "TRUNCATE counters; INSERT INTO counters (name) VALUES (1); "
    "RENAME TABLE audit TO swapped, swapped TO audit",
    "a tagged GTID": f"SET gtid_next = '{FOREIGN_UUID}:tag:1'; {INSERT}; SET gtid_next = AUTOMATIC",
    "a large event": f"REPLACE INTO items VALUES ('huge', REPEAT('x', {17 * 1024**2}))",
    "many events": "INSERT INTO keyless SELECT 8, 0, REPEAT('x', 60000) FROM types, types AS other LIMIT 80",
    "a large compressed transaction": f"SET binlog_transaction_compression = ON; {LARGE_INSERT}",
}


@pytest.fixture(autouse=True)
def retry_at_once(monkeypatch):
    monkeypatch.setattr(runner, "MIN_RETRY_DELAY", 0.0)
    monkeypatch.setattr(runner, "MIN_TIMEOUT_RETRY_DELAY", 0.0)


async def test_batches_leave_the_same_data_as_the_native_applier(series_cluster):
    primary, native, batched = await attach_replicas(series_cluster, SCHEMA)
    expected_purged_set = (await batched.engine.read_status()).purged_set

    for index, (name, script) in enumerate(UNBATCHABLE_SCRIPTS.items()):
        await start_backlog(primary, batched)
        await primary.execute_as_root("SET GLOBAL binlog_checksum = %s", "NONE" if index == 3 else "CRC32")
        empty_script = (
            f"SET gtid_next = '{FOREIGN_UUID}:{2 * index + 1}'; BEGIN; COMMIT; SET gtid_next = AUTOMATIC"
        )
        scripts = create_transactions(f"{SEED}:{index}", 60 if index else 600)
        expected_purged_set |= await commit_scripts(primary, [empty_script, *scripts])
        await advance_batches(
            batched, lambda status, expected=expected_purged_set: expected <= status.applied_set
        )
        logged_set = await commit_scripts(primary, [script])
        await advance_batches(batched, lambda status: status.is_applier_ordered)
        status = await finish_catch_up(primary, batched)
        assert logged_set and status.purged_set == expected_purged_set, name
        if not index:
            await native.wait_until_applied(primary)
            assert await read_contents(batched) == await read_contents(native)

    await batched.restart_process()
    restarted = await batched.engine.read_status()
    assert (restarted.applied_set, restarted.purged_set) == (status.applied_set, status.purged_set)
    await native.wait_until_applied(primary)
    contents = await read_contents(batched)
    assert contents == await read_contents(native)
    source_contents = await read_contents(primary)
    assert all(rows and rows == source_contents[name][0] for name, (rows, *_) in contents.items())


async def count_stored_branches(replica):
    return await replica.execute_as_root(f"SELECT COUNT(*) FROM mysql.{BRANCH_TABLE}")


async def has_branch_table(replica):
    return bool(await replica.execute_as_root("SHOW TABLES FROM mysql LIKE %s", BRANCH_TABLE))


async def test_concurrent_sessions_keep_the_order_of_dependent_rows(series_cluster):
    primary, native, batched = await attach_replicas(series_cluster, conflicting_transactions.SCHEMA)
    async with batched.open_root_session() as session:
        for name in (
            *conflicting_transactions.INDEPENDENT_TABLES,
            *conflicting_transactions.DEPENDENT_TABLES,
        ):
            table_map = TableMap(
                b"".join(b"%c%b\0" % (len(part), part) for part in name.encode().split(b".")), b""
            )
            expected = name in conflicting_transactions.INDEPENDENT_TABLES
            assert await is_table_independent(session, table_map) == expected, name

    creators = 3 * [conflicting_transactions.create_change, conflicting_transactions.create_insert]
    for index, create_statement in enumerate(creators):
        await start_backlog(primary, batched)
        scripts = conflicting_transactions.create_transactions(f"{SEED}:{index}", 400, create_statement)
        await commit_in_batches(primary, batched, scripts)
        await finish_catch_up(primary, batched)
        await native.wait_until_applied(primary)
        for database in ("app", "other"):
            assert await read_contents(batched, database) == await read_contents(native, database)


SPANNING_SCRIPT = (
    "BEGIN; INSERT INTO entries (account) VALUES (1); INSERT INTO seats SELECT COUNT(*), NULL FROM seats; "
    "INSERT INTO duplicates VALUES (1); "
    "INSERT INTO balances VALUES (1, 1, '') ON DUPLICATE KEY UPDATE amount = amount + 1; COMMIT"
)
"""It needs the coordinator and three branches."""


async def read_transaction_counts(replica):
    """Return how often each table has received `SPANNING_SCRIPT`."""
    queries = (
        "COUNT(*) FROM app.entries",
        "COUNT(*) FROM app.seats",
        "COUNT(*) FROM app.duplicates",
        "SUM(amount) FROM app.balances",
    )
    return {await replica.execute_as_root(f"SELECT {query}") or 0 for query in queries}


async def test_batch_is_atomic_after_a_crash_in_each_phase_of_its_commit(series_cluster, monkeypatch):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(conflicting_transactions.SCHEMA)
    await replica.attach_to(primary, acking=False)
    initial_set = (await replica.wait_until_applied(primary)).applied_set
    crash_points = [("BEGIN", 2, 0), ("COMMIT", 0, 0), ("DELETE", 0, 3), ("DELETE", 2, 1)]

    async def interrupt_recovery(replica):
        """The agent fails after it has repeated the first branch, and before it commits that."""
        with monkeypatch.context() as patch:
            patch.setattr(commit, "_format_commit", lambda _: "KILL CONNECTION_ID()")
            with contextlib.suppress(EngineError):
                await replica.detach()
        await replica.restart_process()

    for recover in (
        lambda replica: replica.detach(),
        replace_agent,
        kill_server,
        interrupt_recovery,
        shut_down_host,
    ):
        for prefix, completed_count, stored_count in crash_points:
            command = (sys.executable, crashing_batch_worker.__file__, prefix, str(completed_count))
            monkeypatch.setattr(runner, "WORKER_COMMAND", command)
            await start_backlog(primary, replica)
            batch_set = await commit_scripts(primary, [SPANNING_SCRIPT])
            await advance_batches(replica, lambda status: not status.is_applier_ordered)
            await wait_until(lambda: read_worker_report(replica), lambda report: report.end_cause)
            assert await count_stored_branches(replica) == stored_count
            await recover(replica)
            status = await replica.engine.read_status()
            assert (batch_set <= status.applied_set) == bool(stored_count)
            assert await read_transaction_counts(replica) == {len(status.applied_set - initial_set)}
            assert not (status.unsafe_settings or await has_branch_table(replica))
            await replica.attach_to(primary, acking=False)
            status = await finish_catch_up(primary, replica)
            assert await read_transaction_counts(replica) == {len(status.applied_set - initial_set)}


@pytest.mark.parametrize("table", ["balances", "duplicates"])
async def test_blocked_session_rolls_back_the_other_sessions(mysql_cluster, table):
    primary, native, replica = await attach_replicas(mysql_cluster, conflicting_transactions.SCHEMA)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [SPANNING_SCRIPT])
    async with replica.open_root_session() as session:
        await session.execute(
            f"SET transaction_isolation = 'REPEATABLE-READ'; BEGIN; SELECT * FROM app.{table} FOR SHARE"
        )
        blocked_set = await commit_scripts(primary, [SPANNING_SCRIPT])
        await wait_until(lambda: read_worker_report(replica), lambda report: report.end_cause)
        await replica.detach()
        assert not blocked_set & (await replica.engine.read_status()).applied_set
        assert await read_transaction_counts(replica) == {1}
    await replica.attach_to(primary, acking=False)
    await finish_catch_up(primary, replica)
    await native.wait_until_applied(primary)
    assert await read_contents(replica) == await read_contents(native)


async def test_copy_with_a_branch_that_always_fails_stays_unsynced(mysql_cluster, monkeypatch):
    primary, _, replica = await attach_replicas(mysql_cluster, conflicting_transactions.SCHEMA)
    command = (sys.executable, crashing_batch_worker.__file__, "DELETE", "0")
    monkeypatch.setattr(runner, "WORKER_COMMAND", command)
    await start_backlog(primary, replica)
    await commit_scripts(primary, [SPANNING_SCRIPT])
    await advance_batches(replica, lambda status: not status.is_applier_ordered)
    await wait_until(lambda: read_worker_report(replica), lambda report: report.end_cause)
    await replica.execute_as_root("SET sql_log_bin = OFF; INSERT INTO app.entries VALUES (1, 1)")
    for change_role in (
        lambda: replica.engine.set_skips_fsync(skips_fsync=False),
        lambda: replica.attach_to(primary, acking=True),
        replica.detach,
    ):
        with pytest.raises(EngineError, match="cannot complete the last batch: MySQL error 1062"):
            await change_role()
        status = await replica.engine.read_status()
        assert status.skips_fsync and not (status.is_applier_ordered or status.is_acking)
    replica.context.unsynced_marker_path.unlink()
    with pytest.raises(EngineError, match="cannot complete the last batch"):
        await replica.engine.connect()


async def test_batches_end_during_a_backup(mysql_cluster):
    primary, _, replica = await attach_replicas(mysql_cluster, conflicting_transactions.SCHEMA)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [SPANNING_SCRIPT])
    async with replica.open_root_session() as session:
        await session.execute("LOCK INSTANCE FOR BACKUP")
        await commit_in_batches(primary, replica, [SPANNING_SCRIPT])
        await finish_catch_up(primary, replica)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [SPANNING_SCRIPT])
    await finish_catch_up(primary, replica)
    assert await read_transaction_counts(replica) == {3} and not await has_branch_table(replica)


async def test_batches_continue_beside_a_prepared_xa_transaction(series_cluster):
    primary, native, batched = await attach_replicas(series_cluster, SCHEMA)
    for index, end in enumerate(("COMMIT", "ROLLBACK")):
        insert = f"INSERT INTO items VALUES ('{end}', '')"
        await commit_scripts(primary, [f"XA START 'a'; {insert}; XA END 'a'; XA PREPARE 'a'"])
        await batched.wait_until_applied(primary)
        await start_backlog(primary, batched)
        await commit_in_batches(primary, batched, create_transactions(f"{SEED}:xa:{index}", 60))
        await batched.restart_process()
        await batched.attach_to(primary, acking=False)
        await commit_scripts(primary, [f"XA {end} 'a'"])
        await finish_catch_up(primary, batched)
    await native.wait_until_applied(primary)
    assert await read_contents(batched) == await read_contents(native)
    assert await batched.execute_as_root("SELECT GROUP_CONCAT(name) FROM app.items") == "COMMIT"


async def test_batches_record_gtids_that_the_log_has_out_of_order(mysql_cluster):
    """Later batches extend the intervals of earlier ones at both ends, and join them."""
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    numbers = [5, 4, 7, 6, 1, 3, 2]
    for number in numbers:
        insert = f"INSERT INTO items VALUES ('{number}', '')"
        script = f"SET gtid_next = '{FOREIGN_UUID}:{number}'; {insert}; SET gtid_next = AUTOMATIC"
        await commit_in_batches(primary, replica, [script, f"UPDATE items SET value = '{number}'"])
    await replica.restart_process()
    expected_set = (await primary.engine.read_status()).applied_set
    assert (await replica.engine.read_status()).applied_set == expected_set
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.items") == len(numbers)


async def test_failed_batch_changes_nothing_and_mysql_reports_the_error(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(conflicting_transactions.SCHEMA)
    assert await primary.write_row("missing")
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    await replica.execute_as_root(
        "SET GLOBAL super_read_only = OFF; SET sql_log_bin = OFF; DELETE FROM app.items; "
        "SET GLOBAL super_read_only = ON"
    )
    await start_backlog(primary, replica)
    first_set = await commit_scripts(primary, ["INSERT INTO items VALUES ('first', '')"])
    failed_set = await commit_scripts(
        primary,
        [
            SPANNING_SCRIPT.replace(
                "COMMIT",
                "INSERT INTO items VALUES ('second', ''); DELETE FROM items WHERE name = 'missing'; COMMIT",
            )
        ],
    )

    status = await advance_batches(replica, lambda status: status.replication_error)
    assert first_set <= status.applied_set and not failed_set & status.applied_set
    assert await replica.execute_as_root("SELECT GROUP_CONCAT(name) FROM app.items") == "first"
    assert await read_transaction_counts(replica) == {0}
    assert not status.unsafe_settings


@pytest.mark.parametrize("is_check_slow", [False, True])
async def test_relay_log_stays_if_the_source_has_purged_it(mysql_cluster, monkeypatch, is_check_slow):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    assert await primary.write_row("key")
    held_set = (await replica.wait_until_held(primary)).held_set

    async def purge_logs():
        await primary.execute_as_root("FLUSH LOCAL BINARY LOGS; PURGE BINARY LOGS BEFORE '2037-01-01'")
        return (await primary.engine.read_status()).purged_set

    await wait_until(purge_logs, lambda purged_set: held_set <= purged_set)
    await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    (worker,) = list_workers()
    has_fenced_commits = commit_fence.has_fenced_commits

    async def check_until_the_worker_fails(session):
        if replica.engine._connection.batch_runner._worker:
            await wait_until(lambda: read_worker_report(replica))
        return await has_fenced_commits(session)

    if is_check_slow:
        monkeypatch.setattr(commit_fence, "has_fenced_commits", check_until_the_worker_fails)
    await advance_batches(
        replica, lambda status: status.held_set != held_set or list_workers() not in ([worker], [])
    )
    assert (await replica.engine.read_status()).held_set == held_set


async def read_worker_report(replica):
    return replica.engine._connection.batch_runner._worker.report


def list_workers():
    workers = []
    for process in psutil.Process().children():
        try:
            if process.cmdline()[-1:] == [runner.WORKER_COMMAND[-1]]:
                workers.append(process)
        except psutil.NoSuchProcess:
            continue
    return workers


async def kill_worker(replica):
    for worker in list_workers():
        worker.send_signal(signal.SIGKILL)


async def kill_statement(replica):
    await kill_statements(replica, LOCK_NAMES[:1])


async def kill_branch_statements(replica):
    await kill_statements(replica, LOCK_NAMES[1:])


async def kill_statements(replica, lock_names):
    async with replica.open_root_session() as session:
        for lock_name in lock_names:
            if thread_id := await session.read_value("SELECT IS_USED_LOCK(%s)", lock_name):
                await session.kill_threads([thread_id], scope="QUERY")


async def kill_server(replica):
    await replica.restart_process()


async def shut_down_host(replica):
    """`agent --stop-instances` kills a server that it cannot connect to in time, and deletes the marker."""
    await replica.engine.stop()
    replica.context.unsynced_marker_path.unlink()
    await replica.start_process()


async def replace_agent(replica):
    """The old worker is not stopped, as if it had not noticed the exit of its agent."""
    old_engine, replica.engine = replica.engine, replica.engine_class(replace(replica.context))
    await replica.engine.connect()
    await old_engine.disconnect()


async def cancel_transition(replica, statement_count, monkeypatch):
    """Interrupt the start or the end of a run after `statement_count` of its queries, as a crash would."""
    execute_batch = runner.Session.execute_batch
    task, remaining_count = asyncio.current_task(), statement_count

    async def execute_until_crash(session, *arguments):
        nonlocal remaining_count
        results = await execute_batch(session, *arguments)
        remaining_count -= asyncio.current_task() is task
        if not remaining_count and asyncio.current_task() is task:
            raise InterruptedError
        return results

    with monkeypatch.context() as patch:
        patch.setattr(runner.Session, "execute_batch", execute_until_crash)
        try:
            await replica.engine.set_applier_mode(ApplierMode.BATCHES)
            await replica.engine.set_applier_mode(ApplierMode.ORDERED)
        except InterruptedError:
            await replace_agent(replica)
            return True
    return False


@pytest.mark.timeout(1200)
async def test_gtid_set_matches_the_data_after_each_kill(series_cluster, monkeypatch):
    """Each transaction changes three tables on different sessions, so a repeated or lost part shows."""
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(
        "CREATE TABLE app.ledger (memo VARBINARY(200)); "
        "CREATE TABLE app.entries (id INT AUTO_INCREMENT PRIMARY KEY); "
        "CREATE TABLE app.totals (id INT PRIMARY KEY, total INT); INSERT INTO app.totals VALUES (1, 0); "
        "CREATE PROCEDURE app.insert_rows(row_count INT) WHILE row_count > 0 DO START TRANSACTION; "
        "INSERT INTO app.ledger VALUES (RANDOM_BYTES(200)); INSERT INTO app.entries VALUES (); "
        "UPDATE app.totals SET total = total + 1; COMMIT; SET row_count = row_count - 1; END WHILE; "
        "SET GLOBAL sync_binlog = 0, innodb_flush_log_at_trx_commit = 0"
    )
    await replica.attach_to(primary, acking=False)
    initial_set, rng = (await replica.wait_until_applied(primary)).applied_set, random.Random(SEED)
    batched_set = EMPTY_GTID_SET

    async def check_copy():
        nonlocal batched_set
        await replica.detach()
        await replica.execute_as_root("STOP REPLICA; RESET REPLICA ALL")
        status = await replica.engine.read_status()
        row_count = await replica.execute_as_root("SELECT COUNT(*) FROM app.ledger")
        assert (row_count, status.unsafe_settings) == (len(status.applied_set - initial_set), ())
        assert await replica.execute_as_root("SELECT COUNT(*) FROM app.entries") == row_count
        assert await replica.execute_as_root("SELECT total FROM app.totals") == row_count
        assert not await has_branch_table(replica)
        assert await replica.execute_as_root("SELECT @@rpl_stop_replica_timeout") > 2
        batched_set = status.purged_set - initial_set
        await primary.engine.set_allowed_replicas(frozenset())
        await start_backlog(primary, replica)

    async def apply_backlog():
        # Batches start only with a backlog, and MySQL's applier can empty it during check_copy.
        await primary.execute_as_root("CALL app.insert_rows(500)")
        await advance_batches(
            replica, lambda status: status.lag_seconds == 0 and not status.is_applier_ordered
        )

    await start_backlog(primary, replica)
    kills = [kill_worker, kill_statement, kill_branch_statements, kill_server, replace_agent]
    for index, kill in enumerate(2 * kills):
        await primary.execute_as_root("CALL app.insert_rows(6000)")
        await advance_batches(replica, lambda status: not status.is_applier_ordered)
        if index >= len(kills) and not batched_set:
            # On a busy machine, every kill of the first round can precede the first commit of a batch.
            await advance_batches(
                replica, lambda status: status.purged_set - initial_set and not status.is_applier_ordered
            )
        with pytest.raises(EngineError, match="not configured as replica"):
            await replica.execute_as_root("START REPLICA")
        await asyncio.sleep(rng.uniform(0, 0.15))
        await kill(replica)
        await check_copy()
    assert batched_set
    # Each check discards the relay log, so every later iteration would receive this backlog again.
    await apply_backlog()
    await check_copy()

    is_interrupted, statement_count = True, 0
    while is_interrupted:
        statement_count += 1
        await primary.execute_as_root("CALL app.insert_rows(500)")
        await replica.wait_until_held(primary)
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
        await wait_until(lambda: read_worker_report(replica))
        is_interrupted = await cancel_transition(replica, statement_count, monkeypatch)
        await check_copy()
    assert statement_count > 10

    await apply_backlog()
    await finish_catch_up(primary, replica)
    assert await read_contents(replica) == await read_contents(primary)
