"""On a slow store, a commit waits briefly for the effects of the previous orders."""

from ackctl.controller.reconcile.deferral import MAX_DELAY, CommitDeferral
from ackctl.protocol.steps import FenceInstance, Promote, UpdateHealth
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster

FENCE, HEALTH = FenceInstance("db-2"), UpdateHealth("db-2", is_healthy=False)


def test_health_change_waits_only_just_after_a_slow_commit_of_an_order():
    cluster, deferral = PlannedCluster(), CommitDeferral()
    view = ClusterView(cluster.record, cluster.get_observations(), cluster.now)
    assert deferral.get_delay([HEALTH], view, 0.0) == 0
    deferral.record_commit([HEALTH, FENCE], 0.0, 0.0, 3.0)
    assert deferral.get_delay([HEALTH], view, 3.0) == MAX_DELAY
    assert deferral.get_delay([HEALTH, FENCE], view, 3.0) == 0
    assert deferral.get_delay([HEALTH], view, 3.0 + MAX_DELAY) == 0
    deferral.record_commit([HEALTH], 4.0, 4.0, 7.0)
    assert deferral.get_delay([HEALTH], view, 7.0) == 0
    deferral.record_commit([FENCE], 7.0, 7.0, 7.01)
    assert deferral.get_delay([HEALTH], view, 7.01) == 0


def test_order_waits_for_the_confirmation_of_the_previous_one_unless_it_promotes():
    cluster, deferral = PlannedCluster(), CommitDeferral()
    record = FENCE.apply(cluster.record, cluster.now)
    view = ClusterView(record, cluster.get_observations(), cluster.now)
    deferral.record_commit([FENCE], 0.0, 0.0, 3.0)
    assert deferral.get_delay([FENCE], view, 3.0) == MAX_DELAY
    assert deferral.get_delay([FENCE], view, 3.0 + MAX_DELAY) == 0
    assert deferral.get_delay([Promote(record.primary, record.durability.checkpoint)], view, 3.0) == 0
