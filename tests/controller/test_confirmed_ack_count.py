"""The status reports the K that commits need."""

from msgspec.structs import replace

from ackctl.controller.http.status import assess_unobserved, create_cluster_status
from ackctl.controller.monitoring.writes import get_confirmed_ack_count
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.configuration import Version, WriteMode
from ackctl.protocol.record import Recovering
from ackctl.protocol.record_updates import configure_primary
from ackctl.protocol.steps import RaiseAckCount
from ackctl.protocol.view import ClusterView
from tests.support.known_issues import mark_known_issue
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


def test_read_only_primary_has_the_ack_count_at_which_it_will_take_writes():
    cluster = PlannedCluster()
    cluster.declare(ack_count=2, ack_floor=2)
    record = RaiseAckCount(2).apply(cluster.record, cluster.now)
    record = configure_primary(record, cluster.now, write_mode=WriteMode.READ_ONLY)
    assert get_confirmed_ack_count(ClusterView(record, {}, cluster.now)) == 2


def test_restored_record_shows_the_ack_count_of_the_latest_primary():
    cluster = PlannedCluster()
    record, observations = replace(cluster.record, mode=Recovering()), cluster.get_observations()
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) == 1
    observations["db-1"] = replace(observations["db-1"], ack_count=3)
    later_version = Version(record.version.epoch + 1, 0)
    observations["db-2"] = replace(observations["db-2"], accepted_version=later_version, ack_count=2)
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) == 2


@mark_known_issue("the controller observes only the instances of the restored record")
def test_restored_record_shows_no_outdated_ack_count_without_its_primary():
    cluster = PlannedCluster(ack_count=2)
    record = replace(cluster.record, mode=Recovering())
    # The present primary has K=1 and was created after the backup, so no observation has its count.
    observations = {name: replace(item, ack_count=None) for name, item in cluster.get_observations().items()}
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) != 2
