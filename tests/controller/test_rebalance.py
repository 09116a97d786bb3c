"""`rebalance` and the drain of primaries, with the real planner and modeled agents."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from ackctl.controller.capacity.rebalance import Location, assign_primaries, plan_rebalance
from ackctl.protocol import commands
from ackctl.protocol.reasons import Blocked, Converged
from ackctl.protocol.record import Rebalance
from ackctl.protocol.view import ClusterView
from tests.support.controller_records import create_resources
from tests.support.planned_cluster import PlannedCluster, get_kinds

HOSTS = "a1 a2 a3 b1 b2 b3 c1 c2 c3"
INTERVAL = 0.1


def create_without_zone(zone, resources=None, **settings):
    resources = resources or create_resources(HOSTS, slots=50)
    resources.unreachable_since = {name: 0.0 for name in resources.hosts if name.startswith(zone)}
    cluster = PlannedCluster(resources=resources, **settings)
    resources.unreachable_since = {}
    return cluster


def list_zones(cluster):
    instances = ClusterView(cluster.record, {}, cluster.now).instances
    return "".join(sorted(instance.placement.zone for instance in instances))


def start_rebalance(*clusters, moves_replicas=True):
    records = {cluster.record.name: cluster.record for cluster in clusters}
    resources, now = clusters[0].resources, clusters[0].now
    requests = plan_rebalance(records.values(), records, resources, now, moves_replicas=moves_replicas)
    for cluster in clusters:
        if request := requests.get(cluster.record.name):
            cluster.record = commands.request_rebalance(cluster.record, request)
    return requests


def count_steps(*clusters):
    counts = Counter(step.kind for cluster in clusters for step in cluster.run_for(10, INTERVAL))
    assert all(isinstance(cluster.outcome.reason, Converged) for cluster in clusters)
    return counts


def run_until_clone(cluster):
    assert any("start_clone" in get_kinds(cluster.run_for(INTERVAL, INTERVAL)) for _ in range(200))


def cordon_hosts(cluster, *names, is_cordoned=True):
    for name in names:
        cluster.resources.hosts[name] = replace(cluster.resources.hosts[name], is_cordoned=is_cordoned)


def test_fleet_regains_its_zone_with_one_clone_for_each_cluster_and_the_fewest_switchovers():
    resources = create_resources(HOSTS, slots=50)
    clusters = [create_without_zone("c", resources, name=f"db{index}") for index in range(9)]
    assert all(cluster.list_critical_zones() for cluster in clusters)
    start_rebalance(*clusters)
    zone_counts = Counter(cluster.record.primary_instance.placement.zone for cluster in clusters)
    counts = count_steps(*clusters)
    assert counts["start_clone"] == 9
    assert counts["promote"] == sum(max(0, count - 3) for count in zone_counts.values())
    assert [(list_zones(cluster), cluster.list_critical_zones()) for cluster in clusters] == [("abc", [])] * 9
    assert Counter(cluster.record.primary_instance.placement.zone for cluster in clusters) == Counter(
        "abc" * 3
    )
    assert not any(request.moves_replicas for request in start_rebalance(*clusters).values())


@pytest.mark.parametrize(
    ("replicas", "ack_floor", "expected_clone_count"), [(1, 1, 0), (3, 1, 1), (5, 1, 1), (5, 3, 2)]
)
def test_replicas_move_only_to_an_empty_zone_or_out_of_an_overfull_one(
    replicas, ack_floor, expected_clone_count
):
    cluster = create_without_zone("c", replicas=replicas, ack_count=ack_floor, ack_floor=ack_floor)
    start_rebalance(cluster)
    assert count_steps(cluster)["start_clone"] == expected_clone_count
    assert replicas == 1 or cluster.list_critical_zones() == []
    assert start_rebalance(cluster) == {}


def test_primaries_only_clones_nothing():
    assert start_rebalance(create_without_zone("c"), moves_replicas=False) == {}


def test_retained_copy_returns_without_a_clone():
    cluster = PlannedCluster(HOSTS)
    cluster.declare(removal_retention=3600)
    zone = ClusterView(cluster.record, {}, 0).replicas[0].placement.zone
    hosts = dict(cluster.resources.hosts)
    for name in (name for name in hosts if name.startswith(zone)):
        cluster.resources.hosts[name] = replace(hosts[name], is_cordoned=True, is_draining=True)
    cluster.run_for(60, INTERVAL)
    assert zone not in list_zones(cluster)
    cluster.resources.hosts = hosts
    start_rebalance(cluster)
    counts = count_steps(cluster)
    assert (counts["reuse_instance"], counts["start_clone"], list_zones(cluster)) == (1, 0, "abc")


@pytest.mark.parametrize("is_rebalanced", [False, True])
def test_lost_copy_that_returns_during_its_replacement_keeps_its_zone(is_rebalanced):
    cluster = PlannedCluster(HOSTS, replace_after=5)
    lost = ClusterView(cluster.record, {}, 0).replicas[0]
    cluster.set_lost_zones(lost.placement.zone)
    run_until_clone(cluster)
    cluster.set_lost_zones("")
    if is_rebalanced:
        start_rebalance(cluster)
    counts = Counter(step.kind for step in cluster.run_for(10))
    assert isinstance(cluster.outcome.reason, Converged) and not counts["start_clone"]
    assert counts["finish_provisioning"] == (not is_rebalanced)
    assert list_zones(cluster) == "abc" and not cluster.record.instances[lost.name].is_removed


def test_move_ends_if_its_zone_is_lost_before_it_starts():
    cluster = create_without_zone("c")
    start_rebalance(cluster)
    cluster.set_lost_zones("c")
    assert count_steps(cluster) == {"complete_resize": 1}


def test_cancel_withdraws_a_move():
    cluster = create_without_zone("c")
    zones, (request,) = list_zones(cluster), start_rebalance(cluster).values()
    run_until_clone(cluster)
    cluster.record = commands.cancel_resize(cluster.record)
    assert commands.request_rebalance(cluster.record, request) == cluster.record
    count_steps(cluster)
    assert list_zones(cluster) == zones


def test_rebalance_leaves_the_primary_if_its_target_has_failed():
    cluster = PlannedCluster(HOSTS)
    zone = ClusterView(cluster.record, {}, 0).replicas[0].placement.zone
    cluster.set_lost_zones(zone)
    cluster.run_for(5, INTERVAL)
    cluster.record = commands.request_rebalance(cluster.record, Rebalance(requested_at=1, primary_zone=zone))
    assert get_kinds(cluster.run_for(10, INTERVAL)) == "complete_resize"


def test_drained_primary_waits_for_a_target_on_an_uncordoned_host():
    cluster = PlannedCluster(HOSTS)
    primary, cordoned, target = (item.placement for item in cluster.record.instances.values())
    cordon_hosts(cluster, primary.host, cordoned.host, target.host)
    cluster.record = commands.request_primary_drain(cluster.record)
    assert not cluster.run_for(5, INTERVAL)
    assert isinstance(cluster.outcome, Blocked) and cluster.outcome.reason.code == "no_uncordoned_replica"
    cordon_hosts(cluster, target.host, is_cordoned=False)
    cluster.set_lost_zones(target.zone)
    cluster.run_for(10, INTERVAL)
    assert cluster.record.has_primary_drain
    cluster.set_lost_zones("")
    counts = count_steps(cluster)
    assert (counts["promote"], counts["start_clone"]) == (1, 0)
    assert cluster.record.primary_instance.placement == target and not cluster.record.has_primary_drain


def test_uncordon_ends_the_drain_of_a_primary():
    cluster = PlannedCluster(HOSTS)
    cluster.record = commands.request_primary_drain(cluster.record)
    assert count_steps(cluster) == {"complete_resize": 1}


@pytest.mark.parametrize("seed", range(20))
def test_primaries_spread_evenly_over_the_zones(seed):
    generator = random.Random(seed)
    members = {
        f"db{index}": [Location(zone, f"{zone}{generator.randrange(4)}") for zone in "abc"]
        for index in range(generator.randint(1, 400))
    }
    weights = [generator.random() ** 2 for _ in "abc"]
    primaries = {name: generator.choices(locations, weights)[0] for name, locations in members.items()}
    options = {name: set(locations) - {primaries[name]} for name, locations in members.items()}
    targets = assign_primaries(primaries, options)
    assert all(target in options[name] for name, target in targets.items())
    counts = Counter(location.zone for location in (primaries | targets).values())
    assert max(counts.values()) - min(counts[zone] for zone in "abc") <= 1
