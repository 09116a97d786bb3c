"""A generated column whose value depends on a session variable that the log omits."""

import pytest

from tests.support.known_issues import mark_known_issue


@pytest.mark.mysql
@mark_known_issue("the log lacks the div_precision_increment with which a generated column was computed")
async def test_stored_generated_column_with_a_division_is_equal_on_all_copies(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    # The guard refuses this table only in a file of its own.
    await primary.execute_as_root(
        "CREATE TABLE app.payments (amount INT PRIMARY KEY, share DECIMAL(20, 10) AS (amount / 3) STORED) "
        "TABLESPACE innodb_system"
    )
    async with primary.open_app_session() as session:
        await session.execute("SET div_precision_increment = 12; INSERT INTO payments (amount) VALUES (1)")
    await replica.wait_until_applied(primary)
    query = "SELECT share FROM app.payments"
    assert await replica.execute_as_root(query) == await primary.execute_as_root(query)
