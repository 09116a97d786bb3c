"""The delay of flow control ends without the agent, and restores the user's own value."""

import pytest

from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


@pytest.mark.parametrize("end", ["zero", "expiry", "reconnection", "release"])
async def test_delay_returns_to_the_value_of_the_user(mysql_cluster, end):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)

    async def read_delay():
        async with primary.open_root_session() as session:
            return await session.read_value("SELECT @@global.binlog_group_commit_sync_delay")

    await primary.execute_as_root("SET GLOBAL binlog_group_commit_sync_delay = 70")

    async def renew_delay():
        await primary.engine.set_commit_delay(0.02)
        return await read_delay()

    await wait_until(renew_delay, lambda delay: delay == 20_000)
    assert await primary.write_row("key")
    if end == "zero":
        await primary.engine.set_commit_delay(0)
    elif end == "reconnection":
        await primary.engine.connect()
    elif end == "release":
        await primary.engine.restore_user_settings()
    else:
        await primary.engine.disconnect()
        await wait_until(read_delay, lambda delay: delay != 20_000)
    assert await read_delay() == 70
    assert (primary.context.runtime_directory / "commit-delay").is_symlink() == (end == "expiry")
