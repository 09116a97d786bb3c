"""A rotation does not wait for an XA COMMIT, so a replica that connects then starts behind it."""

import pytest

from tests.support.engine_cluster import get_result, wait_until


@pytest.mark.mysql
@pytest.mark.xfail(
    raises=AssertionError, reason="Previous_gtids omits the commit, and a later ack releases it"
)
async def test_acknowledged_xa_commit_is_on_a_replica_after_a_rotation(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with primary.open_app_session() as session:
        await session.execute("XA START 'x'; INSERT INTO items VALUES ('a', ''); XA END 'x'; XA PREPARE 'x'")
        await replica.wait_until_applied(primary)
        await replica.detach()
        commit = primary.start_task(session.execute("XA COMMIT 'x'"))
        await wait_until(
            lambda: primary.execute_as_root(
                "SELECT COUNT(*) FROM performance_schema.processlist WHERE INSTR(state, 'semi-sync ACK')"
                " AND INSTR(info, 'XA COMMIT')"
            )
        )
        await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")
        write = primary.start_task(primary.write_row("b"))
        await replica.attach_to(primary)
        await get_result(commit)
        await get_result(write)
    assert (await primary.engine.read_status()).applied_set <= (await replica.engine.read_status()).held_set
