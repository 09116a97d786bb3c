"""Error 1290 tells a client that nothing was committed, so a CALL that has committed must not get it."""

import contextlib

import pytest

from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import StatementError
from tests.conformance.test_mysql_donor import stall_thread
from tests.support.engine_cluster import get_result, is_blocked, wait_until

PAYMENT = "INSERT INTO app.items VALUES (CONCAT('payment-', request), '')"
AUDIT = "INSERT INTO app.items VALUES (CONCAT('audit-', request), '')"
PAUSE = "DO SLEEP(0.1)"
READ = "SELECT COUNT(*) INTO @row_count FROM app.items WHERE name = 'absent'; "


async def collect_call_errors(mysql_cluster, definer, body, prefix=""):
    """Return the error of each client's last CALL, and whether that CALL has committed its payment."""
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"CREATE DEFINER = {definer} PROCEDURE app.pay(request INT) BEGIN {body}; END"
    )

    async def call_until_error(request):
        async with server.open_app_session() as session:
            while True:
                try:
                    await session.execute(f"{prefix}CALL pay(%s)", request := request + 1)
                except StatementError as error:
                    return error.code, await server.read_row(f"payment-{request}") is not None

    clients = [server.start_task(call_until_error(index * 10**6)) for index in range(8)]
    await wait_until(lambda: server.execute_as_root("SELECT COUNT(*) > 30 FROM app.items"))
    await get_result(server.engine.set_read_only(is_read_only=True))
    return {await get_result(client) for client in clients}


@pytest.mark.parametrize("definer", ["app", "ackctl_superuser@localhost"])
@pytest.mark.parametrize(
    "body",
    [
        f"{PAYMENT}; {PAUSE}; {AUDIT}",
        f"START TRANSACTION; {PAYMENT}; {PAUSE}; COMMIT; START TRANSACTION; {AUDIT}; COMMIT",
        f"{PAYMENT}; {READ * 12} {PAUSE}; {AUDIT}",
        f"{PAYMENT}; {READ * 120} {PAUSE}; {AUDIT}",
    ],
    ids=["autocommit", "transactions", "reads", "history_overflow"],
)
async def test_call_that_has_committed_is_not_refused(mysql_cluster, definer, body):
    assert (1290, True) not in await collect_call_errors(mysql_cluster, definer, body)


@pytest.mark.parametrize("prefix", ["BEGIN; ", f"SET autocommit = OFF; {READ}"], ids=["begin", "read"])
async def test_call_that_has_committed_its_clients_transaction_is_not_refused(mysql_cluster, prefix):
    body = f"{PAYMENT}; COMMIT; {PAUSE}; {AUDIT}; COMMIT"
    assert (1290, True) not in await collect_call_errors(mysql_cluster, "app", body, prefix)


@pytest.mark.parametrize("definer", ["app", "ackctl_superuser@localhost"])
async def test_call_of_one_transaction_keeps_its_session(mysql_cluster, definer):
    body = f"START TRANSACTION; {PAYMENT}; {PAUSE}; {AUDIT}; COMMIT"
    assert await collect_call_errors(mysql_cluster, definer, body) == {(1290, False)}


async def test_call_that_reads_before_its_only_transaction_keeps_its_session(mysql_cluster):
    body = f"{READ * 12} START TRANSACTION; {PAYMENT}; {PAUSE}; COMMIT"
    assert await collect_call_errors(mysql_cluster, "app", body) == {(1290, False)}


async def test_call_that_has_committed_is_listed_as_a_long_write(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"CREATE PROCEDURE app.report(request INT) BEGIN {AUDIT}; "
        f"WHILE IS_USED_LOCK('report') DO {PAUSE}; END WHILE; END"
    )
    async with server.open_root_session() as root, server.open_app_session() as client:
        await root.execute("DO GET_LOCK('report', 0)")
        call = server.start_task(client.execute("CALL report(1)"))
        await wait_until(
            server.engine.list_client_sessions,
            lambda sessions: any(session.is_writing and session.duration >= 1 for session in sessions),
        )
        await root.execute("DO RELEASE_LOCK('report')")
        await get_result(call)


@pytest.mark.parametrize("has_written", [False, True])
async def test_long_call_that_only_reads_does_not_prevent_a_demotion(mysql_cluster, has_written):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"CREATE PROCEDURE app.report() BEGIN {READ * 120} DO GET_LOCK('report', -1); END"
    )
    async with server.open_root_session() as root, server.open_app_session() as client:
        await root.execute("DO GET_LOCK('report', 0)")
        if has_written:
            await client.execute("INSERT INTO items VALUES ('earlier', '')")
        call = server.start_task(client.execute("CALL report()"))
        await wait_until(lambda: root.list_threads("state = 'User lock'"))
        assert not any(session.is_writing for session in await server.engine.list_client_sessions())
        await get_result(server.engine.set_read_only(is_read_only=True))
        await root.execute("DO RELEASE_LOCK('report')")
        with pytest.raises(StatementError, match="2013") if has_written else contextlib.nullcontext():
            await get_result(call)


async def test_call_that_wakes_late_between_the_two_assignments_is_not_refused(mysql_cluster):
    """A thread shows that it is blocked until it runs, although read_only has since granted its lock."""
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(
        f"CREATE PROCEDURE app.pay(request INT) BEGIN {PAYMENT}; {PAUSE}; {AUDIT}; END; CALL app.pay(0)"
    )
    query = (
        "SELECT thread_os_id FROM performance_schema.threads "
        "WHERE processlist_state = 'Waiting for global read lock' AND processlist_user = %s"
    )
    async with server.open_root_session() as root, server.open_app_session() as client:
        await root.execute("LOCK TABLES mysql.help_topic WRITE")
        demotion = server.start_task(server.engine.set_read_only(is_read_only=True))
        await wait_until(lambda: server.execute_as_root(query, ADMIN_USER))
        call = server.start_task(client.execute("CALL pay(1)"))
        thread_id = await wait_until(lambda: server.execute_as_root(query, "app"))
        with stall_thread(thread_id, "futex,restart_syscall"):
            await root.execute("UNLOCK TABLES")
            await wait_until(lambda: root.read_value("SELECT @@global.read_only"))
            assert await is_blocked(demotion, lambda: root.read_value("SELECT @@global.read_only"))
        await get_result(demotion)
        error_code = None
        try:
            await get_result(call)
        except StatementError as error:
            error_code = error.code
    assert (error_code, await server.read_row("payment-1") is not None) != (1290, True)
