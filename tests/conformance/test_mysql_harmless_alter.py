"""An ALTER TABLE that numbers no row rebuilds no replica."""

from dataclasses import replace

import pytest

from ackctl.engines.mysql.replica.renumbered_rows import GTID_TAG, RenumberingCheck
from tests.support.known_issues import mark_known_issue

VOID_SNAPSHOT = mark_known_issue("any CREATE TABLE voids the snapshot of the AUTO_INCREMENT columns")


@pytest.mark.mysql
@pytest.mark.parametrize(
    "statement", ["DO 1", pytest.param("CREATE TEMPORARY TABLE other (id INT)", marks=VOID_SNAPSHOT)]
)
async def test_wider_auto_increment_column_marks_no_replica(mysql_cluster, statement):
    primary, _ = await mysql_cluster.start_members(1, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    context = replace(primary.context, runtime_directory=primary.context.runtime_directory.parent)
    check = RenumberingCheck(context, primary.engine._connection.control)
    async with primary.open_root_session() as session:
        await session.execute(
            "USE app; CREATE TABLE t (id INT AUTO_INCREMENT UNIQUE); INSERT INTO t VALUES (), ()"
        )
        await check.examine_log()
        await session.execute(f"{statement}; ALTER TABLE t MODIFY id BIGINT AUTO_INCREMENT")
        await check.examine_log()
    assert GTID_TAG not in str((await primary.engine.read_status()).purged_set)
