"""A multi-table DELETE logs child rows that the applier's own cascade has already deleted."""

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


async def delete_parent_and_child(cluster, *, is_compressed=False):
    """Return the members, and the replica's status once its applier has finished or failed."""
    primary, replica = await cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session:
        await session.execute("CREATE TABLE p (id INT PRIMARY KEY); INSERT INTO p VALUES (1), (2)")
        for child, parent in ("cp", "gc"):
            await session.execute(
                f"CREATE TABLE {child} (id INT PRIMARY KEY, parent INT, "
                f"FOREIGN KEY (parent) REFERENCES {parent} (id) ON DELETE CASCADE); "
                f"INSERT INTO {child} VALUES (1, 1), (2, 2)"
            )
    await primary.execute_as_root(
        "SET binlog_transaction_compression = %s; USE app; "
        "DELETE p, c FROM p JOIN c ON c.parent = p.id WHERE p.id = 1",
        int(is_compressed),
    )
    held_set = (await primary.engine.read_status()).held_set
    # While a failed applier ends its workers, their errors are not listed, and START REPLICA does nothing.
    status = await replica.wait_for_status(
        lambda item: (item.replication_error and not item.is_applier_running) or held_set <= item.applied_set
    )
    return primary, replica, status


async def wait_for_repair(primary, replica, expected_set=None):
    """Restart a stopped applier as the agent does, because a pause can exceed the timeout of one repair."""
    expected_set = expected_set or (await primary.engine.read_status()).held_set

    async def restart_applier():
        if not (status := await replica.engine.read_status()).is_applier_running:
            await replica.engine.try_start_applier()
        return expected_set <= status.applied_set

    await wait_until(restart_applier)


@pytest.mark.parametrize("is_fenced", [False, True])
async def test_restart_of_the_applier_applies_the_delete_and_suspects_its_tables(series_cluster, is_fenced):
    primary, replica, _ = await delete_parent_and_child(series_cluster, is_compressed=is_fenced)
    if is_fenced:
        await replica.detach()
    else:
        assert await replica.engine.try_start_applier()
    await wait_for_repair(primary, replica)
    for table in "pcg":
        assert await replica.execute_as_root(f"SELECT GROUP_CONCAT(id) FROM app.{table}") == "2"
    suspects = replica.engine.suspect_file.suspects
    assert {"app.p", "app.c"} <= {suspect.table for suspect in suspects}
    assert all(suspect.blocks_promotion and suspect.doubts_reporter for suspect in suspects)
    assert await replica.execute_as_root("SELECT @@global.replica_exec_mode") == "STRICT"


async def test_row_that_the_next_transaction_misses_still_stops_the_applier(series_cluster):
    primary, replica, _ = await delete_parent_and_child(series_cluster)
    repaired_set = (await primary.engine.read_status()).held_set
    await primary.execute_as_root("SET sql_log_bin = OFF; INSERT INTO app.c VALUES (3, 2)")
    await primary.execute_as_root("BEGIN; DELETE FROM app.c WHERE id = 3; DELETE FROM app.p; COMMIT")
    held_set = (await primary.engine.read_status()).held_set
    await replica.wait_for_status(lambda status: held_set <= status.held_set)
    await wait_for_repair(primary, replica, repaired_set)
    for _ in range(2):
        await replica.engine.try_start_applier()
        status = await replica.wait_for_status(lambda item: not item.is_applier_running)
    assert "error 1032" in status.replication_error and not held_set <= status.applied_set


async def test_new_connection_ends_an_interrupted_repair(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root("SET GLOBAL replica_exec_mode = IDEMPOTENT")
    await server.engine.disconnect()
    await server.engine.connect()
    assert await server.execute_as_root("SELECT @@global.replica_exec_mode") == "STRICT"


async def test_documented_repair_gives_the_replica_the_rows_of_the_primary(series_cluster):
    primary, replica, status = await delete_parent_and_child(series_cluster)
    assert "error 1032" in status.replication_error
    await replica.execute_as_root("SET GLOBAL replica_exec_mode = IDEMPOTENT; START REPLICA SQL_THREAD")
    await replica.wait_until_applied(primary)
    for member in (primary, replica):
        for table in "pcg":
            assert await member.execute_as_root(f"SELECT GROUP_CONCAT(id) FROM app.{table}") == "2"


async def test_loss_of_the_control_session_ends_a_repair(mysql_cluster, monkeypatch):
    """The engine replaces that session without a new connection."""
    primary, replica, _ = await delete_parent_and_child(mysql_cluster)
    execute = Session.execute

    async def execute_and_close(session, statement, *parameters):
        rows = await execute(session, statement, *parameters)
        if "IDEMPOTENT" in statement:
            session.close()
        return rows

    with monkeypatch.context() as patch, pytest.raises(EngineError):
        patch.setattr(Session, "execute", execute_and_close)
        await replica.engine.try_start_applier()
    await replica.wait_for_status(lambda status: not status.is_applier_running)
    await replica.engine.try_start_applier()
    await wait_for_repair(primary, replica)
    assert await replica.execute_as_root("SELECT @@global.replica_exec_mode") == "STRICT"
