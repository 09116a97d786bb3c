"""`ackctl lab`: scenarios with traffic and faults, judged by the history checker."""

import os
import shutil
import signal
import sys
import tempfile
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from ackctl.cli.errors import EXIT_FAILED
from ackctl.cli.local import translate_lab_errors
from ackctl.core.spec import EngineName

app = typer.Typer(no_args_is_help=True)

CORES_PER_RUN = 2


class EngineChoice(StrEnum):
    SIM = "sim"
    MYSQL = "mysql"

    def get_engine_name(self) -> EngineName:
        return "sim" if self is EngineChoice.SIM else "mysql"


OutputDirectory = Annotated[
    Path | None,
    typer.Option(
        "--dir", metavar="DIR", help="Keep the logs here. By default they are kept only after a failure."
    ),
]


def exit_on_signals() -> None:
    """Unwind the stack, so that the fleet's detached processes are stopped."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, frame: sys.exit(128 + number))


def report_outcome(*, is_ok: bool, directory: Path, is_temporary: bool) -> None:
    if not is_ok:
        typer.echo(f"The logs are in {directory}", err=True)
        raise typer.Exit(EXIT_FAILED)
    if is_temporary:
        shutil.rmtree(directory)


@app.command("run")
@translate_lab_errors()
def run_scenario_file(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml", exists=True, dir_okay=False)],
    engine: Annotated[EngineChoice | None, typer.Option(help="Replaces the engine of every cluster.")] = None,
    directory: OutputDirectory = None,
) -> None:
    """Start a fleet, run a scenario's traffic, actions and faults, check the history, and stop the fleet."""
    from ackctl.lab.runner import run_scenario
    from ackctl.lab.scenario import parse_scenario

    scenario = parse_scenario(scenario_path.read_bytes(), engine.get_engine_name() if engine else None)
    output_directory = directory or Path(tempfile.mkdtemp(prefix="ackctl-lab-"))
    exit_on_signals()
    typer.echo(f"Starting the fleet in {output_directory}")
    verdict = run_scenario(scenario, output_directory, typer.echo)
    typer.echo(f"\n{verdict.describe()}")
    report_outcome(is_ok=verdict.is_ok, directory=output_directory, is_temporary=directory is None)


@app.command("campaign")
@translate_lab_errors()
def run_fault_campaign(
    engine: Annotated[EngineChoice, typer.Option()] = EngineChoice.SIM,
    run_count: Annotated[int, typer.Option("--runs", min=1, metavar="N")] = 10,
    first_seed: Annotated[int, typer.Option("--seed", min=0, metavar="N", help="The first seed.")] = 0,
    round_count: Annotated[
        int, typer.Option("--rounds", min=1, metavar="N", help="Actions per run, each with 1 to 3 faults.")
    ] = 3,
    job_count: Annotated[
        int | None,
        typer.Option("--jobs", min=1, metavar="N", help="Concurrent runs. By default one per 2 cores."),
    ] = None,
    directory: OutputDirectory = None,
) -> None:
    """Run seeded random resizes and faults under load. A seed always gives the same scenario file."""
    from ackctl.lab.campaign.execution import run_campaign

    output_directory = directory or Path(tempfile.mkdtemp(prefix="ackctl-campaign-"))
    job_count = job_count or max(1, (os.cpu_count() or 1) // CORES_PER_RUN)
    seeds = range(first_seed, first_seed + run_count)
    exit_on_signals()
    failed_seeds, fault_count = [], 0
    for result in run_campaign(seeds, engine.get_engine_name(), output_directory, job_count, round_count):
        outcome = "PASS" if result.is_ok else f"FAIL, see {result.directory / 'output.log'}"
        typer.echo(f"seed {result.seed}: {result.fault_count} faults in {result.duration:.0f} s: {outcome}")
        fault_count += result.fault_count
        if not result.is_ok:
            failed_seeds.append(result.seed)
    typer.echo(f"{run_count - len(failed_seeds)} of {run_count} runs passed, with {fault_count} faults")
    if failed_seeds:
        typer.echo(f"Failed seeds: {' '.join(map(str, sorted(failed_seeds)))}")
    report_outcome(is_ok=not failed_seeds, directory=output_directory, is_temporary=directory is None)
