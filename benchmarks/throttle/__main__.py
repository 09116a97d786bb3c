"""Add one replica under load with each law in each scenario, and print one line per run."""

import argparse
import itertools
import os
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import NamedTuple
from unittest import mock

from ackctl.lab.load import summarize_latency
from ackctl.lab.local import nodes
from ackctl.sim.faults import call_admin
from benchmarks.deployment import CLUSTER, MIB, Parameters
from benchmarks.product import Product, start_product
from benchmarks.throttle.laws import LAWS


class Scenario(NamedTuple):
    ack_count: int
    link_bandwidth: int
    reduced_bandwidth: int | None = None
    """The replicas' links drop to this a quarter of T into the resize."""


SCENARIOS = {
    "spare-acker": Scenario(1, 40 * MIB),
    "headroom": Scenario(2, 40 * MIB),
    "cap-equals-link": Scenario(2, 20 * MIB),
    "cap-above-link": Scenario(2, 14 * MIB),
    "link-drops": Scenario(2, 40 * MIB, 14 * MIB),
}


def reduce_bandwidth(product: Product, replicas: list[str], bandwidth: int) -> None:
    for name in replicas:
        runtime_directory = Path(product.fleet.get_instance(name).runtime_directory)
        call_admin(runtime_directory, "set_link_bandwidth", bandwidth=bandwidth)


def measure_resize(scenario: Scenario, clone_duration: float) -> tuple[str, bool]:
    parameters = Parameters(
        ack_count=scenario.ack_count, link_bandwidth=scenario.link_bandwidth, clone_duration=clone_duration
    )
    with tempfile.TemporaryDirectory() as directory, start_product(Path(directory), parameters) as product:
        replicas = [
            item.name for item in product.fleet.get_status(CLUSTER).instances if item.role == "replica"
        ]
        baseline_start = time.monotonic() + 1.0
        time.sleep(1.0 + parameters.baseline_duration)
        if scenario.reduced_bandwidth:
            arguments = (product, replicas, scenario.reduced_bandwidth)
            threading.Timer(clone_duration / 4, reduce_bandwidth, arguments).start()
        start = time.monotonic()
        product.resize_cluster(parameters.replicas + 1, scenario.ack_count)
        end = time.monotonic()
        history, report, problems = product.check_history()
    baseline, resize = (
        summarize_latency(history, baseline_start, start),
        summarize_latency(history, start, end),
    )
    is_correct = report.is_ok and not problems
    figures = (
        f"{(end - start) / clone_duration:.2f} {baseline.p99 * 1000:.1f} {resize.p99 * 1000:.1f} "
        f"{resize.worst_window_p99 * 1000:.1f} {resize.longest_stall * 1000:.0f} {resize.failed_count}"
    )
    return f"{figures} {'ok' if is_correct else 'VIOLATION'}", is_correct


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.throttle", description=__doc__)
    parser.add_argument("--laws", nargs="+", choices=LAWS, default=list(LAWS))
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--clone-duration", type=float, default=20.0, help="T in seconds")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])
    print("scenario law time/T baseline_p99_ms p99_ms worst_window_ms stall_ms failed checker")
    failure_count = 0
    for name, law in itertools.product(arguments.scenarios, arguments.laws):
        command = (sys.executable, "-m", "benchmarks.throttle.laws", law)
        with mock.patch.object(nodes, "ACKCTL_COMMAND", command):
            figures, is_correct = measure_resize(SCENARIOS[name], arguments.clone_duration)
        print(name, law, figures, flush=True)
        failure_count += not is_correct
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
