import pytest
from msgspec.structs import replace

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.replication import can_replicate_from, get_received_position
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster


@pytest.mark.parametrize(
    ("replica", "purged", "expected"),
    [
        pytest.param("a:1-3", "", True, id="complete log"),
        pytest.param("a:1-5", "a:1-5", True, id="at the purge"),
        pytest.param("a:1-4", "a:1-5", False, id="before the purge"),
        pytest.param("a:1-3:5-9", "a:1-5", False, id="gap in the replica"),
        pytest.param("a:1-3", "a:1-2:6-8", False, id="before a batch without log"),
        pytest.param("a:1-8", "a:1-2:6-8", True, id="after a batch without log"),
        pytest.param("a:1-9", "a:1-2,b:1", False, id="other origin"),
    ],
)
def test_replica_needs_every_transaction_that_the_source_log_lacks(replica, purged, expected):
    source = Observation(
        cluster="db", instance="db-1", state=InstanceState.RUNNING, purged_set=GtidSet.parse(purged)
    )
    assert can_replicate_from(GtidSet.parse(replica), source) is expected


def test_purged_no_op_is_required_although_evidence_omits_it():
    cluster, no_op = PlannedCluster(), GtidSet.parse("origin:1")
    source, holder, other = cluster.get_observations().values()
    observations = [
        replace(source, held_set=source.held_set | no_op, purged_set=no_op),
        replace(holder, held_set=holder.held_set | no_op),
        other,
    ]
    record = replace(cluster.record, no_op_set=no_op)
    view = ClusterView(record, {item.instance: item for item in observations}, cluster.now)
    source, holder, other = view.observations.values()
    assert holder.held_set == other.held_set
    assert can_replicate_from(get_received_position(holder), source)
    assert not can_replicate_from(get_received_position(other), source)
