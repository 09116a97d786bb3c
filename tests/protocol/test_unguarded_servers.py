"""A server without the current syscall guard keeps its cluster from `ready`, and delays nothing."""

from msgspec.structs import replace

from ackctl.protocol.status import get_cluster_state
from tests.support.planned_cluster import PlannedCluster, get_kinds


class UnguardedCluster(PlannedCluster):
    unguarded_names = ("db-1", "db-3")

    def get_observations(self):
        return {
            name: replace(observation, lacks_syscall_guard=name in self.unguarded_names)
            for name, observation in super().get_observations().items()
        }

    def get_state(self):
        return get_cluster_state(self.record, self.get_observations(), self.outcome)


def test_cluster_is_degraded_until_each_server_has_the_guard():
    cluster = UnguardedCluster()
    assert cluster.run_for(5) == []
    assert (cluster.get_state(), cluster.outcome.reason.code) == ("degraded", "servers_unguarded")
    assert "db-1, db-3" in cluster.outcome.reason.describe()
    assert "ackctl restart db" in cluster.outcome.reason.next_action

    cluster.unguarded_names = ()
    assert cluster.run_for(1) == []
    assert cluster.get_state() == "ready"


def test_missing_guard_delays_no_resize():
    cluster = UnguardedCluster()
    cluster.declare(replicas=3, ack_count=2)
    assert get_kinds(cluster.run_for(20, 0.1)).endswith("complete_resize")
    assert cluster.outcome.reason.code == "servers_unguarded"


def test_missing_guard_delays_no_failover():
    cluster = UnguardedCluster()
    cluster.unreachable = {"db-1"}
    assert "promote" in get_kinds(cluster.run_for(20, 0.1))
