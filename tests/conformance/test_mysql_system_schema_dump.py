"""A dump of all databases replaces the tables of the schema `mysql`."""

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.password_hash import format_identification
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql


async def test_passwords_from_another_clusters_dump_do_not_lock_the_agent_out(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    foreign_hash = format_identification("foreign").split("'")[1]
    await primary.execute_as_root(
        "UPDATE mysql.user SET authentication_string = %s WHERE user = %s", foreign_hash, ADMIN_USER
    )

    await primary.wait_for_status(lambda _: primary.engine.has_pending_passwords())
    await get_result(primary.engine.update_passwords())
    assert not primary.engine.has_pending_passwords()
    await primary.restart_process()

    assert (await primary.engine.read_status()).is_read_only


@mark_known_issue("the dump drops the table in which the applier stores its progress")
async def test_applier_survives_a_dump_of_its_repository(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with primary.open_root_session() as session:
        (table,) = await session.execute("SHOW CREATE TABLE mysql.slave_worker_info")
        await session.execute(f"USE mysql; DROP TABLE IF EXISTS slave_worker_info; {table['Create Table']}")
    held_set = (await primary.engine.read_status()).held_set

    status = await replica.wait_for_status(
        lambda item: item.replication_error or held_set <= item.applied_set
    )

    assert status.replication_error is None


@mark_known_issue("the agent does not create its accounts again")
async def test_dump_without_the_agents_accounts_does_not_lock_it_out(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root("DELETE FROM mysql.user WHERE user = %s", ADMIN_USER)
    await primary.engine.stop()
    await primary.engine.start()

    async def read_login_result():
        try:
            await primary.engine.connect()
        except EngineError:
            return (sample := primary.engine.read_start_sample()) and sample.error
        return "accepted"

    assert await wait_until(read_login_result) == "accepted"
