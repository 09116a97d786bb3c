"""Roll out two growths under write load: one whose canary fails, and one with a deadline and a revert.

Controllers are killed in turn during the second.
"""

import argparse
import itertools
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import tomli_w

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions, RolloutStatus
from ackctl.controller.rollouts.schedule import MARGIN_FACTOR, MARGIN_SECONDS
from ackctl.lab.experiment import Experiment, Traffic, run_experiment
from ackctl.lab.faults import Kill, Pause
from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.waiting import wait_until
from benchmarks.fleet.measurement import MIB, open_fleet_directory, print_figure, wait_until_ready

DATA_SIZE, CLONE_DURATION = 2 * MIB, 4
REPLICAS, GROWN_REPLICAS = 2, 3
CANARY = "c000"
KILL_INTERVAL, OUTAGE_DURATION = 8.0, 4.0
SCHEDULED_DURATION = 15.0
"""The deadline leaves this many seconds beyond the margin, so that the rollout has to await its start."""
TIMEOUT = 300.0


def format_fleet_file(cluster_count: int, clone_rate: int, clone_budget: int) -> str:
    defaults = {
        "engine": "sim",
        "replicas": REPLICAS,
        "ack_floor": 1,
        "removal_retention": "0s",
        "max_clone_rate": f"{clone_rate}B/s",
        "sim": {"data_size": f"{DATA_SIZE}B"},
    }
    return tomli_w.dumps(
        {
            "defaults": defaults,
            "limits": {"clones_per_host": 4, "clones_per_fleet": clone_budget},
            "clusters": {f"c{index:03}": {} for index in range(cluster_count)},
        }
    )


def start_growth(fleet: LocalFleet, options: RolloutOptions, *, dry_run: bool = False) -> RolloutStatus:
    request = api.ResizeRequest(clusters=("*",), replicas=GROWN_REPLICAS, rollout=options, dry_run=dry_run)
    rollout = fleet.client.call(api.RESIZE, request).rollout
    assert rollout
    return rollout


def get_rollout(fleet: LocalFleet, name: str) -> RolloutStatus:
    return fleet.client.call(api.ROLLOUTS, api.RolloutsRequest(rollout=name)).rollouts[0]


def find_size_problems(fleet: LocalFleet, replicas: int) -> Iterator[str]:
    running_names = {entry.name for entry in fleet.list_processes()}
    for status in fleet.get_statuses():
        count = sum(instance.acking and instance.name in running_names for instance in status.instances)
        if count != replicas:
            yield f"{status.name} has {count} running, acking replicas; expected {replicas}"


def run_failing_canary(experiment: Experiment) -> None:
    fleet = experiment.fleet
    generations = {status.name: status.generation for status in fleet.get_statuses()}
    replicas = tuple(item.name for item in fleet.get_status(CANARY).instances if item.role == "replica")
    name = start_growth(fleet, RolloutOptions(canary_count=1)).name
    fleet.wait_for_status(CANARY, lambda status: status.spec.replicas == GROWN_REPLICAS)
    fault, injected_at = experiment.inject(Pause(replicas), CANARY), time.monotonic()
    wait_until(lambda: get_rollout(fleet, name).state == "halted", "the halt")
    print_figure("halt", f"{time.monotonic() - injected_at:.1f} s after the fault")
    fault.heal()
    wait_until(lambda: fleet.get_status(CANARY).state == "ready", "the canary to recover", TIMEOUT)
    fleet.client.call(api.CANCEL_ROLLOUT, api.CancelRolloutRequest(rollout=name, revert=True))
    wait_until(lambda: get_rollout(fleet, name).state == "completed", "the revert of the canary", TIMEOUT)
    changed_names = [item.name for item in fleet.get_statuses() if item.generation != generations[item.name]]
    print_figure("changed by the halted rollout", f"{len(changed_names)} of {len(generations)} clusters")
    if changed_names != [CANARY]:
        experiment.problems.append(f"the halted rollout changed {changed_names}")


def run_deadline(experiment: Experiment) -> None:
    fleet = experiment.fleet
    preview = start_growth(fleet, RolloutOptions(canary_count=2, canary_duration=2), dry_run=True)
    estimate = (preview.estimated_finish_at or 0.0) - preview.start_at
    submitted_at = time.time()
    ready_by = submitted_at + SCHEDULED_DURATION + MARGIN_FACTOR * estimate + MARGIN_SECONDS
    options = RolloutOptions(canary_count=2, canary_duration=2, ready_by=ready_by, revert_at=ready_by + 1)
    rollout, kill_count, was_holding = start_growth(fleet, options), 0, False
    controllers = itertools.cycle(node.name for node in fleet.layout.get_nodes("controller"))
    while rollout.state not in ("completed", "halted") and time.time() < ready_by + TIMEOUT:
        fault = experiment.inject(Kill(next(controllers)))
        time.sleep(OUTAGE_DURATION)
        fault.heal()
        time.sleep(KILL_INTERVAL - OUTAGE_DURATION)
        rollout, kill_count = get_rollout(fleet, rollout.name), kill_count + 1
        if rollout.state == "holding" and not was_holding:
            was_holding = True
            experiment.problems += find_size_problems(fleet, GROWN_REPLICAS)
    if rollout.state != "completed" or not was_holding or not rollout.ready_at or rollout.ready_at > ready_by:
        experiment.problems.append(f"rollout {rollout.state}: {rollout.reason}; {rollout.deadline_problem}")
        return
    experiment.problems += find_size_problems(fleet, REPLICAS)
    completed_at = max(event.time for event in fleet.get_events() if event.kind == "rollout_completed")
    print_figure("start", f"{rollout.start_at - submitted_at:.1f} s after the command")
    print_figure("growth", f"{rollout.ready_at - rollout.start_at:.1f} s; the estimate was {estimate:.1f} s")
    print_figure("ready", f"{ready_by - rollout.ready_at:.1f} s before the deadline")
    print_figure("revert", f"{completed_at - ready_by - 1:.1f} s")
    print_figure("controller kills", str(kill_count))


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    with run_experiment(
        directory,
        format_fleet_file(options.clusters, 200 * MIB, 128),
        FleetOptions(controller_count=3, host_count=options.hosts, store="etcd"),
        Traffic(rate=options.rate),
        print_line=lambda _: None,
    ) as experiment:
        experiment.apply(
            format_fleet_file(options.clusters, DATA_SIZE // CLONE_DURATION, options.clone_budget)
        )
        wait_until_ready(experiment.fleet.client, TIMEOUT)
        run_failing_canary(experiment)
        experiment.begin_phase("deadline")
        run_deadline(experiment)
        experiment.begin_phase("check")
        verdict = experiment.finish()
    summaries = [phases["deadline"] for phases in verdict.latencies.values() if "deadline" in phases]
    print(verdict.report.describe(), *verdict.problems, sep="\n")
    print_figure("failed writes in the second rollout", str(sum(item.failed_count for item in summaries)))
    return verdict.is_ok


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--clusters", type=int, default=400, help="number of clusters")
    parser.add_argument("--hosts", type=int, default=40, help="number of agents")
    parser.add_argument("--clone-budget", type=int, default=40, help="clones_per_fleet")
    parser.add_argument("--rate", type=float, default=2000, help="writes/s in all, by Zipf's law")
    parser.add_argument("--dir", type=Path, help="an empty directory in which the logs are kept")
    options = parser.parse_args()
    with open_fleet_directory(options.dir) as directory:
        return 0 if run_benchmark(options, directory) else 1


if __name__ == "__main__":
    sys.exit(main())
