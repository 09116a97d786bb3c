"""No client's write succeeds on a copy that applies batches."""

import pytest

from ackctl.engines.interface import ApplierMode, EngineError
from ackctl.engines.mysql.batches.commit_fence import has_fenced_commits
from tests.support.batches import advance_batches, commit_in_batches, start_backlog
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

SETTINGS_QUERY = (
    "SELECT CONCAT_WS(' ', @@super_read_only, @@rpl_semi_sync_source_enabled, "
    "@@rpl_semi_sync_source_wait_for_replica_count)"
)


async def start_write_during_batches(cluster, statement):
    primary, replica = await cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, ["REPLACE INTO items VALUES ('key', 'batched')"])
    assert (await replica.engine.read_status()).ack_count is None

    write = replica.start_task(replica.execute_as_root(statement))
    async with replica.open_root_session() as session:

        async def has_reached_commit():
            return write.done() or await has_fenced_commits(session)

        await wait_until(has_reached_commit)
    assert not write.done()
    return primary, replica, write


async def test_account_statement_that_blocks_logins_ends_the_server(mysql_cluster):
    _, replica, write = await start_write_during_batches(mysql_cluster, "CREATE USER local")
    with pytest.raises(EngineError):
        await get_result(replica.engine.set_applier_mode(ApplierMode.BATCHES))
    with pytest.raises(EngineError, match="Lost connection"):
        await get_result(write)


@pytest.mark.parametrize("restarts_agent", [False, True])
async def test_write_of_root_gets_no_success_during_batches(series_cluster, restarts_agent):
    statement = "INSERT INTO app.items VALUES ('local', '')"
    primary, replica, write = await start_write_during_batches(series_cluster, statement)
    if restarts_agent:
        await replica.engine.connect()
        await replica.attach_to(primary, acking=False)
    else:
        await advance_batches(replica, lambda status: status.is_applier_ordered)
    with pytest.raises(EngineError, match="Lost connection"):
        await get_result(write)

    assert await replica.execute_as_root(SETTINGS_QUERY) == "1 0 1"
    assert await primary.write_row("later")
    status = await replica.wait_until_applied(primary)
    assert (status.incarnation, 1) in status.applied_set
