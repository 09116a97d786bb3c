"""The delay between attempts to ack grows until the primary has counted the replica."""

from ackctl.protocol.steps import StopAcking
from tests.protocol.test_connecting_acker import ClusterWithSlowLogins


def test_connection_that_the_primary_does_not_count_clears_no_failure():
    cluster = ClusterWithSlowLogins()
    cluster.connecting_name = "db-3"
    cluster.record = StopAcking("db-3", "it has failed", has_failed=True).apply(cluster.record, cluster.now)
    cluster.run_for(20, 0.1)
    replica = cluster.record.instances["db-3"]
    assert replica.configuration.role.acking and replica.ack_failure_count == 1

    cluster.connecting_name = None
    cluster.run_for(1)
    assert cluster.record.instances["db-3"].ack_failure_count == 0
