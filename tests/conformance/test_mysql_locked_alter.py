"""A table lock that outlasts an ALTER TABLE neither postpones a mark nor causes one."""

import asyncio
from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks import renumbered_rows
from ackctl.engines.mysql.checks.renumbered_rows import RenumberingCheck
from tests.conformance.test_mysql_diverging_statements import count_marks
from tests.support.engine_cluster import wait_until
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

SCHEMA = """
    USE app; CREATE TABLE counted (id INT AUTO_INCREMENT KEY); INSERT INTO counted VALUES ();
    CREATE TABLE keyed (id INT PRIMARY KEY); INSERT INTO keyed VALUES (1), (2);
    CREATE TABLE keyless (id INT); INSERT INTO keyless VALUES (1), (2);
    CREATE TABLE one_row (id INT); INSERT INTO one_row VALUES (1)
"""
ADD_KEY = "ADD number INT AUTO_INCREMENT PRIMARY KEY"


@pytest.fixture
async def primary(series_cluster):
    (server,) = await series_cluster.start_members(0, ack_count=None)
    server.engine._connection.maintenance.cancel_tasks()
    await server.execute_as_root(SCHEMA)
    return server


@pytest.fixture
async def check(primary):
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    await check.examine_log()
    return check


async def examine_and_count_marks(primary, check):
    await asyncio.wait_for(check.examine_log(), 30)
    return count_marks(await primary.engine.read_status())


async def wait_for_alter_count(check):
    """The server can list a statement as running after its client has the answer."""

    async def read_alter_count():
        if check.get_progress().alter_count is None:
            await check.examine_log()
        return check.get_progress().alter_count

    return await wait_until(read_alter_count, lambda count: count is not None)


async def test_only_a_renumbering_is_marked_while_its_table_is_locked(primary, check):
    expected_counts = {
        "ALTER TABLE keyed DISABLE KEYS; INSERT INTO keyed VALUES (3); ALTER TABLE keyed ENABLE KEYS": 0,
        "ALTER TABLE keyed MODIFY id BIGINT AUTO_INCREMENT": 0,
        "ALTER TABLE counted MODIFY id INT, ADD new_id INT AUTO_INCREMENT UNIQUE": 1,
        f"ALTER TABLE keyless {ADD_KEY}": 2,
    }
    async with primary.open_root_session() as session:
        await session.execute("USE app; LOCK TABLES keyed WRITE, counted WRITE, keyless WRITE")
        for statements, expected_count in expected_counts.items():
            previous_count = check.get_progress().alter_count
            await session.execute(statements)
            assert await examine_and_count_marks(primary, check) == expected_count, statements
            assert await wait_for_alter_count(check) > previous_count


async def test_undecided_table_gets_no_mark_and_postpones_no_other(primary, check):
    previous_count = check.get_progress().alter_count
    async with primary.open_root_session() as session:
        await session.execute(f"USE app; LOCK TABLES one_row WRITE; ALTER TABLE one_row {ADD_KEY}")
        assert await examine_and_count_marks(primary, check) == 0
        await primary.execute_as_root(f"ALTER TABLE app.keyless {ADD_KEY}")
        assert await examine_and_count_marks(primary, check) == 1
        assert check.get_progress() == (False, previous_count)
        await session.execute("UNLOCK TABLES")
    assert await examine_and_count_marks(primary, check) == 1
    assert await wait_for_alter_count(check) == previous_count + 2


async def test_low_estimate_clears_no_table(primary, check, monkeypatch):
    monkeypatch.setattr(renumbered_rows, "_ROW_ESTIMATE_QUERY", "SELECT 0, %s, %s")
    async with primary.open_root_session() as session:
        await session.execute(f"USE app; LOCK TABLES keyless WRITE; ALTER TABLE keyless {ADD_KEY}")
        assert await examine_and_count_marks(primary, check) == 0
    assert await examine_and_count_marks(primary, check) == 1


async def test_undecided_statement_outlasts_the_purge_of_its_log(primary, check, monkeypatch):
    monkeypatch.setattr(renumbered_rows, "_ROW_ESTIMATE_QUERY", "SELECT 0, %s, %s")
    async with primary.open_root_session() as session:
        await session.execute(f"USE app; LOCK TABLES keyless WRITE; ALTER TABLE keyless {ADD_KEY}")
        await session.execute("RENAME TABLE keyless TO renamed")
        assert await examine_and_count_marks(primary, check) == 0
        await session.execute("UNLOCK TABLES; FLUSH LOCAL BINARY LOGS")
        (log,) = await session.execute("SHOW BINARY LOG STATUS")
        await session.execute("PURGE BINARY LOGS TO %s", log["File"])
    assert await examine_and_count_marks(primary, check) == 1


@mark_known_issue("the exclusive lock of a later statement hides whether the earlier one has committed")
async def test_renumbering_is_marked_while_a_later_statement_has_the_exclusive_lock(primary, check):
    async def is_waiting():
        return await primary.execute_as_root(
            "SELECT COUNT(*) FROM information_schema.processlist "
            "WHERE info LIKE 'RENAME%' AND state = 'Waiting for table metadata lock'"
        )

    await primary.execute_as_root(f"ALTER TABLE app.keyless {ADD_KEY}")
    async with primary.open_root_session() as reader, primary.open_root_session() as session:
        await reader.execute("BEGIN; SELECT * FROM app.one_row")
        # RENAME TABLE locks its tables in the order of their names.
        rename = asyncio.create_task(session.execute("USE app; RENAME TABLE keyless TO x, one_row TO y"))
        await wait_until(is_waiting)
        mark_count = await examine_and_count_marks(primary, check)
        await reader.execute("COMMIT")
        await rename
    if await examine_and_count_marks(primary, check) != 1:
        pytest.fail("the mark has not followed the end of the lock")
    assert mark_count == 1
