"""An account statement that waits for acks can block every statement of the agent."""

import asyncio
import contextlib
import re
import signal

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.replica import replication
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue

NEW_SECRET = "new-secret-of-the-test-cluster"


@pytest.mark.parametrize(
    "run_operation",
    [lambda engine: engine.set_gate(is_open=False), lambda engine: engine.read_status()],
    ids=["closure", "status"],
)
@pytest.mark.parametrize("kills_idle_sessions", [False, True])
async def test_server_is_killed_when_an_account_statement_blocks_the_agent(
    mysql_cluster, run_operation, kills_idle_sessions
):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    # A statement of the agent between the two account statements would refill its role cache.
    primary.engine._connection.maintenance.cancel_tasks()
    primary.engine._connection.donor_monitor.close()
    async with primary.open_root_session() as monitor, primary.open_app_session() as reader:
        await wait_until(
            lambda: monitor.list_threads("user = 'ackctl_admin' AND command != 'Sleep'"), lambda ids: not ids
        )
        if kills_idle_sessions:
            await monitor.end_threads([primary.engine._connection.account_lock_watchdog._session.thread_id])
        primary.start_task(
            primary.execute_as_root(
                "SET sql_log_bin = 0; GRANT SELECT ON sys.* TO app; SET sql_log_bin = 1; CREATE USER auditor"
            )
        )
        await wait_until(
            lambda: monitor.execute("SHOW PROCESSLIST"), lambda rows: "Waiting for semi-sync ACK" in str(rows)
        )
        with contextlib.suppress(EngineError):
            await get_result(run_operation(primary.engine))
        with pytest.raises(EngineError):
            await reader.execute("SELECT 1")


async def test_needed_acker_reconnects_for_a_rotation_before_an_account_statement(mysql_cluster, monkeypatch):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    start_receiver, statements = replication.start_receiver, []

    async def start_receiver_after_statement(*arguments):
        async with primary.open_root_session() as monitor:
            statements.append(primary.start_task(primary.execute_as_root("CREATE USER auditor")))
            await wait_until(
                lambda: monitor.execute("SHOW PROCESSLIST"),
                lambda rows: re.search("Waiting for (semi-sync ACK|backup lock)", str(rows)),
            )
        await start_receiver(*arguments)

    monkeypatch.setattr(replication, "start_receiver", start_receiver_after_statement)
    for instance in (primary, replica):
        instance.engine.declare_secrets((NEW_SECRET, instance.context.cluster_secret))
        await get_result(instance.engine.update_passwords())
    await asyncio.wait_for(statements[0], 5)


async def test_acker_postpones_its_reconnection_during_ddl(mysql_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.accounts.password_rotation.RETRY_INTERVAL", 0)
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for instance in (primary, replica):
        instance.engine.declare_secrets((NEW_SECRET, instance.context.cluster_secret))
    await get_result(primary.engine.update_passwords())
    async with primary.open_root_session() as root:
        dump_thread_ids = await root.list_threads(IS_DUMP_THREAD)
        await root.execute("BEGIN; SELECT * FROM app.items")
        ddl = primary.start_task(primary.execute_as_root("ALTER TABLE app.items ADD note INT"))
        await wait_until(lambda: root.list_threads("state = 'Waiting for table metadata lock'"))
        await get_result(replica.engine.update_passwords())
        assert "DDL" in str((await replica.engine.read_status()).warnings)
        assert await root.list_threads(IS_DUMP_THREAD) == dump_thread_ids
        await root.execute("COMMIT")
        await get_result(ddl)
        await get_result(replica.engine.update_passwords())
        await wait_until(lambda: root.list_threads(IS_DUMP_THREAD), lambda ids: ids - dump_thread_ids)


@mark_known_issue("the statement's ACL lock blocks the login", raises=TimeoutError, is_deterministic=False)
async def test_needed_acker_can_reconnect_while_an_account_statement_waits(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.engine.set_source(None, acking=False)
    async with primary.open_root_session() as monitor:
        statement = primary.start_task(primary.execute_as_root("CREATE USER auditor"))
        await wait_until(
            lambda: monitor.execute("SHOW PROCESSLIST"), lambda rows: "Waiting for semi-sync ACK" in str(rows)
        )
        async with asyncio.timeout(5):
            await replica.engine.set_source(primary.address, acking=True)
            await statement


async def test_paused_server_is_not_killed_after_a_kill_of_idle_sessions(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with primary.open_root_session() as monitor:
        await monitor.end_threads([primary.engine._connection.account_lock_watchdog._session.thread_id])
        primary.engine._process.send_signal(signal.SIGSTOP)
        closure = primary.start_task(primary.engine.set_gate(is_open=False))
        await asyncio.wait([closure], timeout=2)
        primary.engine._process.send_signal(signal.SIGCONT)
        await get_result(closure)
        assert await monitor.read_value("SELECT @@global.offline_mode")
