"""The status reports the K that commits need."""

from ackctl.controller.http.status import assess_unobserved, create_cluster_status
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.steps import RaiseAckCount
from tests.support.planned_cluster import PlannedCluster


def test_raise_appears_once_the_primary_has_confirmed_it():
    cluster = PlannedCluster()
    earlier_observations = cluster.get_observations()
    cluster.declare(ack_count=2)
    record = cluster.record = RaiseAckCount(2).apply(cluster.record, cluster.now)
    stored, assessment = StoredCluster(record=record), assess_unobserved(record, "")
    assert [
        create_cluster_status(stored, observations, assessment, cluster.resources, None, {}).ack_count
        for observations in ({}, earlier_observations, cluster.get_observations())
    ] == [1, 1, 2]
