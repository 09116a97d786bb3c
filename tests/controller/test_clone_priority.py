"""The order of clones from several clusters, with the real planner and queue."""

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.controller.reconcile.report_filter import is_steady
from ackctl.controller.state.schema import QueuedClone
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.messages import CpuShortage
from ackctl.protocol.steps import RecordDefect
from ackctl.protocol.view import ClusterView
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
        step = RecordDefect(instance, DefectKind.WIPED)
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


@pytest.mark.parametrize(
    ("hosts", "shares_machine"), [("a1 b1 c1 a2", False), ("a1 b1 c1 a2 b2 c2 a3 b3", True)]
)
def test_saturated_hosts_serve_the_planned_clones_of_one_cluster_and_every_repair(hosts, shares_machine):
    resources = create_resources(hosts)
    first, second, damaged = (PlannedCluster(name=name, resources=resources, replicas=1) for name in "abc")
    resources.limits = replace(resources.limits, clones_per_host=8)
    for host in resources.hosts:
        resources.cpu.set_shortage(
            host, CpuShortage("machine" if shares_machine else host, max_clone_count=1)
        )
    for cluster in (first, second):
        cluster.declare(replicas=3)
    assert get_kinds(first.run_for(0.1)).count("start_clone") == 2
    assert "start_clone" not in get_kinds(second.run_for(0.1))
    assert "the CPU of" in resources.find_exhausted_budget(resources.queue[0])
    assert list(resources.find_admissible_clusters(lambda _: True)) == []
    wipe_replicas(damaged, 1)
    assert "start_clone" in get_kinds(damaged.run_for(0.1))

    for host in resources.hosts:
        assert resources.cpu.set_shortage(host, None)
    assert set(resources.find_admissible_clusters(lambda _: True)) == {"b"}
    assert "start_clone" in get_kinds(second.run_for(0.1))


def test_queued_cluster_is_steady_only_while_no_replica_has_to_reach_a_position():
    _, cluster = create_clusters("a")
    cluster.declare(replicas=3)
    cluster.run_for(1)
    observations, reason = cluster.get_observations(), cluster.outcome.reason
    assert reason.code == "clone_queued"
    assert is_steady(ClusterView(cluster.record, observations, cluster.now), reason)
    observations["a-2"] = replace(observations["a-2"], applied_set=EMPTY_GTID_SET)
    assert not is_steady(ClusterView(cluster.record, observations, cluster.now), reason)


@pytest.mark.parametrize("is_planned", ["true", "false"])
def test_queue_entry_without_a_priority_field_opens(is_planned):
    encoded = f'{{"is_planned":{is_planned},"queued_at":1.0,"cluster":"a","instance":"a-2","pools":[]}}'
    assert msgspec.json.decode(encoded, type=QueuedClone).priority == (True, is_planned == "true")
