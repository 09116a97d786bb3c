"""An added AUTO_INCREMENT column is equal on all copies only if a key clustered the table before."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks.renumbered_rows import MARK_UUID_PREFIX, RenumberingCheck

ADD_PRIMARY = "ADD id INT AUTO_INCREMENT PRIMARY KEY"
ADD_UNIQUE = "ADD id INT AUTO_INCREMENT UNIQUE"
CASES = [
    ("NOT NULL UNIQUE", [ADD_PRIMARY], False),
    ("NOT NULL UNIQUE", ["ADD id INT AUTO_INCREMENT, ADD PRIMARY KEY (id)"], False),
    ("NOT NULL UNIQUE", [ADD_UNIQUE], False),
    ("PRIMARY KEY", ["ADD id SERIAL, ADD code INT UNIQUE"], False),
    ("PRIMARY KEY", [ADD_UNIQUE, "DROP PRIMARY KEY, ADD PRIMARY KEY (id)"], False),
    ("UNIQUE", [ADD_PRIMARY], True),
    ("UNIQUE", [f"MODIFY name CHAR(9) NOT NULL, {ADD_PRIMARY}"], True),
    ("UNIQUE", ["ADD id INT AUTO_INCREMENT, ADD PRIMARY KEY (id, name)"], True),
    ("NOT NULL, UNIQUE (name(2))", [ADD_PRIMARY], True),
    (", code CHAR(9) AS (name) NOT NULL UNIQUE", [ADD_PRIMARY], True),
    ("NOT NULL", [f"ADD UNIQUE (name), {ADD_PRIMARY}"], True),
    ("NOT NULL", [f"ADD PRIMARY KEY (name), {ADD_UNIQUE}"], True),
    ("NOT NULL", [ADD_PRIMARY + "; CREATE UNIQUE INDEX name_index ON {table} (name)"], True),
    ("NOT NULL", [ADD_UNIQUE, "ADD PRIMARY KEY (name)"], True),
]


@pytest.mark.mysql
async def test_replicas_are_rebuilt_only_without_an_earlier_clustered_key(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    await check.examine_log()
    results, mark_count = [], 0
    for index, (definition, changes, _) in enumerate(CASES):
        table = f"app.table_{index}"
        await primary.execute_as_root(
            f"CREATE TABLE {table} (name CHAR(9) {definition}); "
            f"INSERT INTO {table} (name) VALUES ('b'), ('a'); "
            + "; ".join(f"ALTER TABLE {table} {change.format(table=table)}" for change in changes)
        )
        await check.examine_log()
        previous_count = mark_count
        mark_count = (await primary.execute_as_root("SELECT @@global.gtid_purged")).count(MARK_UUID_PREFIX)
        results.append((definition, changes, mark_count > previous_count))
    assert results == CASES


ADD_COLUMN = "ADD id INT AUTO_INCREMENT"
SORTING_CHANGES = [
    f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day)",
    f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (day, id), ADD KEY (id)",
    f"DROP PRIMARY KEY, {ADD_UNIQUE}, ADD PRIMARY KEY (name)",
    f"DROP PRIMARY KEY, ADD UNIQUE (name), {ADD_UNIQUE}",
    f"DROP day, {ADD_UNIQUE}",
    f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, name); "
    "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id)",
]
ORDERED_CHANGES = [
    f"{ADD_UNIQUE}, ADD KEY (name)",
    f"DROP PRIMARY KEY, {ADD_PRIMARY}, ADD UNIQUE (name)",
    f"DROP PRIMARY KEY, {ADD_UNIQUE}",
    f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id); ALTER TABLE t DROP day",
    f"DROP PRIMARY KEY, {ADD_COLUMN}, ADD PRIMARY KEY (id, day), ALGORITHM = COPY",
]


@pytest.mark.mysql
async def test_numbering_in_a_parallel_scan_rebuilds_the_replicas(series_cluster):
    """Only a race makes the numbers differ, so the rows are compared where no mark is expected."""
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    await check.examine_log()
    rows = ",".join(f"({index % 7}, SHA2({index}, 256))" for index in range(3000))
    marked_changes = []
    for change in ORDERED_CHANGES + SORTING_CHANGES:
        await primary.execute_as_root(
            "USE app; DROP TABLE IF EXISTS t; "
            "CREATE TABLE t (day INT, name CHAR(64), PRIMARY KEY (day, name)); "
            f"INSERT INTO t VALUES {rows}; ALTER TABLE t {change}"
        )
        await check.examine_log()
        if (await primary.execute_as_root("SELECT @@global.gtid_purged")).count(MARK_UUID_PREFIX) > len(
            marked_changes
        ):
            marked_changes.append(change)
        if change in ORDERED_CHANGES and not marked_changes:
            await replica.wait_until_applied(primary)
            query = "SELECT BIT_XOR(CRC32(CONCAT(id, name)) * id) FROM app.t"
            assert await primary.execute_as_root(query) == await replica.execute_as_root(query), change
    assert marked_changes == SORTING_CHANGES
