"""Settings that an administrator changes on one running server."""

from functools import partial

import pytest

from tests.support.engine_cluster import wait_until

REDO_LOG_QUERY = """
    SELECT variable_value = 'ON' FROM performance_schema.global_status
    WHERE variable_name = 'Innodb_redo_log_enabled'
"""


@pytest.mark.mysql
async def test_disabled_redo_log_is_enabled_on_the_primary_and_on_a_replica(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    for member in (primary, replica):
        await member.execute_as_root("ALTER INSTANCE DISABLE INNODB REDO_LOG")
        await wait_until(partial(member.execute_as_root, REDO_LOG_QUERY))


@pytest.mark.mysql
async def test_report_names_a_visible_setting_that_set_global_has_overridden(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    assert not (await primary.engine.read_status()).settings.overridden_names
    await primary.execute_as_root("SET GLOBAL time_zone = '+02:00', SESSION sql_mode = ''")
    await primary.wait_for_status(lambda status: status.settings.overridden_names == {"time_zone"})
