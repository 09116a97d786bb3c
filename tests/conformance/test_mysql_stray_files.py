"""Files that are missing from an instance's directories, or that do not belong there."""

import struct
from pathlib import Path

import pytest

from ackctl.engines.interface import EngineError, ProcessState
from ackctl.protocol.log.tail import CutTail

pytestmark = pytest.mark.mysql


async def start_primary_with_tail(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    status = await primary.engine.read_status()
    await primary.start_waiting_write("tail")
    return primary, CutTail.from_checkpoint(status.incarnation, status.held_set)


async def test_server_without_its_pid_file_is_running_and_keeps_its_log(mysql_cluster):
    primary, order = await start_primary_with_tail(mysql_cluster)
    (primary.context.runtime_directory / primary.pid_file_name).unlink()
    engine = primary.engine_class(primary.context)
    assert engine.get_process_state() is ProcessState.RUNNING
    with pytest.raises(EngineError, match="still uses the log"):
        await engine.find_log_tail(order)
    assert engine.read_port() == primary.context.port


async def test_stray_file_is_not_taken_for_a_log(mysql_cluster, tmp_path):
    primary, order = await start_primary_with_tail(mysql_cluster)
    purged_set = (await primary.engine.read_status()).purged_set
    await primary.engine.stop()
    (primary.context.data_directory / "binlog.000001.sql").write_text("# at 4\n")
    tail = await primary.engine.find_log_tail(order)
    assert len(tail.gtid_set) == 1
    assert (
        await primary.engine.export_transactions(tail.gtid_set | purged_set, tmp_path / "export")
        == purged_set
    )

    (primary.context.data_directory / "binlog.20270109").hardlink_to(tail.path)
    with pytest.raises(EngineError, match="is not the last file"):
        await primary.engine.find_log_tail(order)


async def test_malformed_last_event_is_an_engine_error(mysql_cluster):
    primary, order = await start_primary_with_tail(mysql_cluster)
    await primary.engine.stop()
    with Path((await primary.engine.find_log_tail(order)).path).open("ab") as log:
        log.write(struct.pack("<4xB4xI6x", 33, 19))  # A GTID event without a body.
    with pytest.raises(EngineError, match="malformed event"):
        await primary.engine.find_log_tail(order)


async def test_crash_before_a_rotation_updates_the_index_leaves_the_log_readable(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    statuses = [await primary.engine.read_status()]
    assert await primary.write_row("committed")
    statuses.append(await primary.engine.read_status())
    index_path = primary.context.data_directory / "binlog.index"
    index = index_path.read_bytes()
    await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")
    await primary.engine.stop()
    index_path.write_bytes(index)
    early_order, late_order = (CutTail.from_checkpoint(item.incarnation, item.held_set) for item in statuses)
    assert await primary.engine.find_log_tail(late_order) is None
    tail = await primary.engine.find_log_tail(early_order)
    assert len(tail.gtid_set) == 1 and "are committed" in tail.cut_error
