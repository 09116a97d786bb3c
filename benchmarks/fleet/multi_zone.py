"""The fleet resize on a deployed fleet. docs/development/multi-zone.md has the procedure."""

import argparse
import contextlib
import sys
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, read_client_settings
from ackctl.config.fleet_file import Fleet, parse_fleet_file
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.lab.fleet import declare_new_fleet
from ackctl.lab.load import ClusterLoad, distribute_rate
from ackctl.lab.local.mysql import reduce_footprint
from ackctl.lab.open_files import raise_open_file_limit
from ackctl.lab.verdict import Phase
from ackctl.lab.waiting import wait_until
from benchmarks.deployment import SIM_RATES
from benchmarks.fleet import remote_load
from benchmarks.fleet.clone_log import describe_clones, read_clones
from benchmarks.fleet.inventory import list_hosts, read_inventory
from benchmarks.fleet.measurement import MIB, measure_duration, print_figure, wait_until_ready
from benchmarks.fleet.phase_times import describe_phases, read_end_times
from benchmarks.fleet.resize import (
    CHANGES,
    HOT_CLUSTER,
    RESIZE_TIMEOUT,
    assign_changes,
    count_clones,
    describe_durations,
    describe_resize,
    format_fleet_file,
)
from benchmarks.start_host import PORTS

MYSQL_PREFIX = "mysql-"
MYSQL_CHANGES = ("grow", "shrink", "replace", "raise-k")
"""`lower-k` starts at K=3, which MySQL clusters do not support."""
MYSQL_CLONE_RATE = 10 * MIB // 8
"""An empty server compresses so well that its donor reads at 8 times the cap, for about 9 s."""
HOT_CONNECTION_COUNT = 2048
"""Each connection has one write in flight, so this many allow a latency of 100 ms at 20,000 writes/s."""
REPLACE_AFTER = 45.0
STATUS_INTERVAL = 2.0
SLOT_COUNTS = {"database": 100, "hot": 1}
BASELINE_DURATION = 20.0


def assign_all_changes(options: argparse.Namespace) -> dict[str, str]:
    mysql_changes = [MYSQL_CHANGES[index % len(MYSQL_CHANGES)] for index in range(options.mysql_clusters)]
    return assign_changes(options.clusters) | {
        f"{MYSQL_PREFIX}{change}{index}": change for index, change in enumerate(mysql_changes)
    }


def build_fleet(options: argparse.Namespace, *, is_resized: bool) -> Fleet:
    """Alternate groups of clusters, each with every kind of change, have `cross_zone_acks`."""
    text = format_fleet_file(assign_all_changes(options), options.clone_budget, is_resized=is_resized)
    fleet = parse_fleet_file(text.encode())
    specs = {}
    for index, (name, sim_spec) in enumerate(fleet.clusters.items()):
        spec = replace(sim_spec, replace_after=REPLACE_AFTER, cross_zone_acks=index // len(CHANGES) % 2 == 0)
        if name.startswith(MYSQL_PREFIX):
            spec = replace(spec, engine="mysql", sim=type(spec.sim)(), max_clone_rate=MYSQL_CLONE_RATE)
        specs[name] = reduce_footprint(spec)
    return replace(fleet, clusters=specs)


def place_hot_cluster(client: Client, spec: ClusterSpec, hot_hosts: Sequence[str]) -> None:
    """Declare the hot cluster while every other host is cordoned, because placement has no host affinity."""
    all_hosts = tuple(host.name for host in client.call(api.FLEET, api.Request()).hosts)
    client.call(api.CORDON, api.HostsRequest(hosts=all_hosts))
    client.call(api.UNCORDON, api.HostsRequest(hosts=tuple(hot_hosts)))
    client.call(api.APPLY, api.ApplyRequest(clusters={HOT_CLUSTER: spec}))

    def list_used_hosts() -> set[str]:
        (status,) = client.call(api.STATUS, api.Selection(clusters=(HOT_CLUSTER,))).clusters
        return {instance.host for instance in status.instances}

    wait_until(
        lambda: len(list_used_hosts()) == spec.replicas + 1,
        f"{spec.replicas + 1} instances of {HOT_CLUSTER} on {list(hot_hosts)}",
        RESIZE_TIMEOUT,
    )
    # A used host has no free slot for other clusters, and stays available for the hot cluster's rebuilds.
    spare_hosts = set(hot_hosts) - list_used_hosts()
    client.call(api.UNCORDON, api.HostsRequest(hosts=all_hosts))
    if spare_hosts:
        client.call(api.CORDON, api.HostsRequest(hosts=tuple(spare_hosts)))


def apply_fleet(client: Client, fleet: Fleet, hot_hosts: Sequence[str]) -> None:
    if hot_hosts:
        place_hot_cluster(client, fleet.clusters[HOT_CLUSTER], hot_hosts)
    request = api.ApplyRequest(clusters=fleet.clusters, limits=fleet.limits)
    print_figure("apply", f"{measure_duration(lambda: client.call(api.APPLY, request)):.2f} s")


def create_clusters(client: Client, options: argparse.Namespace) -> bool:
    """After a resize, this restores the initial sizes."""
    hosts = {
        host: HostSpec(address=f"{host}:{PORTS['agent']}", zone=zone, slots=SLOT_COUNTS[role])
        for host, zone, role in options.inventory
        if role in SLOT_COUNTS
    }
    declare_new_fleet(client, hosts)
    fleet, started_at = build_fleet(options, is_resized=False), time.monotonic()
    # Placement counts slots, so only empty hosts get equal numbers of the far larger MySQL instances.
    large_clusters = {
        name: spec for name, spec in fleet.clusters.items() if spec.engine == "mysql" or name == HOT_CLUSTER
    }
    for clusters in (large_clusters, fleet.clusters):
        apply_fleet(client, replace(fleet, clusters=clusters), list_hosts(options.inventory, "hot"))
        wait_until_ready(client, RESIZE_TIMEOUT)
    print_figure("creation", f"{time.monotonic() - started_at:.0f} s")
    return True


def plan_replacements(client: Client, options: argparse.Namespace) -> list[api.ReplaceRequest]:
    changes = assign_all_changes(options)
    return [
        api.ReplaceRequest(
            clusters=(status.name,),
            instance=next(instance.name for instance in status.instances if instance.role == "replica"),
        )
        for status in client.call(api.STATUS, api.Selection()).clusters
        if changes[status.name] == "replace"
    ]


def wait_for_resize(client: Client, options: argparse.Namespace) -> tuple[float, list[float]]:
    """Print the fleet's states until the last phase has begun and every cluster is ready.

    Return the seconds after which the fleet became ready for the last time, and each request's duration.
    """
    last_phase_offset = max((float(offset) for offset, _ in options.phases), default=0)
    ready_offset, request_durations = None, []
    while (offset := time.time() - options.start_time) < last_phase_offset + RESIZE_TIMEOUT:
        with contextlib.suppress(ApiError):
            statuses = client.call(api.STATUS, api.Selection()).clusters
            request_durations.append(time.time() - options.start_time - offset)
            counts = Counter(f"{status.state} {status.reason_code}".strip() for status in statuses)
            print_figure(
                f"{offset:.0f} s", ", ".join(f"{count} {key}" for key, count in counts.most_common())
            )
            is_ready = all(status.state == "ready" for status in statuses)
            ready_offset = (ready_offset or offset) if is_ready else None
            if ready_offset and offset > last_phase_offset:
                return ready_offset, request_durations
        time.sleep(STATUS_INTERVAL)
    raise TimeoutError(f"some clusters are not ready after {offset:.0f} s")


def resize_clusters(client: Client, options: argparse.Namespace) -> bool:
    fleet, replace_requests = build_fleet(options, is_resized=True), plan_replacements(client, options)
    time.sleep(options.start_time - time.time())
    apply_fleet(client, fleet, list_hosts(options.inventory, "hot"))
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda request: client.call(api.REPLACE, request), replace_requests))
    duration, request_durations = wait_for_resize(client, options)
    print_figure("status requests", describe_durations(request_durations))
    clones = list(read_clones(client, options.start_time))
    print_figure("clones", describe_clones(clones, options.clone_budget))
    print_figure("phases", describe_phases(read_end_times(client, options.start_time)))
    clone_count = count_clones(assign_all_changes(options))
    print_figure("resize", describe_resize(duration, clone_count, options.clone_budget))
    return True


def plan_loads(options: argparse.Namespace, fleet: Fleet) -> list[ClusterLoad]:
    """The first load machine has the hot cluster. The others, if there are any, share the rest."""
    load_hosts = list_hosts(options.inventory, "load")
    if options.host not in load_hosts:
        sys.exit(f"--host={options.host} is not one of the load machines {load_hosts}")
    account = read_client_settings(options.config).mysql
    names = [name for name, spec in fleet.clusters.items() if spec.engine == "sim" and name != HOT_CLUSTER]
    loads = list(map(ClusterLoad, names, distribute_rate(options.other_rate, len(names))))
    loads += [
        ClusterLoad(name, options.mysql_rate, engine="mysql", mysql_account=account)
        for name, spec in fleet.clusters.items()
        if spec.engine == "mysql"
    ]
    loads = [replace(load, workload=options.workload) for load in loads]
    if index := load_hosts.index(options.host):
        return loads[index - 1 :: len(load_hosts) - 1]
    hot_rate = options.hot_rate or SIM_RATES[options.workload]
    hot_load = ClusterLoad(
        HOT_CLUSTER, hot_rate, connection_count=HOT_CONNECTION_COUNT, workload=options.workload
    )
    return [hot_load, *(loads if len(load_hosts) == 1 else [])]


def load_clusters(client: Client, options: argparse.Namespace) -> bool:
    raise_open_file_limit()
    fleet = build_fleet(options, is_resized=True)
    loads = plan_loads(options, fleet)
    offsets = [(-BASELINE_DURATION, "baseline"), (0, "resize"), *options.phases]
    started_at = options.start_time - time.time() + time.monotonic()
    phases = [Phase(name, started_at + float(offset)) for offset, name in offsets]
    directory = remote_load.InstanceDirectory(client, [load.cluster for load in loads])

    def is_finished() -> bool:
        elapsed = time.monotonic() - phases[-1].started_at
        return elapsed > RESIZE_TIMEOUT or (
            elapsed > BASELINE_DURATION and client.call(api.WAIT, api.WaitRequest(timeout=0)).is_ready
        )

    histories = remote_load.run_load(directory, loads, options.dir, is_finished)
    is_ok = remote_load.check_histories(directory, histories, fleet.clusters)
    remote_load.report_latencies(histories, phases, options.dir / "latencies.json")
    return is_ok


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "inventory", type=lambda text: read_inventory(Path(text)), help="lines of `HOST ZONE ROLE`"
    )
    parser.add_argument("--config", type=Path, required=True, help="client settings")
    parser.add_argument("--clusters", type=int, default=400, help="number of simulator clusters")
    parser.add_argument("--mysql-clusters", type=int, default=8, help="number of MySQL clusters")
    parser.add_argument("--clone-budget", type=int, default=24, help="clones_per_fleet")
    schedule = argparse.ArgumentParser(add_help=False)
    schedule.add_argument("--start-time", type=float, required=True, help="Unix time of the resize")
    schedule.add_argument(
        "--phase",
        nargs=2,
        action="append",
        default=[],
        dest="phases",
        metavar=("SECONDS", "NAME"),
        help="a fault begins or ends this long after --start-time; repeat it in order",
    )
    commands = parser.add_subparsers(required=True)
    commands.add_parser("create", help="create the clusters").set_defaults(run=create_clusters)
    resize = commands.add_parser("resize", parents=[schedule], help="change every cluster and wait for all")
    resize.set_defaults(run=resize_clusters)
    load = commands.add_parser("load", parents=[schedule], help="write during a resize, then check")
    load.set_defaults(run=load_clusters)
    load.add_argument("--host", required=True, help="this machine's name in the inventory")
    load.add_argument("--dir", type=Path, required=True, help="receives the histories and latencies")
    load.add_argument("--workload", choices=SIM_RATES, default="production")
    load.add_argument("--hot-rate", type=float, help=f"writes/s on the hot cluster; by default {SIM_RATES}")
    load.add_argument("--other-rate", type=float, default=2000, help="writes/s on other simulator clusters")
    load.add_argument("--mysql-rate", type=float, default=50, help="writes/s on each MySQL cluster")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    return 0 if options.run(Client(read_client_settings(options.config)), options) else 1


if __name__ == "__main__":
    sys.exit(main())
