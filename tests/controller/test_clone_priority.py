"""The order of clones from several clusters, with the real planner and queue."""

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.controller.state.schema import QueuedClone
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.steps import ScheduleReplacement
from tests.support.controller_records import create_resources
from tests.support.planned_cluster import PlannedCluster, get_kinds


def create_clusters(*names):
    """Return clusters with 2 replicas at K=1, whose clones wait until the fleet's budget is raised."""
    resources = create_resources("a1 b1 c1 a2 b2 c2 a3 b3 c3")
    clusters = [PlannedCluster(name=name, resources=resources) for name in names]
    set_fleet_budget(resources, 0)
    return resources, *clusters


def set_fleet_budget(resources, clone_count):
    resources.limits = replace(resources.limits, clones_per_fleet=clone_count)


def wipe_replicas(cluster, count):
    for instance in list(cluster.record.instances)[1 : 1 + count]:
        step = ScheduleReplacement(instance, ReplacementCause.WIPED)
        cluster.record = step.apply(cluster.record, cluster.now)


def test_clone_that_reopens_a_gate_precedes_an_older_repair():
    resources, degraded, stopped = create_clusters("degraded", "stopped")
    wipe_replicas(degraded, 1)
    degraded.run_for(0.1)
    stopped.run_for(1)
    wipe_replicas(stopped, 2)
    stopped.run_for(0.1)
    assert stopped.outcome.reason.code == "gate_closed"

    set_fleet_budget(resources, 1)
    assert list(resources.find_admissible_clusters(lambda _: True)) == ["stopped"]
    assert get_kinds(degraded.run_for(0.1)) == ""
    assert get_kinds(stopped.run_for(0.1)) == "start_clone"

    # One copy reopens the gate, so the second is an ordinary repair.
    set_fleet_budget(resources, 0)
    assert "start_acking" in get_kinds(stopped.run_for(3))
    assert [clone.cluster for clone in resources.queue] == ["degraded", "stopped"]


@pytest.mark.parametrize("is_planned", ["true", "false"])
def test_queue_entry_without_a_priority_field_opens(is_planned):
    encoded = f'{{"is_planned":{is_planned},"queued_at":1.0,"cluster":"a","instance":"a-2","pools":[]}}'
    assert msgspec.json.decode(encoded, type=QueuedClone).priority == (True, is_planned == "true")
