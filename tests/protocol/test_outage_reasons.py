"""The status of a cluster whose replicas are all suspended."""

from ackctl.protocol.observation import InstanceState
from ackctl.protocol.reasons import Blocked, GateClosed
from tests.protocol.test_slow_provisioning import LargeCluster


def test_lack_of_hosts_does_not_hide_the_closed_gate():
    cluster = LargeCluster(hosts="a1 b1 c1")
    cluster.overrides = {name: {"state": InstanceState.UNRESPONSIVE} for name in ("db-2", "db-3")}
    cluster.overrides["db-1"] = {"is_gate_open": False}
    cluster.list_kinds(20)
    reason = cluster.outcome.reason
    assert isinstance(cluster.outcome, Blocked) and reason.code == "no_capacity"
    assert "1 acks required, 0 available" in reason.describe() and "free slot" in reason.describe()
    assert "check the replicas" in reason.next_action and "uncordon a host" in reason.next_action


def test_ackers_that_are_only_connected_are_not_called_available():
    assert "available" not in GateClosed(required_count=3, available_count=5).describe()
