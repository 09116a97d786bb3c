"""Open bugs of the MySQL driver. Each test asserts the correct behavior."""

import asyncio
import contextlib
import signal
import time
from pathlib import Path

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.primary.ack_receiver import PARTIAL_ACK_TIMEOUT
from tests.conformance.test_mysql_ack_receiver import IS_READING_QUERY, allow_acker
from tests.conformance.test_mysql_blocked_ddl import RENAME, start_table_copy
from tests.conformance.test_mysql_clone_stages import (
    CAPACITY_QUERY,
    LSN_QUERY,
    MIB,
    MIN_CAPACITY,
    suspend_in_stage,
)
from tests.conformance.test_mysql_donor import stall_thread
from tests.conformance.test_mysql_procedure_calls import READ
from tests.support.batching_acker import connect_acker
from tests.support.engine_cluster import QUIET_PERIOD, UNLIMITED_RATE, get_result, wait_until
from tests.support.known_issues import mark_known_issue, mark_mysql_limit
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

WRITE = "REPLACE INTO app.items VALUES ('key', UUID())"


async def get_engine_error(operation):
    try:
        await operation
    except EngineError as error:
        return error
    return None


@mark_mysql_limit(
    "MySQL fixes the size of the redo archive when the page copy starts", is_deterministic=False
)
async def test_clone_survives_a_redo_burst_in_its_page_copy(mysql_cluster):
    (donor,), recipient = await asyncio.gather(
        mysql_cluster.start_members(0, ack_count=None), mysql_cluster.start_recipient()
    )
    async with donor.open_root_session() as session:
        await session.execute("SET sql_log_bin = OFF; SET GLOBAL innodb_redo_log_capacity = %s", MIN_CAPACITY)
        proxy = PacedProxy(donor, 20 * MIB)
        await recipient.engine.start_clone(await proxy.start_server(), UNLIMITED_RATE)
        await suspend_in_stage(recipient, "file copy")
        for start in range(0, 7000, 100):
            rows = ",".join(f"('{key:05}', REPEAT('a', 7000))" for key in range(start, start + 100))
            await session.execute(f"INSERT INTO app.items VALUES {rows}")
        recipient.send_signal(signal.SIGCONT)
        await suspend_in_stage(recipient, "page copy")
        end_lsn = await session.read_value(LSN_QUERY) + 1010 * await session.read_value(CAPACITY_QUERY) / 32
        while await session.read_value(LSN_QUERY) < end_lsn:
            await session.execute("UPDATE app.items SET value = LEFT(REPEAT(UUID(), 200), 7000) LIMIT 50")
            await asyncio.sleep(0.01)
    proxy.rate = UNLIMITED_RATE
    recipient.send_signal(signal.SIGCONT)
    status = await recipient.wait_for_clone(lambda status: status.error or status.is_complete)
    assert status.error is None


@mark_mysql_limit(
    "KILL closes the descriptor of an acker while MySQL's ack receiver reads it", is_deterministic=False
)
async def test_ack_receiver_does_not_read_a_clients_socket_after_a_kill(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    login = await allow_acker(primary, replica)
    async with primary.open_root_session() as session, connect_acker(*login) as thread_id:
        await session.execute(WRITE)
        await wait_until(lambda: session.read_value(IS_READING_QUERY))
        receiver_id = await session.read_value(
            "SELECT thread_os_id FROM performance_schema.threads WHERE name = 'thread/semisync/Ack_receiver'"
        )

        def get_read_socket():
            with contextlib.suppress(FileNotFoundError, IndexError):
                descriptor = int(Path(f"/proc/{receiver_id}/syscall").read_text().split()[1], 16)
                return str(Path(f"/proc/{receiver_id}/fd/{descriptor}").readlink())

        with stall_thread(receiver_id, calls="read,recvfrom"):
            acker_socket = await wait_until(lambda: asyncio.to_thread(get_read_socket))
            await get_result(session.execute("KILL %s", thread_id))
            async with contextlib.AsyncExitStack() as exit_stack:
                for _ in range(10):
                    await get_result(exit_stack.enter_async_context(primary.open_app_session()))
                assert get_read_socket() in (acker_socket, None)


@mark_mysql_limit(
    "MySQL reads no other ack until the agent interrupts the read of a partial one", is_deterministic=False
)
async def test_partial_ack_delays_no_commit(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with connect_acker(*await allow_acker(primary, replica), sends_acks=False, first_bytes=b"\x10"):
        await wait_until(lambda: primary.execute_as_root(IS_READING_QUERY))
        started_at, write = time.monotonic(), primary.start_task(primary.write_row("key"))
        await primary.wait_for_status(lambda _: write.done())
        assert time.monotonic() - started_at < PARTIAL_ACK_TIMEOUT


@mark_known_issue(
    "only the donor's agent ends a clone that has pinned the table's file", is_deterministic=False
)
async def test_rename_does_not_wait_for_a_stalled_clone_without_the_agent(mysql_cluster):
    donor, _, proxy = await start_table_copy(mysql_cluster)
    await donor.engine.disconnect()
    proxy.rate = 1
    # The donor releases its file between two blocks, until the socket buffers are full.
    await asyncio.sleep(QUIET_PERIOD)
    task = donor.start_task(donor.execute_as_root(RENAME))
    await asyncio.wait([task], timeout=6 * QUIET_PERIOD)
    assert task.done()


@mark_known_issue(
    "after 100 queries, the history no longer shows whether a CALL has committed", is_deterministic=False
)
async def test_call_that_only_reads_keeps_a_session_that_has_written_earlier(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"CREATE PROCEDURE app.report() BEGIN {READ * 120} DO GET_LOCK('report', -1); END"
    )
    async with server.open_root_session() as root, server.open_app_session() as client:
        await root.execute("DO GET_LOCK('report', 0)")
        await client.execute(WRITE)
        call = server.start_task(client.execute("CALL report()"))
        await wait_until(lambda: root.list_threads("state = 'User lock'"))
        await get_result(server.engine.set_read_only(is_read_only=True))
        await root.execute("DO RELEASE_LOCK('report')")
        assert await get_engine_error(get_result(call)) is None
