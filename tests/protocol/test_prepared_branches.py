"""A former primary refuses clients while it holds XA transactions that were prepared in its time."""

from msgspec.structs import replace

from ackctl.protocol.planner.lag import is_draining
from ackctl.protocol.status import get_cluster_state, get_instance_state
from tests.support.planned_cluster import PlannedCluster, get_kinds


class ClusterWithBranches(PlannedCluster):
    own_branch_count = 0
    """Of db-2."""
    lag_seconds = 0.0
    """Of db-3."""

    def get_observations(self):
        observations = super().get_observations()
        if self.own_branch_count and "db-2" in observations:
            observations["db-2"] = replace(observations["db-2"], own_branch_count=self.own_branch_count)
        if self.lag_seconds:
            replica = observations["db-3"]
            observations["db-3"] = replace(
                replica, lag_seconds=self.lag_seconds, applied_set=replica.purged_set
            )
        return observations


def test_cluster_is_degraded_until_the_branches_of_a_replica_are_resolved():
    cluster = ClusterWithBranches()
    for cluster.own_branch_count, expected in [
        (1, ("degraded", "withheld", "xa_transactions_unresolved")),
        (0, ("ready", "serving", "converged")),
    ]:
        assert cluster.run_for(1) == []
        observations = cluster.get_observations()
        cluster_state = get_cluster_state(cluster.record, observations, cluster.outcome)
        instance_state = get_instance_state(cluster.record, "db-2", observations)
        assert (cluster_state, instance_state, cluster.outcome.reason.code) == expected


def test_branches_delay_no_resize():
    cluster = ClusterWithBranches()
    cluster.own_branch_count = 1
    cluster.declare(replicas=3, ack_count=2)
    assert get_kinds(cluster.run_for(20, 0.1)).endswith("complete_resize")


def test_branches_delay_no_failover():
    cluster = ClusterWithBranches()
    cluster.own_branch_count, cluster.unreachable = 1, {"db-1"}
    assert "promote" in get_kinds(cluster.run_for(20, 0.1))


def test_lagging_replica_is_drained_only_if_another_one_accepts_readers():
    cluster = ClusterWithBranches()
    cluster.lag_seconds = 3600
    for cluster.own_branch_count in (1, 0):
        cluster.run_for(1)
        assert is_draining(cluster.record.instances["db-3"]) == (cluster.own_branch_count == 0)


def test_shrink_removes_the_withheld_replica_and_keeps_the_serving_one():
    cluster = ClusterWithBranches()
    cluster.own_branch_count = 1
    cluster.declare(replicas=1)
    cluster.run_for(10)
    assert [name for name, item in cluster.record.instances.items() if not item.is_removed] == [
        "db-1",
        "db-3",
    ]
