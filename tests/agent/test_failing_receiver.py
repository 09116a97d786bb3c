"""A receiver connects at each retry, until the source reports the same unreadable event."""

import pytest
from msgspec.structs import replace

from ackctl.agent.replica.receiver_progress import RECOVERY_DURATION, ReceiverProgress
from ackctl.lab.model.gate import EMPTY_ENGINE_STATUS
from ackctl.protocol.gtid import GtidSet

ERROR = "log event entry exceeded max_allowed_packet"
DETACHED = replace(
    EMPTY_ENGINE_STATUS, source_address=None, is_source_connected=False, is_applier_running=True
)
CONNECTED = replace(DETACHED, source_address="db-1:3306", is_source_connected=True, is_acking=True)
FAILED = replace(DETACHED, replication_error=ERROR)


def track_statuses(*statuses):
    progress = ReceiverProgress()
    for status in statuses:
        progress.amend_status(status, None, 0.0)
    return progress


@pytest.mark.parametrize("is_acking", [True, False])
def test_receiver_that_has_failed_twice_is_disconnected_during_its_retries(is_acking):
    progress = track_statuses(CONNECTED, FAILED, CONNECTED, FAILED, DETACHED)

    status = progress.amend_status(replace(CONNECTED, is_acking=is_acking), None, 1.0)

    assert (status.is_source_connected, status.replication_error) == (False, ERROR)


@pytest.mark.parametrize(
    "statuses",
    [
        pytest.param([CONNECTED, FAILED, FAILED], id="one_failure"),
        pytest.param([CONNECTED, DETACHED] * 2, id="detachments"),
        pytest.param([CONNECTED, replace(FAILED, is_applier_running=False)] * 2, id="applier_error"),
    ],
)
def test_other_stops_leave_the_receiver_connected(statuses):
    assert track_statuses(*statuses).amend_status(CONNECTED, None, 1.0) == CONNECTED


@pytest.mark.parametrize(
    ("changes", "now"),
    [
        pytest.param(
            {"held_set": GtidSet.parse("3d25f3b1-0da2-4d08-ba70-88fecfdaf16b:1")}, 1.0, id="received"
        ),
        pytest.param({"source_address": "db-3:3306"}, 1.0, id="new_source"),
        pytest.param({}, RECOVERY_DURATION + 1.0, id="stable_connection"),
    ],
)
def test_receiver_recovers(changes, now):
    progress = track_statuses(CONNECTED, FAILED, CONNECTED, FAILED, CONNECTED)
    status = replace(CONNECTED, **changes)

    assert progress.amend_status(status, None, now) == status
