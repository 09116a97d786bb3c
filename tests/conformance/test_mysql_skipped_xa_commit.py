"""MySQL rotates its log without waiting for an XA COMMIT, which a replica that connects then would skip."""

import asyncio
import contextlib
from unittest import mock

import pytest

from ackctl.agent.storage.log_tail import truncate_log
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.xa import list_running_statements
from ackctl.engines.mysql.formats.gtid_owners import parse_owners
from ackctl.engines.mysql.server import guard_command
from ackctl.engines.mysql.syscall_guard.log_rotation import LogRotationHook
from ackctl.engines.mysql.syscall_guard.seccomp import CallCancelledError
from ackctl.protocol.log.tail import CutTail
from tests.support.engine_cluster import get_result, wait_until
from tests.support.syscall_guard import (
    find_guard,
    lock_out_guard,
    read_final_notices,
    start_blocked_rotation,
    watch_guard,
)

pytestmark = pytest.mark.mysql

ROTATION = "FLUSH LOCAL BINARY LOGS"
GTID_CHOICES = ["AUTOMATIC", "AUTOMATIC:job", "11111111-1111-1111-1111-111111111111:1"]


@pytest.fixture
def short_rotation_timeout(monkeypatch):
    monkeypatch.setattr(guard_command, "ROTATION_TIMEOUT", 0.05)


@pytest.fixture
def unlimited_rotation_timeout(monkeypatch):
    monkeypatch.setattr(guard_command, "ROTATION_TIMEOUT", 1000.0)


async def start_waiting_commit(primary, replica, session, *, is_first_in_file=False, gtid_next="AUTOMATIC"):
    """The task returns whether the client saw success."""

    async def commit_branch():
        try:
            await session.execute("XA COMMIT 'x'")
        except EngineError:
            return False
        return True

    await replica.attach_to(primary)
    await session.execute("XA START 'x'; INSERT INTO items VALUES ('a', ''); XA END 'x'; XA PREPARE 'x'")
    await replica.wait_until_applied(primary)
    await replica.detach()
    await primary.wait_for_status(lambda status: not status.connected_acker_count)
    if gtid_next != "AUTOMATIC":
        await session.execute("SET gtid_next = %s", gtid_next)
    if is_first_in_file:
        await primary.execute_as_root(ROTATION)
    commit = primary.start_task(commit_branch())
    await wait_until(
        lambda: primary.execute_as_root(
            "SELECT COUNT(*) FROM performance_schema.processlist WHERE INSTR(state, 'semi-sync ACK')"
        )
    )
    return commit


@pytest.mark.parametrize(
    ("user", "gtid_next"), [("app", "AUTOMATIC"), *(("root", gtid_next) for gtid_next in GTID_CHOICES)]
)
async def test_acknowledged_xa_commit_is_on_a_replica_after_a_rotation(
    mysql_cluster, short_rotation_timeout, user, gtid_next
):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    async with primary.open_root_session() if user == "root" else primary.open_app_session() as session:
        await session.execute("USE app")
        commit = await start_waiting_commit(primary, replica, session, gtid_next=gtid_next)
        await primary.execute_as_root(ROTATION)
        write = primary.start_task(primary.write_row("b"))
        await replica.engine.set_source(primary.address, acking=True)
        is_acknowledged = await get_result(commit)
        assert await get_result(write)
    applied_set = (await primary.engine.read_status()).applied_set
    assert not is_acknowledged or applied_set <= (await replica.engine.read_status()).held_set


async def test_rotation_waits_for_the_acks_of_an_xa_commit(series_cluster, unlimited_rotation_timeout):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    watch_guard(primary)
    async with primary.open_app_session() as session, primary.open_root_session() as idle_owner:
        await idle_owner.execute("SET gtid_next = %s", GTID_CHOICES[-1])
        await session.execute("XA START 'x'; INSERT INTO items VALUES ('a', ''); XA END 'x'; XA PREPARE 'x'")
        receiver = replica.engine.find_process()
        receiver.suspend()
        await wait_until(lambda: asyncio.to_thread(receiver.status), lambda status: status == "stopped")
        commit = primary.start_task(session.execute("XA COMMIT 'x'"))
        status = await primary.wait_for_status(lambda status: status.has_waiting_commits)
        rotation = await start_blocked_rotation(primary)
        monitor = primary.engine._process.guard_monitor
        await wait_until(lambda: asyncio.to_thread(lambda: monitor.is_rotation_delayed or rotation.done()))
        # The guard serves another call meanwhile.
        async with primary.open_app_session() as other:
            await get_result(other.execute("BEGIN; INSERT INTO items VALUES ('b', REPEAT('x', 3000000))"))
        receiver.resume()
        await get_result(asyncio.gather(commit, rotation))
        assert await idle_owner.read_value("SELECT 1")
    newest_file = (await primary.engine.read_log_inventory()).files[-1]
    previous_set = await primary.engine.read_previous_set(newest_file)
    assert previous_set == (await primary.engine.read_status()).applied_set - status.purged_set


async def test_acker_that_reconnects_in_the_delay_receives_the_released_commit(
    series_cluster, unlimited_rotation_timeout
):
    """The delay blocks its connection, so the agent releases the commit as for a blocked login."""
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    watch_guard(primary)
    async with primary.open_app_session() as session:
        commit = await start_waiting_commit(primary, replica, session)
        rotation = await start_blocked_rotation(primary)
        await replica.engine.set_source(primary.address, acking=True)
        await primary.wait_for_status(lambda status: status.are_logins_blocked and status.connected_replicas)
        await primary.engine.set_gate(is_open=False)
        await primary.engine.set_ack_count(None)
        assert not await get_result(commit)
        await get_result(rotation)
    await replica.wait_until_applied(primary)
    assert await replica.read_row("a") == ""


async def test_rotation_that_blocks_the_guards_query_completes_without_an_xa_statement(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await get_result(primary.execute_as_root("SET GLOBAL binlog_checksum = NONE"))
    assert await primary.write_row("a")


async def test_account_statement_rotates_the_log_beside_an_xa_commit_after_an_agent_restart(series_cluster):
    """The statement holds the ACL lock, which would block a login of the guard."""
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session, primary.open_root_session() as root:
        await session.execute("XA START 'x'; INSERT INTO items VALUES ('a', REPEAT('a', 8192))")
        await session.execute("XA END 'x'; XA PREPARE 'x'")
        await primary.engine.connect()
        watch_guard(primary)
        query = (
            "SELECT COUNT(*) FROM performance_schema.session_connect_attrs "
            "WHERE attr_name = '_pid' AND attr_value = %s"
        )
        await wait_until(lambda: root.read_value(query, str(find_guard(primary).pid)))
        await primary.engine.disconnect()
        await root.execute(
            "SET GLOBAL max_binlog_size = 4096, GLOBAL binlog_group_commit_sync_delay = 1000000"
        )
        creation = primary.start_task(root.execute("CREATE USER reader"))
        await wait_until(
            lambda: session.read_value("SELECT @@global.gtid_owned"), lambda owned: owned or creation.done()
        )
        await get_result(session.execute("XA COMMIT 'x'"))
        await get_result(creation)
    await primary.engine.stop()
    assert await read_final_notices(primary.engine) == []


@pytest.mark.parametrize("statement", ["SET GLOBAL binlog_checksum = NONE", ROTATION])
async def test_unchecked_rotation_cannot_pass_an_xa_commit(series_cluster, short_rotation_timeout, statement):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    async with primary.open_app_session() as session:
        commit = await start_waiting_commit(primary, replica, session)
        if statement == ROTATION:
            await lock_out_guard(primary)
        with pytest.raises(EngineError):
            await get_result(primary.execute_as_root(statement))
        assert not await get_result(commit)
    await get_result(primary.engine.wait_for_exit())
    assert [kind for kind, _ in await read_final_notices(primary.engine)] == ["server_killed"]


async def test_only_the_commit_before_a_rotation_loses_its_session(mysql_cluster, short_rotation_timeout):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    async with primary.open_app_session() as session:
        commit = await start_waiting_commit(primary, replica, session)
        await primary.execute_as_root(ROTATION)
        write = primary.start_task(primary.write_row("b"))
        await wait_until(
            lambda: primary.execute_as_root("SELECT @@global.gtid_owned"), lambda text: text.count("#") == 2
        )
        await replica.attach_to(primary)
        assert (await get_result(commit), await get_result(write)) == (False, True)


async def test_xa_commit_after_a_rotation_survives_a_reconnection(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    async with primary.open_app_session() as session:
        commit = await start_waiting_commit(primary, replica, session, is_first_in_file=True)
        await replica.attach_to(primary)
        assert await get_result(commit)
    await wait_until(lambda: replica.read_row("a"), lambda value: value is not None)


@pytest.mark.parametrize(("is_committed", "has_later_write"), [(False, False), (False, True), (True, False)])
async def test_xa_commit_before_a_rotation_is_cut_from_the_log(
    mysql_cluster, short_rotation_timeout, is_committed, has_later_write
):
    primary, replica, reader = await mysql_cluster.start_members(2, ack_count=1)
    async with primary.open_app_session() as session:
        commit = await start_waiting_commit(primary, replica, session)
        status = await primary.engine.read_status()
        await primary.execute_as_root(f"{ROTATION}; {ROTATION}")
        if has_later_write:
            await primary.start_waiting_write("b")
            await primary.execute_as_root("SHOW BINARY LOG STATUS")  # Waits for the write to the file.
            status = await primary.engine.read_status()
        if is_committed:
            await primary.engine.set_ack_count(None)
            await primary.wait_for_status(lambda later: status.held_set <= later.applied_set)
        assert not await get_result(commit)
        await primary.engine.stop()
    order = CutTail.from_checkpoint(status.incarnation, status.applied_set)
    tail = await primary.engine.find_log_tail(order)
    assert tail and (tail.gtid_set, tail.cut_error) == (status.held_set - status.applied_set, None)
    truncate_log(tail)
    assert await primary.engine.find_log_tail(order) is None
    await primary.start_process()
    await primary.promote(None)
    # A commit keeps its GTID, which makes the copy errant.
    assert (tail.gtid_set <= (await primary.engine.read_status()).applied_set) == is_committed
    assert (await primary.read_row("a") is not None) == is_committed
    assert await primary.read_row("b") is None
    if not is_committed:
        await primary.execute_as_root("XA ROLLBACK 'x'")
        await reader.attach_to(primary, acking=False)
        assert not tail.gtid_set & (await reader.wait_until_applied(primary)).held_set


async def test_restart_without_a_cut_sends_only_the_commits_that_it_holds(
    mysql_cluster, short_rotation_timeout
):
    primary, replica, reader = await mysql_cluster.start_members(2, ack_count=1)
    async with primary.open_app_session() as session:
        await start_waiting_commit(primary, replica, session)
        await primary.execute_as_root(ROTATION)
        await primary.restart_process()
    await primary.promote(None)
    assert await primary.write_row("b")
    await reader.attach_to(primary, acking=False)
    assert (await reader.wait_until_held(primary)).held_set <= (await primary.engine.read_status()).held_set
    await reader.wait_until_applied(primary)
    assert (await primary.read_row("a"), await reader.read_row("a")) == ("", "")


async def test_restart_completes_only_an_omitted_statement(series_cluster, short_rotation_timeout):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    prepare = "XA START {0}; INSERT INTO app.items VALUES ('{1}', ''); XA END {0}; XA PREPARE {0}"
    endings = {
        "commit": ("COMMIT", "'z', 'z', 12", "AUTOMATIC:job"),
        "rollback": ("ROLLBACK", "''", "AUTOMATIC"),
    }
    await primary.execute_as_root(f"{prepare.format('0xAB', 'earlier')}; XA COMMIT 0xAB; {ROTATION}")
    await primary.execute_as_root(prepare.format("0xAB", "undecided"))
    for key, (_, xid, _) in endings.items():
        await primary.execute_as_root(prepare.format(xid, key))
    await replica.detach()
    await primary.wait_for_status(lambda status: not status.connected_acker_count)

    async def end_branch(verb, xid, gtid_next):
        with pytest.raises(EngineError):
            await primary.execute_as_root(f"SET gtid_next = '{gtid_next}'; XA {verb} {xid}")

    tasks = [primary.start_task(end_branch(*ending)) for ending in endings.values()]
    await wait_until(
        lambda: primary.execute_as_root("SELECT @@global.gtid_owned"), lambda text: text.count("#") == 2
    )
    await primary.execute_as_root(ROTATION)
    await primary.restart_process()
    for task in tasks:
        await get_result(task)
    await primary.promote(None)
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    for member in (primary, replica):
        async with member.open_root_session() as session:
            assert [row["data"] for row in await session.execute("XA RECOVER CONVERT XID")] == ["0xAB"]
        assert [await member.read_row(key) for key in endings] == ["", None]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_only_a_pending_rotation_disconnects_a_commit(is_cancelled):
    """After a cancelled call's repetition, a busy primary has some commit in progress at every poll."""
    server, call = mock.Mock(**{"settings.rotation_timeout": 0}), mock.Mock()
    server_uuid, session_id = GTID_CHOICES[-1].removesuffix(":1"), 7
    server.execute.side_effect = [[(server_uuid, f"{server_uuid}:1#{session_id}")], [(session_id, 1, 1)]]
    call.check_pending.side_effect = CallCancelledError if is_cancelled else None
    with contextlib.suppress(CallCancelledError):
        LogRotationHook(server).handle_creation(call)
    assert server.kill_session.call_args_list == ([] if is_cancelled else [mock.call(session_id)])


def test_session_id_ends_where_the_next_uuid_begins():
    own, other = "11111111-1111-1111-1111-111111111111", "22222222-2222-2222-2222-222222222222"
    assert parse_owners(f"{own}:5#12:6#13{own}:job:7#14{other}:8#15", own) == {5: 12, 6: 13}


@pytest.mark.parametrize("text", ["xa ", "x", "1"])
async def test_search_for_xa_statements_tolerates_a_long_statement(mysql_cluster, text):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with primary.open_root_session() as session:
        await session.execute("DO GET_LOCK('end', 0)")
        task = primary.start_task(primary.execute_as_root(f"DO GET_LOCK('end', -1), '{text * 70000}'"))
        await wait_until(lambda: session.list_threads("state = 'User lock'"))
        assert await list_running_statements(session) == set()
    await get_result(task)
