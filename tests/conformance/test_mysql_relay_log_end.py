"""The guard knows how much an acker has written to its relay log, whatever happens to the file."""

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from tests.support.syscall_guard import find_guard, read_final_notices

pytestmark = pytest.mark.mysql

CASES = {
    "crash": True,
    "rotation, key rotation, crash": True,
    "crash, rollback": False,
    "rollback, crash": False,
    "rotation, crash, rollback": False,
    "rollback, write, crash": False,
    "rollback, write, rotation, crash": False,
}
"""Whether the log is intact after the steps, which follow a snapshot and an acknowledged write."""


def restore_snapshot(directory, snapshot):
    for path in directory.glob("relay.*"):
        if path in snapshot:
            path.write_bytes(snapshot[path])
        else:
            path.unlink()


@pytest.mark.parametrize(("steps", "is_intact"), CASES.items())
async def test_rollback_after_an_ack_is_detected(mysql_cluster, steps, is_intact):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption="key" in steps)
    # The first server may create the shared template, which must not be encrypted.
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    (replica,) = await mysql_cluster.start_copies(1, settings=settings)
    await replica.attach_to(primary)
    await replica.set_applier_stalled(is_stalled=True)
    assert await primary.write_row("first")
    directory = replica.context.data_directory
    snapshot = {path: path.read_bytes() for path in directory.glob("relay.*")}
    assert await primary.write_row("second", "x" * 20_000)
    actions = {
        "crash": replica.engine.stop,
        "rotation": lambda: replica.execute_as_root("FLUSH LOCAL RELAY LOGS"),
        "key rotation": lambda: replica.execute_as_root("ALTER INSTANCE ROTATE BINLOG MASTER KEY"),
        "write": lambda: primary.write_row("third"),
    }
    for step in steps.split(", "):
        if step == "rollback":
            restore_snapshot(directory, snapshot)
        else:
            await actions[step]()
    assert await read_final_notices(replica.engine) == []
    end = await replica.engine.measure_relay_log_end()
    assert end.written_size > 0
    assert end.stored_size == end.written_size if is_intact else end.stored_size < end.written_size


async def test_death_of_the_guard_leaves_the_end_unknown(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    await server.engine.stop()
    await read_final_notices(server.engine)
    assert await server.engine.measure_relay_log_end() is not None
    await server.start_process()
    find_guard(server).kill()
    await server.engine.stop()
    await read_final_notices(server.engine)
    assert await server.engine.measure_relay_log_end() is None
