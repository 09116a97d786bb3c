"""A new copy has no log of its clone or its batches, so its promotion could cost another copy."""

import pytest

from ackctl.protocol.commands import request_switchover
from ackctl.protocol.gtid import EMPTY_GTID_SET
from tests.protocol.test_slow_provisioning import LargeCluster, start_clone


def remove_log(cluster, name):
    cluster.overrides[name] = {"purged_set": cluster.get_observations()[name].applied_set}


def test_switchover_chooses_a_target_whose_log_serves_a_replica_that_catches_up():
    cluster = LargeCluster(replicas=3)
    remove_log(cluster, "db-2")
    cluster.overrides["db-4"] = {"held_set": EMPTY_GTID_SET, "applied_set": EMPTY_GTID_SET}
    cluster.record = request_switchover(cluster.record, None, cluster.now)
    cluster.list_kinds(2)
    assert cluster.record.primary.instance == "db-3"


@pytest.mark.parametrize("catches_up", [False, True])
def test_switchover_to_a_target_without_that_log_waits_for_the_replica(catches_up):
    cluster = LargeCluster()
    remove_log(cluster, "db-2")
    cluster.overrides["db-3"] = {"held_set": EMPTY_GTID_SET, "applied_set": EMPTY_GTID_SET}
    cluster.record = request_switchover(cluster.record, "db-2", cluster.now)
    assert cluster.list_kinds(10) == ""

    if catches_up:
        del cluster.overrides["db-3"]
    steps = cluster.run_for(30, interval=0.1)
    assert cluster.record.primary.instance == ("db-2" if catches_up else "db-1")
    assert catches_up or "db-2 has no log of transactions that db-3 still need" in steps[-1].describe()


def test_switchover_keeps_the_log_that_the_clone_of_a_lagging_donor_needs():
    cluster, donor = start_clone()
    (target,) = {"db-2", "db-3"} - {donor}
    remove_log(cluster, target)
    cluster.overrides[donor] = {"applied_set": EMPTY_GTID_SET}
    cluster.record = request_switchover(cluster.record, target, cluster.now)
    assert cluster.list_kinds(40) == "abort_switchover"


def test_replica_that_is_being_replaced_does_not_prevent_a_switchover():
    cluster = LargeCluster(hosts="a1 b1 c1")
    remove_log(cluster, "db-2")
    cluster.overrides["db-3"] = {
        "held_set": EMPTY_GTID_SET,
        "applied_set": EMPTY_GTID_SET,
        "is_source_connected": False,
    }
    cluster.list_kinds(2 * cluster.record.spec.replace_after)
    cluster.record = request_switchover(cluster.record, "db-2", cluster.now)
    assert "promote" in cluster.list_kinds(2)
