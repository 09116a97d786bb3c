"""An application's statements for which MySQL's applier computes other rows than the primary."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.replica.renumbered_rows import (
    FILE_NAME,
    GTID_TAG,
    RenumberingCheck,
    parse_alteration,
)

KEYLESS_TABLE = "CREATE TABLE {0} (amount INT); INSERT INTO {0} VALUES (1), (2)"
ADD_KEY = "ALTER TABLE {0} ADD id INT PRIMARY KEY AUTO_INCREMENT"


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY", ("app", "t")),
        (
            "/* job */ alter table `a``b`.`c d`\nadd column `id` int(11) auto_increment, add key (id)",
            ("a`b", "c d"),
        ),
        ("ALTER TABLE t ADD (amount DECIMAL(9, 2), `id` SERIAL)", ("app", "t")),
        ("/*!80000 ALTER TABLE t ADD id INT COMMENT 'a, b' AUTO_INCREMENT KEY */", ("app", "t")),
        ("ALTER TABLE t ADD COLUMN serial INT COMMENT 'no AUTO_INCREMENT'", None),
        ("ALTER TABLE t ADD COLUMN auto_increment INT", None),
        ("ALTER TABLE t ADD KEY serial (serial)", None),
        ("ALTER TABLE t ADD card_serial INT, ADD no_auto_increment INT", None),
        ("ALTER TABLE t ADD amount INT, AUTO_INCREMENT = 5", None),
        ("ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT", None),
        ("ALTER TABLE t DROP PRIMARY KEY, ADD id SERIAL PRIMARY KEY", None),
        ("CREATE TABLE t (id SERIAL)", None),
    ],
)
def test_only_an_added_auto_increment_column_renumbers_rows(statement, expected):
    alteration = parse_alteration(statement, "app")
    assert (alteration.table_name if alteration and alteration.is_renumbering else None) == expected


def count_marks(status):
    return str(status.purged_set).count(GTID_TAG)


@pytest.mark.mysql
async def test_renumbered_rows_give_the_primary_one_gtid_that_no_replica_can_receive(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    await primary.wait_for_status(lambda _: (primary.context.runtime_directory / FILE_NAME).exists())
    async with primary.open_app_session() as session:
        await session.execute(f"CREATE TABLE unused (amount INT); {ADD_KEY.format('unused')}")
        await session.execute(
            "INSERT INTO items VALUES ('a', ''), ('b', ''); ALTER TABLE items ADD id SERIAL"
        )
        await session.execute(f"{KEYLESS_TABLE}; {ADD_KEY}".format("first"))
        await primary.wait_for_status(count_marks)
        await primary.engine.disconnect()
        await session.execute(f"{KEYLESS_TABLE}; {ADD_KEY}".format("second"))
    await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")
    await primary.engine.connect()
    await primary.wait_for_status(lambda status: count_marks(status) >= 2)
    await RenumberingCheck(primary.context, primary.engine._connection.control).examine_log()
    assert count_marks(await primary.engine.read_status()) == 2


@pytest.mark.mysql
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the log lacks the time zone in which a generated column was computed",
)
async def test_stored_generated_column_of_a_timestamp_is_equal_on_all_copies(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session:
        await session.execute(
            "CREATE TABLE payments (id INT PRIMARY KEY, paid_at TIMESTAMP, "
            "paid_hour INT AS (HOUR(paid_at)) STORED); SET time_zone = '+13:30'; "
            "BEGIN; INSERT INTO items VALUES ('key', ''); "
            "INSERT INTO payments (id, paid_at) VALUES (1, '2027-01-01 01:00:00'); COMMIT"
        )
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT paid_hour FROM app.payments") == 1


@pytest.mark.mysql
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an added column is detected")
async def test_rows_that_modify_has_numbered_are_detected(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    await check.examine_log()
    await primary.execute_as_root(
        f"USE app; {KEYLESS_TABLE.format('t')}; ALTER TABLE t ADD id INT; "
        "ALTER TABLE t MODIFY id INT PRIMARY KEY AUTO_INCREMENT"
    )
    await check.examine_log()
    assert count_marks(await primary.engine.read_status())
