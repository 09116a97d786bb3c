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
    return await wait_for_app_session(
        server, lambda session: session.activity in ("idle", "in a transaction")
    )


@pytest.mark.parametrize("detaches", ["ON", "OFF"])
async def test_prepared_transaction_is_not_a_running_write(mysql_cluster, detaches):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(f"SET GLOBAL xa_detach_on_prepare = {detaches}")
    async with server.open_app_session() as client:
        await client.execute(PREPARE_BRANCH)
        session = await read_app_session(server)
        assert (session.is_writing, session.duration) == (False, 0)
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
