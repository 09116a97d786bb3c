"""Grow an encrypted MySQL cluster with and without a seed, alternately: `python -m benchmarks.seeding`."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import click
import tomli_w

from ackctl.agent.resources.relay_process import MEMBER_DIRECTORY_NAME
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from benchmarks.backup import BASELINE_SECONDS, CLUSTER, TIMEOUT, describe_copy, run_on_primary

INITIAL_SPEC = {"engine": "mysql", "replicas": 1, "ack_floor": 1, "removal_retention": "0s"}


def format_fleet_file(**settings: object) -> str:
    return tomli_w.dumps({"clusters": {CLUSTER: INITIAL_SPEC | {"mysql": {"encryption": True}} | settings}})


def measure_growth(experiment: Experiment, phase: str, settings: dict[str, object]) -> str:
    """The new replica is removed again, and deleted so that it is no basis of the next clone."""
    fleet = experiment.fleet
    experiment.begin_phase(phase)
    started_at = time.monotonic()
    experiment.apply(format_fleet_file(**settings, replicas=2))
    fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
    seconds = time.monotonic() - started_at
    experiment.begin_phase(f"after {phase}")
    clone = [event for event in fleet.get_events(CLUSTER) if event.kind == "start_clone"][-1]
    copy = describe_copy(fleet, clone.details["instance"], MEMBER_DIRECTORY_NAME)
    experiment.apply(format_fleet_file(**settings))
    fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
    fleet.wait_for_status(CLUSTER, lambda status: not status.retained_copies, TIMEOUT)
    return f"{phase}: ready after {seconds:.1f} s; {copy}; {clone.message}"


@click.command()
@click.option("--payments", "payment_count", type=click.IntRange(200_000), default=1_000_000)
@click.option("--clone-mb-per-second", type=click.IntRange(1), default=2, help="A seed needs 60 s of link.")
@click.option("--write-rate", type=float, default=200.0)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3)
def main(payment_count: int, clone_mb_per_second: int, write_rate: float, repeat_count: int) -> None:
    """This is a seed's best case: the backup is in a local directory, and the writes change no payment."""
    options, traffic = FleetOptions(host_count=4), Traffic(rate=write_rate)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_experiment(Path(directory, "run"), format_fleet_file(), options, traffic) as experiment,
    ):
        fleet, url = experiment.fleet, Path(directory, "backups").as_uri()
        asyncio.run(run_on_primary(fleet, CLUSTER, payment_count))
        fleet.wait_until_ready(CLUSTER, timeout=TIMEOUT)
        experiment.apply(format_fleet_file(backup={"url": url}))
        fleet.wait_for_status(CLUSTER, lambda status: status.archive.restorable_since, TIMEOUT)
        fleet.run_command("backup", CLUSTER, "--wait", timeout=TIMEOUT)
        experiment.begin_phase("baseline")
        time.sleep(BASELINE_SECONDS)
        for number in range(1, repeat_count + 1):
            for name in ("plain", "seeded"):
                backup = {"url": url, "seed_clones": name == "seeded"}
                settings: dict[str, object] = {
                    "backup": backup,
                    "max_clone_rate": f"{clone_mb_per_second}MB/s",
                }
                click.echo(measure_growth(experiment, f"{name} {number}", settings))
        for event in fleet.get_events(CLUSTER):
            if event.kind == "seed_abandoned":
                click.echo(event.message)
        verdict = experiment.finish()
    click.echo(verdict.describe())
    sys.exit(not verdict.is_ok)


if __name__ == "__main__":
    main()
