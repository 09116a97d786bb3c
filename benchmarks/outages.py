"""How long writes stop when a host, a disk, an agent or an acker fails: `python -m benchmarks.outages`."""

import contextlib
import itertools
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import click
import tomli_w

from ackctl.lab import faults
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.faults.base import repeat_in_background
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load import summarize_latency
from ackctl.lab.routing import is_routed_as_primary
from ackctl.lab.waiting import wait_until

CLUSTER = "payments"
WRITE_RATE = 200
MIN_FAULT_DURATION = 12.0
"""A fault outlasts the first recovery, so that a later stall from the same cause is measured too."""
FLAP_DOWN_DURATION = 4.0
FLAP_UP_DURATION = 0.3


class Case(NamedTuple):
    fault_type: type[faults.Fault]
    victim: str
    target_seconds: float
    ack_count: int = 1


CASES = {
    "primary-disk-hangs": Case(faults.StallDisk, "primary", 15),
    "primary-agent-exits": Case(faults.Kill, "agent:primary", 15),
    "primary-host-pauses": Case(faults.Pause, "host:primary", 3),
    "acker-host-exits": Case(faults.Kill, "host:acker", 3, ack_count=2),
    "acker-host-pauses": Case(faults.Pause, "host:acker", 3, ack_count=2),
    "acker-disk-hangs": Case(faults.StallDisk, "acker", 10, ack_count=2),
    "acker-link-flaps": Case(faults.Partition, "acker", 10, ack_count=2),
    "acker-link-is-slow": Case(faults.Delay, "acker", 10, ack_count=2),
}


@contextlib.contextmanager
def inject_fault(experiment: Experiment, case: Case) -> Iterator[None]:
    if case.fault_type is faults.Partition:
        partition = faults.Partition(experiment.select_name(case.victim))

        def interrupt_link() -> None:
            with experiment.inject(partition):
                time.sleep(FLAP_DOWN_DURATION)

        with repeat_in_background(interrupt_link, FLAP_UP_DURATION):
            yield
        return
    is_delay = case.fault_type is faults.Delay
    fault = faults.Delay(case.victim, "primary", latency=0.7) if is_delay else case.fault_type(case.victim)
    with experiment.inject(fault):
        yield


def measure_routing_outage(experiment: Experiment, started_at: float) -> float:
    """Return the time until a load balancer has a primary again. The lab's clients connect directly."""
    fleet = experiment.fleet
    wait_until(
        lambda: any(is_routed_as_primary(fleet, item.name) for item in fleet.list_instances()),
        "an agent to answer /primary with 200",
    )
    return time.monotonic() - started_at


def run_case(directory: Path, engine: str, name: str) -> bool:
    """Print one result, and return whether it meets its target. A broken promise raises an error."""
    case = CASES[name]
    replica_count = 2 if case.ack_count == 2 else 3
    spec = {"engine": engine, "replicas": replica_count, "ack_count": case.ack_count, "ack_floor": 1}
    if engine == "mysql" and name == "acker-disk-hangs":
        # By default the receiver would ack for another 10,000 events before its next fsync.
        spec["mysql"] = {"options": {"sync_relay_log": "500"}}
    fleet_file = tomli_w.dumps({"clusters": {CLUSTER: spec | {"removal_retention": "0s"}}})
    options, traffic = FleetOptions(host_count=5, injects_faults=True), Traffic(rate=WRITE_RATE)
    with run_experiment(directory, fleet_file, options, traffic, print_line=lambda line: None) as experiment:
        experiment.wait_for_writes(CLUSTER, 4 * WRITE_RATE)
        started_at = time.monotonic()
        with inject_fault(experiment, case):
            is_routing_fault = case.victim == "agent:primary"
            routing_outage = measure_routing_outage(experiment, started_at) if is_routing_fault else 0.0
            time.sleep(max(0.0, started_at + MIN_FAULT_DURATION - time.monotonic()))
            experiment.wait_for_writes(CLUSTER, WRITE_RATE)
            ended_at = time.monotonic()
    assert experiment.verdict is not None
    summary = summarize_latency(experiment.verdict.histories[CLUSTER], started_at, ended_at)
    outage = max(summary.longest_stall, routing_outage)
    is_met = outage <= case.target_seconds
    click.echo(
        f"{engine:5} {name:20} outage {outage:5.2f} s, target {case.target_seconds:2g} s: "
        f"{'met' if is_met else 'MISSED'}; {summary.failed_count} of {summary.write_count} writes failed"
    )
    return is_met


@click.command()
@click.option(
    "--engine", "engines", type=click.Choice(["sim", "mysql"]), multiple=True, default=["sim", "mysql"]
)
@click.option("--case", "case_names", type=click.Choice(list(CASES)), multiple=True, default=list(CASES))
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=1)
def main(engines: tuple[str, ...], case_names: tuple[str, ...], repeat_count: int) -> None:
    """Measure the longest time without a successful write. Each run ends with the history checker."""
    results = []
    for _, engine, name in itertools.product(range(repeat_count), engines, case_names):
        with tempfile.TemporaryDirectory() as directory:
            results.append(run_case(Path(directory), engine, name))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
