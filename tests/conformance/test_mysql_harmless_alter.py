"""Other statements around an ALTER TABLE neither cause a needless rebuild nor hide a renumbering."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks import renumbered_rows
from ackctl.engines.mysql.checks.renumbered_rows import MARK_UUID_PREFIX, RenumberingCheck
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

SCHEMA = """
    DROP DATABASE IF EXISTS test; CREATE DATABASE test; USE test;
    CREATE TABLE t (id INT AUTO_INCREMENT UNIQUE); INSERT INTO t VALUES (), ();
    CREATE TABLE keyed (id INT AUTO_INCREMENT PRIMARY KEY, day INT); INSERT INTO keyed VALUES (1, 1), (2, 2);
    CREATE TABLE keyless (id INT UNIQUE); INSERT INTO keyless VALUES (), ();
    CREATE TABLE nullable (id INT AUTO_INCREMENT NULL UNIQUE, day INT); INSERT INTO nullable VALUES ();
    UPDATE nullable SET id = NULL
"""
WIDEN = "ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT"
EXTEND_KEY = (
    "MODIFY id BIGINT AUTO_INCREMENT, MODIFY day INT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (id, day)"
)
ADD_KEY = "ADD number INT AUTO_INCREMENT PRIMARY KEY"
COPY = "INSERT INTO copy (id) VALUES (1), (2)"
HARMLESS_MIGRATIONS = [
    WIDEN,
    f"CREATE TEMPORARY TABLE other (id INT); {WIDEN}",
    f"CREATE TABLE other (id INT); RENAME TABLE other TO second; DROP TABLE second; {WIDEN}",
    f"CREATE TABLE IF NOT EXISTS t (id INT); {WIDEN}",
    f"ALTER TABLE keyless RENAME TO other; {WIDEN}",
    f"ALTER TABLE t ADD order_id INT; {WIDEN}",
    f"{WIDEN}; RENAME TABLE t TO other, keyless TO t",
    f"CREATE TABLE other (id INT); ALTER TABLE keyed {EXTEND_KEY}",
    f"CREATE TABLE copy LIKE keyed; ALTER TABLE copy {EXTEND_KEY}; INSERT INTO copy SELECT * FROM keyed",
    f"CREATE TABLE copy LIKE keyless; INSERT INTO t VALUES (); ALTER TABLE copy {ADD_KEY}; {COPY}",
    f"ALTER TABLE keyless {ADD_KEY}; DROP TABLE keyless; RENAME TABLE t TO keyless",
    "ALTER TABLE nullable MODIFY id BIGINT AUTO_INCREMENT NULL",
    "ALTER TABLE nullable MODIFY day BIGINT",
]
RENUMBERING_MIGRATIONS = [
    f"ALTER TABLE keyless {ADD_KEY}; RENAME TABLE keyless TO other",
    f"ALTER TABLE keyless {ADD_KEY}; ALTER TABLE keyless RENAME TO other",
    f"ALTER TABLE keyless {ADD_KEY}; rename tables`keyless`to test . `a ``b`, keyed TO keyless",
    f"RENAME TABLE t TO other, keyless TO t; {WIDEN}",
    f"DROP TABLE t; CREATE TABLE t (id INT UNIQUE) SELECT * FROM keyless; {WIDEN}",
    f"DROP SCHEMA test; CREATE SCHEMA test; USE test; CREATE TABLE t (id INT UNIQUE) SELECT NULL AS id "
    f"UNION ALL SELECT NULL; {WIDEN}",
    f"CREATE TABLE IF NOT EXISTS keyless (id INT); ALTER TABLE keyless {ADD_KEY}",
    f"CREATE TABLE copy (id INT); DROP TABLE copy; RENAME TABLE keyless TO copy; ALTER TABLE copy {ADD_KEY}",
    f"CREATE TABLE copy (id INT); SET binlog_format = STATEMENT; {COPY}; ALTER TABLE copy {ADD_KEY}",
    "CREATE TABLE copy (id INT); SET binlog_transaction_compression = ON; "
    f"INSERT INTO copy VALUES {','.join(['(1)'] * 999)}; ALTER TABLE copy {ADD_KEY}",
    "ALTER TABLE nullable ADD PRIMARY KEY (id), ALGORITHM = COPY",
    "ALTER TABLE nullable ADD note INT; ALTER TABLE nullable CHANGE ID number BIGINT AUTO_INCREMENT",
]


@pytest.fixture
async def has_new_mark(series_cluster, monkeypatch):
    """The function runs statements between two checks of a new `SCHEMA`."""
    monkeypatch.setattr("ackctl.engines.mysql.checks.auto_increment_columns.MAX_SCAN_INTERVAL", 0)
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)

    async def run_migration(statements):
        previous_marks = await primary.execute_as_root("SELECT @@global.gtid_purged")
        await primary.execute_as_root(SCHEMA)
        await check.examine_log()
        if await primary.execute_as_root("SELECT @@global.gtid_purged") != previous_marks:
            pytest.fail("SCHEMA has caused a mark")
        await primary.execute_as_root(f"USE test; {statements}")
        await check.examine_log()
        marks = await primary.execute_as_root("SELECT @@global.gtid_purged")
        return marks.count(MARK_UUID_PREFIX) > previous_marks.count(MARK_UUID_PREFIX)

    return run_migration


async def test_harmless_migrations_leave_no_mark_at_the_default_scan_interval(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    for statements in HARMLESS_MIGRATIONS:
        check = RenumberingCheck(context, primary.engine._connection.control)
        async with primary.open_root_session() as session:
            await session.execute(SCHEMA)
            await check.examine_log()
            await session.execute(statements)
            await check.examine_log()
        assert MARK_UUID_PREFIX not in str((await primary.engine.read_status()).purged_set), statements


async def test_only_a_migration_that_numbers_rows_marks_the_replicas(has_new_mark):
    assert [text for text in HARMLESS_MIGRATIONS if await has_new_mark(text)] == []
    assert [text for text in RENUMBERING_MIGRATIONS if not await has_new_mark(text)] == []


async def test_table_that_is_renamed_during_the_check_is_read_again(has_new_mark, monkeypatch):
    read_table = renumbered_rows._read_table

    async def rename_and_read(session, table_name):
        if table_name == ("test", "keyless"):
            await session.execute("SET sql_log_bin = ON; RENAME TABLE test.keyless TO test.other")
        return await read_table(session, table_name)

    monkeypatch.setattr(renumbered_rows, "_read_table", rename_and_read)
    assert await has_new_mark(f"ALTER TABLE keyless {ADD_KEY}")


@mark_known_issue("the log does not show which column had AUTO_INCREMENT, and the snapshot lacks the table")
@pytest.mark.parametrize(
    "migration",
    [
        "CREATE TABLE other LIKE t; INSERT INTO other VALUES (), ()",
        "RENAME TABLE t TO other",
    ],
    ids=["created", "renamed"],
)
async def test_repeated_auto_increment_on_a_table_with_a_new_name_marks_no_replica(has_new_mark, migration):
    assert not await has_new_mark(f"{migration}; ALTER TABLE other MODIFY id BIGINT AUTO_INCREMENT")


@pytest.mark.parametrize(
    "migration",
    [
        "CREATE TABLE other LIKE nullable; INSERT INTO other VALUES (); UPDATE other SET id = NULL",
        "RENAME TABLE nullable TO other",
    ],
    ids=["created", "renamed"],
)
async def test_numbered_nulls_in_a_table_with_a_new_name_mark_the_replicas(has_new_mark, migration):
    assert await has_new_mark(f"{migration}; ALTER TABLE other ADD PRIMARY KEY (id), ALGORITHM = COPY")
