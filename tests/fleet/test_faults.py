"""Each fault has its stated effect on a real fleet, and healing ends it."""

import subprocess
import time

import pytest

from ackctl.api import types as api
from ackctl.lab import faults
from ackctl.lab.experiment import run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.waiting import wait_until
from ackctl.sim.offline import read_contents
from tests.support.fleet_files import format_fleet_file

OPTIONS = FleetOptions(host_count=4, injects_faults=True)


@pytest.fixture
def experiment(tmp_path):
    fleet_file = format_fleet_file(max_clone_rate="2MiB/s", sim={"data_size": "1MiB", "compression_ratio": 1})
    with run_experiment(tmp_path, fleet_file, OPTIONS) as experiment:
        yield experiment


def wait_for_instance_state(experiment, name: str, *states: str) -> None:
    experiment.fleet.wait_for_status(
        "payments",
        lambda status: any(item.name == name and item.state in states for item in status.instances),
    )


def wait_for_event(experiment, kind: str) -> api.Event:
    return wait_until(lambda: [event for event in experiment.fleet.get_events() if event.kind == kind], kind)[
        0
    ]


def test_replica_faults_are_visible_in_the_status(experiment):
    name = experiment.select_name("acker")
    for fault, states in [
        (faults.Partition(name), ["unreachable"]),
        (faults.Partition(name, peers="primary"), ["disconnected"]),
        (faults.Pause(name), ["unresponsive"]),
        (faults.Kill(f"host:{name}"), ["unreachable"]),
        (faults.StallApplier(name), ["stalled"]),
        (faults.FullDisk(name), ["stalled", "down", "disconnected"]),
    ]:
        with experiment.inject(fault):
            wait_for_instance_state(experiment, name, *states)
        experiment.fleet.wait_until_ready()


def test_overlapping_faults_end_with_the_last_one(experiment):
    first, second = (experiment.inject(faults.Kill("controller-1")) for _ in range(2))
    first.heal()
    assert experiment.fleet.find_process("controller-1") is None
    second.heal()
    assert experiment.fleet.find_process("controller-1")


def test_restored_host_returns_with_its_old_data(experiment):
    instance = experiment.fleet.get_instance(experiment.select_name("acker"))
    experiment.inject(faults.SnapshotDisk(f"host:{instance.name}"))
    experiment.wait_for_writes("payments", 100)
    newer_set = read_contents(instance.data_directory).held_set
    with experiment.inject(faults.RestoreDisk()):
        assert len(newer_set - read_contents(instance.data_directory).held_set) >= 50


def test_destroyed_primary_is_replaced(experiment):
    name = experiment.select_name("primary")
    with experiment.inject(faults.Destroy(name)):
        experiment.fleet.wait_for_status("payments", lambda status: status.primary != name)
    status = experiment.fleet.wait_for_status("payments", lambda status: status.state == "ready")
    assert name not in [instance.name for instance in status.instances]


def test_failed_provisioning_and_clock_skew_reach_the_event_log(experiment):
    with (
        experiment.inject(faults.ClockSkew("controllers", offset=3600)),
        experiment.inject(faults.FailProvisioning()),
    ):
        experiment.resize("payments", replicas=3)
        assert wait_for_event(experiment, "fail_clone").time > time.time() + 3000


def test_restored_store_is_adopted_again(experiment):
    experiment.inject(faults.BackUpStore())
    experiment.fleet.run_command("switchover", "payments", "--wait")
    primary = experiment.fleet.get_status("payments").primary
    with experiment.inject(faults.RestoreStore()):
        experiment.fleet.wait_for_status("payments", lambda status: status.state == "blocked")
    assert (
        experiment.fleet.wait_for_status("payments", lambda status: status.state == "ready").primary
        == primary
    )


def test_writes_continue_while_the_store_is_down(experiment):
    with experiment.inject(faults.StoreDown()):
        with pytest.raises(subprocess.TimeoutExpired):
            experiment.fleet.run_command("cordon", "host-1", timeout=3)
        experiment.wait_for_writes("payments")
