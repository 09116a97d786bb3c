"""Resize every cluster of a fleet at once, under write load, while controllers and the etcd leader fail."""

import argparse
import contextlib
import statistics
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from unittest import mock

import tomli_w

from ackctl.api import types as api
from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.limits import FleetLimits
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.faults import Kill, Pause
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.load import LatencySummary
from ackctl.lab.local import layout
from ackctl.lab.waiting import wait_until
from benchmarks.deployment import SIM_RATES
from benchmarks.fleet.clone_log import describe_clones, read_clones
from benchmarks.fleet.cpu_affinity import reserve_cores
from benchmarks.fleet.cpu_usage import CONTROL_KINDS, UsageMeter, describe_usage
from benchmarks.fleet.measurement import (
    MIB,
    find_etcd_leader,
    find_orphans,
    measure_duration,
    open_fleet_directory,
    print_figure,
    sample_request_durations,
    wait_until_ready,
)
from benchmarks.fleet.phase_times import describe_phases, read_end_times

HOT_CLUSTER = "hot"
CLONE_DURATION = 10.0
"""At the cap. The data is incompressible, so the bound of the clone budget counts link bytes."""
DATA_SIZE, HOT_DATA_SIZE = 2 * MIB, 100 * MIB
CLONES_PER_HOST = 4
UNEVEN_ZONES = tuple("abacababac")
FAULT_DURATION = 6.0
RESIZE_TIMEOUT = 900.0
STATUS_SAMPLE_COUNT = 5
MIN_BUSY_RATE = 50
"""Writes/s. A lower rate leaves too few samples in the baseline for a p99."""

CHANGES = {
    "grow": ((4, 1), (6, 2)),
    "shrink": ((6, 2), (4, 1)),
    "replace": ((5, 2), (5, 2)),
    "raise-k": ((5, 1), (5, 2)),
    "lower-k": ((5, 3), (5, 2)),
}
"""(replicas, ack_count) before and after. The hot cluster grows."""


def assign_changes(cluster_count: int, kinds: Sequence[str] = tuple(CHANGES)) -> dict[str, str]:
    changes = [kinds[index % len(kinds)] for index in range(cluster_count)]
    return {f"{change}{index}" if index else HOT_CLUSTER: change for index, change in enumerate(changes)}


def count_clones(changes: Mapping[str, str]) -> int:
    return sum({"grow": 2, "replace": 1}.get(change, 0) for change in changes.values())


def format_fleet_file(changes: dict[str, str], clone_budget: int | None, *, is_resized: bool) -> str:
    clusters = {}
    for name, change in changes.items():
        replicas, ack_count = CHANGES[change][is_resized]
        data_size = HOT_DATA_SIZE if name == HOT_CLUSTER else DATA_SIZE
        # The creation of the fleet is not measured, so it runs without the cap and the budgets.
        clone_rate = round(data_size / CLONE_DURATION) if is_resized else 200 * MIB
        clusters[name] = {
            "replicas": replicas,
            "ack_count": ack_count,
            "max_clone_rate": f"{clone_rate}B/s",
            "sim": {"data_size": f"{data_size}B", "compression_ratio": 1},
        }
    limits = {"clones_per_host": CLONES_PER_HOST, "clones_per_fleet": clone_budget if is_resized else 128}
    if is_resized and clone_budget is None:
        limits = {name: getattr(FleetLimits(), name) for name in limits}
    defaults = {"engine": "sim", "ack_floor": 1, "removal_retention": "0s"}
    return tomli_w.dumps({"defaults": defaults, "limits": limits, "clusters": clusters})


def measure_takeover(experiment: Experiment) -> float:
    """Kill the hot cluster's controller. Return the time until another one has observed all its clusters."""
    fleet = experiment.fleet
    owner = fleet.get_status(HOT_CLUSTER).controller
    names = [status.name for status in fleet.get_statuses() if status.controller == owner]
    started_at = time.monotonic()
    fault = experiment.inject(Kill(owner))

    def have_moved() -> bool:
        statuses = fleet.get_statuses(*names)
        names[:] = [status.name for status in statuses if status.reason_code == "unobserved"]
        return not names

    wait_until(have_moved, f"the clusters of {owner} to move", interval=0.1)
    duration = time.monotonic() - started_at
    fault.heal()
    return duration


def inject_control_plane_faults(experiment: Experiment) -> None:
    print_figure("takeover after a kill", f"{measure_takeover(experiment):.1f} s")
    # A controller that resumes drives its former clusters beside their new owner: a duplicate.
    fault = experiment.inject(Pause("controller-2"))
    time.sleep(FAULT_DURATION)
    fault.heal()
    experiment.fleet.add_controller()
    fault = experiment.inject(Kill(wait_until(lambda: find_etcd_leader(experiment.fleet), "an etcd leader")))
    time.sleep(FAULT_DURATION)
    fault.heal()


def measure_status(fleet: LocalFleet) -> str:
    durations = [
        measure_duration(lambda: fleet.run_command("status", "--json")) for _ in range(STATUS_SAMPLE_COUNT)
    ]
    request_duration = max(measure_duration(fleet.get_statuses) for _ in range(STATUS_SAMPLE_COUNT))
    return f"command {min(durations):.2f} to {max(durations):.2f} s, request at most {request_duration:.2f} s"


def describe_resize(duration: float, clone_count: int, clone_budget: int) -> str:
    bound = max(1, clone_count / clone_budget) * CLONE_DURATION
    return f"{duration:.1f} s for {clone_count} clones; {duration / bound:.2f} x the bound of {bound:.0f} s"


def describe_durations(durations: Sequence[float]) -> str:
    return f"median {statistics.median(durations or [0]):.2f} s, longest {max(durations, default=0):.2f} s"


def describe_busy_clusters(
    latencies: Mapping[str, Mapping[str, LatencySummary]], baseline_duration: float
) -> str:
    ratios = sorted(
        (phases["resize"].p99 / phases["baseline"].p99, name)
        for name, phases in latencies.items()
        if "baseline" in phases and phases["baseline"].write_count >= MIN_BUSY_RATE * baseline_duration
    )
    if not ratios:
        return "none"
    ratio, name = ratios[-1]
    return (
        f"{len(ratios)}; median p99 ratio {ratios[len(ratios) // 2][0]:.2f}; "
        f"highest {ratio:.2f}, on {name}: {latencies[name]['resize'].describe()}"
    )


def start_resize(experiment: Experiment, changes: dict[str, str], clone_budget: int | None) -> None:
    fleet, fleet_file = experiment.fleet, format_fleet_file(changes, clone_budget, is_resized=True)
    for name, spec in parse_fleet_file(fleet_file.encode()).clusters.items():
        experiment.checker.record_spec(name, replicas=spec.replicas, ack_count=spec.ack_count, ack_floor=1)
    path = fleet.directory / "resized.toml"
    path.write_text(fleet_file)
    duration = measure_duration(lambda: fleet.run_command("apply", str(path), "--all-at-once"))
    print_figure("apply", f"{duration:.2f} s")
    # A fleet file cannot name an instance, so each replacement is a request of its own.
    for name in (name for name, change in changes.items() if change == "replace"):
        fleet.client.call(api.REPLACE, api.ReplaceRequest(clusters=(name,), instance=f"{name}-2"))


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    changes = assign_changes(options.clusters, ("grow",) if options.grow_all else tuple(CHANGES))
    clone_budget = None if options.grow_all else options.clone_budget
    clone_count = count_clones(changes)
    # Each hop counts at two hosts. The use of the zones' budgets depends on the placement.
    default_budget = min(FleetLimits().clones_per_fleet, options.hosts * FleetLimits().clones_per_host // 2)
    fleet_file = format_fleet_file(changes, clone_budget, is_resized=False)
    fleet_options = FleetOptions(
        controller_count=3, host_count=options.hosts, store="etcd", admits_by_cpu=True
    )
    hot_rate = options.hot_rate or SIM_RATES[options.workload]
    traffic = Traffic(
        rate=options.other_rate, cluster_rates={HOT_CLUSTER: hot_rate}, workload=options.workload
    )
    with contextlib.ExitStack() as stack:
        if options.grow_all:
            stack.enter_context(mock.patch.object(layout, "ZONES", UNEVEN_ZONES))
        experiment = stack.enter_context(
            run_experiment(directory, fleet_file, fleet_options, traffic, print_line=lambda _: None)
        )
        if not options.share_cores:
            _, (replicas, _) = CHANGES[changes[HOT_CLUSTER]]
            stack.enter_context(reserve_cores(experiment, HOT_CLUSTER, max_instance_count=replicas + 1))
        fleet = experiment.fleet
        instance_count = len(fleet.list_instances())
        print_figure("fleet", f"{len(changes)} clusters, {instance_count} instances, {options.hosts} hosts")
        print_figure("status", measure_status(fleet))
        experiment.begin_phase("baseline")
        meter = UsageMeter(fleet)
        time.sleep(options.baseline_duration)
        idle_cores = meter.read_core_counts()
        print_figure("before the resize", describe_usage(idle_cores))

        meter = UsageMeter(fleet)
        experiment.begin_phase("resize")
        started_at, unix_start_time = time.monotonic(), time.time()
        try:
            with sample_request_durations(fleet.client) as request_durations:
                start_resize(experiment, changes, clone_budget)
                if not options.omit_faults:
                    inject_control_plane_faults(experiment)
                wait_until_ready(fleet.client, RESIZE_TIMEOUT)
                duration = time.monotonic() - started_at
            experiment.begin_phase("after")
        finally:
            # These also explain a resize that did not finish.
            cores = meter.read_core_counts()
            print_figure("during the resize", describe_usage(cores))
            print_figure("status requests", describe_durations(request_durations))
            clones = list(read_clones(fleet.client, unix_start_time))
            print_figure("clones", describe_clones(clones, clone_budget or default_budget))
            print_figure("phases", describe_phases(read_end_times(fleet.client, unix_start_time)))
        print_figure("resize", describe_resize(duration, clone_count, clone_budget or default_budget))
        added_cores = sum(cores.get(kind, 0.0) - idle_cores.get(kind, 0.0) for kind in CONTROL_KINDS)
        print_figure("CPU time for each clone", f"{added_cores * duration / clone_count:.2f} s")
        time.sleep(options.baseline_duration)
        experiment.begin_phase("check")
        if orphans := find_orphans(fleet):
            experiment.problems.append(f"orphan processes: {sorted(orphans)}")
        verdict = experiment.finish()

    baseline, resize, after = (
        verdict.latencies[HOT_CLUSTER][phase] for phase in ("baseline", "resize", "after")
    )
    failed_count = sum(
        summary.failed_count for phases in verdict.latencies.values() for summary in phases.values()
    )
    print_figure("hot baseline", baseline.describe())
    print_figure("hot resize", f"{resize.describe()}; p99 ratio {resize.p99 / baseline.p99:.2f}")
    print_figure("hot at its new size", after.describe())
    print_figure("busy clusters", describe_busy_clusters(verdict.latencies, options.baseline_duration))
    print_figure("failed writes in the fleet", str(failed_count))
    print(verdict.report.describe(), *verdict.problems, sep="\n")
    return verdict.is_ok


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clusters", type=int, default=400, help="number of clusters")
    parser.add_argument("--hosts", type=int, default=40, help="number of agents")
    parser.add_argument("--clone-budget", type=int, default=24, help="clones_per_fleet")
    parser.add_argument(
        "--grow-all", action="store_true", help="grow every cluster, with default budgets and zones of 5:3:2"
    )
    parser.add_argument("--workload", choices=SIM_RATES, default="production")
    parser.add_argument("--hot-rate", type=float, help=f"writes/s on the hot cluster; by default {SIM_RATES}")
    parser.add_argument(
        "--other-rate", type=float, default=2000, help="writes/s on the others in all, by Zipf's law"
    )
    parser.add_argument("--baseline-duration", type=float, default=20, help="seconds")
    parser.add_argument(
        "--share-cores", action="store_true", help="reserve no cores for the hot cluster and the load"
    )
    parser.add_argument("--omit-faults", action="store_true", help="fail no controller or store member")
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    options = parser.parse_args()
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
