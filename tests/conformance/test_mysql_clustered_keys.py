"""An added AUTO_INCREMENT column is equal on all copies only if a key clustered the table before."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.replica.renumbered_rows import GTID_TAG, RenumberingCheck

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
        mark_count = (await primary.execute_as_root("SELECT @@global.gtid_purged")).count(GTID_TAG)
        results.append((definition, changes, mark_count > previous_count))
    assert results == CASES
