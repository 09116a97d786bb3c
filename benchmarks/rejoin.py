"""How often and how soon a deposed primary rejoins without a clone: `python -m benchmarks.rejoin`."""

import asyncio
import re
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import click
import psutil
import tomli_w

from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.lab import faults
from ackctl.lab.checker import mysql_source, sim_source
from ackctl.lab.checker.evidence import Checksums
from ackctl.lab.checker.final_data import read_checksums
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.local.instance_files import LocalInstance

CLUSTER = "payments"
REPLICA_COUNT = 2
TARGET_SHARE = 0.95
TARGET_SECONDS = 10.0
FAILURES: dict[str, tuple[type[faults.Fault], str]] = {
    "process-crash": (faults.Kill, ""),
    "isolation": (faults.Partition, ""),
    "power-loss": (faults.PowerLoss, "host:"),
    "host-pause": (faults.Pause, "host:"),
}
REASON_KINDS = ("tail_not_cut", "recover_primary", "commits_released", "exposure", "schedule_replacement")


class Result(NamedTuple):
    failure: str
    seconds: float
    """From the promotion and the end of the fault until the cluster is ready. It includes crash recovery."""
    recovery_seconds: float
    has_cut: bool
    has_rejoined: bool
    clone_count: int
    """It includes the clones that replace other instances."""


async def read_stable_checksums(
    experiment: Experiment, primary: str, names: set[str]
) -> dict[str, Checksums]:
    """Repeat the reads if a write that was in flight commits meanwhile."""
    load = experiment.load.loads[CLUSTER]
    read_applied_set = (mysql_source if load.engine == "mysql" else sim_source).read_applied_set
    locations = {name: experiment.fleet.get_instance(name).location for name in names}
    while True:
        before = await read_checksums(load, [locations[primary]], await read_applied_set(locations[primary]))
        applied_set = await read_applied_set(locations[primary])
        checksums = await read_checksums(load, list(locations.values()), applied_set)
        if before == await read_checksums(load, [locations[primary]], applied_set):
            return checksums


def read_recovery_duration(instance: LocalInstance) -> float:
    """Return the seconds from the start of mysqld until it was ready. The simulator's are not deducted."""
    if instance.engine != "mysql":
        return 0.0
    log = (instance.runtime_directory / ERROR_LOG_NAME).read_text()
    times = re.findall(r"^(\S+) \d+ \[System\] \[MY-01(?:0116|0931)\]", log, re.MULTILINE)
    started_at, ready_at = map(datetime.fromisoformat, times)
    return (ready_at - started_at).total_seconds()


def fail_primary(experiment: Experiment, failure: str) -> Result:
    fleet, (fault_type, scope) = experiment.fleet, FAILURES[failure]
    old_primary = fleet.wait_for_status(CLUSTER, lambda status: status.state == "ready").primary
    last_sequence = fleet.get_events(CLUSTER)[-1].sequence
    with experiment.inject(fault_type(f"{scope}{old_primary}")):
        fleet.wait_for_status(CLUSTER, lambda status: status.primary != old_primary)
        started_at = time.monotonic()
    status = fleet.wait_for_status(CLUSTER, lambda status: status.state == "ready")
    seconds = time.monotonic() - started_at
    names = {instance.name for instance in status.instances}
    with experiment.injector.pause_processes(list(map(psutil.Process, experiment.load.list_worker_pids()))):
        checksums = asyncio.run(read_stable_checksums(experiment, str(status.primary), names))
    if any(checksums.get(name) != checksums[str(status.primary)] for name in names):
        raise AssertionError(f"the copies {sorted(names)} differ after {failure=}: {checksums=}")
    events = [event for event in fleet.get_events(CLUSTER) if event.sequence > last_sequence]
    kinds = [event.kind for event in events]
    has_rejoined = old_primary in names
    recovery_seconds = read_recovery_duration(fleet.get_instance(str(old_primary))) if has_rejoined else 0.0
    result = Result(
        failure, seconds, recovery_seconds, "tail_cut" in kinds, has_rejoined, kinds.count("start_clone")
    )
    reasons = [event.message for event in events if event.kind in (*REASON_KINDS, "mark_errant")]
    click.echo(f"{old_primary}: {result} {'; '.join(reasons)}")
    return result


def run_cluster(engine: str, write_rate: int, failures: list[str]) -> list[Result]:
    """A broken promise or a differing checksum raises an error."""
    spec = {"engine": engine, "replicas": REPLICA_COUNT, "ack_count": 1, "ack_floor": 1}
    fleet_file = tomli_w.dumps({"clusters": {CLUSTER: spec | {"removal_retention": "0s"}}})
    options, traffic = FleetOptions(host_count=4, injects_faults=True), Traffic(rate=write_rate)
    results = []
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(
            Path(directory), fleet_file, options, traffic, print_line=lambda _: None
        ) as experiment,
    ):
        for failure in failures:
            experiment.wait_for_writes(CLUSTER, write_rate)
            results.append(fail_primary(experiment, failure))
    return results


@click.command()
@click.option("--engine", type=click.Choice(["sim", "mysql"]), default="sim")
@click.option("--failures", "failure_count", type=click.IntRange(1), default=100)
@click.option("--clusters", "cluster_count", type=click.IntRange(1), default=3)
@click.option("--rate", "write_rate", type=click.IntRange(1), default=300, help="Writes per second.")
def main(engine: str, failure_count: int, cluster_count: int, write_rate: int) -> None:
    """Fail primaries under load and compare all copies each time. Each cluster ends with the checker."""
    failures = [list(FAILURES)[index % len(FAILURES)] for index in range(failure_count)]
    with ProcessPoolExecutor(cluster_count) as executor:
        futures = [
            executor.submit(run_cluster, engine, write_rate, failures[index::cluster_count])
            for index in range(cluster_count)
        ]
        results = [result for future in futures for result in future.result()]
    rejoins = [result for result in results if result.has_rejoined and not result.clone_count]
    for failure in FAILURES:
        if matches := [result for result in rejoins if result.failure == failure]:
            durations = [result.seconds for result in matches]
            max_overhead = max(result.seconds - result.recovery_seconds for result in matches)
            click.echo(
                f"{engine:5} {failure:13} {len(matches)} of {failures.count(failure)} without a clone, "
                f"{sum(result.has_cut for result in matches)} after a cut; "
                f"median {statistics.median(durations):.1f} s, maximum {max(durations):.1f} s, "
                f"or {max_overhead:.1f} s without recovery"
            )
    timely_count = sum(result.seconds <= TARGET_SECONDS + result.recovery_seconds for result in rejoins)
    click.echo(f"{timely_count} of {failure_count} rejoined within {TARGET_SECONDS:g} s plus crash recovery")
    sys.exit(0 if timely_count >= TARGET_SHARE * failure_count else 1)


if __name__ == "__main__":
    main()
