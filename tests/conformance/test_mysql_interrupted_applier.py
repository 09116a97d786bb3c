"""An applier stops although a killed worker never passes on its turn to commit."""

import contextlib

import pytest

from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql

TABLES = ("first", "killed", "late")


async def test_worker_that_queues_behind_a_killed_one_does_not_hang_the_applier(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    for table in TABLES:
        await primary.execute_as_root(f"CREATE TABLE app.{table} (id INT PRIMARY KEY)")
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    await replica.detach()
    assert await primary.write_row("first after the reconnection, which runs alone")
    # An applier runs transactions in parallel only if they overlapped on the primary.
    async with contextlib.AsyncExitStack() as exit_stack:
        sessions = [await exit_stack.enter_async_context(primary.open_app_session()) for _ in TABLES]
        for session, table in zip(sessions, TABLES, strict=True):
            await session.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")
        for session in sessions:
            await session.execute("COMMIT")

    async with replica.open_root_session() as session:
        await session.execute("LOCK TABLES app.first READ, app.late READ")
        await replica.attach_to(primary, acking=False)
        await wait_until(
            lambda: session.list_threads("state = 'Waiting for table metadata lock'"),
            lambda ids: len(ids) == 2,
        )
        await session.kill_threads(
            await wait_until(
                lambda: session.list_threads("state = 'Waiting for preceding transaction to commit'")
            )
        )
        await wait_until(lambda: session.list_threads("state = 'Waiting for workers to exit'"))

    await replica.wait_for_status(lambda status: not status.is_applier_running)
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.first, app.killed, app.late") == 1
