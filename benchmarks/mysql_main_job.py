"""Grow and shrink a large MySQL cluster under update load: python -m benchmarks.mysql_main_job DIRECTORY

It compares `plan` with the measured time, prints the phases of each new replica and the largest binary log of
each instance, and ends with the history checker. It exits 1 if a check fails.
"""

import argparse
import asyncio
import contextlib
import json
import random
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ackctl.config.units import format_size
from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.local.processes import send_signal

CLUSTER = "bench"
TABLE_COUNT = 8
ROW_SIZE = 4096
"""Four rows fill a page."""
INSERT_BATCH_SIZE = 1000
UPDATE_BATCH_SIZE = 20
SAMPLE_INTERVAL = 0.5
RESIZE_TIMEOUT = 3600.0
DISCARD_EVENTS = {"fail_clone", "discard_instance", "schedule_replacement"}
LOG_SLACK = 3 * 128 * 1024**2
"""A log is purged in whole files, and the current one is never purged."""


async def insert_rows(runtime_directory: Path, row_count: int) -> None:
    async def fill_table(table: str) -> None:
        with contextlib.closing(Session(await connect_as_superuser(runtime_directory))) as session:
            await session.execute(
                "SET binlog_transaction_compression = ON; CREATE DATABASE IF NOT EXISTS bulk; "
                f"CREATE TABLE {table} (id INT PRIMARY KEY, value VARBINARY(3600) NOT NULL)"
            )
            for first_id in range(0, row_count, INSERT_BATCH_SIZE):
                await session.execute(
                    f"INSERT INTO {table} WITH RECURSIVE ids (id) AS (SELECT %s UNION ALL "
                    "SELECT id + 1 FROM ids WHERE id < %s) SELECT id, REPEAT('a', 3600) FROM ids",
                    first_id,
                    first_id + INSERT_BATCH_SIZE - 1,
                )

    await asyncio.gather(*(fill_table(f"bulk.rows_{index}") for index in range(TABLE_COUNT)))


@contextlib.contextmanager
def run_updates(runtime_directory: Path, row_count: int, row_rate: float) -> Iterator[None]:
    """Rewrite `row_rate` rows per second. Half of the updates go to a quarter of the rows."""
    is_stopped = threading.Event()

    async def update_table(table: str) -> None:
        with contextlib.closing(Session(await connect_as_superuser(runtime_directory))) as session:
            scheduled_at = time.monotonic()
            while not is_stopped.is_set():
                ids = tuple(int(row_count * random.random() ** 2) for _ in range(UPDATE_BATCH_SIZE))
                await session.execute(
                    f"UPDATE {table} SET value = REPEAT(%s, 225) WHERE id IN %s",
                    random.randbytes(8).hex(),
                    ids,
                )
                scheduled_at += UPDATE_BATCH_SIZE * TABLE_COUNT / row_rate
                await asyncio.sleep(scheduled_at - time.monotonic())

    async def update_tables() -> None:
        await asyncio.gather(*(update_table(f"bulk.rows_{index}") for index in range(TABLE_COUNT)))

    with ThreadPoolExecutor(1) as executor:
        updates = executor.submit(asyncio.run, update_tables())
        try:
            yield
        finally:
            is_stopped.set()
        updates.result()


class Sampler:
    def __init__(self, experiment: Experiment, recovery_share: float) -> None:
        self._experiment = experiment
        self._recovery_share = recovery_share
        self._recovering_names: list[str] = []
        self.seconds_by_state: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self.max_log_sizes: Counter[str] = Counter()
        self.reason_codes: set[str] = set()

    def add_sample(self) -> bool:
        """Return whether the cluster is ready."""
        fleet, started_at = self._experiment.fleet, time.monotonic()
        processes = list(filter(None, map(fleet.find_process, self._recovering_names)))
        send_signal(processes, signal.SIGSTOP)
        time.sleep(SAMPLE_INTERVAL * (1 - self._recovery_share))
        for local in fleet.list_instances():
            with contextlib.suppress(FileNotFoundError):
                size = sum(path.stat().st_size for path in local.data_directory.glob("binlog.*"))
                self.max_log_sizes[local.name] = max(self.max_log_sizes[local.name], size)
        status = fleet.get_status(CLUSTER)
        send_signal(processes, signal.SIGCONT)
        time.sleep(SAMPLE_INTERVAL * self._recovery_share)
        if self._recovery_share < 1:
            self._recovering_names = [item.name for item in status.instances if item.state == "recovering"]
        self.reason_codes.add(status.reason_code)
        for instance in status.instances:
            if instance.state not in self.seconds_by_state[instance.name]:
                self._experiment.log_message(f"{instance.name} is {instance.state}")
            self.seconds_by_state[instance.name][instance.state] += time.monotonic() - started_at
        return status.state == "ready"

    def sample_for(self, duration: float) -> None:
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self.add_sample()

    def measure_resize(self, phase: str, replicas: int) -> None:
        experiment = self._experiment
        plan = experiment.fleet.run_command(
            "resize", CLUSTER, "--replicas", str(replicas), "--dry-run", "--json"
        )
        estimate = json.loads(plan.stdout)["plan"]["estimated_seconds"]
        data_size = max(instance.data_size for instance in experiment.fleet.get_status(CLUSTER).instances)
        experiment.log_message(f"{phase}: {format_size(data_size)}, estimated {estimate:.1f} s")
        experiment.begin_phase(phase)
        started_at = time.monotonic()
        experiment.resize(CLUSTER, replicas=replicas)
        while not self.add_sample():
            if time.monotonic() > started_at + RESIZE_TIMEOUT:
                sys.exit(f"{phase} did not finish within {RESIZE_TIMEOUT} s")
        duration = time.monotonic() - started_at
        experiment.log_message(
            f"{phase}: {duration:.1f} s; the estimate was {estimate / duration:.0%} of that"
        )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory with room for every copy")
    parser.add_argument("--data-gb", type=float, default=2.0)
    parser.add_argument("--replicas", type=int, nargs=2, default=(2, 4), metavar=("FROM", "TO"))
    parser.add_argument("--clone-mb-per-second", type=int, default=200)
    parser.add_argument(
        "--max-log-mb", type=int, default=5000, help="a clone holds the log, so this must cover the growth"
    )
    parser.add_argument("--update-rate", type=float, default=2000, help="rows of 3.6 kB per second")
    parser.add_argument("--write-rate", type=float, default=200, help="checked transactions per second")
    parser.add_argument("--warm-up-seconds", type=float, default=75)
    parser.add_argument("--min-recovery-seconds", type=float, default=0)
    parser.add_argument(
        "--recovery-share",
        type=float,
        default=1,
        help="the part of the time in which a recovering server is not suspended",
    )
    parser.add_argument("--option", action="append", default=[], metavar="NAME=VALUE", help="for mysqld")
    return parser.parse_args()


def find_problems(experiment: Experiment, sampler: Sampler, arguments: argparse.Namespace) -> Iterator[str]:
    yield from (event.message for event in experiment.fleet.get_events() if event.kind in DISCARD_EVENTS)
    for name, size in sampler.max_log_sizes.items():
        if size > arguments.max_log_mb * 1000**2 + LOG_SLACK:
            yield f"the log of {name} reached {format_size(size)}"
    recovery_seconds = max(states.get("recovering", 0) for states in sampler.seconds_by_state.values())
    if recovery_seconds < arguments.min_recovery_seconds:
        yield f"the longest recovery took only {recovery_seconds:.0f} s"


def main() -> None:
    arguments = parse_arguments()
    initial_count, grown_count = arguments.replicas
    row_count = int(arguments.data_gb * 1000**3 / ROW_SIZE / TABLE_COUNT)
    options = ", ".join('{} = "{}"'.format(*option.split("=")) for option in arguments.option)
    fleet_file = f"""
        [clusters.{CLUSTER}]
        engine = "mysql"
        replicas = {initial_count}
        ack_floor = 1
        removal_retention = 0
        max_clone_rate = "{arguments.clone_mb_per_second}MB/s"
        max_log_size = "{arguments.max_log_mb}MB"
        mysql.options = {{ {options} }}
    """
    fleet_options = FleetOptions(host_count=grown_count + 2, reduces_footprint=False)
    with run_experiment(
        arguments.directory, fleet_file, fleet_options, Traffic(rate=arguments.write_rate)
    ) as experiment:
        primary = experiment.fleet.get_instance(experiment.select_name("primary"))
        asyncio.run(insert_rows(primary.runtime_directory, row_count))
        experiment.fleet.wait_for_status(
            CLUSTER,
            lambda status: all((item.lag_seconds or 0) <= 1 for item in status.instances),
            RESIZE_TIMEOUT,
        )
        sampler = Sampler(experiment, arguments.recovery_share)
        with run_updates(primary.runtime_directory, row_count, arguments.update_rate):
            experiment.begin_phase("baseline")
            sampler.sample_for(arguments.warm_up_seconds)
            sampler.measure_resize("grow", grown_count)
            sampler.measure_resize("shrink", initial_count)
        for name, states in sampler.seconds_by_state.items():
            phases = ", ".join(f"{state} {seconds:.0f} s" for state, seconds in states.items())
            print(f"{name}: {phases}; largest log {format_size(sampler.max_log_sizes[name])}")
        print("reasons:", ", ".join(sorted(sampler.reason_codes)))
        experiment.problems += find_problems(experiment, sampler, arguments)
        verdict = experiment.finish()
    print(verdict.describe())
    sys.exit(not verdict.is_ok)


if __name__ == "__main__":
    main()
