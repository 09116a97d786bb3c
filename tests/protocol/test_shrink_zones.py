"""A shrink keeps a member in each zone, also while that member has a temporary fault."""

from collections import Counter

from msgspec.structs import replace

from ackctl.protocol.planner.surplus import choose_surplus_replica
from ackctl.protocol.reasons import Converged
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster


def count_members_by_zone(cluster):
    view = ClusterView(cluster.record, {}, cluster.now)
    return Counter(instance.placement.zone for instance in view.get_retained_instances())


def find_replica(cluster, zone_size):
    zone_sizes = count_members_by_zone(cluster)
    replicas = ClusterView(cluster.record, {}, cluster.now).replicas
    return next(replica.name for replica in replicas if zone_sizes[replica.placement.zone] == zone_size)


def shrink_with_unreachable_replica(zone_size, **settings):
    cluster = PlannedCluster(**{"replicas": 3} | settings)
    cluster.unreachable = {find_replica(cluster, zone_size)}
    cluster.run_for(4)
    cluster.declare(replicas=2)
    cluster.run_for(4)
    return cluster


def test_shrink_waits_for_the_only_member_of_a_zone():
    cluster = shrink_with_unreachable_replica(zone_size=1)
    assert sorted(count_members_by_zone(cluster).values()) == [1, 1, 2]
    cluster.unreachable = set()
    cluster.run_for(10)
    assert isinstance(cluster.outcome.reason, Converged)
    assert sorted(count_members_by_zone(cluster).values()) == [1, 1, 1]


def test_shrink_continues_while_enough_ready_replicas_remain():
    cluster = shrink_with_unreachable_replica(zone_size=1, replicas=5, hosts="a1 a2 a3 b1 b2 c1")
    assert sorted(count_members_by_zone(cluster).values()) == [1, 1, 2]


def test_shrink_removes_a_lost_member_after_replace_after_without_a_clone():
    cluster = shrink_with_unreachable_replica(zone_size=1, replace_after=20)
    kinds = {step.kind for step in cluster.run_for(20)}
    assert "add_instance" not in kinds
    assert cluster.record.completed_generation == cluster.record.generation
    assert all(cluster.record.instances[name].is_removed for name in cluster.unreachable)


def test_shrink_removes_an_unreachable_member_of_the_fullest_zone_at_once():
    cluster = shrink_with_unreachable_replica(zone_size=2)
    assert cluster.record.completed_generation == cluster.record.generation
    assert sorted(count_members_by_zone(cluster).values()) == [1, 1, 1]


def test_lag_does_not_make_the_only_member_of_a_zone_the_surplus():
    cluster = PlannedCluster(replicas=3)
    observations, name = cluster.get_observations(), find_replica(cluster, zone_size=1)
    observations[name] = replace(observations[name], lag_seconds=10)
    cluster.declare(replicas=2)
    surplus = choose_surplus_replica(ClusterView(cluster.record, observations, cluster.now))
    assert count_members_by_zone(cluster)[surplus.placement.zone] == 2
