"""A switchover does not begin while its target cannot prepare its accounts."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.configuration import PreparationKind
from tests.support.planned_cluster import PlannedCluster, get_kinds


class UnpreparedCluster(PlannedCluster):
    def get_observations(self):
        observations = super().get_observations()
        target = self.record.instances.get("db-2")
        if target and target.get_preparation(PreparationKind.PROMOTION):
            observations["db-2"] = replace(
                observations["db-2"], preparation_blocker="error 1396", preparation_error="error 1396"
            )
        return observations


@pytest.mark.parametrize("drain_timeout", [0.0, 60.0])
def test_skipped_wait_does_not_override_a_failed_preparation(drain_timeout):
    cluster = UnpreparedCluster(drain_timeout=drain_timeout)
    cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    assert cluster.run_for(5, 0.05) == []
    assert cluster.outcome.reason.code == "target_unprepared"
    cluster.record = commands.skip_waits(cluster.record, cluster.now)
    (step,) = cluster.run_for(30, 0.05)
    assert step.kind == "abort_switchover" and "error 1396" in step.describe()


def test_switchover_without_a_named_target_uses_another_replica():
    cluster = UnpreparedCluster()
    cluster.record = commands.request_switchover(cluster.record, None, cluster.now)
    assert "promote" in get_kinds(cluster.run_for(5, 0.05))
    assert cluster.record.primary.instance == "db-3"
