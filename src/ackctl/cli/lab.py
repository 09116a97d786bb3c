"""`ackctl lab`: scenarios with traffic and faults, judged by the history checker."""

import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import click

from ackctl.cli import options
from ackctl.cli.errors import EXIT_FAILED
from ackctl.cli.local import INPUT_FILE, translate_lab_errors
from ackctl.config.spec import EngineName

CORES_PER_RUN = 2

_ENGINE = click.Choice(["sim", "mysql"])
_COUNT = click.IntRange(1)
_directory_option = click.option(
    "--dir",
    "directory",
    type=options.PATH,
    metavar="DIR",
    help="Keep the logs here. By default only a failure keeps them.",
)


@click.group("lab")
def lab_group() -> None:
    """Run scenarios with traffic and faults, and check the history."""


def exit_on_signals() -> None:
    """Unwind the stack, so that the fleet's detached processes are stopped."""
    is_exiting = False

    def exit_once(signal_number: int, frame: object) -> None:
        # make forwards a signal that its process group received, and a second exit would abort the cleanup.
        nonlocal is_exiting
        if not is_exiting:
            is_exiting = True
            sys.exit(128 + signal_number)

    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, exit_once)


def report_outcome(*, is_ok: bool, directory: Path, is_temporary: bool) -> None:
    if not is_ok:
        click.echo(f"The logs are in {directory}", err=True)
        sys.exit(EXIT_FAILED)
    if is_temporary:
        shutil.rmtree(directory)


@lab_group.command("run")
@click.argument("scenario_path", type=INPUT_FILE, metavar="SCENARIO.toml")
@click.option("--engine", type=_ENGINE, help="Replaces the engine of every cluster.")
@_directory_option
@translate_lab_errors()
def run_scenario_file(scenario_path: Path, engine: EngineName | None, directory: Path | None) -> None:
    """Start a fleet, run a scenario's traffic, actions and faults, check the history, and stop the fleet."""
    from ackctl.lab.runner import run_scenario
    from ackctl.lab.scenario import parse_scenario

    scenario = parse_scenario(scenario_path.read_bytes(), engine)
    output_directory = directory or Path(tempfile.mkdtemp(prefix="ackctl-lab-"))
    exit_on_signals()
    click.echo(f"Starting the fleet in {output_directory}")
    verdict = run_scenario(scenario, output_directory, click.echo)
    click.echo(f"\n{verdict.describe()}")
    report_outcome(is_ok=verdict.is_ok, directory=output_directory, is_temporary=directory is None)


@lab_group.command("campaign")
@click.option("--engine", type=_ENGINE, default="sim", show_default=True)
@click.option("--runs", "run_count", type=_COUNT, default=10, show_default=True, metavar="N")
@click.option("--seed", "first_seed", type=click.IntRange(0), default=0, metavar="N", help="The first seed.")
@click.option(
    "--rounds",
    "round_count",
    type=_COUNT,
    default=3,
    metavar="N",
    help="Actions per run, each with 1 to 3 faults.",
)
@click.option(
    "--jobs", "job_count", type=_COUNT, metavar="N", help="Concurrent runs. By default one per 2 cores."
)
@_directory_option
@translate_lab_errors()
def run_fault_campaign(
    engine: EngineName,
    run_count: int,
    first_seed: int,
    round_count: int,
    job_count: int | None,
    directory: Path | None,
) -> None:
    """Run seeded random resizes and faults under load. A seed always gives the same scenario file."""
    from ackctl.lab.campaign.execution import run_campaign

    output_directory = directory or Path(tempfile.mkdtemp(prefix="ackctl-campaign-"))
    job_count = job_count or max(1, (os.cpu_count() or 1) // CORES_PER_RUN)
    seeds = range(first_seed, first_seed + run_count)
    exit_on_signals()
    failed_seeds, fault_count = [], 0
    for result in run_campaign(seeds, engine, output_directory, job_count, round_count):
        outcome = "PASS" if result.is_ok else f"FAIL, see {result.directory / 'output.log'}"
        click.echo(f"seed {result.seed}: {result.fault_count} faults in {result.duration:.0f} s: {outcome}")
        fault_count += result.fault_count
        if not result.is_ok:
            failed_seeds.append(result.seed)
    click.echo(f"{run_count - len(failed_seeds)} of {run_count} runs passed, with {fault_count} faults")
    if failed_seeds:
        click.echo(f"Failed seeds: {' '.join(map(str, sorted(failed_seeds)))}")
    report_outcome(is_ok=not failed_seeds, directory=output_directory, is_temporary=directory is None)
