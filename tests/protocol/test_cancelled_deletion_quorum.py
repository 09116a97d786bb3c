"""The hosts that `cancel` of a deletion needs."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import cancel_change, request_decommission
from tests.support.known_issues import mark_known_issue
from tests.support.planned_cluster import PlannedCluster

NEEDS_EVERY_ACKER = mark_known_issue("the sets of the confirmed stops are not stored")


class RevivedCluster(PlannedCluster):
    """Once `has_restarted` is set, each instance is a new incarnation that continues its log."""

    has_restarted = False

    def get_observations(self):
        return {
            name: replace(item, incarnation=f"revived-{name}", continued_incarnations=(f"new-{name}",))
            if self.has_restarted and item.incarnation
            else item
            for name, item in super().get_observations().items()
        }


@pytest.mark.parametrize("unreachable", [set(), pytest.param({"db-2"}, marks=NEEDS_EVERY_ACKER)])
def test_cancel_needs_no_replica_that_has_confirmed_its_stop(unreachable):
    cluster = RevivedCluster()
    cluster.declare(removal_retention=3600)
    cluster.record = request_decommission(cluster.record, Disposition.DELETION)
    cluster.run_for(10)
    cluster.unreachable, cluster.has_restarted = unreachable, True

    cluster.record = cancel_change(cluster.record)
    cluster.run_for(30)

    assert cluster.record.failover is None and cluster.record.primary_role
