"""How long writes stop behind a large transaction, and in a failover beside a large backlog.

python -m benchmarks.mysql_large_writes [transaction] [backlog]
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import tomli_w

from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab import faults
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import summarize_latency

CLUSTER = "payments"
WRITE_RATE = 200
TIMEOUT = 900.0
TRANSACTION_SIZE = 400_000_000
ROW_SIZE = 4000
BACKLOG_TRANSACTION_COUNT = 200
BACKLOG_ROW_COUNT = 20_000
"""Rows that each transaction of the backlog updates."""


@contextlib.contextmanager
def start_experiment(replica_count: int, ack_count: int) -> Iterator[Experiment]:
    spec = {"engine": "mysql", "replicas": replica_count, "ack_count": ack_count, "ack_floor": 1}
    fleet_file = tomli_w.dumps({"clusters": {CLUSTER: spec | {"removal_retention": "0s"}}})
    options, traffic = FleetOptions(host_count=5, injects_faults=True), Traffic(rate=WRITE_RATE)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory), fleet_file, options, traffic) as experiment,
    ):
        execute_on_primary(
            experiment, f"CREATE TABLE app.large (id INT PRIMARY KEY, content VARBINARY({ROW_SIZE}))"
        )
        yield experiment


def execute_on_primary(experiment: Experiment, *statements: str) -> None:
    async def execute_statements() -> None:
        directory = experiment.fleet.get_instance(experiment.select_name("primary")).runtime_directory
        with contextlib.closing(Session(await connect_as_superuser(directory))) as session:
            for statement in statements:
                await session.execute(statement)

    asyncio.run(execute_statements())


def insert_rows(experiment: Experiment, row_count: int, row_size: int) -> None:
    execute_on_primary(
        experiment,
        f"SET cte_max_recursion_depth = {row_count}",
        "INSERT INTO app.large WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids "
        f"WHERE id < {row_count}) SELECT id, REPEAT('x', {row_size}) FROM ids",
    )


def print_result(experiment: Experiment, started_at: float, ended_at: float) -> None:
    verdict = experiment.finish(TIMEOUT)
    assert verdict.is_ok, verdict.describe()
    print(summarize_latency(verdict.histories[CLUSTER], started_at, ended_at).describe())
    for event in experiment.fleet.get_events(CLUSTER):
        if event.kind in ("gate_closed", "promote", "mark_errant", "schedule_replacement"):
            print(f"{event.kind}: {event.message}")


def measure_transaction() -> None:
    with start_experiment(replica_count=2, ack_count=1) as experiment:
        started_at = time.monotonic()
        insert_rows(experiment, TRANSACTION_SIZE // ROW_SIZE, ROW_SIZE)
        experiment.log_message(f"the transaction took {time.monotonic() - started_at:.1f} s")
        experiment.wait_for_writes(CLUSTER, 10 * WRITE_RATE)
        print_result(experiment, started_at, time.monotonic())


def measure_backlog() -> None:
    """Only the replica with the backlog receives the primary's last transactions."""
    with start_experiment(replica_count=3, ack_count=2) as experiment:
        fleet = experiment.fleet
        primary, advanced, *ready = (item.name for item in fleet.get_status(CLUSTER).instances)
        insert_rows(experiment, BACKLOG_ROW_COUNT, 8)
        with experiment.inject(faults.HoldReadLock(advanced)):
            update = "UPDATE app.large SET content = RANDOM_BYTES(8)"
            execute_on_primary(experiment, *[update] * BACKLOG_TRANSACTION_COUNT)
            fleet.wait_for_status(
                CLUSTER,
                lambda status: all(
                    item.state == "serving" for item in status.instances if item.name in ready
                ),
                TIMEOUT,
            )
            # A controller would lower K, and `advanced` alone would then hold acknowledged writes.
            with experiment.inject(faults.Kill("controllers")):
                started_at = time.monotonic()
                partition = experiment.inject(faults.Partition(tuple(ready), peers=primary))
                time.sleep(0.2)
                experiment.inject(faults.Destroy(primary))
        fleet.wait_for_status(CLUSTER, lambda status: status.primary in (advanced, *ready), TIMEOUT)
        partition.heal()
        experiment.wait_for_writes(CLUSTER, WRITE_RATE)
        print(f"{advanced} had the backlog")
        print_result(experiment, started_at, time.monotonic())


CASES = {"transaction": measure_transaction, "backlog": measure_backlog}

if __name__ == "__main__":
    for case in [CASES[name] for name in sys.argv[1:] or CASES]:
        case()
