"""The status reports the K that commits need."""

from msgspec.structs import replace

from ackctl.api.types import UNKNOWN_ACK_COUNT
from ackctl.cli.render import format_status
from ackctl.controller.http.status import assess_unobserved, create_cluster_status
from ackctl.controller.monitoring.writes import get_confirmed_ack_count
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.configuration import Version, WriteMode
from ackctl.protocol.record import Recovering
from ackctl.protocol.record_updates import configure_primary
from ackctl.protocol.steps import RaiseAckCount
from ackctl.protocol.view import ClusterView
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
    observations = {name: replace(item, is_gate_open=True) for name, item in observations.items()}
    observations["db-1"] = replace(observations["db-1"], ack_count=1)
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) == 1
    observations["db-1"] = replace(observations["db-1"], ack_count=3)
    later_version = Version(record.version.epoch + 1, 0)
    observations["db-2"] = replace(observations["db-2"], accepted_version=later_version, ack_count=2)
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) == 2


def test_restored_record_shows_no_outdated_ack_count_without_its_primary():
    cluster = PlannedCluster(ack_count=2)
    record = replace(cluster.record, mode=Recovering())
    # The present primary has K=1 and was created after the backup, so no observation has its count.
    observations = {name: replace(item, ack_count=None) for name, item in cluster.get_observations().items()}
    stored, assessment = StoredCluster(record=record), assess_unobserved(record, "")
    status = create_cluster_status(stored, observations, assessment, cluster.resources, None, {})
    assert status.ack_count == UNKNOWN_ACK_COUNT
    assert "K=?" in format_status([status], is_detailed=True)
    assert " ? " in format_status([status], is_detailed=False)


def test_restored_record_shows_no_ack_count_of_a_primary_that_may_be_deposed():
    cluster = PlannedCluster(ack_count=2)
    record, observations = replace(cluster.record, mode=Recovering()), cluster.get_observations()
    observations["db-1"] = replace(observations["db-1"], ack_count=2, is_gate_open=False)
    assert get_confirmed_ack_count(ClusterView(record, observations, cluster.now)) == UNKNOWN_ACK_COUNT
