"""Shrink from 5 replicas to 2 and grow back under load: `python -m benchmarks.regrowth`."""

import asyncio
import contextlib
import sys
import tempfile
import time
from pathlib import Path

import click
import tomli_w

from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions

CLUSTER = "bench"
TIMEOUT = 1800.0
TABLE_COUNT = 8
ROW_SIZE = 4096
"""Four rows fill a page."""
INSERT_BATCH_SIZE = 1000
PHASE_EVENTS = {
    "ordered": "reuse_instance",
    "started": "register_incarnation",
    "caught up": "mark_caught_up",
    "acking": "start_acking",
    "K raised": "raise_ack_count",
    "complete": "complete_resize",
}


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


def measure_resize(experiment: Experiment, phase: str, replicas: int, ack_count: int) -> float:
    experiment.begin_phase(phase)
    started_at = time.monotonic()
    experiment.resize(CLUSTER, replicas=replicas, ack_count=ack_count)
    experiment.fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
    return time.monotonic() - started_at


def run_cycle(experiment: Experiment, number: int, gap_seconds: float) -> str:
    """Return the durations, and for each phase the time at which the last replica had finished it."""
    shrink_seconds = measure_resize(experiment, f"shrink {number}", 2, 1)
    time.sleep(gap_seconds)
    copies = experiment.fleet.get_status(CLUSTER).retained_copies
    started_at = time.time()
    growth_seconds = measure_resize(experiment, f"regrow {number}", 5, 2)
    experiment.begin_phase(f"steady {number}")
    events = [event for event in experiment.fleet.get_events(CLUSTER) if event.time >= started_at]
    times = {event.kind: event.time - started_at for event in events}
    phases = ", ".join(f"{label} {times[kind]:.2f}" for label, kind in PHASE_EVENTS.items() if kind in times)
    clone_count = sum(event.kind == "add_instance" for event in events)
    return (
        f"shrink {shrink_seconds:.2f} s, regrowth {growth_seconds:.2f} s, {clone_count} clones ({phases})"
        + (f"; {copies[-1].instance}: {copies[-1].reason}" if copies else "")
    )


@click.command()
@click.option("--engine", type=click.Choice(["sim", "mysql"]), default="mysql")
@click.option("--data-mb", type=click.IntRange(1), default=400, help="MySQL adds about 100 MB.")
@click.option("--clone-mb-per-second", type=click.IntRange(1), default=20)
@click.option("--write-rate", type=float, default=200.0)
@click.option("--gap-seconds", type=float, default=20.0, help="Between the shrink and the regrowth.")
@click.option("--retention", default="8d", help="0s measures the regrowth by clones.")
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3)
def main(
    engine: str,
    data_mb: int,
    clone_mb_per_second: int,
    write_rate: float,
    gap_seconds: float,
    retention: str,
    repeat_count: int,
) -> None:
    """Print the duration of each cycle. The run ends with the history checker."""
    spec = {"engine": engine, "ack_floor": 1, "removal_retention": retention}

    def format_fleet_file(**settings: object) -> str:
        return tomli_w.dumps(
            {"clusters": {CLUSTER: spec | {"sim": {"data_size": f"{data_mb}MB"}} | settings}}
        )

    initial_file, options = format_fleet_file(replicas=1, max_clone_rate="2GB/s"), FleetOptions(host_count=7)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory), initial_file, options, Traffic(rate=write_rate)) as experiment,
    ):
        fleet = experiment.fleet
        if engine == "mysql":
            primary = fleet.get_instance(experiment.select_name("primary"))
            asyncio.run(insert_rows(primary.runtime_directory, data_mb * 1000**2 // ROW_SIZE // TABLE_COUNT))
        experiment.apply(format_fleet_file(replicas=5, ack_count=2, max_clone_rate="2GB/s"))
        fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
        experiment.apply(
            format_fleet_file(replicas=5, ack_count=2, max_clone_rate=f"{clone_mb_per_second}MB/s")
        )
        experiment.begin_phase("baseline")
        lines = []
        for number in range(1, repeat_count + 1):
            experiment.wait_for_writes(CLUSTER, round(4 * write_rate))
            lines.append(run_cycle(experiment, number, gap_seconds))
        size_mb = fleet.get_status(CLUSTER).instances[0].data_size / 1000**2
        verdict = experiment.finish()
    click.echo(verdict.describe())
    click.echo(
        f"{engine}: {size_mb:.0f} MB, T = {size_mb / clone_mb_per_second:.0f} s, passed={verdict.is_ok}"
    )
    click.echo("\n".join(lines))
    sys.exit(not verdict.is_ok)


if __name__ == "__main__":
    main()
