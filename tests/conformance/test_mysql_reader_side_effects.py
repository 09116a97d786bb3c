"""What readers of tables and of the log can cause or receive without a write of their own."""

import pytest

from ackctl.engines.mysql.replica.no_ops import is_no_op_statement
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql


async def test_partition_maintenance_of_a_temporary_table_is_a_no_op(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    statements = (f"ALTER TABLE app.`a b` {verb} PARTITION ALL" for verb in ("ANALYZE", "OPTIMIZE", "REPAIR"))
    await replica.execute_as_root("; ".join(["CREATE TEMPORARY TABLE app.`a b` (id INT)", *statements]))
    assert len((await replica.engine.read_status()).no_op_set) == 3
    assert is_no_op_statement("alter /* a */ table app . t -- b\n repair partition all")
    for text in ("t TRUNCATE", "`t ANALYZE PARTITION` DROP", "t /* REPAIR PARTITION */ DROP"):
        assert not is_no_op_statement(f"ALTER TABLE {text} PARTITION p0")
    assert not is_no_op_statement("ALTER TABLE repair PARTITION BY KEY (id)")


@mark_known_issue("MySQL sends a commit to every reader before its acks")
async def test_log_reader_with_a_discarded_commit_gets_an_error_from_the_successor(mysql_cluster):
    primary, successor, reader = await mysql_cluster.start_members(2, ack_count=1)
    await reader.attach_to(primary, acking=False)
    await primary.start_waiting_write("discarded")
    await reader.wait_until_applied(primary)
    await primary.engine.stop()
    await successor.promote(None)
    assert await successor.write_row("later")
    expected_set = (await successor.engine.read_status()).applied_set
    await successor.engine.set_allowed_replicas(frozenset({reader.name}))
    await reader.detach()
    await reader.execute_as_root("STOP REPLICA; RESET REPLICA ALL")
    await reader.engine.set_source(successor.address, acking=False)
    status = await reader.wait_for_status(
        lambda status: status.replication_error or expected_set <= status.held_set
    )
    assert status.replication_error
