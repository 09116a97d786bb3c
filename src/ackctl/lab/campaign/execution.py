"""Runs the scenario of each seed as `ackctl lab run` in a process of its own."""

import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from msgspec import Struct

from ackctl.config.spec import EngineName
from ackctl.lab.campaign.generator import generate_scenario
from ackctl.lab.errors import InvalidLabInputError
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.layout import has_layout
from ackctl.lab.local.nodes import ACKCTL_COMMAND

RUN_TIMEOUT = 1800.0


class RunResult(Struct, frozen=True, kw_only=True):
    seed: int
    is_ok: bool
    duration: float
    fault_count: int
    directory: Path
    """Holds scenario.toml and output.log, and after a failure also the fleet."""


def run_seed(seed: int, engine: EngineName, round_count: int, directory: Path) -> RunResult:
    started_at = time.monotonic()
    fleet_directory, scenario_path = directory / "fleet", directory / "scenario.toml"
    directory.mkdir(parents=True)
    scenario_path.write_text(generate_scenario(seed, engine, round_count))
    arguments = [*ACKCTL_COMMAND, "lab", "run", str(scenario_path), "--dir", str(fleet_directory)]
    with (directory / "output.log").open("w") as output:
        try:
            is_ok = not subprocess.run(
                arguments, stdout=output, stderr=output, timeout=RUN_TIMEOUT
            ).returncode
        except subprocess.TimeoutExpired:
            output.write(f"killed after {RUN_TIMEOUT:g} s\n")
            is_ok = False
        finally:
            if has_layout(fleet_directory):
                LocalFleet.open(fleet_directory).stop()
    if is_ok:
        shutil.rmtree(fleet_directory)
    return RunResult(
        seed=seed,
        is_ok=is_ok,
        duration=time.monotonic() - started_at,
        fault_count=(directory / "output.log").read_text().count("s  inject "),
        directory=directory,
    )


def run_campaign(
    seeds: Sequence[int], engine: EngineName, directory: Path, job_count: int, round_count: int
) -> Iterator[RunResult]:
    """Yield each result as it completes."""
    run_directories = {seed: directory / f"{engine}-{seed}" for seed in seeds}
    if existing := [path for path in run_directories.values() if path.exists()]:
        raise InvalidLabInputError(
            f"{existing[0]} exists from an earlier campaign; remove it or use another directory"
        )
    executor = ThreadPoolExecutor(job_count)
    try:
        futures = [
            executor.submit(run_seed, seed, engine, round_count, run_directories[seed]) for seed in seeds
        ]
        for future in as_completed(futures):
            yield future.result()
    finally:
        executor.shutdown(cancel_futures=True)
