"""Open bugs of the planner."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.view import ClusterView
from tests.protocol.test_reconnections import request_release, request_rotation
from tests.support.known_issues import mark_known_issue
from tests.support.planned_cluster import PlannedCluster

WITHOUT_SPARE = mark_known_issue("journal/bugs/lifecycle/reconnection-without-a-spare-acker.md")


@pytest.mark.parametrize("run_command", [request_release, request_rotation])
@pytest.mark.parametrize("replica_count", [3, pytest.param(2, marks=WITHOUT_SPARE)])
def test_planned_reconnection_leaves_enough_ackers_for_a_commit(run_command, replica_count):
    cluster = PlannedCluster(replicas=replica_count, ack_count=2)
    spec = cluster.record.spec
    cluster.record = replace(
        run_command(replace(cluster.record, spec=replace(spec, engine="mysql"))), spec=spec
    )
    for _ in range(100):
        previous = cluster.record.instances["db-2"].configuration
        cluster.run_for(0.01)
        current = cluster.record.instances["db-2"].configuration
        if (current.account_secrets, current.disposition) != (previous.account_secrets, previous.disposition):
            break
    else:
        pytest.fail("db-2 was not ordered to reconnect")
    view = ClusterView(cluster.record, cluster.get_observations(), cluster.now)
    other_acker_count = sum(view.is_acker(replica) for replica in view.replicas if replica.name != "db-2")
    assert other_acker_count >= cluster.record.ack_count
