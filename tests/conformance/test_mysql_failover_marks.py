"""Rule 21 on MySQL: a mark refuses the readers of the log, and appears in no other GTID set."""

import pytest

from ackctl.protocol.failover_marks import add_failover_mark
from ackctl.protocol.gtid import EMPTY_GTID_SET
from tests.support.engine_cluster import UNLIMITED_RATE, get_result

pytestmark = pytest.mark.mysql
MARKS = add_failover_mark(EMPTY_GTID_SET, "cluster", 1)


async def test_log_reader_with_a_discarded_commit_gets_an_error_from_the_successor(mysql_cluster):
    primary, successor, reader = await mysql_cluster.start_members(2, ack_count=1)
    await reader.attach_to(primary, acking=False)
    incarnation = (await primary.engine.read_status()).incarnation
    await primary.start_waiting_write("discarded")
    status = await reader.wait_until_applied(primary)
    await primary.engine.stop()
    final_set = await primary.engine.read_final_log_set(incarnation)
    assert final_set == status.applied_set - (await successor.engine.read_status()).applied_set
    await successor.engine.add_failover_marks(MARKS)
    await successor.promote(None)
    await successor.engine.set_allowed_replicas(frozenset({reader.name}))
    await reader.engine.set_source(successor.address, acking=False)
    assert "1236" in (await reader.wait_for_status(lambda status: status.replication_error)).replication_error


async def test_mark_survives_a_crash_and_a_clone_outside_the_reported_sets(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    before = await server.engine.read_status()
    async with server.open_root_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP; FLUSH TABLES WITH READ LOCK")
        await get_result(server.engine.add_failover_marks(MARKS))
    await server.restart_process()
    clone = await mysql_cluster.start_recipient()
    await clone.engine.start_clone(server.address, UNLIMITED_RATE)
    await clone.finish_clone()
    for copy in (server, clone):
        status = await copy.engine.read_status()
        assert (status.failover_marks, status.held_set) == (MARKS, before.held_set)
        assert status.purged_set <= before.held_set
    await server.promote(1)
    await clone.attach_to(server)
    assert await server.engine.write_marker() == (await clone.wait_until_applied(server)).applied_set


async def test_final_log_set_is_known_only_if_the_log_ends_with_an_own_transaction(mysql_cluster):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    incarnation = (await server.engine.read_status()).incarnation
    insert = "INSERT INTO app.items VALUES (UUID(), {})"
    for statement, is_known in [
        (insert.format("'small'"), True),
        (f"CREATE TABLE app.bytes SELECT UUID_TO_BIN('{incarnation}') AS id", True),
        (insert.format("REPEAT('x', 2 << 20)"), False),
        (insert.format("'small'"), True),
        (f"SET gtid_next = 'AUTOMATIC:tag'; {insert.format(1)}", False),
        (insert.format("'small'"), True),
        (f"SET gtid_next = CONCAT(UUID(), ':1'); {insert.format(2)}", False),
        ("FLUSH BINARY LOGS", False),
    ]:
        await server.execute_as_root(statement)
        last_number = (await server.engine.read_status()).held_set.get_last_number(incarnation)
        final_set = await server.engine.read_final_log_set(incarnation)
        assert len(final_set) == last_number * is_known, statement
