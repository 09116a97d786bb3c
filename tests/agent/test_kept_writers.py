"""Which sessions a former primary closes after a switchover."""

from unittest.mock import AsyncMock, Mock

import pytest

from ackctl.agent.supervision.clients import ClientMonitor
from ackctl.engines.interface import ClientSession

DRAIN_TIMEOUT = 60


@pytest.mark.parametrize(
    ("fields", "elapsed_seconds", "is_closed"),
    [
        ({}, 2, False),
        ({}, DRAIN_TIMEOUT, True),
        ({"was_write_refused": True}, 2, True),
        ({"was_write_refused": True, "is_administrator": True}, 2, True),
        ({"was_write_refused": True, "holds_backup_lock": True, "is_idle": False}, 2, False),
        ({"may_commit_read_only": True}, 2, False),
        ({"is_administrator": True}, DRAIN_TIMEOUT, False),
    ],
)
async def test_former_primary_closes_an_operator_that_may_be_a_writer(fields, elapsed_seconds, is_closed):
    fields = {"is_operator": True, "is_idle": True} | fields
    engine = AsyncMock()
    engine.list_client_sessions.return_value = [
        ClientSession(session_id=7, user="app", activity="", **fields)
    ]
    engine.count_failed_writes.return_value = {}
    await ClientMonitor(Mock(engine=engine))._close_writers(elapsed_seconds, DRAIN_TIMEOUT)
    engine.end_sessions.assert_awaited_once_with({7} if is_closed else set(), ends_transactions=True)
