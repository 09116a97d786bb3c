"""What the guard of mysqld costs, against an equal cluster whose servers have no seccomp filter.

python -m benchmarks.mysql_guard [--rounds N] [--seconds N] [WORKLOAD...]

Both clusters are encrypted, and have one acker. They take sysbench's load alternately. Throughput is that of
a closed loop, and p99 that of an open loop at half the throughput of the unguarded cluster.
"""

import argparse
import asyncio
import contextlib
import re
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path
from unittest import mock

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.server import guard_command
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.tools import find_program
from benchmarks.engine_cluster import EngineCluster, Member

THREAD_COUNTS = {"commits": 32, "temporary_tables": 8, "sort_files": 8, "spills": 2}
APPLY_WORKLOAD = "applier"
ROW_COUNT = 100_000
OPTIONS = SMALL_FOOTPRINT_OPTIONS | {"innodb_buffer_pool_size": "512M", "innodb_redo_log_capacity": "256M"}
SCHEMA = f"""
    CREATE TABLE app.documents (id SERIAL, content VARBINARY(400));
    CREATE TABLE app.payments (id INT PRIMARY KEY, amount BIGINT, note VARBINARY(400));
    SET cte_max_recursion_depth = {ROW_COUNT};
    INSERT INTO app.payments WITH RECURSIVE numbers (id) AS (
        SELECT 1 UNION ALL SELECT id + 1 FROM numbers WHERE id < {ROW_COUNT}
    ) SELECT id, 0, RANDOM_BYTES(400) FROM numbers
"""
COUNTERS = ("Created_tmp_disk_tables", "Created_tmp_files", "Binlog_cache_disk_use")


class EncryptedCluster(EngineCluster):
    def add_member(self) -> Member:
        member = super().add_member()
        member.context = replace(member.context, settings=MysqlSettings(OPTIONS, encryption=True))
        member.engine = MysqlEngine(member.context)
        return member

    async def read_counters(self) -> list[int]:
        async with self.primary.open_root_session() as session:
            rows = await session.execute("SHOW GLOBAL STATUS WHERE variable_name IN %s", COUNTERS)
        values = {row["Variable_name"]: int(row["Value"]) for row in rows}
        return [values[name] for name in COUNTERS]

    async def _run_load(self, workload: str, seconds: int, rate: int = 0) -> tuple[float, float]:
        """Return transactions/s and p99 in milliseconds."""
        account = ensure_application_account(self.directory)
        process = await asyncio.create_subprocess_exec(
            find_program("sysbench"),
            Path(__file__).with_suffix(".lua"),
            *(f"--mysql-user={account.user}", f"--mysql-password={account.password}", "--mysql-db=app"),
            f"--mysql-socket={self.primary.context.runtime_directory / 'mysqld.sock'}",
            *(f"--workload={workload}", f"--row_count={ROW_COUNT}", f"--threads={THREAD_COUNTS[workload]}"),
            *(f"--time={seconds}", f"--rate={rate}", "--percentile=99", "--mysql-ignore-errors=", "run"),
            stdout=asyncio.subprocess.PIPE,
        )
        output = (await process.communicate())[0].decode()
        if not (match := re.search(r"(?s)transactions: +\d+ +\((\S+) .*99th percentile: +(\S+)", output)):
            raise RuntimeError(f"sysbench failed: {output}")
        return float(match[1]), float(match[2])

    async def measure_load(self, workload: str, seconds: int, rate: int = 0) -> tuple[float, float]:
        result = await self._run_load(workload, seconds, rate)
        await self._verify_and_empty_tables()
        return result

    async def measure_apply_rate(self, seconds: int) -> float:
        async with self.members[1].open_root_session() as session:
            await session.execute("STOP REPLICA SQL_THREAD")
            transaction_count = seconds * (await self._run_load("commits", seconds))[0]
            started_at = time.monotonic()
            await session.execute("START REPLICA SQL_THREAD")
        await self.members[1].wait_for_position(self.primary)
        apply_rate = transaction_count / (time.monotonic() - started_at)
        await self._verify_and_empty_tables()
        return apply_rate

    async def _verify_and_empty_tables(self) -> None:
        await self.members[1].wait_for_position(self.primary)
        checksums = []
        for member in self.members:
            async with member.open_root_session() as session:
                checksums.append(await session.execute("CHECKSUM TABLE app.payments, app.documents"))
                await session.execute("PURGE BINARY LOGS BEFORE NOW()")
        if checksums[0] != checksums[1]:
            raise RuntimeError(f"the copies differ: {checksums}")
        async with self.primary.open_root_session() as session:
            await session.execute("TRUNCATE app.documents")


@contextlib.asynccontextmanager
async def start_cluster(*, is_guarded: bool) -> AsyncIterator[EncryptedCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = EncryptedCluster(Path(directory), "mysql", write_rate=1, data_size=0)
        wrap_command = guard_command.wrap_command if is_guarded else list
        try:
            with mock.patch.object(guard_command, "wrap_command", wrap_command):
                await cluster.create_members(replicas=1, ack_count=1)
            async with cluster.primary.open_root_session() as session:
                await session.execute(SCHEMA)
            yield cluster
        finally:
            for member in cluster.members:
                await member.engine.stop()


def print_comparison(name: str, unguarded_values: list[float], guarded_values: list[float]) -> None:
    ratios = [
        guarded / unguarded for unguarded, guarded in zip(unguarded_values, guarded_values, strict=True)
    ]
    print(
        f"  {name}: {statistics.median(unguarded_values):.2f} unguarded, "
        f"{statistics.median(guarded_values):.2f} guarded, "
        f"median ratio {statistics.median(ratios):.3f} ({min(ratios):.3f} to {max(ratios):.3f})",
        flush=True,
    )


async def compare_workload(
    clusters: list[EncryptedCluster], workload: str, options: argparse.Namespace
) -> None:
    earlier_counters = await clusters[1].read_counters()
    warm_up_rates = [(await cluster.measure_load(workload, options.seconds))[0] for cluster in clusters]
    counters = zip(COUNTERS, await clusters[1].read_counters(), earlier_counters, strict=True)
    event_count = warm_up_rates[1] * options.seconds
    shares = (f"{name} {(later - earlier) / event_count:.2f}" for name, later, earlier in counters)
    print(f"{workload}, for each transaction: {', '.join(shares)}", flush=True)
    for name, rate, column in (("transactions/s", 0, 0), ("p99 in ms", max(int(warm_up_rates[0] / 2), 1), 1)):
        values: tuple[list[float], list[float]] = [], []
        for round_index in range(options.rounds):
            for index in (round_index % 2, 1 - round_index % 2):
                values[index].append(
                    (await clusters[index].measure_load(workload, options.seconds, rate))[column]
                )
        print_comparison(name, *values)


async def compare_apply_rates(clusters: list[EncryptedCluster], options: argparse.Namespace) -> None:
    for cluster in clusters:
        await cluster.members[1].wait_for_position(cluster.primary)
        await cluster.members[1].engine.set_gate(is_open=True)
    rates = [
        [await cluster.measure_apply_rate(options.seconds) for cluster in clusters]
        for _ in range(options.rounds)
    ]
    print(f"{APPLY_WORKLOAD}, a serving replica")
    print_comparison("applied/s", [pair[0] for pair in rates], [pair[1] for pair in rates])


async def main() -> None:
    workloads = [*THREAD_COUNTS, APPLY_WORKLOAD]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=workloads, help=", ".join(workloads))
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=5)
    options = parser.parse_args()
    async with start_cluster(is_guarded=False) as unguarded, start_cluster(is_guarded=True) as guarded:
        for workload in options.workloads:
            if workload == APPLY_WORKLOAD:
                await compare_apply_rates([unguarded, guarded], options)
            else:
                await compare_workload([unguarded, guarded], workload, options)


if __name__ == "__main__":
    asyncio.run(main())
