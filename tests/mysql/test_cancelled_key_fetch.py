"""A key fetch that is cancelled leaves no clone on its donor, where it would block DDL for 30 minutes."""

import asyncio
import itertools

import pytest

from ackctl.engines.mysql.cloning.tablespace_keys import fetch_tablespace_keys
from ackctl.engines.mysql.connection.credentials import CLONE_USER
from ackctl.engines.mysql.connection.wire import PacketConnection
from tests.mysql.test_deferred_pages import SETTINGS
from tests.support.engine_cluster import EngineCluster, wait_until

pytestmark = pytest.mark.mysql

SESSION_QUERY = "SELECT COUNT(*) FROM performance_schema.threads WHERE processlist_user = %s"


async def cancel_fetch(donor, command_index):
    """Cancel a fetch in one of its commands. Return False if it has fewer than `command_index` + 1."""
    run_command, indexes = PacketConnection.run_command, itertools.count()

    async def cancel_and_run_command(connection, payload):
        if next(indexes) == command_index:
            asyncio.get_running_loop().call_soon(task.cancel)
        return await run_command(connection, payload)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(PacketConnection, "run_command", cancel_and_run_command)
        task = asyncio.create_task(fetch_tablespace_keys(donor.engine.get_clone_endpoint(), donor.address))
        await asyncio.wait([task])
    if not task.cancelled():
        assert task.result()
    return task.cancelled()


async def test_fetch_that_is_cancelled_in_any_command_releases_the_donor(tmp_path, mysqld_path):
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (donor,) = await cluster.start_copies(1, settings=SETTINGS)
        await donor.promote(ack_count=None)
        command_index = 0
        while await cancel_fetch(donor, command_index):
            await wait_until(
                lambda: donor.execute_as_root(SESSION_QUERY, CLONE_USER), lambda count: not count
            )
            command_index += 1
        assert command_index > 0
