"""MySQL's applier evaluates a CHECK constraint again, often without the session's time zone."""

import pytest

from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

UNLOGGED_ZONE = mark_known_issue("the log has the time zone only if a transaction's first write has used it")


@pytest.mark.parametrize("replica_zone", ["-05:00", pytest.param("+00:00", marks=UNLOGGED_ZONE)])
async def test_replica_accepts_a_row_that_has_passed_a_check_in_another_zone(mysql_cluster, replica_zone):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.execute_as_root(f"SET GLOBAL time_zone = '{replica_zone}'")
    # The guard refuses this table only in a file of its own.
    await primary.execute_as_root(
        "CREATE TABLE app.holds (id INT PRIMARY KEY, created_at TIMESTAMP, expires_at DATETIME, "
        "CHECK (expires_at > created_at)) TABLESPACE innodb_system"
    )
    async with primary.open_app_session() as session:
        await session.execute(
            "SET time_zone = '-05:00'; "
            "BEGIN; INSERT INTO items VALUES ('key', ''); "
            "INSERT INTO holds VALUES (1, '2027-01-01 01:00:00', '2027-01-01 02:00:00'); COMMIT"
        )
    logged_set = (await primary.engine.read_status()).applied_set
    await replica.attach_to(primary)
    status = await replica.wait_for_status(
        lambda seen: seen.replication_error or logged_set <= seen.applied_set
    )
    assert status.replication_error is None
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.holds") == 1
