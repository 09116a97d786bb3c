"""The comparison of rows on encrypted MySQL: python -m benchmarks.row_verification rate|accuracy|latency

`rate` compares two shapes of table without agents or load. Both copies share the cores of this process.
`accuracy` repeats comparisons under writes and DDL, counts the differences, and then changes one row.
`latency` runs `ackctl verify` on a local fleet under load.
"""

import argparse
import asyncio
import contextlib
import itertools
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

from ackctl.agent.jobs.scheduler import JobScheduler, WorkerJob
from ackctl.agent.resources.allocator import Priority
from ackctl.agent.verification.checkpoint import Checkpoint
from ackctl.agent.verification.comparison import Comparison
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.engines.mysql.server.read_only import open_local_writer
from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.faults.mysql_rows import change_first_row
from ackctl.lab.fleet import FleetOptions
from ackctl.protocol.verification import VerificationState
from benchmarks.deployment import CLUSTER
from benchmarks.engine_cluster import (
    LATENCY_COLUMNS,
    EngineCluster,
    Member,
    format_latency,
    format_verdict,
    start_cluster,
)

BATCH_ROW_COUNT = 10_000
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

    async def run_comparison(job: WorkerJob) -> None:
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


def list_fill_statements(name: str, size: int) -> list[str]:
    definition, values, row_size = SHAPES[name]
    inserts = (
        f"INSERT INTO app.{name} WITH RECURSIVE numbers (n) AS (SELECT {first} UNION ALL SELECT n + 1 "
        f"FROM numbers WHERE n + 1 < {first + BATCH_ROW_COUNT}) SELECT {values} FROM numbers"
        for first in range(0, size // row_size, BATCH_ROW_COUNT)
    )
    return [
        f"CREATE TABLE app.{name} ({definition})",
        f"SET cte_max_recursion_depth = {BATCH_ROW_COUNT}",
        *inserts,
        f"ANALYZE TABLE app.{name}",
    ]


async def fill_table(runtime_directory: Path, name: str, size: int, *, is_logged: bool = False) -> None:
    """Without the log, each copy computes the same rows, which is faster than their replication."""
    with contextlib.closing(Session(await connect_as_superuser(runtime_directory))) as session:
        await session.execute("SET sql_log_bin = %s", is_logged)
        async with open_local_writer(session) as writer:
            for statement in list_fill_statements(name, size):
                await writer.execute(statement)


def read_cpu_seconds(cluster: EngineCluster) -> list[float]:
    processes = (member.engine.find_process() for member in cluster.members)
    return [sum(process.cpu_times()[:2]) for process in processes if process]


async def measure_rate(jobs: JobScheduler, cluster: EngineCluster, arguments: argparse.Namespace) -> None:
    print("table MB MB/s reference_core_seconds/GB copy_core_seconds/GB result")
    for name in SHAPES:
        await asyncio.gather(
            *(
                fill_table(member.context.runtime_directory, name, arguments.size * 10**6)
                for member in cluster.members
            )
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


def measure_latency(arguments: argparse.Namespace) -> None:
    fleet_file = f'[clusters.{CLUSTER}]\nengine = "mysql"\nreplicas = 1\nack_count = 1\nack_floor = 1\n'
    fleet_file += f"[clusters.{CLUSTER}.mysql]\nencryption = true"
    traffic, intervals = Traffic(rate=arguments.write_rate), []
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory), fleet_file, FleetOptions(host_count=2), traffic) as experiment,
    ):
        fleet = experiment.fleet
        runtime_directory = fleet.get_instance(experiment.select_name("primary")).runtime_directory
        for name in SHAPES:
            asyncio.run(fill_table(runtime_directory, name, arguments.size * 10**6, is_logged=True))
        time.sleep(2 * BASELINE_DURATION)
        for _ in range(3):
            time.sleep(BASELINE_DURATION)
            start_time = time.monotonic()
            fleet.run_command("verify", CLUSTER, "--wait", timeout=3600)
            intervals.append((start_time, time.monotonic()))
        verdict = experiment.finish()
    print(f"seconds {LATENCY_COLUMNS}")
    for start_time, end_time in intervals:
        baseline = (start_time - BASELINE_DURATION, start_time)
        latency = format_latency(verdict.histories[CLUSTER], baseline, (start_time, end_time))
        print(f"{end_time - start_time:.1f} {latency}")
    if not verdict.is_ok:
        sys.exit(verdict.describe())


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
    parser.add_argument("mode", choices=("rate", "accuracy", "latency"))
    parser.add_argument("--size", type=int, default=500, help="MB of each table")
    parser.add_argument("--count", type=int, default=1000, help="number of comparisons")
    parser.add_argument("--write-rate", type=float, default=500)
    options = parser.parse_args()
    if options.mode == "latency":
        measure_latency(options)
    else:
        asyncio.run(run_benchmark(options))
