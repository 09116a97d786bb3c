"""On a slow link, a receiver reports its connection and then stalls until its login has ended."""

import pytest
from msgspec.structs import replace

from ackctl.agent.replica.receiver_progress import ReceiverProgress
from ackctl.lab.model.gate import EMPTY_ENGINE_STATUS
from ackctl.protocol.instance.activity import Activity, ActivityState

STALLED = Activity(ActivityState.STALLED)


@pytest.mark.parametrize("changes", [{"is_acking": True}, {"source_address": "db-3:3306"}])
def test_ordered_reconnection_is_no_interruption(changes):
    progress = ReceiverProgress()
    status = replace(EMPTY_ENGINE_STATUS, source_address="db-1:3306", is_source_connected=True)
    progress.amend_status(status, None, 0.0)

    status = replace(status, **changes)
    progress.amend_status(replace(status, is_source_connected=False), None, 0.1)
    progress.amend_status(status, None, 1.0)
    assert progress.amend_status(status, STALLED, 2.5).is_source_connected

    progress.amend_status(status, None, 3.0)
    assert not progress.amend_status(status, STALLED, 4.5).is_source_connected
