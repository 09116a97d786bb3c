"""Run benchmark cases. The exit code is 1 if ackctl breaks a promise or a run does not finish."""

import argparse
import contextlib
import json
import multiprocessing
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import psutil

from ackctl.api.client import ApiError
from ackctl.lab.errors import LabError
from benchmarks.cases import CAPPED_RUNBOOK, CASES, PRODUCT, RUNBOOK, SYSTEMS
from benchmarks.deployment import Deployment, Parameters
from benchmarks.product import start_product
from benchmarks.results import RunResult, collect_result, format_results
from benchmarks.runbook import start_runbook

RESULTS_FORMAT_VERSION = 1


def run_case(name: str, system: str, parameters: Parameters, parent_directory: Path | None) -> RunResult:
    """Keep the logs of a run of ackctl that has a problem."""
    case = CASES[name]
    directory = Path(tempfile.mkdtemp(prefix=f"ackctl-{name}-", dir=parent_directory))
    context: contextlib.AbstractContextManager[Deployment] = (
        start_product(directory, parameters)
        if system == PRODUCT
        else start_runbook(
            directory, parameters, is_fair=system != RUNBOOK, is_capped=system == CAPPED_RUNBOOK
        )
    )
    try:
        with context as deployment:
            first_steal_time = read_steal_time()
            case.run(deployment)
            deployment.figures["CPU steal (s)"] = read_steal_time() - first_steal_time
            result = collect_result(name, case, system, deployment)
    except (LabError, ApiError, TimeoutError) as error:
        result = RunResult(case=name, system=system, problems=[f"did not finish: {error}"])
    if is_failure(result):
        result.problems.append(f"the logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return result


def read_steal_time() -> float:
    """Return how long a hypervisor has withheld this machine's CPUs. Steal time appears as latency."""
    return getattr(psutil.cpu_times(), "steal", 0.0)


def is_failure(result: RunResult) -> bool:
    return not result.phases or (result.system == PRODUCT and bool(result.problems))


def parse_arguments() -> argparse.Namespace:
    listing = "\n".join(
        f"  {name:<15}{' ' if case.is_default else '*'} {case.description}" for name, case in CASES.items()
    )
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks",
        description=__doc__,
        epilog=f"cases (* runs only when named):\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add_argument = parser.add_argument
    add_argument("cases", nargs="*", metavar="CASE")
    add_argument("--repeats", type=int, default=1, help="runs of each case; the systems alternate")
    add_argument("--system", action="append", choices=SYSTEMS, help="run only these")
    add_argument("--directory", type=Path, help="where the data goes (default: the temporary directory)")
    add_argument("--jobs", type=int, default=1, help="concurrent runs; each needs 8 cores and no shared disk")
    add_argument(
        "--set", action="append", default=[], metavar="PARAMETER=VALUE", help="such as write_rate=5000"
    )
    add_argument("--output", type=Path, help="write every run's figures to this JSON file")
    add_argument("--plot", type=Path, help="write a plot of the first case's latency to this file")
    arguments = parser.parse_args()
    arguments.cases = arguments.cases or [name for name, case in CASES.items() if case.is_default]
    if unknown_names := [name for name in arguments.cases if name not in CASES]:
        parser.error(f"unknown cases {unknown_names}; expected any of {', '.join(CASES)}")
    if min(arguments.repeats, arguments.jobs) < 1:
        parser.error(f"--repeats={arguments.repeats} and --jobs={arguments.jobs} must be at least 1")
    if arguments.directory and not arguments.directory.is_dir():
        parser.error(f"--directory={arguments.directory} is not a directory")
    overrides = dict(item.partition("=")[::2] for item in arguments.set)
    try:
        arguments.parameters = {
            name: msgspec.convert(
                msgspec.to_builtins(CASES[name].parameters) | overrides, Parameters, strict=False
            )
            for name in arguments.cases
        }
    except msgspec.ValidationError as error:
        parser.error(f"--set: {error}; the parameters are {', '.join(Parameters.__struct_fields__)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    results: list[RunResult] = []
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.jobs, context, max_tasks_per_child=1) as executor:
        futures = {
            name: [
                executor.submit(run_case, name, system, parameters, arguments.directory)
                for _ in range(arguments.repeats)
                for system in CASES[name].systems
                if system in (arguments.system or CASES[name].systems)
            ]
            for name, parameters in arguments.parameters.items()
        }
        print(f"Running {sum(map(len, futures.values()))} runs of {', '.join(futures)}", file=sys.stderr)
        try:
            for name, case_futures in futures.items():
                if case_results := [future.result() for future in case_futures]:
                    print(format_results(name, CASES[name], case_results), end="\n\n", flush=True)
                    results += case_results
        finally:
            executor.shutdown(cancel_futures=True)
    if arguments.output:
        content = {"format_version": RESULTS_FORMAT_VERSION, "runs": msgspec.to_builtins(results)}
        arguments.output.write_text(json.dumps(content))
    if arguments.plot and (
        runs := [item for item in results if item.case == results[0].case and item.phases]
    ):
        from benchmarks.plot import write_plot  # Only --plot needs matplotlib.

        write_plot(runs, arguments.plot)
    return int(any(map(is_failure, results)))
