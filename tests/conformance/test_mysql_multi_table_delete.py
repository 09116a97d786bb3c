"""A multi-table DELETE logs child rows that the applier's own cascade has already deleted."""

import pytest

from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql


async def delete_parent_and_child(cluster):
    """Return the members, and the replica's status once its applier has finished or failed."""
    primary, replica = await cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session:
        await session.execute("CREATE TABLE p (id INT PRIMARY KEY); INSERT INTO p VALUES (1), (2)")
        for child, parent in ("cp", "gc"):
            await session.execute(
                f"CREATE TABLE {child} (id INT PRIMARY KEY, parent INT, "
                f"FOREIGN KEY (parent) REFERENCES {parent} (id) ON DELETE CASCADE); "
                f"INSERT INTO {child} VALUES (1, 1), (2, 2)"
            )
        await session.execute("DELETE p, c FROM p JOIN c ON c.parent = p.id WHERE p.id = 1")
    held_set = (await primary.engine.read_status()).held_set
    # While a failed applier ends its workers, their errors are not listed, and START REPLICA does nothing.
    status = await replica.wait_for_status(
        lambda item: (item.replication_error and not item.is_applier_running) or held_set <= item.applied_set
    )
    return primary, replica, status


@mark_known_issue("MySQL's applier fails with error 1032 for a row that its cascade has deleted")
async def test_applier_survives_a_multi_table_delete_with_cascades(mysql_cluster):
    *_, status = await delete_parent_and_child(mysql_cluster)
    assert status.replication_error is None


async def test_documented_repair_gives_the_replica_the_rows_of_the_primary(series_cluster):
    primary, replica, status = await delete_parent_and_child(series_cluster)
    assert "error 1032" in status.replication_error
    await replica.execute_as_root("SET GLOBAL replica_exec_mode = IDEMPOTENT; START REPLICA SQL_THREAD")
    await replica.wait_until_applied(primary)
    for member in (primary, replica):
        for table in "pcg":
            assert await member.execute_as_root(f"SELECT GROUP_CONCAT(id) FROM app.{table}") == "2"
