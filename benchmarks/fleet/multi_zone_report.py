"""Print the figures of a run of `multi_zone` from the files of all its machines."""

import argparse
import math
import statistics
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from ackctl.config.limits import FleetLimits
from ackctl.lab.load import LatencySummary
from benchmarks.fleet import sale, sale_report
from benchmarks.fleet.clone_log import Clone, describe_clones
from benchmarks.fleet.inventory import list_hosts, read_inventory
from benchmarks.fleet.machine_usage import Sample, compute_rates, read_samples
from benchmarks.fleet.measurement import MIB, print_figure
from benchmarks.fleet.phase_times import TAIL_SHARE, EndTimes, describe_distribution, describe_phases

RECIPIENT_COUNT = sale.SALE_SIZE["replicas"] - sale.NORMAL_SIZE["replicas"]
MIN_REPORTED_CORE_COUNT = 0.005


class ResizeResult(msgspec.Struct, kw_only=True):
    start_time: float
    baseline_duration: float
    profiles: dict[str, sale.Profile]
    data_sizes: dict[str, int]
    """By cluster, the bytes of its smallest member before the growth."""
    growth: sale.RolloutRecord
    clones: list[Clone]
    end_times: dict[str, EndTimes]
    shrink: sale.RolloutRecord | None = None


class LoadResult(msgspec.Struct, kw_only=True):
    latencies: dict[str, dict[str, LatencySummary]]
    hosts: dict[str, set[str]]
    """By cluster, every host on which it has had an instance."""
    success_count: int = 0
    violations: list[str] | None = None
    """None if the check has not finished."""


def describe_machines(machines: Sequence[Sequence[Sample]], start_time: float, end_time: float) -> str:
    rates = [compute_rates(samples, start_time, end_time) for samples in machines]

    def compute_mean(name: str) -> float:
        return statistics.mean(item.get(name, 0.0) for item in rates)

    def describe_rate(name: str, scale: float, digits: int) -> str:
        return describe_distribution([item[name] for item in rates], scale, digits)

    kinds = sorted({name for item in rates for name in item if name.startswith("cpu_")}, key=compute_mean)
    core_counts = {
        name.removeprefix("cpu_"): compute_mean(name) for name in ("busy", *kinds[::-1], "iowait", "steal")
    }
    memory_sizes = [max(sample["used_memory"] for sample in samples) for samples in machines]
    return (
        f"mean cores of {machines[0][0]['core_count']:.0f}: "
        + ", ".join(f"{name} {n:.2f}" for name, n in core_counts.items() if n >= MIN_REPORTED_CORE_COUNT)
        + f"; 50/90/100%: cores {describe_rate('busy', 1, 2)}, "
        f"disk busy {describe_rate('disk_busy', 100, 0)}%, "
        f"MiB/s read {describe_rate('disk_read_bytes', 1 / MIB, 1)}, "
        f"written {describe_rate('disk_write_bytes', 1 / MIB, 1)}, "
        f"sent {describe_rate('sent_bytes', 1 / MIB, 1)}; "
        f"peak MiB of memory {describe_distribution(memory_sizes, 1 / MIB)}"
    )


def describe_limits(
    result: ResizeResult, baseline_rates: Sequence[Mapping[str, float]], options: argparse.Namespace
) -> str:
    """Each limit is the bytes of the new copies over the bandwidth that the baseline leaves on all hosts."""

    def compute_spare_bandwidth(capacity: float, counter: str) -> float:
        return sum(capacity * MIB - rates[counter] for rates in baseline_rates)

    link_sizes, host_count = result.growth.link_sizes, len(list_hosts(options.inventory, "database"))
    data_size = RECIPIENT_COUNT * sum(result.data_sizes.values())
    link_size = RECIPIENT_COUNT * statistics.mean(link_sizes.values()) * len(result.profiles)
    cap_limit = sale_report.compute_link_bound(link_sizes, result.profiles, host_count, FleetLimits())
    return (
        f"disks {data_size / compute_spare_bandwidth(options.disk_bandwidth, 'disk_write_bytes'):.1f} s "
        f"for {data_size / MIB:,.0f} MiB; "
        f"links {link_size / compute_spare_bandwidth(options.link_bandwidth, 'sent_bytes'):.1f} s "
        f"for {link_size / MIB:,.0f} MiB; max_clone_rate within the budgets {cap_limit:.1f} s"
    )


def report_time(result: ResizeResult, lost_clusters: set[str], options: argparse.Namespace) -> None:
    growth, host_count = result.growth, len(list_hosts(options.inventory, "database"))
    print_figure("growth", sale_report.describe_rollout(growth))
    clone_budget = min(FleetLimits().clones_per_fleet, host_count * FleetLimits().clones_per_host // 2)
    print_figure("clones", describe_clones(result.clones, clone_budget))
    print_figure("phases 50/90/100%", describe_phases(result.end_times))
    print_figure("time", sale_report.describe_activities(growth.activities, result.profiles))
    tail = sale_report.describe_tail(
        growth.activities, list(result.end_times), result.profiles, lost_clusters
    )
    print_figure("tail", tail)
    print_figure("shrink", sale_report.describe_rollout(result.shrink) if result.shrink else "not started")
    durations = growth.status_durations + (result.shrink.status_durations if result.shrink else [])
    print_figure("status", sale_report.describe_status_durations(durations))


def report_machines(result: ResizeResult, options: argparse.Namespace) -> None:
    """The growth's interval ends when 90% of the clusters are ready. A lost host has no samples."""
    completion_times = [max(end_times.values()) for end_times in result.end_times.values()]
    duration = completion_times[math.ceil(TAIL_SHARE * len(completion_times)) - 1]
    baseline = (result.start_time - result.baseline_duration, result.start_time)
    growth = (result.growth.rollout.start_at, result.growth.rollout.start_at + duration)
    for role in ("database", "controller", "load"):
        hosts = (host for host in list_hosts(options.inventory, role) if host != options.lost_host)
        machines = [read_samples(options.directory / f"{host}.usage") for host in hosts]
        print_figure(f"{role} before", describe_machines(machines, *baseline))
        print_figure(f"{role} until 90%", describe_machines(machines, *growth))
        if role == "database":
            rates = [compute_rates(samples, *baseline) for samples in machines]
            print_figure("limits", describe_limits(result, rates, options))


def report_writes(loads: Sequence[LoadResult], lost_clusters: set[str]) -> bool:
    latencies = {name: phases for load in loads for name, phases in load.latencies.items()}
    other_clusters = latencies.keys() - lost_clusters
    for phase in ("control", "growth", "sale", "shrink"):
        print_figure(f"{phase} 50/90/100%", sale_report.describe_latencies(latencies, phase, other_clusters))
    print_figure("hot p50/p99/5 s/stall", sale_report.describe_hot_cluster(latencies))
    print_figure(
        "growth on the lost host", sale_report.describe_latencies(latencies, "growth", lost_clusters)
    )
    print_figure(
        "failed",
        f"{sale_report.describe_failed_writes(latencies, lost_clusters)} on {len(lost_clusters)} clusters "
        f"of the lost host; elsewhere {sale_report.describe_failed_writes(latencies, other_clusters)}",
    )
    problems = Counter(
        problem
        for load in loads
        for problem in (["unchecked"] if load.violations is None else load.violations)
    )
    print_figure("checker", f"{sum(load.success_count for load in loads):,} writes; {dict(problems)}")
    return not problems


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=lambda text: read_inventory(Path(text)))
    parser.add_argument("directory", type=Path, help="has `resize`, each HOST.load and each HOST.usage")
    parser.add_argument("--disk-bandwidth", type=float, required=True, help="MiB/s that a host can write")
    parser.add_argument("--link-bandwidth", type=float, required=True, help="MiB/s that a host can send")
    parser.add_argument("--lost-host")
    options = parser.parse_args()
    result = msgspec.msgpack.decode((options.directory / "resize").read_bytes(), type=ResizeResult)
    loads = [
        msgspec.msgpack.decode((options.directory / f"{host}.load").read_bytes(), type=LoadResult)
        for host in list_hosts(options.inventory, "load")
    ]
    lost_clusters = {
        name for load in loads for name, hosts in load.hosts.items() if options.lost_host in hosts
    }
    report_time(result, lost_clusters, options)
    report_machines(result, options)
    return 0 if report_writes(loads, lost_clusters) else 1


if __name__ == "__main__":
    sys.exit(main())
