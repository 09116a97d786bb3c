"""Rule 15 for a stopped copy whose agent cannot read its GTID set."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.observation import InstanceState
from tests.support.planned_cluster import PlannedCluster, get_kinds


class UnreadCluster(PlannedCluster):
    is_unread = True

    def get_observations(self):
        observations = super().get_observations()
        if (copy := observations.get("db-2")) and copy.state is InstanceState.STOPPED:
            held_set = self.record.durability.checkpoint
            observations["db-2"] = replace(copy, is_unread=self.is_unread, held_set=held_set)
        return observations


@pytest.mark.parametrize("is_permitted", [False, True])
def test_unread_copy_is_kept_until_it_is_read_or_an_operator_permits_its_deletion(is_permitted):
    cluster = UnreadCluster()
    cluster.record = commands.request_replacement(cluster.record, "db-2")
    kinds = get_kinds(cluster.run_for(20, 0.1))
    assert "stop_instance" in kinds and "delete_instance" not in kinds
    assert cluster.outcome.reason.code == "copy_unexamined"

    if is_permitted:
        cluster.record = commands.request_replacement(cluster.record, "db-2")
    else:
        cluster.is_unread = False
    assert "delete_instance" in get_kinds(cluster.run_for(20, 0.1))
