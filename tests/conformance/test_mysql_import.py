"""A dump's import sets its GTIDs before it writes their rows."""

import pytest

from ackctl.engines.mysql.cloning.donor import find_import_error
from ackctl.protocol.gtid import GtidSet
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


async def test_primary_is_no_donor_until_an_unlogged_import_ends(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)

    async def get_error():
        return primary.engine.get_clone_precondition_error()

    async with primary.open_root_session() as session:
        await session.execute(
            "SET sql_log_bin = 0; SET GLOBAL gtid_purged = '+3e11fa47-71ca-11e1-9e33-c80aa9429562:1-500'"
        )
        await wait_until(get_error, lambda error: "sql_log_bin=OFF" in str(error))
    await wait_until(get_error, lambda error: error is None)


async def test_gtids_that_the_agent_has_added_are_no_import(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.engine.add_purged_set(GtidSet.parse("3e11fa47-71ca-11e1-9e33-c80aa9429562:1"))
    async with primary.open_root_session() as session:
        await session.execute("SET sql_log_bin = 0")
        assert await find_import_error(session) is None
