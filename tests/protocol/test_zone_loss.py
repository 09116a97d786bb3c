"""`survives_zone_loss` predicts what the planner does, and holds at each step of a change."""

import copy
import random

import pytest

from ackctl.protocol import commands
from ackctl.protocol.reasons import Converged
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster, get_kinds

HOSTS = " ".join(zone + number for zone in "abc" for number in "12345")
SEEDS = range(30)
ELECTION_SHARE = 0.1
"""The steps after which the test also runs the failover."""


def draw_counts(generator):
    """Return counts that three zones can satisfy after the loss of the fullest one."""
    replicas = generator.randint(2, 8)
    max_floor = replicas - (replicas + 3) // 3
    ack_floor = generator.randint(1, max_floor)
    return {"replicas": replicas, "ack_count": generator.randint(ack_floor, replicas), "ack_floor": ack_floor}


def start_change(cluster, generator):
    view = ClusterView(cluster.record, {}, cluster.now)
    kind = generator.choice(["resize", "resize", "replace", "switchover"])
    if kind == "resize":
        # A higher floor binds before the replicas that it needs exist.
        counts = draw_counts(generator)
        cluster.declare(**counts | {"ack_floor": min(counts["ack_floor"], cluster.record.spec.ack_floor)})
    elif kind == "replace":
        cluster.record = commands.request_replacement(cluster.record, generator.choice(view.instances).name)
    else:
        target = generator.choice(view.replicas).name
        cluster.record = commands.request_switchover(cluster.record, target, cluster.now)


def iterate_passes(cluster):
    """Yield after each pass that has changed the record, until the cluster is ready."""
    for _ in range(3000):
        record = cluster.record
        cluster.run_for(ROUND_TRIP_SECONDS)
        if cluster.record != record:
            yield
        elif isinstance(cluster.outcome.reason, Converged):
            return
    pytest.fail(f"the change did not finish: {cluster.outcome}")


def takes_writes_without_zone(cluster, zone):
    cluster = copy.deepcopy(cluster)
    cluster.set_lost_zones(zone)
    # No host can receive a clone.
    cluster.resources.unreachable_since = dict.fromkeys(cluster.resources.hosts, cluster.now)
    cluster.run_for(20, interval=0.25)
    primary = cluster.get_observations().get(cluster.record.primary.instance)
    return primary is not None and primary.is_gate_open


@pytest.mark.parametrize("seed", SEEDS)
def test_every_step_of_a_change_survives_the_loss_of_a_zone(seed):
    generator = random.Random(seed)
    cluster = PlannedCluster(HOSTS, name=f"db{seed}", **draw_counts(generator))
    assert cluster.list_critical_zones() == []
    for _ in range(4):
        start_change(cluster, generator)
        for _ in iterate_passes(cluster):
            assert cluster.list_critical_zones() == []
            if generator.random() < ELECTION_SHARE:
                assert takes_writes_without_zone(cluster, cluster.record.primary_instance.placement.zone)


@pytest.mark.parametrize("seed", SEEDS)
def test_prediction_equals_the_result_of_the_election(seed):
    generator = random.Random(seed)
    hosts = " ".join(generator.sample(HOSTS.split(), 7))
    replicas = generator.randint(1, 5)
    ack_count = generator.randint(1, replicas)
    counts = {"replicas": replicas, "ack_count": ack_count, "ack_floor": generator.randint(1, ack_count)}
    cluster = PlannedCluster(hosts, **counts)
    target = generator.choice(ClusterView(cluster.record, {}, cluster.now).replicas).name
    cluster.record = commands.request_switchover(cluster.record, target, cluster.now)
    cluster.run_for(5, interval=0.1)
    expected = [zone for zone in "abc" if not takes_writes_without_zone(cluster, zone)]
    assert cluster.list_critical_zones() == expected


@pytest.mark.parametrize("seed", range(10))
def test_unsteady_zone_costs_one_promotion_and_no_clone(seed):
    generator = random.Random(seed)
    cluster = PlannedCluster(HOSTS, **draw_counts(generator))
    zone, steps = cluster.record.primary_instance.placement.zone, []
    for outage_duration in (30, *(generator.uniform(0.5, 30) for _ in range(5))):
        cluster.set_lost_zones(zone)
        steps += cluster.run_for(outage_duration, interval=0.25)
        cluster.set_lost_zones("")
        steps += cluster.run_for(generator.uniform(0.25, 10), interval=0.25)
    kinds = [step.kind for step in steps + cluster.run_for(120, interval=0.5)]
    assert (kinds.count("promote"), kinds.count("add_instance")) == (1, 0)
    assert isinstance(cluster.outcome.reason, Converged) and cluster.list_critical_zones() == []


def test_two_zones_suffice_for_three_replicas():
    cluster = PlannedCluster("a1 a2 a3 b1 b2 b3", replicas=3)
    assert cluster.list_critical_zones() == []
    assert takes_writes_without_zone(cluster, "a") and takes_writes_without_zone(cluster, "b")


def test_standby_acks_while_the_cluster_has_no_other_spare_and_keeps_its_readers():
    cluster = PlannedCluster("a1 a2 b1 b2", replicas=3)
    view = ClusterView(cluster.record, cluster.get_observations(), cluster.now)
    (standby,) = view.standby_names
    cluster.unreachable = {min(cluster.record.durability.instance_names)}
    cluster.run_for(10)
    assert standby in cluster.record.durability.instance_names
    cluster.unreachable = set()
    steps = []
    for _ in range(500):
        steps += cluster.run_for(ROUND_TRIP_SECONDS)
        assert cluster.record.instances[standby].configuration.role.serving
    assert "stop_acking" in get_kinds(steps)
    assert standby not in cluster.record.durability.instance_names
    assert cluster.list_critical_zones() == []
