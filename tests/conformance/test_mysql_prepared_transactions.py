"""A prepared XA transaction outlives its session and its primary, so nothing waits for that session."""

import pytest

from tests.support.engine_cluster import get_result, wait_until

PREPARE_BRANCH = "XA START 'a'; INSERT INTO app.items VALUES ('key', ''); XA END 'a'; XA PREPARE 'a'"


async def wait_for_app_session(server, predicate):
    sessions = await wait_until(
        server.engine.list_client_sessions,
        lambda sessions: any(session.user == "app" and predicate(session) for session in sessions),
    )
    return next(session for session in sessions if session.user == "app")


async def read_app_session(server):
    """The server answers a statement before it shows the session as sleeping."""
    activities = ("idle", "in a transaction", "holds a table or backup lock")
    return await wait_for_app_session(server, lambda session: session.activity in activities)


@pytest.mark.parametrize("detaches", ["ON", "OFF"])
async def test_prepared_transaction_is_not_a_running_write(mysql_cluster, detaches):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(f"SET GLOBAL xa_detach_on_prepare = {detaches}")
    async with server.open_app_session() as client:
        await client.execute(PREPARE_BRANCH)
        session = await read_app_session(server)
        assert (session.is_writing, session.duration, session.holds_backup_lock) == (False, 0, False)
        await get_result(server.engine.set_read_only(is_read_only=True))
    assert await server.execute_as_root("XA RECOVER")


async def test_session_is_idle_after_its_xa_commit(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as client:
        await client.execute(f"{PREPARE_BRANCH}; XA COMMIT 'a'")
        session = await read_app_session(server)
        assert session.is_idle
        await server.engine.end_sessions({session.session_id})
        await wait_until(server.engine.list_client_sessions, lambda sessions: not sessions)


@pytest.mark.parametrize(
    "statements",
    [
        "XA START 'b'; INSERT INTO items VALUES ('next', ''); XA END 'b'",
        "SET autocommit = OFF; INSERT INTO items VALUES ('next', '')",
    ],
    ids=["xa", "implicit"],
)
async def test_next_transaction_of_the_session_is_a_running_write(mysql_cluster, statements):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as client:
        await client.execute(f"{PREPARE_BRANCH}; {statements}")
        session = await read_app_session(server)
        assert session.is_writing and session.duration > 0 and not session.is_idle
        assert not session.holds_backup_lock


async def prepare_reading_branch(server, client, read_statement):
    await server.execute_as_root(
        "CREATE TABLE app.accounts (id INT PRIMARY KEY); INSERT INTO app.accounts VALUES (1); "
        "CREATE TABLE app.payments (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES app.accounts (id))"
    )
    await client.execute(PREPARE_BRANCH.replace("XA END", f"{read_statement}; XA END"))


@pytest.mark.parametrize(
    ("detaches", "read_statement", "next_statement"),
    [
        ("ON", "SELECT * FROM accounts", "SELECT 1"),
        ("ON", "INSERT INTO payments VALUES (1)", "SELECT 1"),
        ("ON", "SELECT * FROM accounts", "SELECT * FROM accounts"),
        ("OFF", "SELECT * FROM accounts", None),
    ],
    ids=["select", "foreign_key", "later_read", "attached"],
)
async def test_read_lock_of_a_prepared_transaction_is_not_a_table_lock(
    mysql_cluster, detaches, read_statement, next_statement
):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(f"SET GLOBAL xa_detach_on_prepare = {detaches}")
    async with server.open_app_session() as client:
        await prepare_reading_branch(server, client, read_statement)
        if next_statement:
            await client.execute(next_statement)
        session = await read_app_session(server)
        assert (session.holds_backup_lock, session.is_writing, session.is_idle) == (False, False, True)


async def test_table_lock_after_a_prepared_transaction_is_reported(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as client:
        await prepare_reading_branch(server, client, "SELECT * FROM accounts")
        await client.execute("LOCK TABLES accounts READ LOCAL")
        assert (await read_app_session(server)).holds_backup_lock


async def test_read_after_a_prepared_transaction_is_not_a_running_write(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    async with server.open_app_session() as client:
        await client.execute(f"{PREPARE_BRANCH}; BEGIN; SELECT * FROM items")
        session = await read_app_session(server)
        assert (session.is_writing, session.is_idle) == (False, False)


async def test_call_after_a_prepared_transaction_is_a_running_write(mysql_cluster):
    """A demotion would block all writes while it waits for this CALL."""
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root("CREATE PROCEDURE app.report() DO GET_LOCK('pause', -1)")
    async with server.open_app_session() as client, server.open_root_session() as root:
        await root.execute("DO GET_LOCK('pause', 0)")
        call = server.start_task(client.execute(f"{PREPARE_BRANCH}; CALL report()"))
        await wait_until(lambda: root.list_threads("state = 'User lock'"))
        assert (await wait_for_app_session(server, lambda session: not session.is_idle)).is_writing
        await root.execute("DO RELEASE_LOCK('pause')")
        await get_result(call)


async def test_xa_commit_that_waits_for_an_ack_is_a_running_write(mysql_cluster):
    server, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(server)
    async with server.open_app_session() as client, server.open_root_session() as root:
        await client.execute(PREPARE_BRANCH)
        await replica.detach()
        commit = server.start_task(client.execute("XA COMMIT 'a'"))
        await wait_until(lambda: root.list_threads("user = 'app' AND state LIKE %s", "%semi-sync ACK%"))
        assert (await wait_for_app_session(server, lambda session: not session.is_idle)).is_writing
        await replica.attach_to(server)
        await get_result(commit)
