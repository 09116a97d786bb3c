"""An applier stops although a killed worker never passes on its turn to commit."""

import contextlib

import pytest

from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue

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


@mark_known_issue(
    "a killed worker also fails the earlier ones, and InnoDB at times keeps a part of their DDL"
)
async def test_end_of_a_queued_worker_rolls_back_no_earlier_ddl(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root("CREATE TABLE app.altered (id INT PRIMARY KEY, amount INT)")
    await replica.wait_until_applied(primary)
    await replica.detach()
    await primary.wait_for_status(lambda status: not status.connected_acker_count)
    # Commits that wait for acks together are applied in parallel, except the first after a reconnection.
    insert = "INSERT INTO app.items VALUES ('{}', '')"
    statements = (insert.format("first"), "ALTER TABLE app.altered ADD KEY (amount)", insert.format("last"))
    tasks = []
    for statement in statements:
        tasks.append(primary.start_task(primary.execute_as_root(statement)))
        await wait_until(
            lambda: primary.execute_as_root("SELECT @@global.gtid_owned"),
            lambda text: text.count("#") == len(tasks),
        )

    async with replica.open_root_session() as session:
        await session.execute("LOCK TABLES app.altered READ")
        await replica.attach_to(primary)
        await wait_until(lambda: session.list_threads("state = 'Waiting for table metadata lock'"))
        await session.kill_threads(
            await wait_until(
                lambda: session.list_threads("state = 'Waiting for preceding transaction to commit'")
            )
        )
        await wait_until(lambda: session.list_threads("state = 'Waiting for workers to exit'"))

    for task in tasks:
        await get_result(task)
    await replica.wait_for_status(lambda status: not status.is_applier_running)
    assert not await replica.execute_as_root(
        f"SELECT COUNT(*) FROM {WORKER_TABLE} WHERE last_error_number = 3030"
    )
