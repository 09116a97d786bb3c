"""XA statements pass super_read_only."""

import asyncio
import os
from unittest import mock

import pytest
from asyncmy.constants import CR, ER

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.xa import MAX_EXAMINED_COUNT
from ackctl.engines.mysql.connection.sessions import StatementError
from ackctl.engines.mysql.replica import commit_check
from ackctl.engines.mysql.replica.empty_xa import EMPTY_TRANSACTION_ERROR, prepare_empty_branch
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.engines.mysql.syscall_guard.settings import CHECKED_LOG_NAME
from ackctl.engines.mysql.syscall_guard.xa_counter import XaCounter
from ackctl.protocol.node.roles import is_quiescent
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue, mark_mysql_limit
from tests.support.syscall_guard import find_guard, lock_out_guard, read_final_notices

BEGIN_BRANCH = "XA START 'a'; INSERT INTO app.items VALUES ('key', ''); XA END 'a'"


async def test_read_only_primary_is_not_quiescent_while_it_logs_an_xa_statement(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session, primary.open_root_session() as root:
        await session.execute(BEGIN_BRANCH)
        await primary.engine.set_read_only(is_read_only=True)
        held_count = len((await primary.engine.read_status()).held_set)
        await root.execute("SET GLOBAL binlog_group_commit_sync_delay = 1000000")
        statement = primary.start_task(session.execute("XA PREPARE 'a'"))
        await wait_until(
            lambda: root.read_value("SELECT @@global.gtid_owned"), lambda owned: owned or statement.done()
        )
        await primary.engine.set_gate(is_open=False)
        status = await primary.wait_for_status(lambda status: not status.has_waiting_commits)
    assert len(status.held_set) == held_count + 1


async def test_gate_of_a_read_only_primary_ends_the_xa_transaction_of_root(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with primary.open_root_session() as root:
        await root.execute(BEGIN_BRANCH)
        await primary.engine.set_read_only(is_read_only=True)
        await primary.engine.set_gate(is_open=False)
        with pytest.raises(EngineError):
            await root.execute("XA PREPARE 'a'")


async def end_branch_on_replica(replica, statement="XA COMMIT 'a'"):
    """Return the client's error code, or None after a success."""

    async def get_error_code():
        async with replica.open_app_session() as session:
            try:
                await session.execute(statement)
            except StatementError as error:
                return error.code
        return None

    # The applier can still own the transaction after it has committed the GTID.
    return await wait_until(get_error_code, lambda code: code != ER.XAER_NOTA)


async def start_replica_after_first_xa_transaction(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'; XA ROLLBACK 'a'")
    return primary, replica


async def prepare_branch_without_agent(primary, replica):
    await replica.engine.disconnect()
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'")
    await wait_until(lambda: replica.execute_as_root("XA RECOVER"))


@pytest.mark.parametrize("statement", ["XA COMMIT 'a'", "CALL commit_branch()"])
async def test_xa_commit_on_a_serving_replica_reports_no_success(series_cluster, statement):
    primary, replica = await start_replica_after_first_xa_transaction(series_cluster)
    await primary.execute_as_root("CREATE PROCEDURE app.commit_branch() XA COMMIT 'a'")
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'")
    await replica.wait_until_applied(primary)
    await replica.engine.disconnect()
    await replica.execute_as_root("FLUSH LOCAL BINARY LOGS; FLUSH PRIVILEGES")

    async def write_rows():
        while True:
            assert await primary.write_row("other")

    writes = primary.start_task(write_rows())
    assert await end_branch_on_replica(replica, statement) == CR.CR_SERVER_LOST
    assert not writes.done()


async def test_consecutive_account_statements_block_no_query_of_the_guard(series_cluster):
    """Each holds the ACL lock in its commit, and has invalidated the cache of a session with a role."""
    primary, replica = await start_replica_after_first_xa_transaction(series_cluster)
    await primary.execute_as_root("SET GLOBAL max_binlog_size = 4096; CREATE USER reader; FLUSH LOCAL LOGS")
    await replica.wait_until_applied(primary)
    # The polls of an agent would fill that cache again.
    for server in (primary, replica):
        await server.engine.disconnect()
    await primary.execute_as_root(
        15 * "GRANT SELECT ON app.* TO reader; REVOKE SELECT ON app.* FROM reader; " + "DROP USER reader"
    )
    await wait_until(lambda: replica.execute_as_root("SELECT !SUM(user = 'reader') FROM mysql.user"))
    for server in (primary, replica):
        await server.engine.stop()
        assert await read_final_notices(server.engine) == []


async def test_restarted_replica_checks_commits_before_its_gate_opens(mysql_cluster):
    primary, replica = await start_replica_after_first_xa_transaction(mysql_cluster)
    await replica.restart_process()
    await replica.engine.set_gate(is_open=True)
    await replica.attach_to(primary)
    await prepare_branch_without_agent(primary, replica)
    assert await end_branch_on_replica(replica) == CR.CR_SERVER_LOST


async def test_commits_after_a_promotion_succeed_and_stop_waiting_for_the_guard(mysql_cluster):
    primary, replica = await start_replica_after_first_xa_transaction(mysql_cluster)
    await replica.wait_until_applied(primary)
    await replica.detach()
    await replica.promote(None)
    await replica.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'; XA COMMIT 'a'")
    find_guard(replica).suspend()
    assert await get_result(replica.write_row("other"))


async def test_first_xa_transaction_cannot_be_committed_on_a_replica(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await prepare_branch_without_agent(primary, replica)
    assert await end_branch_on_replica(replica) == CR.CR_SERVER_LOST


@pytest.mark.parametrize("method_name", ["set_source", "switch_source"])
async def test_former_primary_checks_commits_although_its_gate_stays_open(mysql_cluster, method_name):
    former_primary, successor = await mysql_cluster.start_members(1, ack_count=1)
    await successor.attach_to(former_primary)
    await former_primary.engine.set_read_only(is_read_only=True)
    await former_primary.engine.set_ack_count(None)
    await successor.wait_until_applied(former_primary)
    await successor.detach()
    await successor.promote(None)
    await successor.engine.set_allowed_replicas(frozenset({former_primary.context.instance}))
    options = {"admission": asyncio.sleep(0)} if method_name == "switch_source" else {}
    await getattr(former_primary.engine, method_name)(successor.address, acking=False, **options)
    await prepare_branch_without_agent(successor, former_primary)
    assert await end_branch_on_replica(former_primary) == CR.CR_SERVER_LOST


async def test_replica_whose_guard_cannot_log_in_applies_but_reports_no_xa_commit(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await prepare_branch_without_agent(primary, replica)
    await lock_out_guard(replica)
    assert await primary.write_row("other")
    await wait_until(lambda: replica.read_row("other"), lambda value: value is not None)
    assert await end_branch_on_replica(replica) == CR.CR_SERVER_LOST
    await get_result(replica.engine.wait_for_exit())
    assert [kind for kind, _ in await read_final_notices(replica.engine)] == ["server_killed"]


async def test_server_whose_descriptors_are_hidden_changes_its_role_without_a_rotation(tmp_path):
    """Only root can list the descriptors of a program that is not dumpable, and that run has no hooks."""
    (tmp_path / CHECKED_LOG_NAME).symlink_to("descriptor")
    session, context = mock.AsyncMock(), mock.Mock(runtime_directory=tmp_path)
    with mock.patch.object(type(tmp_path), "exists", side_effect=PermissionError):
        await commit_check.enable_check(session, context)
        await commit_check.disable_check(session, context)
    session.execute.assert_not_called()


def test_program_without_the_counter_may_always_run_an_xa_statement():
    assert XaCounter().may_run_statement(os.getpid())


@mark_known_issue("a kept session could commit the next XA transaction without acks")
async def test_switchover_can_keep_sessions_after_a_completed_xa_transaction(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA COMMIT 'a' ONE PHASE")
    await primary.engine.set_read_only(is_read_only=True)
    assert is_quiescent(await primary.engine.read_status())


@pytest.mark.parametrize("restarts", [False, True], ids=["after_other_transactions", "before_restart"])
async def test_xa_commit_on_a_replica_is_found(mysql_cluster, restarts):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'")
    await replica.wait_until_applied(primary)
    flush_count = 0 if restarts else MAX_EXAMINED_COUNT
    for _ in range(flush_count):
        await replica.execute_as_root("FLUSH USER_RESOURCES")
    assert await end_branch_on_replica(replica) == CR.CR_SERVER_LOST
    await wait_until(lambda: replica.execute_as_root("SELECT @@global.gtid_owned = ''"))
    if restarts:
        await replica.restart_process()
    await replica.engine.read_status()
    commit_set = (await replica.engine.read_status()).replica_commit_set
    assert [number for _, number in commit_set.iterate_gtids()] == [flush_count + 1]


async def start_replica_after_empty_branch(cluster):
    """The failed statement makes MySQL log the savepoint, which is then the transaction's only content."""
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session:
        with pytest.raises(StatementError, match="Duplicate entry"):
            await session.execute("XA START 'a'; INSERT INTO items VALUES ('key', ''), ('key', '')")
        await session.execute("SAVEPOINT first; XA END 'a'; XA PREPARE 'a'; XA COMMIT 'a'")
    applied_set = (await primary.engine.read_status()).applied_set
    status = await replica.wait_for_status(
        lambda status: (
            applied_set <= status.held_set and (status.replication_error or applied_set <= status.applied_set)
        )
    )
    return primary, replica, status


@mark_mysql_limit("an applier refuses an XA PREPARE without changes, with error 3898")
async def test_applier_applies_an_xa_transaction_with_only_a_savepoint(mysql_cluster):
    *_, status = await start_replica_after_empty_branch(mysql_cluster)
    assert status.replication_error is None


@pytest.mark.parametrize("is_fenced", [False, True], ids=["serving", "fenced"])
async def test_restart_of_the_applier_repairs_an_xa_transaction_with_only_a_savepoint(
    series_cluster, is_fenced
):
    primary, replica, _ = await start_replica_after_empty_branch(series_cluster)
    async with primary.open_app_session() as session:
        await session.execute(f"{BEGIN_BRANCH}; XA PREPARE 'a'; XA COMMIT 'a'")
    await primary.execute_as_root("SET GLOBAL binlog_transaction_compression = ON; FLUSH LOCAL BINARY LOGS")
    async with primary.open_app_session() as session:
        with pytest.raises(StatementError, match="Duplicate entry"):
            await session.execute("XA START 'a', 'b', 7; INSERT INTO items VALUES ('key', '')")
        await session.execute("SAVEPOINT `a``; b`; INSERT INTO items VALUES ('undone', '')")
        await session.execute("ROLLBACK TO `a``; b`; XA END 'a', 'b', 7; XA PREPARE 'a', 'b', 7")
        await session.execute("XA ROLLBACK 'a', 'b', 7; INSERT INTO items VALUES ('other', '')")
    held_set = (await replica.wait_until_held(primary)).held_set

    async def restart_failed_applier():
        if not (status := await replica.engine.read_status()).is_applier_running:
            await (replica.detach() if is_fenced else replica.engine.try_start_applier())
        return status.applied_set

    await wait_until(restart_failed_applier, lambda applied_set: applied_set == held_set)
    query = "SELECT GROUP_CONCAT(name ORDER BY name) FROM app.items"
    assert await replica.execute_as_root(query) == "key,other"
    assert await replica.execute_as_root("XA RECOVER") is None


async def test_xa_transaction_whose_rows_a_filter_omits_is_not_taken_as_empty(mysql_cluster):
    """The applier fails with the same error."""
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root(
        "STOP REPLICA SQL_THREAD; SET GLOBAL init_replica = ''; "
        "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (app.items); START REPLICA SQL_THREAD"
    )
    await primary.execute_as_root(f"{BEGIN_BRANCH}; XA PREPARE 'a'; XA COMMIT 'a'")
    async with replica.open_root_session() as session:
        channel = await wait_until(
            lambda: read_channel(session), lambda row: row["Replica_SQL_Running"] == "No"
        )
        assert channel["Last_SQL_Errno"] == EMPTY_TRANSACTION_ERROR
        await prepare_empty_branch(session, replica.context, channel)
        assert (await read_channel(session))["Executed_Gtid_Set"] == channel["Executed_Gtid_Set"]
