"""A replication filter that exists only while the agent is down."""

import pytest

from ackctl.engines.mysql.replica.replication import get_unapplied_set, read_channel
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


async def test_applier_skips_no_row_under_a_filter_that_no_agent_sees(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    for rule in ("REPLICATE_IGNORE_TABLE = (app.items)", "REPLICATE_DO_DB = (other) FOR CHANNEL ''"):
        await replica.attach_to(primary)
        await replica.engine.disconnect()
        async with replica.open_root_session() as session:
            await session.execute(
                f"STOP REPLICA SQL_THREAD; CHANGE REPLICATION FILTER {rule}; START REPLICA SQL_THREAD"
            )
            assert await primary.write_row(rule)
            await wait_until(
                lambda: read_channel(session),
                lambda channel: channel["Replica_SQL_Running"] == "No" or not get_unapplied_set(channel),
            )
        await replica.restart_process()
        await replica.attach_to(primary)
        await replica.wait_until_applied(primary)
        assert await replica.execute_as_root("SELECT value FROM app.items WHERE name = %s", rule) == "value"
    await replica.engine.restore_user_settings()
    assert not await replica.execute_as_root("SELECT @@global.init_replica")
