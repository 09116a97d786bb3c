"""A write of the binary log fails, and the server does not abort."""

import contextlib
import functools
import os
import subprocess
from unittest import mock

import pytest

from ackctl.engines.interface import EngineError, ProcessState
from ackctl.engines.mysql.log import write_failure
from ackctl.lab.tools import find_program
from tests.conformance.test_mysql_donor import stall_thread
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql


@pytest.fixture
async def primary(mysql_cluster, monkeypatch):
    monkeypatch.setattr(write_failure, "CHECK_INTERVAL", 0)
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    return server


async def read_thread_id(session):
    return await session.read_value(
        "SELECT thread_os_id FROM performance_schema.threads WHERE processlist_id = CONNECTION_ID()"
    )


@contextlib.asynccontextmanager
async def fail_next_write(session, error_name="EIO"):
    with fail_thread_write(await read_thread_id(session), error_name):
        yield


@contextlib.contextmanager
def fail_thread_write(thread_id, error_name):
    options = ("--trace=write", f"--inject=write:error={error_name}:when=1", f"--output={os.devnull}")
    command = [find_program("strace"), *options, f"--attach={thread_id}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.kill()


async def count_rows(server, table, condition):
    return await server.execute_as_root(f"SELECT COUNT(*) FROM performance_schema.{table} WHERE {condition}")


async def wait_for_commit(server, statement):
    condition = f"processlist_state = 'waiting for handler commit' AND processlist_info LIKE '{statement}%'"
    await wait_until(functools.partial(count_rows, server, "threads", condition))


async def count_messages(server, code):
    return await count_rows(server, "error_log", f"error_code = '{code}'")


async def test_server_is_killed_with_a_session_whose_write_waits_for_space(primary):
    async with primary.open_root_session() as session:
        session_id = await session.read_value("SELECT CONNECTION_ID()")
        thread_id = await read_thread_id(session)
        async with fail_next_write(session, "ENOSPC"):
            primary.start_task(session.execute("INSERT INTO app.items VALUES ('key', '')"))
            await wait_until(functools.partial(count_messages, primary, "MY-000035"))
        # The server would abort by itself after the sleep, because the write is the last of its group.
        with stall_thread(thread_id, "restart_syscall,clock_nanosleep"):
            await primary.engine.read_status()

            await primary.execute_as_root("KILL %s", session_id)

            with pytest.raises(EngineError, match="Disk is full writing"):
                await primary.engine.read_status()
    await get_result(primary.engine.wait_for_exit())
    assert "a write of its binary log has failed" in primary.engine.pop_kill_cause()


async def test_server_exits_after_a_failed_write_within_a_commit_group(primary):
    await primary.engine.set_ack_count(1)
    await primary.start_waiting_write("earlier")
    # The rotation holds the log's lock until the earlier commit ends, so the next commits form one group.
    primary.start_task(primary.execute_as_root("FLUSH LOCAL BINARY LOGS"))
    lock_condition = "processlist_info = 'FLUSH LOCAL BINARY LOGS'"
    await wait_until(functools.partial(count_rows, primary, "threads", lock_condition))
    await wait_until(
        lambda: primary.is_waiting_in_statement(
            primary.start_task(primary.execute_as_root("SHOW BINARY LOG STATUS")), "SHOW BINARY LOG STATUS"
        )
    )
    async with primary.open_root_session() as leader, fail_next_write(leader):
        primary.start_task(leader.execute("INSERT INTO app.items VALUES ('buffered', '')"))
        await wait_for_commit(primary, "INSERT")
        write = primary.start_task(primary.write_row("large", "x" * 20_000))
        await wait_for_commit(primary, "REPLACE%large")
        await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
        await get_result(write)

    with pytest.raises(EngineError):
        await primary.engine.read_status()
    await get_result(primary.engine.wait_for_exit())


async def test_transaction_in_a_damaged_log_is_no_marker(primary):
    earlier_set = (await primary.engine.read_status()).held_set
    assert await primary.write_row("key")
    gtid_set = (await primary.engine.read_status()).held_set - earlier_set
    async with primary.open_root_session() as session:
        name = await session.read_value("SHOW BINARY LOG STATUS")
        last_event = (await session.execute("SHOW BINLOG EVENTS IN %s", name))[-1]
    with (primary.context.data_directory / name).open("r+b") as log:
        log.seek(last_event["Pos"])
        log.write(bytes(last_event["End_log_pos"] - last_event["Pos"]))

    assert not await primary.engine.are_markers(gtid_set)


async def test_failed_write_of_the_general_log_is_ignored(primary):
    async with primary.open_root_session() as session:
        await session.execute("SET GLOBAL general_log = ON")
        async with fail_next_write(session):
            await session.execute("DO 0")

    assert await count_messages(primary, "MY-010907") == 1
    await primary.engine.read_status()
    assert primary.engine.get_process_state() is ProcessState.RUNNING


@pytest.mark.parametrize(("run_age", "is_detected"), [(3, True), (1, False)])
async def test_failure_of_an_earlier_run_is_ignored(run_age, is_detected):
    """An adopted server keeps its error log."""
    message = "Error writing file '/logs/mysql-bin' (errno: 28 - No space left on device)"
    session = mock.AsyncMock()
    session.execute.return_value = [
        {"age": 2, "code": "MY-010907", "message": message},
        {"age": run_age, "code": "MY-010931", "message": "mysqld: ready for connections."},
    ]

    detector = write_failure.WriteFailureDetector()
    failure = await detector.find_failure(session, "/logs/mysql-bin", is_urgent=False)

    assert failure == (message if is_detected else None)
