"""XA statements pass super_read_only."""

import asyncio
import os

import pytest
from asyncmy.constants import CR, ER

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.xa import MAX_EXAMINED_COUNT
from ackctl.engines.mysql.connection.sessions import StatementError
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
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


async def test_empty_transactions_replace_an_xa_transaction_with_only_a_savepoint(series_cluster):
    """The repair of docs/known-issues.md."""
    primary, replica, status = await start_replica_after_empty_branch(series_cluster)
    # The status can have only the coordinator's message.
    query = f"SELECT COUNT(*) FROM {WORKER_TABLE} WHERE last_error_number = 3898"
    await wait_until(lambda: replica.execute_as_root(query))
    await replica.execute_as_root("STOP REPLICA SQL_THREAD")
    for origin, number in (status.held_set - status.applied_set).iterate_gtids():
        await replica.execute_as_root("SET gtid_next = %s; BEGIN; COMMIT", f"{origin}:{number}")
    await replica.execute_as_root("START REPLICA SQL_THREAD")
    assert await primary.write_row("other")
    await replica.wait_until_applied(primary)
