"""What readers of tables can cause without a write of their own."""

import pytest

from ackctl.engines.mysql.replica.no_ops import is_no_op_statement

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
