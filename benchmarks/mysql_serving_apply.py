"""The rate at which a serving MySQL replica applies a backlog, with both fsyncs and commit order.

python -m benchmarks.mysql_serving_apply [--workload NAME] [--directory DISK] [VARIANT...]

Each variant has its own replica. They run in turns of one second while the others are suspended, so a noisy
machine affects all alike. `unguarded` has the settings of release 0.5. A ratio compares the turns of one
round with the first variant's.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import psutil

from ackctl.engines.mysql.replica.thread_scheduling import schedule_threads
from ackctl.engines.mysql.server import guard_command
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.protocol.gtid import GtidSet
from benchmarks import mysql_read_ahead
from benchmarks.deployment import CLUSTER
from benchmarks.engine_cluster import Member
from benchmarks.mysql_apply import WORKLOADS, create_member, execute_as_root, prepare_backlog

TURN_DURATION, RAMP_DURATION, PROBE_INTERVAL = 1.0, 0.1, 0.002
MAX_POOL_SIZE = 256 * 1024**2
CHECKSUM_QUERY = "CHECKSUM TABLE app.account, app.entry"


@dataclass(frozen=True)
class Variant:
    worker_count: int = 64
    policy: int = os.SCHED_BATCH
    is_gtid_only: bool = False
    is_guarded: bool = True
    reads_ahead: bool = False
    has_log_threads: bool = False
    skips_fsync: bool = False


class Turn(NamedTuple):
    rate: float
    cpu_time: float
    """Of the server and its guard, for each transaction."""
    wakeup_delays: list[float]


VARIANTS = {
    "workers_64": Variant(),
    "workers_128": Variant(worker_count=128),
    "workers_256": Variant(worker_count=256),
    "default_policy": Variant(policy=os.SCHED_OTHER),
    "real_time": Variant(policy=os.SCHED_RR),
    "gtid_only": Variant(is_gtid_only=True),
    "read_ahead": Variant(reads_ahead=True),
    "unguarded": Variant(is_guarded=False),
    "log_threads": Variant(has_log_threads=True),
    "unsynced": Variant(worker_count=16, skips_fsync=True),
    "unsynced_real_time": Variant(worker_count=16, policy=os.SCHED_RR, skips_fsync=True),
}


async def count_applied(member: Member) -> int:
    async with member.open_root_session() as session:
        return len(GtidSet.parse(await session.read_value("SELECT @@global.gtid_executed")))


async def start_replica(primary: Member, replica: Member, variant: Variant) -> None:
    """Return with the whole backlog in the relay log, and a stopped applier."""
    with mock.patch.object(
        guard_command, "wrap_command", guard_command.wrap_command if variant.is_guarded else list
    ):
        await replica.start_process()
    await execute_as_root(
        replica, f"{CHECKSUM_QUERY}; SET GLOBAL replica_parallel_workers = {variant.worker_count}"
    )
    await replica.engine.set_source(None, acking=False)
    await execute_as_root(replica, "STOP REPLICA")
    if variant.is_gtid_only:
        await execute_as_root(replica, "CHANGE REPLICATION SOURCE TO GTID_ONLY = 1, REQUIRE_ROW_FORMAT = 1")
    await replica.engine.set_receiver(primary.address, acking=False)
    expected_set = (await primary.engine.read_status()).applied_set
    while not expected_set <= (await replica.engine.read_status()).held_set:
        await asyncio.sleep(0.1)
    await replica.engine.disconnect()
    await execute_as_root(replica, "STOP REPLICA IO_THREAD")


def find_server(member: Member) -> psutil.Process:
    process = member.engine.find_process()
    assert process is not None
    return process


async def start_applier(replica: Member, variant: Variant) -> None:
    query = "SELECT COUNT(*) FROM performance_schema.threads WHERE name = 'thread/sql/replica_worker'"
    async with replica.open_root_session() as session:
        await session.execute(
            "SET GLOBAL innodb_log_writer_threads = %s", "ON" if variant.has_log_threads else "OFF"
        )
        if variant.skips_fsync:
            await session.execute("SET GLOBAL sync_binlog = 0, GLOBAL innodb_flush_log_at_trx_commit = 2")
        await session.execute("START REPLICA SQL_THREAD")
        while await session.read_value(query) < variant.worker_count:
            await asyncio.sleep(0.01)
        await schedule_threads(session, find_server(replica).pid, variant.policy)


def measure_wakeup_delays(duration: float) -> list[float]:
    """Stand in for a neighbor: return by how much an ordinary thread's short sleeps end late."""
    deadline, delays = time.monotonic() + duration, []
    while (started_at := time.monotonic()) < deadline:
        time.sleep(PROBE_INTERVAL)
        delays.append(time.monotonic() - started_at - PROBE_INTERVAL)
    return delays


async def measure_turn(replica: Member, final_count: int) -> Turn | None:
    """Return None at the end of the backlog."""
    (process := find_server(replica)).resume()
    await asyncio.sleep(RAMP_DURATION)
    samples = []
    async with replica.open_root_session() as session:
        for duration in (0, TURN_DURATION):
            delays = measure_wakeup_delays(duration)
            count = len(GtidSet.parse(await session.read_value("SELECT @@global.gtid_executed")))
            cpu_time = sum(sum(item.cpu_times()[:2]) for item in (process, *process.children()))
            samples.append((count, time.monotonic(), cpu_time))
    process.suspend()
    applied_count, elapsed, cpu_time = (last - first for first, last in zip(*samples, strict=True))
    applied_count = max(applied_count, 1)
    return Turn(applied_count / elapsed, cpu_time / applied_count, delays) if count < final_count else None


def print_results(turns: dict[str, list[Turn]]) -> None:
    baseline = next(iter(turns.values()))
    for name, samples in turns.items():
        ratios = [turn.rate / base_turn.rate for turn, base_turn in zip(samples, baseline, strict=False)]
        low, median, high = statistics.quantiles(ratios)
        delays = [delay for turn in samples for delay in turn.wakeup_delays]
        print(
            f"{name}: {statistics.median(turn.rate for turn in samples):,.0f}/s, "
            f"{1e6 * statistics.median(turn.cpu_time for turn in samples):.0f} us each, "
            f"ratio {median:.3f} (quartiles {low:.2f} to {high:.2f}, {len(ratios)} turns), "
            f"a neighbor's wake-up: p99 {1e3 * statistics.quantiles(delays, n=100)[-1]:.1f} ms, "
            f"max {1e3 * max(delays):.0f} ms",
            flush=True,
        )


async def compare_variants(directory: Path, options: argparse.Namespace) -> bool:
    """Return whether all checksums were equal."""
    workload = replace(WORKLOADS[options.workload], transaction_count=options.transactions)
    ensure_application_account(directory)
    primary = create_member(directory, f"{CLUSTER}-1", 2 * MAX_POOL_SIZE)
    replicas = {
        name: create_member(directory, f"{CLUSTER}-{number}", min(workload.pool_size, MAX_POOL_SIZE))
        for number, name in enumerate(options.variants, 2)
    }
    turns: dict[str, list[Turn]] = {name: [] for name in replicas}
    async with contextlib.AsyncExitStack() as stack:
        for member in (primary, *replicas.values()):
            stack.push_async_callback(member.engine.stop)
        await prepare_backlog(primary, directory / "base", workload)
        await primary.engine.set_allowed_replicas(frozenset(item.name for item in replicas.values()))
        await primary.engine.set_gate(is_open=True)
        final_count = await count_applied(primary)
        for name, replica in replicas.items():
            shutil.copytree(directory / "base", replica.context.data_directory, dirs_exist_ok=True)
            await start_replica(primary, replica, VARIANTS[name])
        for name, replica in replicas.items():
            await start_applier(replica, VARIANTS[name])
            if VARIANTS[name].reads_ahead:
                stack.callback((await mysql_read_ahead.start_worker(replica.context)).kill)
            await measure_turn(replica, final_count)
        names, has_backlog = list(replicas), True
        while has_backlog:
            for name in (names := names[::-1]):
                if turn := await measure_turn(replicas[name], final_count):
                    turns[name].append(turn)
                has_backlog &= turn is not None
        print_results(turns)
        for replica in replicas.values():
            while await measure_turn(replica, final_count):
                pass
            find_server(replica).resume()
        checksums = [await execute_as_root(item, CHECKSUM_QUERY) for item in (primary, *replicas.values())]
    return all(item == checksums[0] for item in checksums)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=list(VARIANTS), help=", ".join(VARIANTS))
    parser.add_argument("--workload", choices=WORKLOADS, default="insert")
    parser.add_argument("--transactions", type=int, default=200_000)
    parser.add_argument("--directory", help="selects the disk")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        is_equal = asyncio.run(compare_variants(Path(directory), options))
    print(f"checksums {'equal' if is_equal else 'DIFFER'}")
    return 0 if is_equal else 1


if __name__ == "__main__":
    sys.exit(main())
