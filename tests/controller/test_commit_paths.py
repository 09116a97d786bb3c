"""Clones avoid the hosts that the commits of other clusters wait for."""

import pytest
from msgspec.structs import replace

from ackctl.controller.capacity.commit_paths import list_commit_hosts
from tests.support.controller_records import get_placement
from tests.support.planned_cluster import PlannedCluster


def add_neighbor(resources, name, hosts, **settings):
    """The first of `hosts` has the primary."""
    record = PlannedCluster(name=name, replicas=len(hosts) - 1, **settings).record
    instances = {
        item.name: replace(item, placement=get_placement(host))
        for item, host in zip(record.instances.values(), hosts, strict=True)
    }
    record = replace(record, instances=instances)
    resources.put_record(record)
    return record


def create_cluster(*spare_hosts):
    cluster = PlannedCluster("a1 b1 c1")
    for host in spare_hosts:
        stored = cluster.resources.hosts["a1"]
        cluster.resources.hosts[host] = replace(stored, spec=replace(stored.spec, zone=host[0]))
    return cluster


def grow_cluster(cluster):
    cluster.declare(replicas=3)
    addition, clone = cluster.run_for(0.1)
    return addition.placement.host, cluster.record.instances[clone.order.donor.instance].placement.host


@pytest.mark.parametrize(("ack_count", "expected"), [(1, {"x"}), (2, {"x", "y", "z"})])
def test_ackers_count_only_without_a_spare(ack_count, expected):
    record = add_neighbor(create_cluster().resources, "ads", "xyz", ack_count=ack_count)
    assert list_commit_hosts(record) == expected


@pytest.mark.parametrize("neighbor_hosts", [("d1", "x"), ("x", "d1")], ids=["primary", "needed_acker"])
def test_recipient_prefers_a_fuller_host_that_no_commit_needs(neighbor_hosts):
    cluster = create_cluster("d1", "d2")
    add_neighbor(cluster.resources, "ads", neighbor_hosts)
    for name in ("logs", "mail"):
        add_neighbor(cluster.resources, name, ("x", "y", "d2"))
    assert grow_cluster(cluster)[0] == "d2"


def test_spread_over_zones_outranks_a_neighbor():
    cluster = create_cluster("a2", "b2", "c2", "d1")
    add_neighbor(cluster.resources, "ads", ("d1", "x"))
    assert grow_cluster(cluster)[0] == "d1"


@pytest.mark.parametrize("index", [0, 1])
def test_donor_avoids_the_primary_of_a_neighbor_until_that_is_gone(index):
    cluster = create_cluster("d1")
    hosts = [item.placement.host for item in cluster.record.instances.values()][1:]
    add_neighbor(cluster.resources, "ads", (hosts[index], "x"))
    add_neighbor(cluster.resources, "gone", (hosts[1 - index], "x"))
    cluster.resources.track_record("gone", None)
    assert grow_cluster(cluster)[1] == hosts[1 - index]
