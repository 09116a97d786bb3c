"""A new AUTO_INCREMENT column can start at the previous one's counter, which differs between copies."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.checks.renumbered_rows import MARK_UUID_PREFIX, RenumberingCheck

ADD_COLUMN = "ADD new_id BIGINT AUTO_INCREMENT UNIQUE"
CHANGES = [
    "MODIFY id INT NULL, DROP PRIMARY KEY, ADD new_id BIGINT AUTO_INCREMENT PRIMARY KEY",
    f"CHANGE id old_id INT, {ADD_COLUMN}",
    "MODIFY id INT, MODIFY spare INT AUTO_INCREMENT UNIQUE",
    f"ADD note INT; ALTER TABLE t MODIFY id INT, {ADD_COLUMN}",
    f"MODIFY id INT, {ADD_COLUMN}, AUTO_INCREMENT = 1",
    f"DROP id, {ADD_COLUMN}",
    "DROP id, ADD new_id INT AUTO_INCREMENT PRIMARY KEY",
    f"MODIFY id INT; ALTER TABLE t {ADD_COLUMN}",
    f"MODIFY id INT; ALTER TABLE t {ADD_COLUMN}, ALGORITHM = COPY",
    "MODIFY id BIGINT AUTO_INCREMENT, MODIFY spare BIGINT",
    "ADD note INT; ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT, MODIFY spare BIGINT",
]


@pytest.mark.mysql
async def test_replicas_are_rebuilt_if_and_only_if_their_numbers_differ(series_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.checks.auto_increment_columns.MAX_SCAN_INTERVAL", 0)
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    are_marked, are_different = {}, {}
    async with primary.open_root_session() as session, replica.open_root_session() as replica_session:
        for change in CHANGES:
            await session.execute(
                "USE app; DROP TABLE IF EXISTS t; CREATE TABLE t (id INT AUTO_INCREMENT KEY, spare INT); "
                "INSERT INTO t VALUES (); BEGIN; INSERT INTO t VALUES (); ROLLBACK"
            )
            await check.examine_log()
            await session.execute(f"ALTER TABLE t {change}")
            await check.examine_log()
            status = await primary.engine.read_status()
            are_marked[change] = str(status.purged_set).count(MARK_UUID_PREFIX) > sum(are_marked.values())
            logged_set = status.applied_set - status.purged_set
            await replica.wait_for_status(lambda seen, expected=logged_set: expected <= seen.applied_set)
            query = "SELECT * FROM app.t"
            are_different[change] = await session.execute(query) != await replica_session.execute(query)
    assert any(are_different.values())
    assert are_marked == are_different


@pytest.mark.mysql
@pytest.mark.parametrize(
    "change",
    [
        f"MODIFY id INT, {ADD_COLUMN}, RENAME TO t_new",
        f"MODIFY id INT AFTER serial, {ADD_COLUMN}",
        "MODIFY id BIGINT NOT NULL AUTO_INCREMENT",
    ],
)
async def test_numbering_from_local_counter_is_marked(series_cluster, change):
    primary, _ = await series_cluster.start_members(1, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    async with primary.open_root_session() as session:
        await session.execute(
            "USE app; DROP TABLE IF EXISTS t; "
            "CREATE TABLE t (id INT AUTO_INCREMENT NULL UNIQUE, serial INT PRIMARY KEY); "
            "INSERT INTO t VALUES (1, 1); BEGIN; INSERT INTO t VALUES (2, 2); ROLLBACK; "
            "UPDATE t SET id = NULL"
        )
        await check.examine_log()
        await session.execute(f"ALTER TABLE t {change}")
        await check.examine_log()
    assert MARK_UUID_PREFIX in str((await primary.engine.read_status()).purged_set)
