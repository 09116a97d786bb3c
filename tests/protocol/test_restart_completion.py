"""A restart reaches every instance, and ends."""

import pytest

from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.lifecycle_commands import request_restart
from ackctl.protocol.observation import InstanceState
from tests.protocol.test_slow_provisioning import LargeCluster
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster, get_kinds


def list_restarted_instances(steps):
    return sorted(step.instance for step in steps if step.kind == "restart_instance")


def test_second_restart_includes_the_instance_that_is_starting():
    cluster = PlannedCluster()
    cluster.record = request_restart(cluster.record)
    assert any("restart_instance" in get_kinds(cluster.run_for(ROUND_TRIP_SECONDS / 2)) for _ in range(500))
    cluster.record = request_restart(cluster.record)
    assert list_restarted_instances(cluster.run_for(10)) == ["db-1", "db-2", "db-3"]
    assert cluster.outcome.reason.code == "converged"


@pytest.mark.parametrize("name", [f"db{number}" for number in range(6)])
@pytest.mark.parametrize("replicas", [2, 3])
def test_restart_with_cross_zone_acks_ends(name, replicas):
    """The name decides between equal hosts."""
    cluster = PlannedCluster(name=name, replicas=replicas, ack_count=2, cross_zone_acks=True)
    instance_names = sorted(cluster.record.instances)
    cluster.record = request_restart(cluster.record)
    assert list_restarted_instances(cluster.run_for(20)) == instance_names
    assert cluster.outcome.reason.code == "converged"


def test_restart_continues_after_a_power_loss_during_an_unsynced_catch_up():
    cluster = LargeCluster()
    cluster.record = request_restart(cluster.record)
    steps = (step for _ in range(500) for step in cluster.run_for(ROUND_TRIP_SECONDS / 2))
    name = next(step.instance for step in steps if step.kind == "restart_instance")
    cluster.overrides[name] = {"lag_seconds": 100.0, "applied_set": EMPTY_GTID_SET}
    cluster.run_for(5)
    assert cluster.record.instances[name].skips_fsync
    error = "it was catching up without fsyncs, and its host may have lost power"
    cluster.overrides[name] = {"state": InstanceState.WIPED, "incarnation": None, "error": error}
    cluster.run_for(30, interval=0.1)
    assert cluster.outcome.reason.code == "converged"


def test_restart_halts_if_a_copy_is_lost_before_its_start():
    cluster = LargeCluster()
    cluster.record = request_restart(cluster.record)
    steps = (step for _ in range(500) for step in cluster.run_for(ROUND_TRIP_SECONDS / 2))
    name = next(step.instance for step in steps if step.kind == "restart_instance")
    cluster.overrides[name] = {"state": InstanceState.WIPED, "incarnation": None}
    cluster.run_for(30, interval=0.1)
    assert cluster.outcome.reason.code == "restart_halted"
