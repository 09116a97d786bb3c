"""Time every command, through the CLI and the API, on a fleet with uneven clusters and a long history.

Controllers and etcd are real processes, and the agents and their instances are modeled. Each figure is
wall time / CPU time / longest block of a controller's event loop, in seconds.
"""

import argparse
import asyncio
import re
import statistics
import sys
from collections.abc import Callable
from pathlib import Path

from ackctl.api import types as api
from ackctl.cli.lab import exit_on_signals
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.limits import FleetLimits
from ackctl.lab.fleet import LocalFleet, describe_status
from ackctl.lab.verdict import find_logged_exceptions
from benchmarks.fleet.commands.cases import TIMEOUT, Case, list_changes, list_queries
from benchmarks.fleet.commands.data import format_fleet_file, write_backups, write_events
from benchmarks.fleet.commands.fleet import open_modeled_fleet
from benchmarks.fleet.commands.meter import Timing, measure_request, sample_durations
from benchmarks.fleet.measurement import (
    measure_duration,
    open_fleet_directory,
    print_figure,
    wait_until_ready,
)

INTERFACES: dict[str, Callable[[Case], Callable[[], object] | None]] = {
    "API": lambda case: case.send_request,
    "CLI": lambda case: case.run_command,
}
STATUS_INTERVAL = 2.0
CREATION_LIMITS = FleetLimits(clones_per_host=8, clones_per_zone=256, clones_per_fleet=512)
MIN_CLUSTER_COUNT, MIN_HOST_COUNT = 3, 9


def format_timings(timings: list[Timing]) -> str:
    return " / ".join(f"{statistics.median(values):.2f}" for values in zip(*timings, strict=True))


def measure_query(fleet: LocalFleet, case: Case, repeat_count: int) -> None:
    figures = (
        f"{interface} {format_timings([measure_request(fleet, action) for _ in range(repeat_count)])}"
        for interface, get_action in INTERFACES.items()
        if (action := get_action(case))
    )
    print_figure(case.name, "; ".join(figures))


def measure_change(fleet: LocalFleet, case: Case, interface: str) -> None:
    action = INTERFACES[interface](case)
    assert action
    with sample_durations(fleet.get_statuses, STATUS_INTERVAL) as durations:
        text = f"{interface} {format_timings([measure_request(fleet, action)])}"
        if case.changes_fleet:
            text += f"; ready {measure_duration(lambda: wait_until_ready(fleet.client, TIMEOUT)):.1f} s later"
    if durations:
        text += f"; status of all meanwhile {statistics.median(durations):.2f}, at most {max(durations):.2f}"
    print_figure(case.name, text)


def find_size_problems(fleet: LocalFleet, declared: Fleet) -> list[str]:
    return [
        describe_status(status)
        for status in fleet.get_statuses()
        if status.state != "ready" or len(status.instances) != declared.clusters[status.name].replicas + 1
    ]


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    declared = parse_fleet_file(format_fleet_file(options.clusters).encode())
    print_figure(
        "setup",
        f"{options.clusters} clusters on {options.hosts} MODELED hosts, {options.controllers} "
        f"controllers, {options.events} events, {options.backups} backups; wall / CPU / blocked seconds",
    )
    with open_modeled_fleet(directory, options.clusters, options.hosts, options.controllers) as fleet:
        fleet.client.call(api.APPLY, api.ApplyRequest(clusters=declared.clusters, limits=CREATION_LIMITS))
        print_figure("creation", f"{measure_duration(lambda: wait_until_ready(fleet.client, TIMEOUT)):.1f} s")
        fleet.client.call(api.APPLY, api.ApplyRequest(limits=FleetLimits()))
        asyncio.run(write_events(fleet, list(declared.clusters), options.events))
        backup_url = asyncio.run(write_backups(fleet, declared.clusters["c0"], options.backups))
        for case in list_queries(fleet, options.clusters, backup_url):
            if re.search(options.queries, case.name):
                measure_query(fleet, case, options.repeats)
        for index, interface in enumerate(options.changes, 1):
            for case in list_changes(fleet, options.clusters, f"c{index}", f"host-{index}"):
                measure_change(fleet, case, interface)
        problems = find_size_problems(fleet, declared) + find_logged_exceptions(fleet)
    print_figure("check", f"FAIL, {len(problems)} problems, such as {problems[0]}" if problems else "PASS")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clusters", type=int, default=400, help="number of clusters")
    parser.add_argument("--hosts", type=int, default=600, help="number of hosts")
    parser.add_argument("--controllers", type=int, default=2, help="number of controllers")
    parser.add_argument("--events", type=int, default=50_000, help="number of earlier events")
    parser.add_argument("--backups", type=int, default=840, help="hourly backups, with their log archive")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each query, for its median")
    parser.add_argument("--queries", default="", help="a regular expression that selects queries")
    parser.add_argument(
        "--changes",
        nargs="*",
        choices=INTERFACES,
        default=list(INTERFACES),
        help="interfaces for the changes",
    )
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    options = parser.parse_args()
    if options.clusters < MIN_CLUSTER_COUNT or options.hosts < MIN_HOST_COUNT:
        parser.error(
            f"--clusters must be at least {MIN_CLUSTER_COUNT}, and --hosts at least {MIN_HOST_COUNT}"
        )
    if min(options.controllers, options.backups, options.repeats) < 1:
        parser.error("--controllers, --backups and --repeats must be positive")
    exit_on_signals()
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
