"""Grow, replace and shrink a MySQL cluster at default settings, amid the work of its DBAs.

pt-table-checksum, pt-online-schema-change and mysqldump run in turn, beside large transactions and one ALTER
for 40% of the duration. It exits 1 if a write or a job fails, a replica is rebuilt or a checksum differs.
"""

import argparse
import asyncio
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

from ackctl.api.client import ApiError
from ackctl.config.units import parse_duration, parse_size
from ackctl.lab import jobs
from ackctl.lab.checker.mysql_source import read_checksums
from ackctl.lab.errors import LabError
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.jobs.mysql import LOAD_TABLES, MysqlJobs
from ackctl.lab.tools import get_tools_directory
from ackctl.lab.verdict import Verdict

CLUSTER = "payments"
FLEET_FILE = f'[clusters.{CLUSTER}]\nengine = "mysql"\nreplicas = 2\nack_count = 1\nack_floor = 1\n'
EXPECTED_INSTANCE_COUNT = 6
"""A primary and two replicas, two added replicas, and one replacement."""
ALTER_SHARE = 0.4
BATCH_SHARES = (0.125, 0.5)
"""Each stays in six binary logs and up to five relay logs: 11 GB in all, beside 13 GB of redo logs."""
TOOL_ROUND_COUNT = 5
"""Each online schema change logs the load's entries again: 0.4 GB on each copy in 30 minutes."""
CONCURRENT_DDL_ERRORS = ("Error in field count", "Table definition has changed")
"""mysqldump's snapshot does not cover table definitions, so it fails with one of these and is repeated."""


class MaintenanceRun:
    def __init__(self, experiment: Experiment, duration: float, transaction_size: int) -> None:
        self._experiment = experiment
        self._duration = duration
        self._timeout = max(duration, 600.0)
        self._transaction_size = transaction_size
        self._is_finished = Event()

    def run_work(self) -> None:
        """The replacement starts while the replicas run the ALTER."""
        with ThreadPoolExecutor() as executor:
            tasks = (self._run_tools, self._run_batches, self._run_alter)
            futures = [executor.submit(self._record_failure, task) for task in tasks]
            try:
                self._record_failure(self._change_cluster)
            finally:
                self._is_finished.set()
            for future in futures:
                future.result()

    def judge_run(self) -> Verdict:
        verdict = self._experiment.finish(self._timeout)
        (report,) = verdict.report.clusters
        if report.failure_count:
            errors = verdict.histories[CLUSTER].count_errors()
            verdict.problems.append(f"{report.failure_count:,} writes failed; errors with probes: {errors}")
        if report.uncompared_copies:
            verdict.problems.append(f"the checksums of {report.uncompared_copies} were not compared")
        # pt-table-checksum makes each copy store the checksums of its own rows.
        instances = map(self._experiment.fleet.get_instance, report.compared_copies)
        results = {item.name: asyncio.run(read_checksums(item.location, "percona")) for item in instances}
        if not all(results.values()) or len({frozenset(item.items()) for item in results.values()}) != 1:
            verdict.problems.append(f"the results of pt-table-checksum are missing or differ: {results}")
        kinds = [event.kind for event in self._experiment.fleet.get_events(CLUSTER)]
        counts = (kinds.count("add_instance"), kinds.count("start_clone"))
        if counts != (expected_counts := (EXPECTED_INSTANCE_COUNT, EXPECTED_INSTANCE_COUNT - 1)):
            verdict.problems.append(f"the counts of instances and clones are {counts}, not {expected_counts}")
        return verdict

    def _change_cluster(self) -> None:
        experiment = self._experiment
        for share, phase, start_change in (
            (0.125, "grow", partial(experiment.resize, CLUSTER, replicas=4, ack_count=2)),
            (0.5, "replace", self._replace_replica),
            (0.75, "shrink", partial(experiment.resize, CLUSTER, replicas=2, ack_count=1)),
        ):
            self._wait_for_share(share)
            experiment.begin_phase(phase)
            experiment.log_message(f"start {phase}")
            start_change()
            experiment.fleet.wait_until_ready(CLUSTER, timeout=self._timeout)
            experiment.log_message(f"finish {phase}")
            experiment.begin_phase(f"after {phase}")
        self._wait_for_share(1)

    def _replace_replica(self) -> None:
        self._experiment.fleet.run_command("replace", CLUSTER, self._experiment.select_name("acker"))

    def _run_alter(self) -> None:
        jobs.run_job(
            self._experiment, jobs.SchemaChange(ALTER_SHARE * self._duration), CLUSTER, self._timeout
        )

    def _run_batches(self) -> None:
        for share in BATCH_SHARES:
            if self._wait_for_share(share):
                jobs.run_job(
                    self._experiment, jobs.BatchTransaction(self._transaction_size), CLUSTER, self._timeout
                )

    def _run_tools(self) -> None:
        for index in range(TOOL_ROUND_COUNT):
            if not self._wait_for_share(index / TOOL_ROUND_COUNT):
                return
            self._run_percona_tool(
                "pt-table-checksum",
                "--no-check-binlog-format",
                f"--replicate=percona.checksums_{index}",
                "--databases=app",
                f"--tables={','.join(LOAD_TABLES)}",
                "--chunk-size-limit=0",
                "h=localhost",
            )
            self._run_percona_tool(
                "pt-online-schema-change",
                "--execute",
                f"--alter=ADD note_{index} INT",
                "h=localhost,D=app,t=ackctl_entry",
            )
            self._dump_replica()

    def _run_percona_tool(self, program: str, *arguments: str) -> None:
        experiment = self._experiment
        primary = MysqlJobs(
            experiment.fleet, experiment.fleet.get_instance(experiment.select_name("primary"))
        )
        experiment.log_message(f"start {program}")
        # The version check would contact Percona, and the root account works only on the local socket.
        run = primary.run_program(program, "--no-version-check", "--recursion-method=none", *arguments)
        asyncio.run(asyncio.wait_for(run, self._timeout))
        experiment.log_message(f"finish {program}")

    def _dump_replica(self) -> None:
        replica = self._experiment.select_name("acker")
        try:
            jobs.run_job(self._experiment, jobs.Backup(target=replica), CLUSTER, self._timeout)
        except LabError as error:
            if any(text in str(error) for text in CONCURRENT_DDL_ERRORS):
                self._experiment.log_message(f"{replica} applied a schema change during its backup")
                self._dump_replica()
                return
            if replica in self._experiment.injector.resolver.resolve_targets("replicas", CLUSTER).names:
                raise
            self._experiment.log_message(f"the removal of {replica} ended its backup")

    def _wait_for_share(self, share: float) -> bool:
        """Wait until `share` of the duration has passed. Return False if the run has finished."""
        return not self._is_finished.wait(
            self._experiment.started_at + share * self._duration - time.monotonic()
        )

    def _record_failure(self, task: Callable[[], None]) -> None:
        try:
            task()
        except (LabError, ApiError, TimeoutError) as error:
            self._experiment.log_message(f"failed: {error!r}")
            self._experiment.problems.append(repr(error))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory, which keeps the fleet's data and logs")
    parser.add_argument("--duration", type=parse_duration, default="30m")
    parser.add_argument("--transaction-size", type=parse_size, default="500MB")
    parser.add_argument("--rate", type=float, default=200, help="writes/s")
    options = parser.parse_args()
    os.environ["PATH"] += f"{os.pathsep}{get_tools_directory() / 'bin'}"
    fleet_options = FleetOptions(host_count=7, reduces_footprint=False)
    with run_experiment(
        options.directory,
        FLEET_FILE,
        fleet_options,
        Traffic(rate=options.rate),
        print_line=partial(print, flush=True),
    ) as experiment:
        run = MaintenanceRun(experiment, options.duration, options.transaction_size)
        run.run_work()
        verdict = run.judge_run()
    size = sum(path.stat().st_size for path in options.directory.rglob("*") if path.is_file())
    print(f"{verdict.describe()}\n{options.directory} holds {size / 1e9:.1f} GB")
    sys.exit(not verdict.is_ok)


if __name__ == "__main__":
    main()
