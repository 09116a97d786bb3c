"""The night before a sale on this machine, while two controllers and a host fail."""

import argparse
import contextlib
import sys
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import psutil
from msgspec.structs import replace

from ackctl.config.fleet_file import Fleet
from ackctl.config.limits import FleetLimits
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.faults import Kill, Pause
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load.generator import RATES_PER_WORKER
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.verdict import Verdict
from benchmarks.deployment import SIM_RATES
from benchmarks.fleet import sale, sale_report
from benchmarks.fleet.clone_log import describe_clones, read_clones
from benchmarks.fleet.cpu_affinity import reserve_cores
from benchmarks.fleet.cpu_usage import UsageMeter, describe_usage
from benchmarks.fleet.measurement import MIB, open_fleet_directory, print_figure, wait_until_ready
from benchmarks.fleet.phase_times import describe_phases, read_end_times

ENGINE_DEFAULTS = {
    "sim": {
        "clusters": 400,
        "hosts": 40,
        "size": 2.0,
        "clone_rate": 0.2,
        "hot_rate": SIM_RATES["production"],
    },
    "mysql": {"clusters": 24, "hosts": 12, "size": 64.0, "clone_rate": 1.5, "hot_rate": 500.0},
}
SIM_RATE_PER_SIZE = 40.0
"""A simulator cluster with more writes/s has proportionally more data and a higher cap, like its log."""
SETUP_LIMITS = FleetLimits(clones_per_host=4)
FAULT_INTERVAL_SHARE = 0.15
"""Of the planned duration, before each fault."""
CONTROLLER_FAULT_DURATION = 10.0
MIN_WORKER_RATE = 2000.0
SALE_DURATION = 15.0
MAX_PROBLEM_LENGTH = 200


def plan_profiles(options: argparse.Namespace) -> dict[str, sale.Profile]:
    profiles = sale.plan_profiles(
        options.clusters,
        mean_size=round(options.size * MIB),
        clone_rate=round(options.clone_rate * MIB),
        hot_rate=options.hot_rate,
        other_rate=options.other_rate,
        min_rate=options.min_rate,
    )
    for name, (size, rate, clone_rate) in profiles.items() if options.engine == "sim" else ():
        scale = max(1.0, rate / SIM_RATE_PER_SIZE)
        profiles[name] = sale.Profile(round(scale * size), rate, round(scale * clone_rate))
    return profiles


@contextlib.contextmanager
def start_fleet(
    options: argparse.Namespace, profiles: Mapping[str, sale.Profile], directory: Path
) -> Iterator[Experiment]:
    fleet_options = FleetOptions(
        controller_count=3, host_count=options.hosts, store="etcd", admits_by_cpu=not options.ignore_cpu
    )
    traffic = Traffic(cluster_rates={name: profile.write_rate for name, profile in profiles.items()})
    declared = Fleet(clusters=sale.build_specs(profiles, options.engine, is_setup=True), limits=SETUP_LIMITS)
    with contextlib.ExitStack() as stack:
        # The hot simulator cluster gets a load process of its own, so that neither delays the other's writes.
        stack.enter_context(mock.patch.dict(RATES_PER_WORKER, sim=max(options.hot_rate, MIN_WORKER_RATE)))
        experiment = stack.enter_context(
            run_experiment(directory, declared, fleet_options, traffic, print_line=lambda _: None)
        )
        if options.engine == "mysql":
            sale.preload_mysql(experiment.fleet.client, ensure_application_account(directory), profiles)
        elif not options.share_cores:
            stack.enter_context(reserve_cores(experiment, sale.HOT_CLUSTER, sale.SALE_SIZE["replicas"] + 1))
        experiment.apply(
            replace(declared, clusters=sale.build_specs(profiles, options.engine), limits=FleetLimits())
        )
        wait_until_ready(experiment.fleet.client, options.timeout)
        yield experiment


def inject_faults(experiment: Experiment, interval: float) -> set[str]:
    """Return the clusters of the lost host. The host is silent, and stays so until the final check."""
    for fault in (Kill("controller-1"), Pause("controller-2")):
        time.sleep(interval)
        with experiment.inject(fault):
            time.sleep(CONTROLLER_FAULT_DURATION)
    time.sleep(interval)
    host = sale.choose_lost_host(statuses := experiment.fleet.get_statuses())
    experiment.inject(Pause(f"host:{host}"))
    return sale.list_host_clusters([*statuses, *experiment.fleet.get_statuses()], host)


def start_rollout(experiment: Experiment, phase: str, size: Mapping[str, int]) -> sale.RolloutRecord:
    experiment.begin_phase(phase)
    for name in experiment.specs:
        experiment.checker.record_spec(name, ack_floor=1, **size)
    return sale.start_rollout(experiment.fleet.client, size)


def run_growth(
    experiment: Experiment, options: argparse.Namespace, profiles: Mapping[str, sale.Profile]
) -> tuple[sale.RolloutRecord, set[str]]:
    """Return the rollout's record and the clusters of the lost host."""
    client, meter = experiment.fleet.client, UsageMeter(experiment.fleet)
    growth = start_rollout(experiment, "growth", sale.SALE_SIZE)
    with ThreadPoolExecutor() as executor:
        interval = FAULT_INTERVAL_SHARE * growth.planned_seconds
        faults = executor.submit(set if options.omit_faults else lambda: inject_faults(experiment, interval))
        sale.follow_rollout(client, growth, options.timeout)
        lost_clusters = faults.result()
    experiment.begin_phase("sale")
    memory = psutil.virtual_memory()
    memory_size = (memory.total - memory.available) / 1024 / MIB
    print_figure("during", f"{describe_usage(meter.read_core_counts())}; {memory_size:.0f} GiB")
    bound = sale_report.compute_link_bound(growth.link_sizes, profiles, options.hosts, FleetLimits())
    print_figure("growth", f"{sale_report.describe_rollout(growth)}; limit {bound:.0f} s")
    clones = list(read_clones(client, growth.requested_at))
    print_figure("clones", describe_clones(clones, options.hosts * FleetLimits().clones_per_host // 2))
    end_times = read_end_times(client, growth.rollout.start_at)
    print_figure("phases", describe_phases(end_times))
    print_figure("time", sale_report.describe_activities(growth.activities, profiles))
    print_figure(
        "tail", sale_report.describe_tail(growth.activities, list(end_times), profiles, lost_clusters)
    )
    return growth, lost_clusters


def report_verdict(verdict: Verdict, lost_clusters: set[str]) -> None:
    latencies, other_clusters = verdict.latencies, verdict.latencies.keys() - lost_clusters
    for phase in ("growth", "shrink"):
        print_figure(f"{phase} 50/90/100%", sale_report.describe_latencies(latencies, phase, other_clusters))
    print_figure("hot p50/p99/5 s/stall", sale_report.describe_hot_cluster(latencies))
    histories = (verdict.histories[name] for name in other_clusters - {sale.HOT_CLUSTER})
    print_figure("send delay", sale_report.describe_send_delays(histories))
    stalls = [item.longest_stall for name in lost_clusters for item in latencies[name].values()]
    print_figure(
        "failed",
        f"{sale_report.describe_failed_writes(latencies, lost_clusters)} on {len(lost_clusters)} "
        f"clusters of the lost host (stall {max(stalls, default=0):.1f} s), "
        f"elsewhere {sale_report.describe_failed_writes(latencies, other_clusters)}",
    )
    problems = [f"{item.cluster}: {item.message}" for item in verdict.report.violations] + verdict.problems
    success_count = sum(cluster.success_count for cluster in verdict.report.clusters)
    print_figure("checker", f"{len(problems)} problems in {success_count:,} writes")
    for problem in problems[:1]:
        print_figure("first", problem[:MAX_PROBLEM_LENGTH])


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    profiles, started_at = plan_profiles(options), time.monotonic()
    with start_fleet(options, profiles, directory) as experiment:
        write_rate = sum(profile.write_rate for profile in profiles.values())
        print_figure("set-up", f"{time.monotonic() - started_at:.0f} s; {write_rate:.0f} writes/s")
        time.sleep(options.baseline_duration / 2)
        experiment.begin_phase("baseline")
        meter = UsageMeter(experiment.fleet)
        time.sleep(options.baseline_duration)
        print_figure("before", describe_usage(meter.read_core_counts()))
        growth, lost_clusters = run_growth(experiment, options, profiles)
        status_durations, is_complete = growth.status_durations, False
        if growth.rollout.state == "completed":
            time.sleep(SALE_DURATION)
            shrink = start_rollout(experiment, "shrink", sale.NORMAL_SIZE)
            sale.follow_rollout(experiment.fleet.client, shrink, options.timeout)
            print_figure("shrink", sale_report.describe_rollout(shrink))
            status_durations += shrink.status_durations
            is_complete = shrink.rollout.state == "completed"
        print_figure("status", sale_report.describe_status_durations(status_durations))
        experiment.begin_phase("check")
        verdict = experiment.finish()
    report_verdict(verdict, lost_clusters)
    return verdict.is_ok and is_complete


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Defaults by engine: {ENGINE_DEFAULTS}")
    parser.add_argument("--engine", choices=ENGINE_DEFAULTS, default="sim")
    parser.add_argument("--clusters", type=int, help="number of clusters")
    parser.add_argument("--hosts", type=int, help="number of agents, in three zones")
    parser.add_argument("--size", type=float, help="mean MiB of a cluster's data")
    parser.add_argument("--clone-rate", type=float, help="max_clone_rate in MiB/s")
    parser.add_argument("--hot-rate", type=float, help="writes/s on the hot cluster")
    parser.add_argument("--other-rate", type=float, default=600, help="writes/s on the others, by Zipf's law")
    parser.add_argument("--min-rate", type=float, default=3, help="writes/s that every cluster has at least")
    parser.add_argument("--baseline-duration", type=float, default=40, help="seconds")
    parser.add_argument("--timeout", type=float, default=900, help="seconds for each rollout")
    parser.add_argument(
        "--share-cores",
        action="store_true",
        help="reserve no cores for the hot cluster and the load",
    )
    parser.add_argument("--ignore-cpu", action="store_true", help="admit clones however busy the machine is")
    parser.add_argument("--omit-faults", action="store_true", help="fail no controller or host")
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    parser.set_defaults(**ENGINE_DEFAULTS[parser.parse_args().engine])
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
