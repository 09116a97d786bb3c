"""Measure the control plane's throughput on a large fleet, for several numbers of controllers.

Controllers, agents and etcd are real processes, and the database instances are in memory. A round is one
`apply` that raises K in half of the clusters and lowers it in the others. A change of K needs several commits
and a barrier, but no clone, so the control plane is its bottleneck. All clusters are checked after it.
"""

import argparse
import sys
import time
from collections.abc import Mapping
from pathlib import Path

import tomli_w
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import Client, read_client_settings
from ackctl.cli.lab import exit_on_signals
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.spec import ClusterSpec
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.verdict import find_logged_exceptions
from ackctl.lab.waiting import wait_until
from benchmarks.fleet.cpu_usage import UsageMeter, describe_usage
from benchmarks.fleet.in_memory.fleet import MAX_CLUSTER_COUNT, InMemoryFleet
from benchmarks.fleet.in_memory.state import CLUSTER_PREFIX
from benchmarks.fleet.measurement import (
    measure_duration,
    open_fleet_directory,
    print_figure,
    wait_until_ready,
)

TIMEOUT = 600.0
MAX_PRINTED_PROBLEMS = 10


def create_declaration(cluster_count: int) -> Fleet:
    defaults = {"engine": "sim", "replicas": 2, "ack_floor": 1}
    limits = {"clones_per_host": 64, "clones_per_zone": 1024, "clones_per_fleet": 1024}
    clusters = "".join(
        f"[clusters.{CLUSTER_PREFIX}{index}]\nack_count = {1 + index % 2}\n" for index in range(cluster_count)
    )
    return parse_fleet_file(f"{tomli_w.dumps({'defaults': defaults, 'limits': limits})}\n{clusters}".encode())


def set_controller_count(fleet: LocalFleet, controller_count: int) -> None:
    fleet.kill_nodes(fleet.layout.get_nodes("controller")[controller_count:])
    wait_until(
        lambda: len(fleet.client.call(api.FLEET, api.Request()).controllers) == controller_count,
        f"{controller_count} leases",
    )
    wait_until_ready(fleet.client, TIMEOUT)


def swap_ack_counts(specs: Mapping[str, ClusterSpec]) -> dict[str, ClusterSpec]:
    return {name: replace(spec, ack_count=2 if spec.ack_count == 1 else 1) for name, spec in specs.items()}


def measure_round(client: Client, specs: dict[str, ClusterSpec]) -> str:
    status_duration = measure_duration(lambda: client.call(api.STATUS, api.Selection()))
    request_duration = measure_duration(lambda: client.call(api.APPLY, api.ApplyRequest(clusters=specs)))
    rate = len(specs) / (request_duration + measure_duration(lambda: wait_until_ready(client, TIMEOUT)))
    return f"{rate:.0f} resizes/s, request {request_duration:.2f} s, status {status_duration:.2f} s"


def measure_restart(fleet: LocalFleet) -> None:
    node = fleet.layout.get_nodes("controller")[0]
    fleet.kill_nodes([node])
    serving_duration = measure_duration(lambda: fleet.start_process(node.name))
    ready_duration = serving_duration + measure_duration(lambda: wait_until_ready(fleet.client, TIMEOUT))
    print_figure(
        "restart",
        f"{node.name} serves after {serving_duration:.1f} s, all clusters ready after {ready_duration:.1f} s",
    )


def measure_deployed_fleet(config_path: Path, cluster_count: int) -> None:
    """Create the clusters on the registered hosts if they are missing, and run one round."""
    client = Client(read_client_settings(config_path))
    declared = create_declaration(cluster_count)
    names = {status.name for status in client.call(api.STATUS, api.Selection()).clusters}
    if other_names := names - declared.clusters.keys():
        sys.exit(f"the benchmark changes every cluster, and {min(other_names)} is not one of its own")
    started_at = time.monotonic()
    client.call(api.APPLY, api.ApplyRequest(clusters=declared.clusters, limits=declared.limits))
    wait_until_ready(client, TIMEOUT)
    print_figure("ready", f"{cluster_count} clusters after {time.monotonic() - started_at:.0f} s")
    controller_count = len(client.call(api.FLEET, api.Request()).controllers)
    print_figure(f"{controller_count} controllers", measure_round(client, swap_ack_counts(declared.clusters)))


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    controller_counts = sorted(set(options.controllers), reverse=True)
    fleet_options = FleetOptions(
        controller_count=controller_counts[0], host_count=options.hosts, store="etcd"
    )
    declared = create_declaration(options.clusters)
    specs = declared.clusters
    print_figure(
        "setup",
        f"{options.clusters} clusters of 3 IN-MEMORY instances, without data or client load; real processes "
        f"for the controllers, {options.hosts} agents and {fleet_options.etcd_member_count} etcd members",
    )
    started_at = time.monotonic()
    with InMemoryFleet.launch(directory, declared, fleet_options) as fleet:
        wait_until_ready(fleet.client, TIMEOUT)
        print_figure("creation", f"{time.monotonic() - started_at:.0f} s")
        problems = fleet.check_clusters(specs)
        for controller_count in controller_counts:
            set_controller_count(fleet, controller_count)
            for _ in range(options.rounds):
                specs, meter = swap_ack_counts(specs), UsageMeter(fleet)
                figures = measure_round(fleet.client, specs)
                print_figure(
                    f"{controller_count} controllers",
                    f"{figures}; {describe_usage(meter.read_core_counts())}",
                )
                problems += fleet.check_clusters(specs)
            meter = UsageMeter(fleet)
            time.sleep(options.idle_seconds)
            print_figure(
                f"{controller_count} controllers", f"idle; {describe_usage(meter.read_core_counts())}"
            )
        measure_restart(fleet)
        problems += fleet.check_clusters(specs) + find_logged_exceptions(fleet)
    problems = list(dict.fromkeys(problems))
    for problem in problems[:MAX_PRINTED_PROBLEMS]:
        print_figure("problem", problem)
    verdict = f"FAIL, {len(problems)} problems" if problems else "PASS"
    print_figure("check", f"{verdict} ({options.clusters} clusters, in-memory instances)")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clusters", type=int, default=4000, help="number of clusters")
    parser.add_argument("--rounds", type=int, default=3, help="rounds for each number of controllers")
    parser.add_argument("--idle-seconds", type=float, default=5.0, help="duration of each idle measurement")
    parser.add_argument("--hosts", type=int, default=48, help="number of agents")
    parser.add_argument(
        "--controllers", type=int, nargs="+", default=[1, 2, 4, 8], help="numbers of controllers"
    )
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    parser.add_argument("--config", type=Path, help="client settings of a deployed fleet to use instead")
    options = parser.parse_args()
    if not 1 <= options.clusters <= MAX_CLUSTER_COUNT:
        parser.error(f"--clusters={options.clusters} is not between 1 and {MAX_CLUSTER_COUNT}")
    if min(*options.controllers, options.rounds) < 1 or options.idle_seconds <= 0:
        parser.error("--controllers, --rounds and --idle-seconds must be positive")
    exit_on_signals()
    if options.config:
        measure_deployed_fleet(options.config, options.clusters)
        return 0
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
