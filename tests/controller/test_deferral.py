"""On a slow store, a commit without an order waits briefly for one that has an order."""

from ackctl.controller.reconcile.deferral import MAX_DELAY, CommitDeferral
from ackctl.protocol.steps import FenceInstance, UpdateHealth

FENCE, HEALTH = FenceInstance("db-2"), UpdateHealth("db-2", is_healthy=False)


def test_health_change_waits_only_just_after_a_slow_commit_of_an_order():
    deferral = CommitDeferral()
    assert deferral.get_delay([HEALTH], 0.0) == 0
    deferral.record_commit([HEALTH, FENCE], 0.0, 3.0)
    assert deferral.get_delay([HEALTH], 3.0) == MAX_DELAY
    assert deferral.get_delay([HEALTH, FENCE], 3.0) == 0
    assert deferral.get_delay([HEALTH], 3.0 + MAX_DELAY) == 0
    deferral.record_commit([HEALTH], 4.0, 7.0)
    assert deferral.get_delay([HEALTH], 7.0) == 0
    deferral.record_commit([FENCE], 7.0, 7.01)
    assert deferral.get_delay([HEALTH], 7.01) == 0
