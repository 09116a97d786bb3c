"""The night before a sale on a deployed MySQL fleet. docs/development/multi-zone.md has the procedure."""

import argparse
import sys
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import Client, read_client_settings
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.lab.fleet import declare_new_fleet
from ackctl.lab.load import ClusterLoad
from ackctl.lab.local.mysql import reduce_footprint
from ackctl.lab.open_files import raise_open_file_limit
from ackctl.lab.verdict import Phase, summarize_phases
from benchmarks.fleet import remote_load, sale, sale_report
from benchmarks.fleet.clone_log import read_clones
from benchmarks.fleet.inventory import list_hosts, read_inventory
from benchmarks.fleet.measurement import MIB, measure_duration, print_figure, wait_until_ready
from benchmarks.fleet.multi_zone_report import LoadResult, ResizeResult
from benchmarks.fleet.phase_times import read_end_times
from benchmarks.start_host import PORTS

SLOT_COUNT = 100
SETUP_LIMITS = FleetLimits(clones_per_host=4, clones_per_zone=256, clones_per_fleet=512)
SERVER_OPTIONS = {"innodb_io_capacity": "200", "replica_parallel_workers": "4"}
"""The default capacity hides a resize behind the page cleaner's stalls. Each worker costs 9 MB."""
HOT_OPTIONS = {
    "innodb_buffer_pool_size": "1G",
    "innodb_redo_log_capacity": "1G",
    "replica_parallel_workers": "16",
}
HOT_CONNECTION_COUNT = 128


def plan_profiles(options: argparse.Namespace) -> dict[str, sale.Profile]:
    return sale.plan_profiles(
        options.clusters,
        mean_size=round(options.size * MIB),
        clone_rate=round(options.clone_rate * MIB),
        hot_rate=options.hot_rate,
        other_rate=options.other_rate,
        min_rate=options.min_rate,
    )


def build_specs(options: argparse.Namespace, *, is_setup: bool = False) -> dict[str, ClusterSpec]:
    specs = {}
    for name, spec in sale.build_specs(plan_profiles(options), "mysql", is_setup=is_setup).items():
        server_options = SERVER_OPTIONS | (HOT_OPTIONS if name == sale.HOT_CLUSTER else {})
        specs[name] = reduce_footprint(replace(spec, mysql=replace(spec.mysql, options=server_options)))
    return specs


def create_clusters(client: Client, options: argparse.Namespace) -> bool:
    def apply_specs(limits: FleetLimits, *, is_setup: bool) -> None:
        request = api.ApplyRequest(clusters=build_specs(options, is_setup=is_setup), limits=limits)
        client.call(api.APPLY, request)
        wait_until_ready(client, options.timeout)

    hosts = {
        host: HostSpec(address=f"{host}:{PORTS['agent']}", zone=zone, slots=SLOT_COUNT)
        for host, zone, role in options.inventory
        if role == "database"
    }
    declare_new_fleet(client, hosts)
    print_figure("creation", f"{measure_duration(lambda: apply_specs(SETUP_LIMITS, is_setup=True)):.0f} s")
    account, started_at = read_client_settings(options.config).mysql, time.monotonic()
    assert account, "start_machine writes the application's account"
    sale.preload_mysql(client, account, plan_profiles(options))
    apply_specs(FleetLimits(), is_setup=False)
    print_figure("preload", f"{time.monotonic() - started_at:.0f} s")
    print_figure("host to lose", sale.choose_lost_host(client.call(api.STATUS, api.Selection()).clusters))
    return True


def resize_clusters(client: Client, options: argparse.Namespace) -> bool:
    time.sleep(max(0.0, options.start_time - time.time()))
    statuses = client.call(api.STATUS, api.Selection()).clusters
    growth = sale.start_rollout(client, sale.SALE_SIZE)
    print_figure("plan", f"{growth.planned_seconds:.0f} s")
    sale.follow_rollout(client, growth, options.timeout)
    print_figure("growth", sale_report.describe_rollout(growth))
    result = ResizeResult(
        start_time=options.start_time,
        baseline_duration=options.baseline_duration,
        profiles=plan_profiles(options),
        data_sizes={status.name: min(item.data_size for item in status.instances) for status in statuses},
        growth=growth,
        clones=list(read_clones(client, growth.requested_at)),
        end_times=read_end_times(client, growth.rollout.start_at),
    )
    options.output.write_bytes(msgspec.msgpack.encode(result))
    if growth.rollout.state != "completed":
        return False
    time.sleep(options.baseline_duration)
    result.shrink = sale.start_rollout(client, sale.NORMAL_SIZE)
    sale.follow_rollout(client, result.shrink, options.timeout)
    print_figure("shrink", sale_report.describe_rollout(result.shrink))
    options.output.write_bytes(msgspec.msgpack.encode(result))
    return result.shrink.rollout.state == "completed"


def plan_loads(options: argparse.Namespace) -> list[ClusterLoad]:
    """The first load machine has the hot cluster. The others, if there are any, share the rest."""
    load_hosts = list_hosts(options.inventory, "load")
    if options.host not in load_hosts:
        sys.exit(f"--host={options.host} is not one of the load machines {load_hosts}")
    account = read_client_settings(options.config).mysql
    hot_load, *loads = (
        ClusterLoad(name, profile.write_rate, engine="mysql", mysql_account=account)
        for name, profile in plan_profiles(options).items()
    )
    if index := load_hosts.index(options.host):
        return loads[index - 1 :: len(load_hosts) - 1]
    return [
        replace(hot_load, connection_count=HOT_CONNECTION_COUNT),
        *(loads if len(load_hosts) == 1 else []),
    ]


def read_phases(client: Client, options: argparse.Namespace) -> list[Phase]:
    """Return the phases that have begun. `control` is a second baseline, whose ratio shows the noise."""
    start_time, duration = options.start_time, options.baseline_duration
    times = [start_time - 2 * duration, start_time - duration, start_time]
    rollouts = client.call(api.ROLLOUTS, api.RolloutsRequest()).rollouts
    own_rollouts = (item for item in rollouts if item.created_at > start_time - duration)
    for index, rollout in enumerate(sorted(own_rollouts, key=lambda item: item.created_at)):
        times += [rollout.created_at] if index else []
        times += [rollout.ready_at] if rollout.ready_at else []
    names = ("control", "baseline", "growth", "sale", "shrink", "check")
    offset = time.monotonic() - time.time()
    return [Phase(name, unix_time + offset) for name, unix_time in zip(names, times, strict=False)]


def load_clusters(client: Client, options: argparse.Namespace) -> bool:
    raise_open_file_limit()
    loads = plan_loads(options)
    directory = remote_load.InstanceDirectory(client, [load.cluster for load in loads])

    def is_finished() -> bool:
        return time.time() > options.start_time + 2 * options.timeout or (
            read_phases(client, options)[-1].name == "check"
            and client.call(api.WAIT, api.WaitRequest(timeout=0)).is_ready
        )

    histories = remote_load.run_load(directory, loads, options.dir, is_finished)
    result = LoadResult(
        latencies=summarize_phases(read_phases(client, options), time.monotonic(), histories),
        hosts=directory.hosts_by_cluster,
    )
    options.output.write_bytes(msgspec.msgpack.encode(result))
    result.success_count, result.violations = remote_load.check_histories(
        directory, histories, build_specs(options)
    )
    options.output.write_bytes(msgspec.msgpack.encode(result))
    return not result.violations


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "inventory", type=lambda text: read_inventory(Path(text)), help="lines of `HOST ZONE ROLE`"
    )
    parser.add_argument("--config", type=Path, required=True, help="client settings")
    parser.add_argument("--clusters", type=int, default=400, help="number of clusters")
    parser.add_argument("--size", type=float, default=100, help="mean MiB of a cluster's data")
    parser.add_argument("--clone-rate", type=float, default=2, help="max_clone_rate in MiB/s")
    parser.add_argument("--hot-rate", type=float, default=250, help="writes/s on the hot cluster")
    parser.add_argument("--other-rate", type=float, default=600, help="writes/s on the others, by Zipf's law")
    parser.add_argument("--min-rate", type=float, default=10, help="writes/s that every cluster has at least")
    parser.add_argument("--baseline-duration", type=float, default=90, help="seconds; also of the sale")
    parser.add_argument("--timeout", type=float, default=900, help="seconds for each rollout")
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--start-time", type=float, required=True, help="Unix time of the growth")
    run.add_argument("--output", type=Path, required=True, help="receives the input of multi_zone_report")
    commands = parser.add_subparsers(required=True)
    commands.add_parser("create", help="create and fill the clusters").set_defaults(run=create_clusters)
    resize = commands.add_parser("resize", parents=[run], help="grow every cluster, and shrink it again")
    resize.set_defaults(run=resize_clusters)
    load = commands.add_parser("load", parents=[run], help="write until the shrink has ended, then check")
    load.set_defaults(run=load_clusters)
    load.add_argument("--host", required=True, help="this machine's name in the inventory")
    load.add_argument("--dir", type=Path, required=True, help="receives the histories")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    return 0 if options.run(Client(read_client_settings(options.config)), options) else 1


if __name__ == "__main__":
    sys.exit(main())
