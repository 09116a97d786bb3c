"""The process list ends a statement's text after 64 KiB, and its fallback on MySQL 9 at the first NUL."""

import tracemalloc

import pytest

from ackctl.engines.mysql.clients import xa
from tests.conformance.test_mysql_client_text import cluster  # noqa: F401
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

COMMENTS = ["/* 😀\0 */", f"/* {'a' * 70000} */"]


@pytest.fixture
async def server(cluster):  # noqa: F811
    (primary,) = await cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    return primary


async def test_xa_commit_after_a_comment_is_found(server):
    async with server.open_root_session() as root, server.open_app_session() as client:
        thread_id = await client.read_value("SELECT CONNECTION_ID()")
        for comment in COMMENTS:
            await client.execute(
                "XA START 'x'; REPLACE items VALUES ('a', UUID()); XA END 'x'; XA PREPARE 'x'"
            )
            await wait_until(lambda: xa.list_running_statements(root), lambda ids: not ids)
            await root.execute("FLUSH TABLES WITH READ LOCK")
            commit = server.start_task(client.execute(f"{comment} XA COMMIT 'x'"))
            await wait_until(lambda: root.list_threads("state = 'Waiting for commit lock'"))
            assert await xa.list_running_statements(root) == {thread_id}
            await root.execute("UNLOCK TABLES")
            await get_result(commit)


async def test_fallback_keeps_only_the_start_of_each_statement(server):
    statement_count, statement_size = 30, 1024**2
    statement = f"DO GET_LOCK('end', -1), '😀{'a' * statement_size}'"
    async with server.open_root_session() as root:
        await root.execute("DO GET_LOCK('end', -1)")
        for _ in range(statement_count):
            server.start_task(server.execute_as_root(statement))
        thread_ids = await wait_until(
            lambda: root.list_threads("state = 'User lock'"), lambda ids: len(ids) == statement_count
        )
        tracemalloc.start()
        try:
            assert await root.list_threads("info LIKE 'DO GET_LOCK%'") == thread_ids
            _, peak_size = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    # A string with a 4-byte character takes 4 bytes for each character.
    assert peak_size < 2 * statement_count * statement_size
