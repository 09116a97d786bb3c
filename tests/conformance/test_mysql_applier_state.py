"""Rows of SHOW REPLICA STATUS that a real server returns only for a moment."""

from unittest.mock import AsyncMock

from ackctl.engines.mysql.replica.replication import discard_partial_transaction


async def test_running_applier_without_a_state_is_polled_again():
    channel = {
        "Replica_IO_Running": "No",
        "Replica_SQL_Running": "Yes",
        "Replica_SQL_Running_State": None,
        "Last_SQL_Error": "",
        "Retrieved_Gtid_Set": "",
        "Executed_Gtid_Set": "",
    }
    session = AsyncMock()
    session.execute.side_effect = [[channel], [channel | {"Replica_SQL_Running": "No"}]]
    await discard_partial_transaction(session)
    assert session.execute.await_count == 2
