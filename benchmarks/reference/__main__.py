"""Run one case of the reference workload, as root. docs/development/reference-workload.md describes it."""

import argparse
import contextlib
import json
import os
import shutil
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.reference.fleet import find_interpreter
from benchmarks.reference.hosts import ROOT_DIRECTORY
from benchmarks.reference.parameters import CASES, SIZES, Parameters, resolve_parameters
from benchmarks.reference.report import format_summary, format_usage
from benchmarks.reference.run import Run
from benchmarks.reference.sandbox import lock_directory, remove_abandoned_runs, run_in_sandbox
from benchmarks.reference.seed import (
    DEFAULT_CACHE_DIRECTORY,
    create_seed,
    get_seed_directory,
    is_seed_complete,
    restore_seed,
)


def parse_overrides(assignments: list[str]) -> dict[str, Any]:
    """Each is NAME=VALUE or TABLE.NAME=VALUE. A value that is not valid TOML is a string."""
    overrides: dict[str, Any] = {}
    for name, _, text in (assignment.partition("=") for assignment in assignments):
        table, _, key = name.rpartition(".")
        value: Any = text
        if table != "server_options":
            with contextlib.suppress(tomllib.TOMLDecodeError):
                value = tomllib.loads(f"value = {text}")["value"]
        (overrides.setdefault(table, {}) if table else overrides)[key] = value
    return overrides


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.reference", description=__doc__)
    parser.add_argument(
        "case", nargs="?", default="grow", choices=CASES, metavar="CASE", help=", ".join(CASES)
    )
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument(
        "--set",
        nargs="+",
        action="extend",
        default=[],
        metavar="NAME=VALUE",
        help=", ".join(Parameters.__struct_fields__),
    )
    parser.add_argument("--product", help="a virtual environment, a checkout or a git revision to measure")
    parser.add_argument("--output", type=Path, help="the directory for result.json and the logs")
    parser.add_argument("--cache", type=Path, default=DEFAULT_CACHE_DIRECTORY, help="for the loaded disks")
    parser.add_argument("--prepare", action="store_true", help="only add the case's disks to the cache")
    parser.add_argument("--clean", action="store_true", help="only remove what killed runs have left")
    parser.add_argument("--run-directory", type=Path, help=argparse.SUPPRESS)
    return parser


def measure_case(options: argparse.Namespace, parameters: Parameters) -> int:
    seed_directory = get_seed_directory(options.cache, options.product, parameters)
    interpreter = find_interpreter(options.product, options.run_directory)
    try:
        if options.prepare:
            create_seed(seed_directory, parameters, interpreter, options.run_directory, options.output)
            return 0
        setup = restore_seed(seed_directory, parameters, interpreter, options.run_directory, options.output)
        result = Run(setup, options.output).measure_operation()
    finally:
        for path in ROOT_DIRECTORY.glob("*/state/instances/*/run/*.log"):
            shutil.copy(path, options.output / f"{path.parents[1].name}.{path.name}")
        for path in ROOT_DIRECTORY.glob("*/state/disks/*.log"):
            shutil.copy(path, options.output / f"{path.parents[2].name}.disk.log")
    title = " ".join([options.case, options.size, options.product or "this checkout", *options.set])
    # Unlike msgspec, json keeps the infinite latency of a failed write.
    (options.output / "result.json").write_text(json.dumps({"title": title} | result, indent=1))
    print(format_usage(result), options.output / "result.json", "", format_summary(title, result), sep="\n")
    return 1 if result["problems"] else 0


def main() -> int:
    options = (parser := create_parser()).parse_args()
    try:
        parameters = resolve_parameters(options.size, options.case, parse_overrides(options.set))
    except msgspec.ValidationError as error:
        parser.error(str(error))
    if options.run_directory:
        return measure_case(options, parameters)
    if os.geteuid():
        parser.error("loop devices, cgroups and namespaces need root")
    remove_abandoned_runs()
    if options.clean:
        return 0
    output_directory = (options.output or Path(tempfile.mkdtemp(prefix="reference-result-"))).absolute()
    output_directory.mkdir(parents=True, exist_ok=True)
    command = [sys.executable, "-m", "benchmarks.reference", *sys.argv[1:], "--output", str(output_directory)]
    seed_directory = get_seed_directory(options.cache, options.product, parameters)
    seed_directory.mkdir(parents=True, exist_ok=True)
    with lock_directory(seed_directory):
        if not is_seed_complete(seed_directory) and run_in_sandbox(
            [*command, "--prepare", "--run-directory"]
        ):
            return 1
    return 0 if options.prepare else run_in_sandbox([*command, "--run-directory"])


if __name__ == "__main__":
    sys.exit(main())
