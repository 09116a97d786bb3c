"""The scan for values that depend on the session is linear."""

import pytest

pytestmark = pytest.mark.mysql


async def test_rows_read_by_the_scan_grow_linearly_with_the_constraints(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    control = primary.engine._connection.control
    scan = primary.engine._connection.maintenance.dependent_tables

    async def count_reads():
        async with control.acquire() as session:
            rows = await session.execute("SHOW SESSION STATUS LIKE 'Handler_read%'")
        return sum(int(row["Value"]) for row in rows)

    read_counts = []
    for indexes in (range(50), range(50, 200)):
        await primary.execute_as_root(
            "; ".join(f"CREATE TABLE app.t{index} (a INT, CHECK (a > 0), CHECK (a < 9))" for index in indexes)
        )
        previous_count = await count_reads()
        assert await scan.list_warnings(control) == []
        read_counts.append(await count_reads() - previous_count)
    assert read_counts[1] < 5 * read_counts[0]
