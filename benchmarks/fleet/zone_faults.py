"""Lose hosts, zones and links under a simulator fleet in mid-resize, and measure the clients' stalls."""

import argparse
import math
import signal
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import tomli_w

from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.faults import Fault, LoseHost, Partition, SlowStore
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import History, distribute_rate, summarize_latency
from benchmarks.fleet.clone_log import read_events
from benchmarks.fleet.measurement import open_fleet_directory, print_figure
from benchmarks.fleet.remote_load import MIN_REPORTED_STALL

SIZES = ({"replicas": 2, "ack_count": 1}, {"replicas": 3, "ack_count": 2}, {"replicas": 2, "ack_count": 2})
"""Before each fault, every cluster takes the next of these: it grows, shrinks or lowers K."""
MIN_RATE = 5.0
"""Writes/s of each cluster, which is the resolution of its stall."""
FAULT_DELAY = 2.0
"""Seconds from the resize to the fault."""
FLAP_DURATIONS = (2.0, 4.0, 8.0)
"""A zone that has returned is reachable, and then unreachable, for each of these seconds."""
MAX_PROBLEM_LENGTH = 250


class Case(NamedTuple):
    faults: tuple[Fault, ...]
    max_stall: float
    max_median_stall: float = math.inf


CASES = {
    "host": Case((LoseHost("host-1"),), max_stall=5),
    "zone": Case((LoseHost("zone:a"),), max_stall=15, max_median_stall=5),
    "link": Case((Partition("zone:b", peers="zone:c"),), max_stall=15),
    "slow-store": Case((SlowStore(latency=3), LoseHost("host-2")), max_stall=15),
    "link-slow-store": Case((SlowStore(latency=3), Partition("zone:a", peers="zone:b")), max_stall=15),
}


class Interval(NamedTuple):
    start: float
    end: float
    resizing_count: int


class DeadlineExceeded(BaseException):
    """No handler of the lab's own errors catches it."""


def format_fleet_file(options: argparse.Namespace, resize_count: int) -> str:
    clusters = {f"db{index}": SIZES[(index + resize_count) % len(SIZES)] for index in range(options.clusters)}
    # The proxy has a listener for each slot and each pair of hosts, so there are few spare slots.
    slots = math.ceil(5 * options.clusters / options.hosts) + 2
    hosts = {
        f"host-{index + 1}": {"address": f"host-{index + 1}:7400", "zone": "abc"[index % 3], "slots": slots}
        for index in range(options.hosts)
    }
    defaults = {
        "engine": "sim",
        "ack_floor": 1,
        "removal_retention": "0s",
        "max_clone_rate": "256KiB/s" if resize_count else "200MB/s",
        "sim": {"data_size": "1MiB", "compression_ratio": 1},
    }
    limits = {"clones_per_host": 8}
    return tomli_w.dumps({"defaults": defaults, "limits": limits, "hosts": hosts, "clusters": clusters})


class Benchmark:
    def __init__(self, experiment: Experiment, options: argparse.Namespace) -> None:
        self._experiment, self._fleet, self._options = experiment, experiment.fleet, options
        self._intervals: dict[str, Interval] = {}
        self._return_line: tuple[str, bool] | None = None

    def run_cases(self) -> None:
        for resize_count, name in enumerate(self._options.cases or CASES, start=1):
            self._experiment.apply(format_fleet_file(self._options, resize_count))
            time.sleep(FAULT_DELAY)
            resizing_count = sum(status.state != "ready" for status in self._fleet.get_statuses())
            print_figure(name, "the fault begins")
            started_at, unix_start_time = time.monotonic(), time.time()
            for fault in CASES[name].faults:
                self._experiment.inject(fault)
            time.sleep(self._options.fault_duration)
            self._experiment.injector.heal_all()
            self._intervals[name] = Interval(started_at, time.monotonic(), resizing_count)
            if name == "zone":
                self._return_zone(unix_start_time)
            self._fleet.wait_until_ready(timeout=self._options.timeout)

    def _return_zone(self, lost_at: float) -> None:
        for duration in FLAP_DURATIONS:
            time.sleep(duration)
            with self._experiment.inject(Partition("zone:a")):
                time.sleep(duration)
        self._fleet.wait_until_ready(timeout=self._options.timeout)
        events = list(read_events(self._fleet.client, ("promote", "schedule_replacement"), lost_at))
        promotion_counts = Counter(event.cluster for event in events if event.kind == "promote")
        repeated_count = sum(count > 1 for count in promotion_counts.values())
        causes = Counter(event.details["cause"] for event in events if event.kind != "promote")
        intact_count = causes.pop("lost", 0)
        survivor_count = sum(bool(status.survives_zone_loss) for status in self._fleet.get_statuses())
        self._return_line = (
            f"{intact_count} intact copies replaced (others: {dict(causes)}); {len(promotion_counts)} "
            f"clusters changed their primary, {repeated_count} twice; {survivor_count} survive a zone loss",
            not (intact_count or repeated_count),
        )

    def iterate_results(self, histories: Mapping[str, History]) -> Iterator[tuple[str, bool]]:
        """Yield a line for each finished case, and whether that case has met its target."""
        for name, (start, end, resizing_count) in self._intervals.items():
            summaries = [summarize_latency(history, start, end) for history in histories.values()]
            stalls = [item.longest_stall for item in summaries if item.longest_stall > MIN_REPORTED_STALL]
            median, longest, case = statistics.median(stalls or [0]), max(stalls, default=0), CASES[name]
            yield (
                f"{name}: {resizing_count} resizing; {len(stalls)} stalled over {MIN_REPORTED_STALL:g} s, "
                f"median {median:.1f} s, longest {longest:.1f} s, "
                f"{sum(stall > case.max_stall for stall in stalls)} over {case.max_stall:g} s; "
                f"{sum(item.failed_count for item in summaries):,} writes failed",
                longest <= case.max_stall and median <= case.max_median_stall,
            )
        if self._return_line:
            yield f"return: {self._return_line[0]}", self._return_line[1]


def run_benchmark(options: argparse.Namespace, directory: Path, summary: list[str]) -> bool:
    """Append to `summary`. Return whether the checker has passed and every target is met."""
    rates = distribute_rate(options.rate_per_cluster * options.clusters, options.clusters)
    traffic = Traffic(cluster_rates={f"db{index}": max(MIN_RATE, rate) for index, rate in enumerate(rates)})
    fleet_options = FleetOptions(controller_count=3, store="etcd", injects_faults=True)
    fleet_file = format_fleet_file(options, 0)
    with run_experiment(
        directory, fleet_file, fleet_options, traffic, print_line=lambda _: None
    ) as experiment:
        benchmark = Benchmark(experiment, options)
        try:
            benchmark.run_cases()
            verdict = experiment.finish(options.timeout)
        finally:
            results = list(benchmark.iterate_results(experiment.load.stop()))
            summary += (f"{line} [{'met' if is_met else 'MISSED'}]" for line, is_met in results)
        signal.alarm(0)
    print(verdict.report.describe(), *verdict.problems, sep="\n")
    write_count = sum(len(history.writes) for history in verdict.histories.values())
    summary.append(f"checker: {'PASS' if verdict.report.is_ok else 'FAIL'} on {write_count:,} writes")
    summary += (f"problem: {problem[:MAX_PROBLEM_LENGTH]}" for problem in verdict.problems[:1])
    return verdict.is_ok and all(is_met for _, is_met in results)


def raise_deadline_exceeded(*_: object) -> None:
    raise DeadlineExceeded


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clusters", type=int, default=400, help="number of clusters")
    parser.add_argument("--hosts", type=int, default=12, help="number of agents, in three zones")
    parser.add_argument("--case", dest="cases", action="append", choices=CASES, help="by default all")
    parser.add_argument("--fault-duration", type=float, default=30, help="seconds")
    parser.add_argument("--rate-per-cluster", type=float, default=5, help="mean writes/s, by Zipf's law")
    parser.add_argument("--timeout", type=int, default=1500, help="seconds until the fleet is stopped")
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    options = parser.parse_args()
    summary = [f"fleet: {options.clusters} clusters on {options.hosts} hosts in 3 zones"]
    signal.signal(signal.SIGALRM, raise_deadline_exceeded)
    signal.alarm(options.timeout)
    try:
        with open_fleet_directory(options.dir) as directory:
            return 0 if run_benchmark(options, directory, summary) else 1
    except DeadlineExceeded:
        summary.append(f"timed out after {options.timeout} s; the history is not checked")
        return 1
    finally:
        print(*summary, sep="\n")


if __name__ == "__main__":
    sys.exit(main())
