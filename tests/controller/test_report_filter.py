"""Which reports start a pass."""

import pytest
from msgspec.structs import replace

from ackctl.controller.reconcile.report_filter import FOREIGN_TRANSACTION_DELAY, get_pass_delay
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.safety.invariant import Member

PRIMARY = Member("pay-1", "a")
PREVIOUS = Observation(
    cluster="pay", instance="pay-2", state=InstanceState.RUNNING, held_set=GtidSet.parse("a:1-5,b:1")
)


@pytest.mark.parametrize(
    ("steady_primary", "changes", "expected_delay"),
    [
        (PRIMARY, {"held_set": GtidSet.parse("a:1-9,b:1"), "apply_rate": 4.0}, None),
        (PRIMARY, {"held_set": GtidSet.parse("a:1-9,b:1-2")}, FOREIGN_TRANSACTION_DELAY),
        (PRIMARY, {"held_set": GtidSet.parse("a:1-5,b:1,c:1")}, FOREIGN_TRANSACTION_DELAY),
        (PRIMARY, {"state": InstanceState.DOWN}, 0),
        (PRIMARY, {"is_applier_failed": True}, 0),
        (PRIMARY, {"lag_seconds": 2.0}, None),
        (PRIMARY, {"lag_seconds": 2.1}, 0),
        (None, {"held_set": GtidSet.parse("a:1-9,b:1")}, 0),
    ],
)
def test_pass_delay(steady_primary, changes, expected_delay):
    assert get_pass_delay(steady_primary, PREVIOUS, replace(PREVIOUS, **changes), 2.0) == expected_delay
