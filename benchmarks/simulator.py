"""The simulator without an agent: `python -m benchmarks.simulator latency|density`."""

import argparse
import asyncio
import contextlib
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

from ackctl.config.spec import SimSettings
from ackctl.engines.sim.process import find_pid
from ackctl.lab.load import summarize_latency
from ackctl.lab.open_files import raise_open_file_limit
from benchmarks.deployment import MIB, Parameters
from benchmarks.runbook import UNTHROTTLED_RATE, Server, start_runbook

WARMUP_DURATION = 2.0
INSTANCES_PER_CLUSTER = 6
CONCURRENT_CLUSTER_COUNT = 8


def get_processes(servers: Sequence[Server]) -> list[psutil.Process]:
    pids = [find_pid(server.context.runtime_directory) for server in servers]
    assert None not in pids, "an instance has exited"
    return [psutil.Process(pid) for pid in pids]


def read_cpu_seconds(process: psutil.Process) -> float:
    """Read the scheduler's nanosecond counter; clock ticks are too coarse for an idle process."""
    return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9


def measure_latency(directory: Path, rate: float, duration: float) -> bool:
    """Offer `rate` to 4 replicas at K=2, and return the checker's verdict."""
    parameters = Parameters(
        replicas=4, ack_count=2, workload="single_row", write_rate=rate, clone_duration=0.0
    )
    with start_runbook(directory, parameters) as runbook:
        processes = get_processes(runbook.servers[:2])
        time.sleep(WARMUP_DURATION)
        start, start_count = (
            time.monotonic(),
            runbook.load.count_successes(runbook.servers[0].context.cluster),
        )
        start_cpu = [read_cpu_seconds(process) for process in processes]
        time.sleep(duration)
        end, end_count = time.monotonic(), runbook.load.count_successes(runbook.servers[0].context.cluster)
        usage = [
            f"{(read_cpu_seconds(process) - cpu) / (end - start):.2f} cores (main thread), "
            f"{process.memory_full_info().uss / MIB:.0f} MiB"
            for process, cpu in zip(processes, start_cpu, strict=True)
        ]
        history, report, _ = runbook.check_history()
    print(
        f"offered {rate:,.0f}/s, committed {(end_count - start_count) / (end - start):,.0f}/s: "
        f"{summarize_latency(history, start, end).describe()}; primary {usage[0]}; replica {usage[1]}; "
        f"{'checker passed' if report.is_ok else report.describe()}"
    )
    return report.is_ok


async def start_cluster(servers: Sequence[Server], semaphore: asyncio.Semaphore) -> None:
    primary, *replicas = servers
    async with semaphore:
        for server in servers:
            await server.initialize(is_first_copy=server is primary)
            await server.start_and_connect()
        await primary.set_allowed_replicas(frozenset(replica.name for replica in replicas))
        for replica in replicas:
            await replica.start_clone(primary.address, UNTHROTTLED_RATE)
            await replica.wait_for_exit()
            await replica.start_and_connect()
            await replica.set_source(primary.address, acking=True)
        await primary.set_ack_count(len(replicas))
        await primary.set_read_only(is_read_only=False)
        await primary.write_marker()


async def measure_density(directory: Path, cluster_count: int, duration: float) -> None:
    """Start idle clusters, each with cloned and attached replicas, from one fork server."""
    raise_open_file_limit()
    count = cluster_count * INSTANCES_PER_CLUSTER
    servers = [Server(directory, f"instance-{index}", SimSettings()) for index in range(count)]
    semaphore = asyncio.Semaphore(CONCURRENT_CLUSTER_COUNT)
    async with contextlib.AsyncExitStack() as stack:
        for server in servers:
            stack.push_async_callback(server.delete_instance)
        start = time.monotonic()
        async with asyncio.TaskGroup() as task_group:
            for index in range(0, count, INSTANCES_PER_CLUSTER):
                task_group.create_task(
                    start_cluster(servers[index : index + INSTANCES_PER_CLUSTER], semaphore)
                )
        print(f"{count:,} instances initialized, cloned and attached in {time.monotonic() - start:.1f} s")
        processes = get_processes(servers)
        start, start_cpu = time.monotonic(), sum(map(read_cpu_seconds, processes))
        await asyncio.sleep(duration)
        elapsed = time.monotonic() - start
        core_count = (sum(map(read_cpu_seconds, processes)) - start_cpu) / elapsed
        memory = sum(process.memory_full_info().pss for process in processes) / MIB
        print(f"idle: {core_count:.2f} cores, {memory:,.0f} MiB in all, {memory / count:.1f} MiB each")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["latency", "density"])
    parser.add_argument("--rates", type=float, nargs="+", default=[20_000, 40_000, 60_000], help="writes/s")
    parser.add_argument("--clusters", type=int, default=400)
    parser.add_argument("--duration", type=float, default=10.0, help="seconds for each measurement")
    parser.add_argument("--directory", type=Path, help="the file system to use")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        if arguments.case == "density":
            asyncio.run(measure_density(Path(name), arguments.clusters, arguments.duration))
            return 0
        verdicts = [
            measure_latency(Path(name, str(index)), rate, arguments.duration)
            for index, rate in enumerate(arguments.rates)
        ]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
