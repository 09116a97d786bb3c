"""An application's statements for which MySQL's applier computes other rows than the primary."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks.alterations import parse_alteration
from ackctl.engines.mysql.checks.renumbered_rows import FILE_NAME, MARK_UUID_PREFIX, RenumberingCheck
from ackctl.engines.mysql.checks.time_zone_columns import list_time_zone_warnings
from ackctl.engines.mysql.connection.sessions import StatementError
from tests.support.administrator import open_administrator_session
from tests.support.known_issues import mark_known_issue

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
    return str(status.purged_set).count(MARK_UUID_PREFIX)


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
@mark_known_issue("the log lacks the time zone in which a generated column was computed")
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
async def test_rows_that_modify_has_numbered_are_detected(series_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.checks.auto_increment_columns.MAX_SCAN_INTERVAL", 0)
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    modify = "ALTER TABLE t MODIFY id BIGINT NOT NULL AUTO_INCREMENT"
    create = "DROP TABLE IF EXISTS t; CREATE TABLE t (`key` INT, {}); INSERT INTO t VALUES {}"
    null_rows, numbered_rows = "(1, NULL), (2, NULL)", "(1, 1), (2, 2)"
    cases = {
        ("id INT", null_rows, "ALTER TABLE t MODIFY id INT PRIMARY KEY AUTO_INCREMENT"): 1,
        ("id INT", null_rows, "alter table t change column `id` number int auto_increment key"): 1,
        ("id INT", null_rows, "ALTER TABLE t MODIFY id SERIAL"): 1,
        ("id INT UNIQUE", null_rows, modify): 1,
        ("id INT NOT NULL, KEY (id)", "(1, 0), (2, 0)", f"{modify}; ALTER TABLE t ADD PRIMARY KEY (id)"): 1,
        ("id SERIAL", null_rows, f"{create.format('id INT UNIQUE', null_rows)}; {modify}"): 1,
        ("id SERIAL", null_rows, f"ALTER TABLE t MODIFY id INT; UPDATE t SET id = NULL; {modify}"): 1,
        ("id SERIAL", null_rows, modify): 0,
        ("id INT AUTO_INCREMENT, KEY (id)", null_rows, "ALTER TABLE t CHANGE ID number SERIAL"): 0,
        ("id INT PRIMARY KEY", numbered_rows, f"{modify}, ADD KEY (`key`)"): 0,
        ("id INT", numbered_rows, f"ALTER TABLE t ADD PRIMARY KEY (id); {modify}"): 0,
        ("id INT", null_rows, "ALTER TABLE t CHANGE id serial INT, AUTO_INCREMENT = 5"): 0,
    }
    mark_counts = {}
    for case in cases:
        await primary.execute_as_root(f"USE app; {create.format(*case)}")
        await check.examine_log()
        await primary.execute_as_root(f"USE app; {case[2]}")
        await check.examine_log()
        mark_counts[case] = count_marks(await primary.engine.read_status()) - sum(mark_counts.values())
    assert mark_counts == cases


@pytest.mark.mysql
async def test_status_names_each_table_that_stores_a_value_of_the_time_zone(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    cases = {
        "value DATE AS (DATE(paid_at)) STORED)": True,
        "value DATETIME AS (paid_at) STORED)": True,
        "value TIMESTAMP AS (due_at) STORED)": True,
        "value DATETIME AS (FROM_UNIXTIME(id)) STORED)": True,
        "value INT AS (HOUR(paid_at)), KEY (id, value))": True,
        "value INT AS (HOUR(paid_at)), total INT AS (value + 1) STORED)": True,
        "value INT AS (HOUR(paid_at))) PARTITION BY HASH (value)": True,
        "créé TIMESTAMP, value DATE AS (DATE(créé)) STORED)": True,
        "KEY ((DATE(paid_at))))": True,
        "CHECK (due_at > paid_at))": True,
        "CHECK (due_at > paid_at) NOT ENFORCED, CHECK (id > 0))": False,
        "sent_at TIMESTAMP, CHECK (paid_at IS NULL OR sent_at <= paid_at))": False,
        "value INT AS (HOUR(paid_at)), KEY (paid_at))": False,
        "value DATE AS (DATE(due_at)) STORED)": False,
        "value INT AS (IF(paid_at IS NULL, 1, NULL)) STORED)": False,
        "value INT AS (id + 1)) PARTITION BY HASH (UNIX_TIMESTAMP(paid_at))": False,
    }
    for index, definition in enumerate(cases):
        await primary.execute_as_root(
            f"CREATE TABLE app.t{index:02} (id INT, paid_at TIMESTAMP, due_at DATETIME, {definition}"
        )
    (message,) = await list_time_zone_warnings(primary.engine._connection.control)
    assert {definition: f"app.t{index:02}" in message for index, definition in enumerate(cases)} == cases
    await primary.engine.connect()
    await primary.wait_for_status(lambda status: message in (warning.message for warning in status.warnings))


@pytest.mark.mysql
async def test_administrator_cannot_log_statements_on_a_temporary_table(mysql_cluster):
    """A restart drops the applier's temporary tables, and no event says that a table is temporary."""
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with open_administrator_session(primary) as session:
        await session.execute("CREATE TABLE app.totals (id INT PRIMARY KEY)")
        with pytest.raises(StatementError, match="1227"):
            await session.execute("SET binlog_format = STATEMENT")
        await session.execute("CREATE TEMPORARY TABLE app.totals (id INT)")
        await replica.wait_until_applied(primary)
        await replica.restart_process()
        await replica.attach_to(primary)
        await session.execute("INSERT INTO app.totals VALUES (1)")
        await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.totals") == 0
