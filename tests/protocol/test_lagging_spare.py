"""A serving replica keeps its syncs and commit order however far it lags, so no resize may wait for it."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.gtid import EMPTY_GTID_SET
from tests.support.planned_cluster import PlannedCluster, get_kinds


class ClusterWithLaggingReplica(PlannedCluster):
    lagging_name = None

    def get_observations(self):
        observations = super().get_observations()
        if lagging := observations.get(self.lagging_name):
            observations[self.lagging_name] = replace(
                lagging, applied_set=EMPTY_GTID_SET, lag_seconds=3600, apply_rate=100
            )
        return observations


@pytest.mark.parametrize(
    ("settings", "replaced_name"),
    [
        ({"replicas": 5, "ack_count": 3}, None),
        ({"replicas": 2}, None),
        *(({}, name) for name in ("db-1", "db-2", "db-3")),
    ],
)
def test_spare_replica_that_lags_by_an_hour_delays_no_resize_and_is_no_donor(settings, replaced_name):
    cluster = ClusterWithLaggingReplica(replicas=3, ack_count=2)
    cluster.lagging_name = "db-2"
    cluster.declare(**settings)
    if replaced_name:
        cluster.record = commands.request_replacement(cluster.record, replaced_name)
    steps = cluster.run_for(20, 0.1)
    assert "complete_resize" in get_kinds(steps) and replaced_name not in cluster.record.instances
    assert all(step.order.donor.instance != "db-2" for step in steps if step.kind == "start_clone")
