"""A resize does not wait for the repair of an instance that it did not add."""

import pytest

from ackctl.protocol.status import get_cluster_state
from tests.support.planned_cluster import PlannedCluster, get_kinds


@pytest.mark.parametrize("lost_instance", ["db-1", "db-3"])
def test_growth_completes_before_the_repair_of_a_lost_host(lost_instance):
    cluster = PlannedCluster()
    cluster.declare(replicas=4, ack_count=2)
    cluster.run_for(0.1)
    cluster.unreachable.add(lost_instance)

    assert "complete_resize" in get_kinds(cluster.run_for(30, interval=0.1))
    assert cluster.record.durability.min_ack_count == 2
    assert cluster.outcome.reason.code == "instance_unhealthy"
    assert get_cluster_state(cluster.record, cluster.get_observations(), cluster.outcome) == "degraded"
    assert "add_instance" in get_kinds(cluster.run_for(cluster.record.spec.replace_after, interval=1))


def test_growth_waits_for_a_lost_replica_that_it_has_added():
    cluster = PlannedCluster()
    cluster.declare(replicas=4, ack_count=2)
    cluster.run_for(0.01)
    while not cluster.record.instances["db-5"].has_data:
        cluster.run_for(0.01)
    cluster.unreachable |= {"db-3", "db-5"}

    assert "complete_resize" not in get_kinds(cluster.run_for(60, interval=0.1))
    assert cluster.record.ack_count == 1


def test_raise_that_needs_the_lost_replica_waits_for_its_repair():
    cluster = PlannedCluster()
    cluster.unreachable.add("db-3")
    cluster.run_for(10, interval=0.1)
    cluster.declare(ack_count=2)

    assert "complete_resize" not in get_kinds(cluster.run_for(60, interval=0.1))
    assert cluster.record.ack_count == 1
