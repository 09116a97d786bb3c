"""A MySQL replica's apply rate for each worker count: python -m benchmarks.mysql_apply [WORKER_COUNT ...]"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

from ackctl.lab.tools import find_program
from tests.support.engine_cluster import EngineCluster, MysqlInstance

DEFAULT_WORKER_COUNTS = (4, 16, 32, 64)
CLIENT_COUNT = 64
ROWS_PER_CLIENT = 300
ROUND_COUNT = 3


async def insert_rows(primary: MysqlInstance) -> None:
    async with primary.open_app_session() as session:
        for _ in range(ROWS_PER_CLIENT):
            await session.execute("INSERT INTO items VALUES (UUID(), REPEAT('x', 120))")


async def measure_rates(directory: Path, worker_counts: list[int]) -> None:
    """Build a backlog of single-row transactions with the applier stopped, then time its drain."""
    row_count = CLIENT_COUNT * ROWS_PER_CLIENT
    async with EngineCluster(directory, find_program("mysqld"), directory / "template") as cluster:
        primary, replica = await cluster.start_members(1, ack_count=1)
        await replica.attach_to(primary)
        for worker_count in worker_counts * ROUND_COUNT:
            await replica.set_applier_stalled(is_stalled=True)
            await replica.execute_as_root("SET GLOBAL replica_parallel_workers = %s", worker_count)
            started_at = time.monotonic()
            await asyncio.gather(*(insert_rows(primary) for _ in range(CLIENT_COUNT)))
            inserted_at = time.monotonic()
            await replica.set_applier_stalled(is_stalled=False)
            await replica.wait_until_applied(primary)
            print(
                f"workers={worker_count}: committed {row_count / (inserted_at - started_at):,.0f}/s, "
                f"applied {row_count / (time.monotonic() - inserted_at):,.0f}/s",
                flush=True,
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_rates(Path(name), list(map(int, sys.argv[1:] or DEFAULT_WORKER_COUNTS))))
