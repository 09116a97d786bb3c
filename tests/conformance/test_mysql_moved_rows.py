"""The check for renumbered rows follows rows and nullable columns to other tables."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks.renumbered_rows import RenumberingCheck
from tests.conformance.test_mysql_diverging_statements import count_marks
from tests.conformance.test_mysql_harmless_alter import SCHEMA, has_new_mark  # noqa: F401

pytestmark = pytest.mark.mysql

PARTITIONS = "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN MAXVALUE)"
KEY = "id INT AUTO_INCREMENT PRIMARY KEY"
EXCHANGE = "ALTER TABLE whole EXCHANGE PARTITION p0 WITH TABLE part"
RENUMBERED_PART = (
    f"CREATE TABLE whole (day INT, {KEY}) {PARTITIONS}; CREATE TABLE part (day INT); "
    f"INSERT INTO part VALUES (1), (2); ALTER TABLE part ADD {KEY}"
)
ADD_KEY = "ALTER TABLE other ADD PRIMARY KEY (id), ALGORITHM = COPY"
FILL = "INSERT INTO other (id) VALUES (1)"
NUMBER_NULLS = f"{FILL}; UPDATE other SET id = NULL; {ADD_KEY}"


async def test_rows_are_followed_through_an_exchange_of_a_partition(has_new_mark):  # noqa: F811
    cases = {
        f"{RENUMBERED_PART}; {EXCHANGE}": True,
        f"{RENUMBERED_PART}; {EXCHANGE} WITHOUT VALIDATION; DROP TABLE part": True,
        f"{RENUMBERED_PART}; ALTER TABLE whole EXCHANGE PARTITION `p0` WITH TABLE test.`part`; "
        "RENAME TABLE whole TO other": True,
        f"CREATE TABLE whole (id INT) {PARTITIONS}; INSERT INTO whole VALUES (), (); "
        f"ALTER TABLE whole MODIFY {KEY}; CREATE TABLE part ({KEY}); {EXCHANGE}": True,
        f"CREATE TABLE whole ({KEY}) {PARTITIONS}; CREATE TABLE part (id INT PRIMARY KEY); "
        f"INSERT INTO part VALUES (1), (2); ALTER TABLE part MODIFY id INT AUTO_INCREMENT; {EXCHANGE}; "
        "DROP TABLE part": False,
    }
    assert {case: await has_new_mark(case) for case in cases} == cases


async def test_only_a_nullable_column_of_a_new_table_can_have_nulls(has_new_mark):  # noqa: F811
    cases = {
        f"CREATE TABLE other (id INT AUTO_INCREMENT NULL UNIQUE); {NUMBER_NULLS}": True,
        f"CREATE TABLE IF NOT EXISTS test.other (day INT, `id` SERIAL NULL); {NUMBER_NULLS}": True,
        f"CREATE TABLE other (LIKE test.nullable); {NUMBER_NULLS}": True,
        f"CREATE TABLE other LIKE t; ALTER TABLE other MODIFY id SERIAL NULL; {NUMBER_NULLS}": True,
        f"RENAME TABLE t TO other; RENAME TABLE other TO t, nullable TO other; {ADD_KEY}": True,
        f"ALTER TABLE nullable RENAME other; {ADD_KEY}": True,
        f"CREATE TABLE other (id INT NULL AUTO_INCREMENT UNIQUE, day INT NULL); {FILL}; {ADD_KEY}": False,
        f"CREATE TABLE other (id INT AUTO_INCREMENT NOT NULL UNIQUE); {FILL}; {ADD_KEY}": False,
        f"CREATE TABLE other (id INT AUTO_INCREMENT DEFAULT NULL UNIQUE); {FILL}; {ADD_KEY}": False,
        f"CREATE TABLE other LIKE t; {FILL}; {ADD_KEY}": False,
        f"RENAME TABLE t TO other; {ADD_KEY}": False,
        "RENAME TABLE nullable TO other; ALTER TABLE other MODIFY day BIGINT": False,
        f"CREATE TABLE other LIKE nullable; {ADD_KEY}; {FILL}": False,
    }
    assert {case: await has_new_mark(case) for case in cases} == cases


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_nullable_column_is_remembered_between_checks(mysql_cluster, monkeypatch, is_restarted):
    # No second snapshot is taken.
    monkeypatch.setattr("ackctl.engines.mysql.checks.auto_increment_columns.MAX_SCAN_SHARE", 1e-9)
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    async with primary.open_root_session() as session:
        for statements in (SCHEMA, "RENAME TABLE nullable TO second", "ALTER TABLE second RENAME other"):
            await session.execute(statements)
            await check.examine_log()
        assert count_marks(await primary.engine.read_status()) == 0
        await session.execute(ADD_KEY)
    if is_restarted:
        check = RenumberingCheck(context, primary.engine._connection.control)
    await check.examine_log()
    assert count_marks(await primary.engine.read_status()) == 1
