"""A MySQL replica's apply rate for each worker count: python -m benchmarks.mysql_apply [WORKER_COUNT ...]"""

import asyncio
import sys
import time

from benchmarks.engine_cluster import format_verdict, start_cluster

DEFAULT_WORKER_COUNTS = (4, 16, 32, 64)
WRITE_RATE = 2000
BACKLOG_TRANSACTION_COUNT = 20_000
ROUND_COUNT = 3


async def measure_rates(worker_counts: list[int]) -> None:
    """Build a backlog of single-row transactions with the applier stopped, then time its drain."""
    async with start_cluster("mysql", replicas=1, ack_count=1, write_rate=WRITE_RATE, data_size=0) as cluster:
        replica = cluster.members[1]
        for worker_count in worker_counts * ROUND_COUNT:
            async with replica.open_root_session() as session:
                await session.execute("STOP REPLICA SQL_THREAD")
                await session.execute(f"SET GLOBAL replica_parallel_workers = {worker_count}")
                await replica.wait_for_status(
                    lambda status: len(status.held_set - status.applied_set) >= BACKLOG_TRANSACTION_COUNT
                )
                initial_set, started_at = (await replica.engine.read_status()).applied_set, time.monotonic()
                await session.execute("START REPLICA SQL_THREAD")
            await replica.wait_for_position(cluster.primary)
            applied_count = len((await replica.engine.read_status()).applied_set - initial_set)
            print(f"workers={worker_count}: {applied_count / (time.monotonic() - started_at):,.0f}/s")
        print(format_verdict((await cluster.check_history())[1]))


if __name__ == "__main__":
    asyncio.run(measure_rates(list(map(int, sys.argv[1:] or DEFAULT_WORKER_COUNTS))))
