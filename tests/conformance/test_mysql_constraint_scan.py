"""The scan for values that depend on the time zone is linear, and delays no mark of renumbered rows."""

import asyncio

import pytest

from ackctl.engines.mysql.checks.renumbered_rows import FILE_NAME
from ackctl.engines.mysql.checks.time_zone_columns import list_time_zone_warnings
from tests.conformance.test_mysql_diverging_statements import ADD_KEY, KEYLESS_TABLE, count_marks

pytestmark = pytest.mark.mysql


async def test_rows_read_by_the_scan_grow_linearly_with_the_constraints(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    control = primary.engine._connection.control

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
        assert await list_time_zone_warnings(control) == []
        read_counts.append(await count_reads() - previous_count)
    assert read_counts[1] < 5 * read_counts[0]


async def test_slow_scan_delays_no_mark(mysql_cluster, monkeypatch):
    is_scanning = asyncio.Event()

    async def scan_forever(serial_session):
        async with serial_session.acquire():
            is_scanning.set()
            await asyncio.Event().wait()

    monkeypatch.setattr("ackctl.engines.mysql.checks.maintenance.list_time_zone_warnings", scan_forever)
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.wait_for_status(
        lambda _: is_scanning.is_set() and (primary.context.runtime_directory / FILE_NAME).exists()
    )
    await primary.execute_as_root(f"{KEYLESS_TABLE}; {ADD_KEY}".format("app.t"))
    await primary.wait_for_status(count_marks)
