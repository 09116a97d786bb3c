"""Relay logs that a power loss has damaged."""

import asyncio
import os
import uuid

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.replica.damaged_relay_log import COPY_DIRECTORY_NAME
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.lab.faults.engine_hooks import read_relay_header_size

pytestmark = pytest.mark.mysql


def erase_block(path, offset):
    with path.open("r+b") as relay_log:
        relay_log.seek(offset)
        relay_log.write(bytes(4096))


async def stop_with_backlog(cluster, later_origin=None):
    """Return the primary, its stopped replica, and three relay log files with unapplied transactions.

    Those after the first file have `later_origin`, as after a promotion.
    """
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.set_applier_stalled(is_stalled=True)
    for file_index in range(3):
        await replica.execute_as_root("FLUSH LOCAL RELAY LOGS")
        for row_index in range(6):
            row = (f"{file_index}-{row_index}", "x" * 3000)
            if later_origin and file_index:
                gtid = f"{later_origin}:{6 * (file_index - 1) + row_index + 1}"
                await primary.execute_as_root(
                    "SET gtid_next = %s; INSERT INTO app.items VALUES (%s, %s)", gtid, *row
                )
            else:
                assert await primary.write_row(*row)
    await replica.engine.stop()
    return primary, replica, sorted(replica.context.data_directory.glob("relay.0*"))[-3:]


async def wait_for_applier_failure(replica):
    await replica.start_process()
    await replica.detach()
    return await replica.wait_for_status(
        lambda status: status.replication_error and not status.is_applier_running
    )


@pytest.mark.parametrize("offset", [0, 8192])
async def test_unreadable_relay_log_is_kept_until_it_is_received_again(mysql_cluster, offset):
    primary, replica, paths = await stop_with_backlog(mysql_cluster)
    erase_block(paths[1], offset)
    content = paths[1].read_bytes()
    status = await wait_for_applier_failure(replica)
    assert status.is_relay_log_damaged
    lost_sets = []

    async def record_loss(lost_set):
        assert paths[2].exists()
        lost_sets.append(lost_set)

    await replica.engine.discard_relay_log(record_loss)
    assert lost_sets == [status.held_set - status.applied_set] and lost_sets[0]
    copy_directory = replica.context.data_directory / COPY_DIRECTORY_NAME / status.incarnation
    assert (copy_directory / paths[1].name).read_bytes() == content
    await replica.attach_to(primary)
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.items") == 18
    await replica.engine.delete_relay_log_copies()
    assert not copy_directory.parent.exists()


@pytest.mark.parametrize("later_origin", [None, str(uuid.UUID(int=1))])
async def test_relay_log_is_not_replaceable_once_the_applier_has_skipped_transactions(
    mysql_cluster, later_origin
):
    _, replica, paths = await stop_with_backlog(mysql_cluster, later_origin)
    os.truncate(paths[0], read_relay_header_size(paths[0]))
    erase_block(paths[1], 8192)
    assert not (await wait_for_applier_failure(replica)).is_relay_log_damaged


@pytest.mark.parametrize("damage_file", [os.truncate, erase_block])
async def test_relay_log_is_replaceable_if_it_is_damaged_before_the_appliers_position(
    mysql_cluster, damage_file
):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for index in range(6):
        assert await primary.write_row(str(index), "x" * 3000)
    await replica.wait_until_applied(primary)
    await replica.execute_as_root("STOP REPLICA")
    async with replica.open_root_session() as session:
        channel = await read_channel(session)
        # This stores the applier's position.
        await session.execute(
            "CHANGE REPLICATION SOURCE TO GTID_ONLY = 0, SOURCE_AUTO_POSITION = 0, RELAY_LOG_FILE = %s, "
            "RELAY_LOG_POS = %s; FLUSH LOCAL RELAY LOGS",
            channel["Relay_Log_File"],
            channel["Relay_Log_Pos"],
        )
    await replica.engine.stop()
    path = replica.context.data_directory / channel["Relay_Log_File"]
    damage_file(path, read_relay_header_size(path) - 10)
    assert (await wait_for_applier_failure(replica)).is_relay_log_damaged
    await replica.engine.discard_relay_log(lambda lost_set: asyncio.sleep(0))
    await replica.attach_to(primary)
    assert await primary.write_row("later")
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.items") == 7


async def test_relay_log_is_replaceable_if_the_appliers_file_is_missing(series_cluster):
    """After a power loss, the server's start deletes the files that have no complete transaction."""
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("earlier")
    await replica.wait_until_applied(primary)
    await replica.execute_as_root(
        "STOP REPLICA; SET GLOBAL super_read_only = OFF; SET sql_log_bin = OFF; "
        "UPDATE mysql.slave_relay_log_info SET relay_log_name = './relay.000099'"
    )
    await replica.restart_process()
    with pytest.raises(EngineError, match="1872"):
        await replica.attach_to(primary)
    assert (await replica.engine.read_status()).is_relay_log_damaged
    await replica.engine.discard_relay_log(lambda lost_set: asyncio.sleep(0))
    await replica.attach_to(primary)
    assert await primary.write_row("later")
    await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.items") == 2
