"""No reset of the channel and no change of the source discards what only this copy has."""

import contextlib
import os
import uuid

import pytest

from ackctl.engines.backlog_file import read_backlog
from ackctl.engines.interface import ApplierMode, EngineError
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.lab.faults.engine_hooks import read_relay_header_size
from ackctl.protocol.instance.activity import ActivityKind
from tests.conformance.test_mysql_batches import read_worker_report
from tests.conformance.test_mysql_damaged_relay_log import stop_with_backlog
from tests.support.batches import start_backlog
from tests.support.engine_cluster import get_result, wait_until
from tests.support.partial_transactions import receive_partial_transaction

pytestmark = pytest.mark.mysql

CREATE_TEMPORARY_TABLE = (
    "SET binlog_format = STATEMENT; CREATE TEMPORARY TABLE app.selected (name INT); "
    "INSERT INTO app.selected VALUES (777)"
)
COPY_TEMPORARY_TABLE = (
    "CREATE TEMPORARY TABLE IF NOT EXISTS app.selected (name INT); "
    "INSERT INTO app.items SELECT name, 'copied' FROM app.selected"
)


async def count_copied_rows(replica):
    return await replica.execute_as_root("SELECT COUNT(*) FROM app.items WHERE value = 'copied'")


async def test_batches_keep_a_temporary_table_that_the_applier_opens_while_the_worker_starts(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    async with primary.open_root_session() as session:
        await session.execute(CREATE_TEMPORARY_TABLE)
        await replica.wait_until_held(primary)
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
        await wait_until(lambda: read_worker_report(replica))
        await replica.execute_as_root(
            "STOP REPLICA SQL_THREAD; CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 0; START REPLICA SQL_THREAD"
        )
        await replica.wait_until_applied(primary)
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
        await replica.engine.set_applier_mode(ApplierMode.ORDERED)
        await session.execute(COPY_TEMPORARY_TABLE)
    await replica.wait_until_applied(primary)
    assert await count_copied_rows(replica) == 1


async def test_rollback_of_a_partial_transaction_keeps_temporary_tables(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    async with primary.open_root_session() as session:
        await session.execute(CREATE_TEMPORARY_TABLE)
        await receive_partial_transaction(primary, replica)
        await replica.wait_for_status(lambda status: status.held_set == status.applied_set)
        await replica.engine.set_read_only(is_read_only=True)
        assert not await replica.execute_as_root("SELECT @@global.gtid_owned")
        await replica.attach_to(primary)
        await session.execute(COPY_TEMPORARY_TABLE)
    await replica.wait_until_applied(primary)
    assert await count_copied_rows(replica) == 1


@pytest.mark.parametrize("later_origin", [None, str(uuid.UUID(int=1))])
async def test_no_batches_start_after_the_applier_has_skipped_transactions(mysql_cluster, later_origin):
    primary, replica, paths = await stop_with_backlog(mysql_cluster, later_origin)
    os.truncate(paths[0], read_relay_header_size(paths[0]))
    await replica.start_process()
    await replica.attach_to(primary, acking=False)
    await replica.engine.set_skips_fsync(skips_fsync=True)
    await replica.wait_for_status(lambda status: len(status.held_set - status.applied_set) == 6)
    await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    if replica.engine._connection.batch_runner._worker:
        await wait_until(lambda: read_worker_report(replica))
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    status = await replica.engine.read_status()
    assert status.is_applier_ordered and len(status.held_set - status.applied_set) == 6
    await primary.engine.set_ack_count(None)
    await primary.engine.write_marker()
    await replica.wait_for_status(
        lambda status: "skipped" in (status.activities[ActivityKind.APPLY].error or "")
    )


async def test_source_change_that_queues_behind_a_stop_of_the_applier_keeps_the_relay_log(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with replica.open_root_session() as reader:
        await reader.execute("BEGIN; SELECT * FROM app.items FOR SHARE")
        assert await primary.write_row("first")
        await wait_until(lambda: reader.execute("TABLE performance_schema.data_lock_waits"))
        replica.start_task(replica.set_applier_stalled(is_stalled=True))
        await wait_until(lambda: reader.list_threads("info = 'STOP REPLICA SQL_THREAD'"))
        change = replica.start_task(replica.engine.store_source_password())
        await wait_until(lambda: reader.list_threads("info REGEXP '^STOP REPLICA IO_THREAD'"))
        assert await primary.write_row("second")
        await primary.engine.stop()
    await get_result(change)
    await replica.wait_for_status(lambda status: status.held_set == status.applied_set)
    assert await replica.read_row("second") == "value"


async def test_applier_cannot_be_stopped_between_the_check_and_the_source_change(series_cluster, monkeypatch):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    assert await primary.write_row("key")
    status, execute = await replica.wait_until_held(primary), Session.execute

    async def execute_after_stop(session, statement, *parameters):
        if statement.startswith("CHANGE REPLICATION SOURCE"):
            with contextlib.suppress(EngineError):
                await replica.set_applier_stalled(is_stalled=True)
        return await execute(session, statement, *parameters)

    monkeypatch.setattr(Session, "execute", execute_after_stop)
    await replica.engine.set_source(replica.address, acking=False)
    assert (await replica.engine.read_status()).held_set == status.held_set
    assert read_backlog(replica.context) == status.held_set - status.applied_set
    await replica.set_applier_stalled(is_stalled=True)
