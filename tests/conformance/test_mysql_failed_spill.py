"""A write of a transaction's cache file in tmpdir fails. MySQL would fail only the statement."""

import asyncio
import contextlib
import shlex
from pathlib import Path
from unittest import mock

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, ProcessState
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.server import guard_command
from tests.conformance.test_mysql_encryption import start_encrypted_primary
from tests.support.engine_cluster import get_result, wait_until
from tests.support.syscall_guard import (
    inject_fault,
    inject_guard_fault,
    lock_out_guard,
    read_final_notices,
    read_thread_id,
    start_blocked_rotation,
    watch_guard,
)

pytestmark = pytest.mark.mysql

TABLE = "CREATE TABLE app.payments (id INT PRIMARY KEY, document MEDIUMBLOB, amount BIGINT)"
INSERT = "INSERT INTO app.payments VALUES (%s, REPEAT('x', %s), -1)"
SUMMARY = "SELECT GROUP_CONCAT(id, ':', CRC32(document), ':', amount ORDER BY id) FROM app.payments"
LARGE_SIZE = 1_100_000
"""It exceeds the default binlog_cache_size."""


@pytest.fixture
def tmpdir_path(tmp_path):
    """Give each server a tmpfs of its own as its tmpdir, in a namespace that needs no privilege."""
    (path := tmp_path / "tmpdir").mkdir()
    script = f'mount -t tmpfs -o size=24m tmpfs {(name := shlex.quote(str(path)))} && TMPDIR={name} exec "$@"'
    prefix = ["unshare", "--map-current-user", "--keep-caps", "--mount", "sh", "-c", script, "sh"]
    wrap_command = guard_command.wrap_command
    with mock.patch.object(guard_command, "wrap_command", lambda command: prefix + wrap_command(command)):
        yield path


@contextlib.contextmanager
def fill_tmpdir(server, tmpdir_path):
    path = Path(f"/proc/{server.engine.find_process().pid}/root/{tmpdir_path}/filler")
    with pytest.raises(OSError, match="No space left"), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(65536))
    yield
    path.unlink(missing_ok=True)


async def start_pair(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(TABLE)
    return primary, replica


async def read_equal_ids(primary, replica):
    await replica.wait_until_applied(primary)
    summary = await primary.execute_as_root(SUMMARY)
    assert summary == await replica.execute_as_root(SUMMARY)
    return [int(row.partition(":")[0]) for row in summary.split(",")] if summary else []


async def wait_for_commit_stage(server, statement_pattern):
    query = (
        "SELECT COUNT(*) FROM performance_schema.threads "
        "WHERE processlist_info LIKE %s AND processlist_state = 'waiting for handler commit'"
    )
    await wait_until(lambda: server.execute_as_root(query, statement_pattern))


async def queue_commit_group(primary, leader, follower):
    """Return the tasks of both commits, which form one group once semi-sync is disabled."""
    await primary.engine.set_ack_count(1)
    await primary.start_waiting_write("earlier")
    # The rotation holds the log's lock until the earlier commit ends.
    await start_blocked_rotation(primary)
    tasks = []
    for name, session in (("leader", leader), ("follower", follower)):
        tasks.append(primary.start_task(session.execute(f"COMMIT /* {name} */")))
        await wait_for_commit_stage(primary, f"COMMIT /* {name}%")
    return tasks


async def test_transaction_of_ordinary_size_needs_no_file(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(TABLE)
    async with primary.open_root_session() as session:
        await session.execute("BEGIN")
        with inject_fault(await read_thread_id(session), "write:error=ENOSPC"):
            await session.execute(INSERT, 1, 1_000_000)
        await session.execute("COMMIT")


async def test_full_tmpdir_ends_the_session_without_an_agent(series_cluster, tmpdir_path):
    primary, replica = await start_pair(series_cluster)
    await primary.engine.disconnect()
    # The last first statement ends just before the end of the buffer, so a table map meets the error.
    for first_size in (LARGE_SIZE, 100, 1024**2 - 200):
        async with primary.open_app_session() as session:
            await session.execute(f"BEGIN; {INSERT}", 1, first_size)
            with fill_tmpdir(primary, tmpdir_path), pytest.raises(EngineError):
                await session.execute(INSERT, 2, 4 * LARGE_SIZE)
            with pytest.raises(EngineError):
                await session.execute("COMMIT")
    await primary.execute_as_root(INSERT, 3, 4 * LARGE_SIZE)
    primary.engine = MysqlEngine(primary.context)
    await primary.engine.connect()
    assert await read_equal_ids(primary, replica) == [3]
    notices = watch_guard(primary)
    await wait_until(lambda: asyncio.to_thread(len, notices))
    assert [kind for kind, _ in notices] == 3 * ["spill_failed"] and "No space left" in notices[0][1]
    await primary.engine.stop()
    assert await read_final_notices(primary.engine) == []


async def test_handler_of_a_procedure_cannot_commit_after_the_error(mysql_cluster, tmpdir_path):
    primary, replica = await start_pair(mysql_cluster)
    await primary.execute_as_root(
        "CREATE PROCEDURE app.pay() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; "
        f"START TRANSACTION; {INSERT}; {INSERT}; COMMIT; END",
        *(1, 500_000, 2, 4 * LARGE_SIZE),
    )
    with fill_tmpdir(primary, tmpdir_path), pytest.raises(EngineError):
        await primary.execute_as_root("CALL app.pay()")
    assert await primary.write_row("key")
    assert await read_equal_ids(primary, replica) == []


@pytest.mark.parametrize("is_encrypted", [False, True])
async def test_full_tmpdir_only_at_the_commit_fails_nothing(series_cluster, tmpdir_path, is_encrypted):
    if is_encrypted:
        primary = await start_encrypted_primary(series_cluster)
    else:
        (primary,) = await series_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(TABLE)
    async with primary.open_app_session() as leader, primary.open_app_session() as follower:
        # The second round reuses files whose reservations the first has freed.
        for row_id, ending in ((0, "COMMIT"), (10, "XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'")):
            beginning = "BEGIN" if ending == "COMMIT" else "XA START 'x'"
            await follower.execute(
                f"{beginning}; {INSERT}; {INSERT}", row_id, LARGE_SIZE, row_id + 1, 900_000
            )
            with fill_tmpdir(primary, tmpdir_path):
                await follower.execute(ending)
        await leader.execute(f"BEGIN; {INSERT}", 20, 1)
        await follower.execute(f"BEGIN; {INSERT}; {INSERT}", 21, LARGE_SIZE, 22, 900_000)
        commits = await queue_commit_group(primary, leader, follower)
        with fill_tmpdir(primary, tmpdir_path):
            await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
            await get_result(asyncio.gather(*commits))
    assert await primary.execute_as_root("SELECT COUNT(*) FROM app.payments") == 7


@pytest.mark.parametrize(
    ("beginning", "ending"),
    [("BEGIN", "COMMIT"), ("XA START 'x'", "XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'")],
)
async def test_first_spill_in_the_commit_ends_only_its_session(
    series_cluster, tmpdir_path, beginning, ending
):
    """The event that ends the transaction overflows the cache, so no earlier write has reserved space."""
    primary = await start_encrypted_primary(series_cluster)
    await primary.execute_as_root(TABLE)
    committed_sizes, failed_commit_count = [], 0
    session_query = "SELECT COUNT(*) FROM performance_schema.processlist WHERE user = 'app'"
    with fill_tmpdir(primary, tmpdir_path):
        for size in range(1024**2 - 500, 1024**2, 20):
            async with primary.open_app_session() as session:
                try:
                    await session.execute(f"{beginning}; {INSERT}", size, size)
                except EngineError:
                    break
                try:
                    await session.execute(ending)
                    committed_sizes.append(size)
                except EngineError:
                    failed_commit_count += 1
            await wait_until(lambda: primary.execute_as_root(session_query), lambda count: count == 0)
    assert committed_sizes and failed_commit_count
    async with primary.open_root_session() as session:
        assert not await session.execute("XA RECOVER")
        assert [row["id"] for row in await session.execute("SELECT id FROM app.payments")] == committed_sizes
    assert await primary.write_row("key")


async def test_sort_on_a_full_tmpdir_keeps_its_session(mysql_cluster, tmpdir_path):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with primary.open_app_session() as session:
        await session.execute(
            "INSERT INTO items WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers "
            "WHERE n < 900) SELECT n, REPEAT(n, 200) FROM numbers; SET sort_buffer_size = 32768"
        )
        with fill_tmpdir(primary, tmpdir_path), pytest.raises(EngineError, match="No space left"):
            await session.execute("SELECT value FROM items ORDER BY LEFT(value, 100)")
        assert len(await session.execute("SELECT value FROM items ORDER BY LEFT(value, 100)")) == 900


async def test_applier_on_a_full_tmpdir_stops_and_resumes_with_equal_rows(series_cluster, tmpdir_path):
    primary, replica = await start_pair(series_cluster)
    with fill_tmpdir(replica, tmpdir_path):
        await primary.execute_as_root(f"BEGIN; {INSERT}; {INSERT}; COMMIT", 1, 500_000, 2, 4 * LARGE_SIZE)
        await replica.wait_for_status(lambda status: not status.is_applier_running)
    await replica.set_applier_stalled(is_stalled=False)
    assert await read_equal_ids(primary, replica) == [1, 2]


async def test_error_despite_a_reservation_ends_the_session(mysql_cluster):
    """A disk can fail, and a copy-on-write file system can be full."""
    primary, replica = await start_pair(mysql_cluster)
    async with primary.open_app_session() as session:
        await session.execute(f"BEGIN; {INSERT}", 1, LARGE_SIZE)
        with inject_guard_fault(primary, "pwrite64:error=EIO"), pytest.raises(EngineError):
            await session.execute(INSERT, 2, LARGE_SIZE)
        with pytest.raises(EngineError):
            await session.execute("COMMIT")
    with inject_guard_fault(primary, "fallocate:error=EOPNOTSUPP"):
        await primary.execute_as_root(INSERT, 3, 4 * LARGE_SIZE)
    assert await read_equal_ids(primary, replica) == [3]


async def assert_server_is_killed_without_the_row(primary, row_id):
    await get_result(primary.engine.wait_for_exit())
    assert [kind for kind, _ in await read_final_notices(primary.engine)] == ["server_killed"]
    await primary.start_process()
    assert await primary.execute_as_root("SELECT COUNT(*) FROM app.payments WHERE id = %s", row_id) == 0


@pytest.mark.parametrize("call_name", ["pwrite64", "sync_file_range"])
async def test_error_in_the_commit_of_a_groups_follower_kills_the_server(mysql_cluster, call_name):
    """MySQL would commit that transaction without logging it."""
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(TABLE)
    async with primary.open_app_session() as leader, primary.open_app_session() as follower:
        await leader.execute(f"BEGIN; {INSERT}", 1, 1)
        await follower.execute(f"BEGIN; {INSERT}", 2, LARGE_SIZE)
        commits = await queue_commit_group(primary, leader, follower)
        with inject_guard_fault(primary, f"{call_name}:error=EIO"):
            primary.start_task(primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF"))
            results = await get_result(asyncio.gather(*commits, return_exceptions=True))
    assert all(isinstance(result, EngineError) for result in results)
    await assert_server_is_killed_without_the_row(primary, 2)


async def test_full_tmpdir_kills_the_server_if_the_guard_cannot_log_in(mysql_cluster, tmpdir_path):
    primary, replica = await start_pair(mysql_cluster)
    await lock_out_guard(primary)
    async with primary.open_app_session() as session:
        await session.execute(f"{INSERT}; BEGIN; {INSERT}", 1, LARGE_SIZE, 2, LARGE_SIZE)
        with fill_tmpdir(primary, tmpdir_path), pytest.raises(EngineError):
            await session.execute(INSERT, 3, 4 * LARGE_SIZE)
    await get_result(primary.engine.wait_for_exit())
    assert [kind for kind, _ in await read_final_notices(primary.engine)] == ["server_killed"]
    query = "SELECT GROUP_CONCAT(id) FROM app.payments"
    assert await wait_until(lambda: replica.execute_as_root(query)) == "1"


async def test_hole_that_the_guard_has_not_foreseen_reaches_no_replica(series_cluster):
    primary, replica = await start_pair(series_cluster)
    async with primary.open_root_session() as session:
        await session.execute(f"BEGIN; {INSERT}", 1, LARGE_SIZE)
        thread_id = await read_thread_id(session)
        with inject_fault(thread_id, "write:error=ENOSPC"), pytest.raises(EngineError, match="No space left"):
            await session.execute(INSERT, 2, LARGE_SIZE)
        with pytest.raises(EngineError):
            await session.execute("COMMIT")
    await assert_server_is_killed_without_the_row(primary, 1)
    assert await replica.execute_as_root(SUMMARY) is None


@pytest.mark.parametrize("compression", ["OFF", "ON"])
async def test_savepoints_and_the_maximum_cache_size_end_no_session(series_cluster, compression):
    options = {"max_binlog_cache_size": "8M", "binlog_transaction_compression": compression}
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options, encryption=True)
    primary = await start_encrypted_primary(series_cluster, settings=settings)
    await primary.execute_as_root(TABLE)
    async with primary.open_root_session() as session:
        await session.execute("SIGNAL SQLSTATE '01000' SET MYSQL_ERRNO = 30001")
        await session.execute(f"BEGIN; {INSERT}; SAVEPOINT first; {INSERT}", 1, LARGE_SIZE, 2, 3 * LARGE_SIZE)
        await session.execute(f"ROLLBACK TO first; {INSERT}; COMMIT", 3, 100)
        await session.execute(f"BEGIN; {INSERT}", 4, LARGE_SIZE)
        with pytest.raises(EngineError, match="1197"):
            await session.execute(f"{INSERT}; {INSERT}", 5, 9 * LARGE_SIZE, 6, 3 * LARGE_SIZE)
        await session.execute(f"ROLLBACK; {INSERT}; {INSERT}", 7, 100, 8, 2 * LARGE_SIZE)
        await session.execute(f"BEGIN; {INSERT}; {INSERT}; COMMIT", 9, 1024**2 - 200, 10, 100)
        assert await session.read_value("SELECT GROUP_CONCAT(id) FROM app.payments") == "1,3,7,8,9,10"
    assert primary.engine.get_process_state() is ProcessState.RUNNING
