"""A write of a transaction's cache file in tmpdir fails, and MySQL fails only the statement."""

import contextlib
import os
import subprocess

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, ProcessState
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.log import cache_holes
from ackctl.lab.tools import find_program
from tests.conformance.test_mysql_diverging_statements import count_marks
from tests.conformance.test_mysql_encryption import start_encrypted_primary
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

TABLE = "CREATE TABLE app.payments (id INT PRIMARY KEY, document MEDIUMBLOB, amount BIGINT)"
INSERT = "INSERT INTO app.payments VALUES (%s, REPEAT('x', %s), -1)"
LARGE_SIZE = 1_100_000
"""It exceeds the default binlog_cache_size."""


@contextlib.asynccontextmanager
async def fail_writes(session, fault="error=ENOSPC"):
    thread_id = await session.read_value(
        "SELECT thread_os_id FROM performance_schema.threads WHERE processlist_id = CONNECTION_ID()"
    )
    options = (f"--inject=write:{fault}", f"--output={os.devnull}", f"--attach={thread_id}")
    with subprocess.Popen([find_program("strace"), *options], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if "attached" not in (line := tracer.stderr.readline()):
                raise OSError(line)
            yield
        finally:
            tracer.kill()


@contextlib.asynccontextmanager
async def open_damaged_transaction(primary, first_size=LARGE_SIZE):
    """No status is read until the caller does so."""
    await primary.execute_as_root(TABLE)
    await primary.engine.read_status()
    async with primary.open_root_session() as session:
        await session.execute(f"BEGIN; {INSERT}", 1, first_size)
        async with fail_writes(session):
            with pytest.raises(EngineError, match="No space left"):
                await session.execute(INSERT, 2, LARGE_SIZE)
        yield session


async def test_transaction_of_ordinary_size_needs_no_file(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(TABLE)
    async with primary.open_root_session() as session:
        await session.execute("BEGIN")
        async with fail_writes(session):
            await session.execute(INSERT, 1, 1_000_000)
        await session.execute("COMMIT")


async def test_session_cannot_commit_after_the_next_status(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary) as session:
        await primary.engine.read_status()
        with pytest.raises(EngineError):
            await session.execute("COMMIT")
    assert await primary.execute_as_root("SELECT COUNT(*) FROM app.payments") == 0
    assert count_marks(await primary.engine.read_status()) == 0


async def test_failure_within_a_table_map_is_found(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    # The first statement ends about 20 bytes before the end of the buffer.
    async with open_damaged_transaction(primary, first_size=1024**2 - 200) as session:
        error_numbers = await session.read_value(
            "SELECT GROUP_CONCAT(error_number) "
            "FROM performance_schema.events_errors_summary_by_thread_by_error "
            "WHERE thread_id = PS_CURRENT_THREAD_ID() AND sum_error_raised"
        )
        assert error_numbers == "1534"
        await primary.engine.read_status()
        with pytest.raises(EngineError):
            await session.execute("COMMIT")


async def test_session_that_exceeds_the_maximum_cache_size_is_not_killed(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(f"{TABLE}; SET GLOBAL max_binlog_cache_size = 1048576")
    await primary.engine.read_status()
    async with primary.open_root_session() as session:
        with pytest.raises(EngineError, match="1197"):
            await session.execute(f"BEGIN; {INSERT}; {INSERT}", 1, 3 * LARGE_SIZE, 2, 3 * LARGE_SIZE)
        assert count_marks(await primary.engine.read_status()) == 0
        await session.execute("ROLLBACK")


@pytest.mark.parametrize(
    "is_polled_between",
    [True, pytest.param(False, marks=mark_known_issue("an application's error is counted like error 3"))],
)
async def test_maximum_cache_size_causes_no_mark_in_an_encrypted_log(series_cluster, is_polled_between):
    # With a smaller size than the default, the agent's own warnings are counted like error 3.
    options = SMALL_FOOTPRINT_OPTIONS.copy()
    del options["performance_schema_error_size"]
    primary = await start_encrypted_primary(series_cluster, settings=MysqlSettings(options, encryption=True))
    await primary.execute_as_root(f"{TABLE}; SET GLOBAL max_binlog_cache_size = 1048576")
    await primary.engine.read_status()
    async with primary.open_root_session() as session:
        with pytest.raises(EngineError, match="30001"):
            await session.execute("SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 30001")
        if is_polled_between:
            await primary.engine.read_status()
        rows = ", ".join(f"({index}, REPEAT('x', 1000000), 0)" for index in range(5))
        with pytest.raises(EngineError, match="1197"):
            await session.execute(f"INSERT INTO app.payments VALUES {rows}")
        await session.execute(INSERT, 5, 5000)
        assert count_marks(await primary.engine.read_status()) == 0
        assert await session.read_value("SELECT 1")


async def test_commit_with_a_hole_is_marked_once(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary) as session:
        await session.execute("COMMIT")
        assert count_marks(await primary.engine.read_status()) == 1
    assert count_marks(await primary.engine.read_status()) == 1


async def test_next_agent_marks_a_commit_in_an_earlier_file_of_a_demoted_primary(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary) as session:
        await session.execute("COMMIT; FLUSH LOCAL BINARY LOGS; SET GLOBAL super_read_only = ON")
    await primary.engine.disconnect()
    primary.engine = MysqlEngine(primary.context)
    await primary.engine.connect()
    assert count_marks(await primary.engine.read_status()) == 1


async def test_hole_in_an_encrypted_cache_is_marked(mysql_cluster):
    primary = await start_encrypted_primary(mysql_cluster)
    async with open_damaged_transaction(primary) as session:
        await session.execute("COMMIT")
    assert count_marks(await primary.engine.read_status()) == 1


async def test_rollback_causes_no_mark(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary) as session:
        await session.execute(f"ROLLBACK; BEGIN; {INSERT}; {INSERT}; COMMIT", 1, LARGE_SIZE, 2, LARGE_SIZE)
    assert count_marks(await primary.engine.read_status()) == 0


async def test_server_is_killed_if_no_replica_can_read_past_the_hole(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary, first_size=100) as session:
        await session.execute("COMMIT")
    with pytest.raises(EngineError, match="damaged"):
        await primary.engine.read_status()
    await get_result(primary.engine.wait_for_exit())


async def test_scan_can_start_inside_a_transaction(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with open_damaged_transaction(primary) as session:
        await primary.execute_as_root(INSERT, 0, 3 * LARGE_SIZE)
        (log,) = await session.execute("SHOW BINARY LOG STATUS")
        await session.execute("COMMIT")
    path, end = primary.context.data_directory / log["File"], log["Position"]
    for distance in (0, 1, 40, 1024**2 - 5, 1024**2 + 5, 2 * LARGE_SIZE):
        scan = cache_holes.scan_log(
            path, primary.context.keyring_path, end - distance, has_checksums=True, max_event_count=100
        )
        assert (scan.suspect_offsets, scan.is_unreadable) == ({end}, False)


@mark_known_issue("a commit with a hole is acked before the agent can mark it")
async def test_replica_has_the_rows_if_the_primary_is_lost_before_the_next_status(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with open_damaged_transaction(primary) as session:
        await session.execute("COMMIT")
    gtid_set = await primary.execute_as_root("SELECT @@global.gtid_executed")
    await get_result(replica.execute_as_root("SELECT WAIT_FOR_EXECUTED_GTID_SET(%s)", gtid_set))
    assert await replica.execute_as_root("SELECT amount FROM app.payments") == -1


@mark_known_issue(
    "MySQL ignores a failed write of the cache file of a later member of a commit group",
    raises=(AssertionError, pytest.fail.Exception),
    is_deterministic=False,
)
async def test_primary_commits_no_transaction_that_its_log_lacks(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)

    async def wait_for_statement(text, state="%"):
        query = (
            "SELECT COUNT(*) FROM performance_schema.threads "
            "WHERE processlist_info LIKE %s AND processlist_state LIKE %s"
        )
        await wait_until(lambda: primary.execute_as_root(query, text, state))

    await primary.execute_as_root(TABLE)
    await primary.engine.set_ack_count(1)
    await primary.start_waiting_write("earlier")
    # The rotation holds the log's lock until the earlier commit ends, so the next commits form one group.
    primary.start_task(primary.execute_as_root("FLUSH LOCAL BINARY LOGS"))
    await wait_for_statement("FLUSH LOCAL%")
    async with primary.open_root_session() as leader, fail_writes(leader, "error=ENOSPC:when=1"):
        primary.start_task(leader.execute(INSERT, 1, 1))
        await wait_for_statement("INSERT%(1, %", "waiting for handler commit")
        write = primary.start_task(primary.execute_as_root(INSERT, 2, LARGE_SIZE))
        await wait_for_statement("INSERT%(2, %", "waiting for handler commit")
        await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
        with pytest.raises(EngineError):
            await get_result(write)
    if primary.engine.get_process_state() is ProcessState.RUNNING:
        assert await primary.execute_as_root("SELECT COUNT(*) FROM app.payments WHERE id = 2") == 0
