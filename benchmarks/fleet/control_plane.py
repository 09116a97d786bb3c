"""Measure the control plane's throughput on a large fleet, for several numbers of controllers.

Each round raises K in every cluster and lowers it again. A change of K needs a request, several store
transactions and a barrier, but no clone, so the control plane is its bottleneck.
"""

import argparse
import sys
import time
from pathlib import Path

from ackctl.api import types as api
from ackctl.api.client import Client, read_client_settings
from ackctl.core.fleet_file import parse_fleet_file
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.toml_writer import format_toml
from ackctl.lab.verdict import find_logged_exceptions
from ackctl.lab.waiting import wait_until
from benchmarks.fleet.measurement import (
    UsageMeter,
    find_orphans,
    measure_duration,
    open_fleet_directory,
    print_figure,
    wait_until_ready,
)

TIMEOUT = 600.0
IDLE_DURATION = 10.0


def format_fleet_file(cluster_count: int) -> str:
    defaults = {"engine": "sim", "replicas": 2, "ack_count": 1, "ack_floor": 1}
    limits = {"clones_per_host": 16, "clones_per_zone": 256, "clones_per_fleet": 256}
    clusters = "".join(f"[clusters.c{index}]\n" for index in range(cluster_count))
    return f"{format_toml({'defaults': defaults, 'limits': limits})}\n{clusters}"


def set_controller_count(fleet: LocalFleet, controller_count: int) -> None:
    fleet.kill_nodes(fleet.layout.get_nodes("controller")[controller_count:])
    wait_until(
        lambda: len(fleet.client.call(api.FLEET, api.Request()).controllers) == controller_count,
        f"{controller_count} leases",
    )
    wait_until_ready(fleet.client, TIMEOUT)


def change_ack_count(client: Client, ack_count: int) -> float:
    """Return the seconds until the request was stored."""
    request = api.ResizeRequest(clusters=("*",), ack_count=ack_count)
    duration = measure_duration(lambda: client.call(api.RESIZE, request))
    wait_until_ready(client, TIMEOUT)
    return duration


def measure_round(client: Client) -> str:
    started_at = time.monotonic()
    cluster_count = len(client.call(api.STATUS, api.Selection()).clusters)
    status_duration, started_at = time.monotonic() - started_at, time.monotonic()
    request_duration = max(change_ack_count(client, ack_count) for ack_count in (2, 1))
    rate = 2 * cluster_count / (time.monotonic() - started_at)
    return f"{rate:.0f} resizes/s, request {request_duration:.1f} s, status {status_duration:.2f} s"


def measure_local_round(fleet: LocalFleet) -> str:
    meter = UsageMeter(fleet)
    time.sleep(IDLE_DURATION)
    idle_usage, meter = meter.describe_usage(), UsageMeter(fleet)
    return f"{measure_round(fleet.client)}\n  busy {meter.describe_usage()}\n  idle {idle_usage}"


def measure_deployed_fleet(config_path: Path, cluster_count: int) -> None:
    """Create the clusters on the registered hosts if they are missing, and run one round."""
    client = Client(read_client_settings(config_path))
    declared = parse_fleet_file(format_fleet_file(cluster_count).encode())
    names = {status.name for status in client.call(api.STATUS, api.Selection()).clusters}
    if other_names := names - declared.clusters.keys():
        sys.exit(f"the benchmark changes every cluster, and {min(other_names)} is not one of its own")
    started_at = time.monotonic()
    if names != declared.clusters.keys():
        client.call(api.APPLY, api.ApplyRequest(clusters=declared.clusters, limits=declared.limits))
    wait_until_ready(client, TIMEOUT)
    print_figure("ready", f"{cluster_count} clusters after {time.monotonic() - started_at:.0f} s")
    controller_count = len(client.call(api.FLEET, api.Request()).controllers)
    print_figure(f"{controller_count} controllers", measure_round(client))


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    controller_counts = sorted(options.controllers, reverse=True)
    fleet_options = FleetOptions(
        controller_count=controller_counts[0], host_count=options.hosts, store="etcd"
    )
    started_at = time.monotonic()
    with LocalFleet.launch(directory, format_fleet_file(options.clusters), fleet_options) as fleet:
        wait_until_ready(fleet.client, TIMEOUT)
        duration = time.monotonic() - started_at
        print_figure(
            "creation",
            f"{options.clusters} clusters, {len(fleet.list_instances())} instances in {duration:.0f} s",
        )
        for controller_count in controller_counts:
            set_controller_count(fleet, controller_count)
            print_figure(f"{controller_count} controllers", measure_local_round(fleet))
        statuses = fleet.get_statuses()
        problems = find_logged_exceptions(fleet) + [f"{name} is an orphan" for name in find_orphans(fleet)]
        problems += [
            f"{status.name}: {status.state}, primary={status.primary}, ack_count={status.ack_count}"
            for status in statuses
            if (status.primary, status.ack_count, status.is_gate_open) != (f"{status.name}-1", 1, True)
        ]
    print_figure("problems", f"{len(problems)} {problems[:3]}")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--clusters", type=int, default=4000, help="number of clusters, of three processes each"
    )
    parser.add_argument("--hosts", type=int, default=48, help="number of agents")
    parser.add_argument(
        "--controllers", type=int, nargs="+", default=[1, 2, 4, 8], help="numbers of controllers"
    )
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    parser.add_argument("--config", type=Path, help="client settings of a deployed fleet to use instead")
    options = parser.parse_args()
    if options.config:
        measure_deployed_fleet(options.config, options.clusters)
        return 0
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
