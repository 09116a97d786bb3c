"""A former primary has no source for a moment, and still has the sessions of its writers."""

from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.configuration import PreparationKind
from ackctl.protocol.timeouts import TIMEOUTS
from tests.protocol.test_client_waits import ClusterWithClients
from tests.support.planned_cluster import get_kinds


class ClusterWithDelayedAttachment(ClusterWithClients):
    def get_observations(self):
        observations = super().get_observations()
        if "db-1" in observations:
            observations["db-1"] = replace(observations["db-1"], is_source_connected=False)
        return observations


def test_former_primary_is_drained_although_it_has_not_connected():
    cluster = ClusterWithDelayedAttachment(PreparationKind.STOP)
    cluster.record = commands.request_replacement(cluster.record, "db-1")
    assert any("promote" in get_kinds(cluster.run_for(0.05)) for _ in range(1000))
    cluster.run_for(1)
    assert "db-1" in cluster.record.instances
    assert cluster.record.instances["db-1"].get_preparation(PreparationKind.STOP)
    assert "begin_removal" in get_kinds(cluster.run_for(TIMEOUTS.failure_grace_period))
