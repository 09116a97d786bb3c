"""The comparison of rows on MySQL, without agents: python -m benchmarks.row_verification rate|accuracy

`rate` compares two shapes of table with no other load. Both copies share the cores of this process.
`accuracy` repeats comparisons under writes and DDL, counts the differences, and then changes one row.
"""

import argparse
import asyncio
import contextlib
import itertools
import sys
import time
from unittest import mock

from ackctl.agent.jobs.scheduler import Job, JobScheduler, Priority
from ackctl.agent.verification.checkpoint import Checkpoint
from ackctl.agent.verification.comparison import Comparison
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.server.read_only import open_local_writer
from ackctl.lab.faults.mysql_rows import change_first_row
from ackctl.protocol.verification import VerificationState
from benchmarks.engine_cluster import (
    LATENCY_COLUMNS,
    EngineCluster,
    Member,
    format_latency,
    format_verdict,
    start_cluster,
)

BATCH_ROW_COUNT = 50_000
BASELINE_DURATION = 10.0
SHAPES = {
    "payments": (
        (
            "id BIGINT PRIMARY KEY, idempotency_key BINARY(16), account_id INT, amount BIGINT, "
            "currency CHAR(3), status VARCHAR(16), note VARCHAR(200), created_at DATETIME(6), "
            "KEY (created_at)"
        ),
        (
            "n, LEFT(SHA2(n, 256), 16), CRC32(n) % 100000, CRC32(-n), 'USD', 'captured', "
            "REPEAT(SHA2(n, 256), 2), '2026-01-01' + INTERVAL n SECOND"
        ),
        240,
    ),
    "documents": ("id BIGINT PRIMARY KEY, body BLOB", "n, REPEAT(SHA2(n, 256), 16)", 1150),
}
"""The definition, the values of row `n`, and about the bytes on disk for each row."""
DDL_STATEMENTS = (
    "ALTER TABLE a ADD COLUMN c INT DEFAULT 5",
    "RENAME TABLE a TO swapped, b TO a, swapped TO b",
    "CREATE TABLE brief (id INT PRIMARY KEY)",
    "ALTER TABLE b DROP COLUMN c, DROP PRIMARY KEY, ADD PRIMARY KEY (v, id)",
    "RENAME TABLE a TO swapped, b TO a, swapped TO b",
    "ALTER TABLE a DROP PRIMARY KEY, ADD PRIMARY KEY (id), ADD INDEX i (v), ALGORITHM = COPY",
    "TRUNCATE brief",
    "DROP INDEX i ON a",
    "DROP TABLE brief",
)
DDL_INTERVAL = 0.2


async def compare_copies(
    jobs: JobScheduler, cluster: EngineCluster, reference: Member, *tables: str
) -> Checkpoint:
    checkpoint = Checkpoint.create("benchmark", "", number=1, table_names=tables)
    primary_uuid = (await cluster.primary.engine.read_status()).incarnation
    own_hasher, reference_hasher = (
        member.engine.get_row_hasher() for member in (cluster.members[1], reference)
    )

    async def run_comparison(job: Job) -> None:
        assert own_hasher and reference_hasher
        while checkpoint.report.state is VerificationState.RUNNING:
            with contextlib.suppress(EngineError):
                await Comparison(
                    job,
                    checkpoint,
                    own_hasher,
                    reference_hasher,
                    reference_name=reference.name,
                    primary_uuid=primary_uuid,
                ).run()

    await jobs.start_job("comparison", Priority.NORMAL, run_comparison).task
    return checkpoint


async def fill_table(member: Member, name: str, size: int) -> None:
    """Each copy computes the same rows, which is faster than their replication."""
    definition, values, row_size = SHAPES[name]
    async with member.open_root_session() as session:
        await session.execute("SET sql_log_bin = OFF")
        async with open_local_writer(session) as writer:
            await writer.execute(f"CREATE TABLE app.{name} ({definition})")
            await writer.execute(f"SET cte_max_recursion_depth = {BATCH_ROW_COUNT}")
            for first in range(0, size // row_size, BATCH_ROW_COUNT):
                await writer.execute(
                    f"INSERT INTO app.{name} WITH RECURSIVE numbers (n) AS (SELECT {first} UNION ALL SELECT "
                    f"n + 1 FROM numbers WHERE n + 1 < {first + BATCH_ROW_COUNT}) "
                    f"SELECT {values} FROM numbers"
                )
            await writer.execute(f"ANALYZE LOCAL TABLE app.{name}")


def read_cpu_seconds(cluster: EngineCluster) -> list[float]:
    processes = (member.engine.find_process() for member in cluster.members)
    return [sum(process.cpu_times()[:2]) for process in processes if process]


async def measure_rate(jobs: JobScheduler, cluster: EngineCluster, arguments: argparse.Namespace) -> None:
    print("table MB MB/s reference_core_seconds/GB copy_core_seconds/GB result")
    for name in SHAPES:
        await asyncio.gather(
            *(fill_table(member, name, arguments.size * 10**6) for member in cluster.members)
        )
        for _ in range(3):
            start_time, start_seconds = time.monotonic(), read_cpu_seconds(cluster)
            checkpoint = await compare_copies(jobs, cluster, cluster.primary, name)
            size, duration = checkpoint.total_size, time.monotonic() - start_time
            costs = (end - start for start, end in zip(start_seconds, read_cpu_seconds(cluster), strict=True))
            print(
                f"{name} {size / 1e6:.0f} {size / 1e6 / duration:.0f}",
                *(f"{cost / size * 1e9:.1f}" for cost in costs),
                checkpoint.report.state,
                flush=True,
            )


async def change_definitions(primary: Member, statement_counter: "itertools.count[int]") -> None:
    async with primary.open_root_session() as session:
        await session.execute("USE app")
        for name, sign in (("a", 1), ("b", -1)):
            rows = ", ".join(f"({number}, {sign * number})" for number in range(200))
            await session.execute(
                f"CREATE TABLE {name} (id INT PRIMARY KEY, v INT NOT NULL); INSERT INTO {name} VALUES {rows}"
            )
        for statement in itertools.cycle(DDL_STATEMENTS):
            await session.execute(statement)
            next(statement_counter)
            await asyncio.sleep(DDL_INTERVAL)


async def measure_accuracy(jobs: JobScheduler, cluster: EngineCluster, arguments: argparse.Namespace) -> None:
    """The load's history keeps growing, so most comparisons cover its hot table and those with DDL."""
    statement_counter = itertools.count()
    ddl = asyncio.create_task(change_definitions(cluster.primary, statement_counter))
    baseline_start = time.monotonic()
    await asyncio.sleep(BASELINE_DURATION)
    start_time, false_count = time.monotonic(), 0
    for index in range(arguments.count):
        tables = ("ackctl_account", "a", "b") if index % 50 > 1 else ()
        report = (await compare_copies(jobs, cluster, cluster.members[index % 2 * 2], *tables)).report
        if report.state is not VerificationState.EQUAL:
            false_count += 1
            print(report, flush=True)
        if index % 100 == 99:
            print(f"{index + 1} comparisons, {false_count} not equal", flush=True)
    end_time = time.monotonic()
    if ddl.done():
        ddl.result()
    ddl.cancel()
    history, verdict = await cluster.check_history()
    await change_first_row(cluster.members[1].context.runtime_directory, "app.ackctl_entry")
    differences = (await compare_copies(jobs, cluster, cluster.primary)).report.differences
    print(f"comparisons not_equal seconds ddl_count {LATENCY_COLUMNS} history")
    print(
        f"{arguments.count} {false_count} {end_time - start_time:.0f} {next(statement_counter)}",
        format_latency(history, (baseline_start, start_time), (start_time, end_time)),
        format_verdict(verdict),
    )
    print("after the change of one row:", *(difference.describe() for difference in differences))
    if false_count or not differences or not verdict.is_ok:
        sys.exit(1)


async def run_benchmark(arguments: argparse.Namespace) -> None:
    is_rate = arguments.mode == "rate"
    jobs = JobScheduler()
    scheduling = asyncio.create_task(jobs.run())
    with mock.patch(
        "benchmarks.engine_cluster.MysqlSettings", lambda options: MysqlSettings(options, encryption=True)
    ):
        async with start_cluster(
            "mysql",
            replicas=1 if is_rate else 2,
            ack_count=1,
            write_rate=1 if is_rate else arguments.write_rate,
            data_size=0,
        ) as cluster:
            await (measure_rate if is_rate else measure_accuracy)(jobs, cluster, arguments)
    scheduling.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("rate", "accuracy"))
    parser.add_argument("--size", type=int, default=500, help="MB of each table")
    parser.add_argument("--count", type=int, default=1000, help="number of comparisons")
    parser.add_argument("--write-rate", type=float, default=500)
    asyncio.run(run_benchmark(parser.parse_args()))
