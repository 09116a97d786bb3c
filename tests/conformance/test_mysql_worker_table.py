"""A lookup of an applier's worker by its thread ID can crash the server."""

import asyncio
from pathlib import Path

import ackctl
from ackctl.engines.mysql.clients import locks
from ackctl.engines.mysql.connection import worker_table

TABLE_NAME = "replication_applier_status_by_worker"
JOIN_QUERIES = (locks._APPLIER_BLOCKERS_QUERY,)


def test_only_one_module_names_the_table():
    paths = [path for path in Path(ackctl.__file__).parent.rglob("*.py") if TABLE_NAME in path.read_text()]
    assert paths == [Path(worker_table.__file__)]


async def test_joins_scan_the_workers_and_survive_their_exits(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)

    async def restart_applier():
        for _ in range(20):
            await replica.execute_as_root("STOP REPLICA SQL_THREAD; START REPLICA SQL_THREAD")

    async with replica.open_root_session() as session:
        for query in JOIN_QUERIES:
            plan = await session.execute(f"EXPLAIN FORMAT=TRADITIONAL {query}")
            assert {row["key"] for row in plan if row["table"] == TABLE_NAME} == {None}
        restarts = asyncio.create_task(restart_applier())
        while not restarts.done():
            await session.execute_batch(";".join(JOIN_QUERIES))
        await restarts
