"""Manual changes that would leave the next primary unable to commit, and a marker that does not return."""

import asyncio

import pytest

from ackctl.engines.interface import EngineError
from ackctl.protocol.instance.activity import ActivityKind
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


@pytest.mark.parametrize("statement", ["DROP DATABASE ackctl", "DROP TABLE ackctl.markers"])
async def test_dropped_marker_table_is_created_again_on_every_copy(mysql_cluster, statement):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary, acking=True)
    await primary.execute_as_root(statement)
    with pytest.raises(EngineError):
        await primary.engine.write_marker()
    await primary.engine.write_marker()
    await replica.wait_until_applied(primary)


async def test_delay_of_an_acker_is_removed(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary, acking=True)
    await replica.execute_as_root(
        "STOP REPLICA SQL_THREAD; CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 3600; START REPLICA SQL_THREAD"
    )
    assert await primary.write_row("delayed")
    assert (await replica.engine.read_status()).unsafe_settings == ("source_delay=3600",)
    await replica.engine.restore_safe_settings()
    await replica.wait_until_applied(primary)


@pytest.mark.parametrize(
    ("statement", "state", "is_pending"),
    [
        # A gap lock holds the marker inside InnoDB, in the same state as a full redo log does.
        ("BEGIN; SELECT * FROM ackctl.markers FOR UPDATE", "executing", True),
        ("FLUSH TABLES WITH READ LOCK", "Waiting for global read lock", False),
    ],
)
async def test_marker_that_the_storage_engine_holds_counts_as_a_pending_write(
    mysql_cluster, statement, state, is_pending
):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    condition = f"user = 'ackctl_marker' AND state = '{state}' AND INSTR(info, 'INSERT')"
    query = f"SELECT COUNT(*) FROM information_schema.processlist WHERE {condition}"
    async with primary.open_root_session() as session:
        await session.execute(statement)
        marker = asyncio.create_task(primary.engine.write_marker())
        await wait_until(lambda: primary.execute_as_root(query), bool)
        assert (ActivityKind.LOG_WRITE in (await primary.engine.read_status()).activities) == is_pending
    await marker
