"""A receiver has got only a part of a transaction."""

import pytest

from ackctl.engines.mysql.replica.partial_xa import iterate_partial_transactions
from tests.support.engine_cluster import get_result, wait_until
from tests.support.partial_transactions import LARGE_WRITE, receive_partial_transaction

pytestmark = pytest.mark.mysql

XA_WRITE = f"XA START 'a'; {LARGE_WRITE}; XA END 'a'"
XA_SCRIPTS = (f"{XA_WRITE}; XA PREPARE 'a'; XA COMMIT 'a'", f"{XA_WRITE}; XA COMMIT 'a' ONE PHASE")
CHECKSUM_QUERY = "SELECT SUM(CRC32(CONCAT(name, value))) FROM app.items"


async def test_applier_passes_a_partial_xa_transaction_with_and_without_a_source(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    for script in XA_SCRIPTS:
        for restart_applier in (replica.engine.try_start_applier, replica.detach):
            await primary.execute_as_root("INSERT INTO app.items VALUES (UUID(), 'earlier')")
            await receive_partial_transaction(primary, replica, script)
            await receive_partial_transaction(primary, replica, "DO 0")
            await replica.attach_to(primary)
            await primary.execute_as_root("INSERT INTO app.items VALUES (UUID(), 'later')")
            held_set = (await replica.wait_until_held(primary)).held_set
            status = await replica.wait_for_status(lambda status: not status.is_applier_running)
            assert "error 1399" in status.replication_error
            await restart_applier()
            status = await replica.wait_for_status(
                lambda status: status.held_set == status.applied_set or not status.is_applier_running
            )
            assert status.applied_set == held_set
            assert await replica.execute_as_root(CHECKSUM_QUERY) == await primary.execute_as_root(
                CHECKSUM_QUERY
            )


async def test_whole_transaction_at_the_end_of_a_file_is_not_partial(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.set_applier_stalled(is_stalled=True)
    for script in (
        *XA_SCRIPTS,
        f"SET binlog_transaction_compression = ON; {XA_SCRIPTS[1]}",
        "CREATE TABLE app.notes (id INT) COMMENT 'XA START '",
        f"{XA_WRITE}; XA PREPARE 'a'",
    ):
        await primary.execute_as_root(script)
        await replica.wait_until_held(primary)
        await replica.execute_as_root("FLUSH LOCAL RELAY LOGS")
    paths = sorted(replica.context.data_directory.glob("relay.0*"))
    assert not list(iterate_partial_transactions(paths, replica.context.keyring_path, 4, 100))


@pytest.mark.parametrize("script", [LARGE_WRITE, XA_SCRIPTS[0]], ids=["plain", "xa"])
@pytest.mark.parametrize("worker_count", [0, 4])
async def test_promotion_releases_the_locks_of_a_partial_transaction(mysql_cluster, worker_count, script):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.execute_as_root("SET GLOBAL replica_parallel_workers = %s", worker_count)
    await receive_partial_transaction(primary, replica, script)
    await wait_until(lambda: replica.execute_as_root("SELECT COUNT(*) FROM performance_schema.data_locks"))
    await get_result(replica.promote(None))
    assert not await replica.execute_as_root("SELECT COUNT(*) FROM performance_schema.data_locks")
    assert await replica.write_row("1") and await replica.read_row("2") is None
