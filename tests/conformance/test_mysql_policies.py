"""Stored options and a password policy keep no server from its promotion."""

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from tests.conformance.test_mysql_own_accounts import rotate_passwords

pytestmark = pytest.mark.mysql


async def test_promotion_and_rotation_pass_any_password_policy(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(
        "SET sql_log_bin = OFF; INSTALL COMPONENT 'file://component_validate_password'; "
        "DROP USER ackctl_fence; SET GLOBAL password_history = 5; "
        "SET GLOBAL validate_password.special_char_count = 2, GLOBAL validate_password.length = 40"
    )
    await primary.engine.set_read_only(is_read_only=True)
    await primary.engine.prepare_promotion(frozenset({replica.context.instance}))
    await primary.promote(1)
    await replica.attach_to(primary)
    assert await primary.write_row("key")
    await rotate_passwords(primary)


async def test_stored_spec_starts_without_the_values_that_break_a_failover(mysql_cluster, tmp_path):
    options = {
        "performance_schema_instrument": "wait/%=OFF",
        "innodb_temp_tablespaces_dir": str(tmp_path),
        "loose_ssl_cert": str(tmp_path / "server.pem"),
    }
    (server,) = await mysql_cluster.start_copies(1, settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options))
    async with server.open_root_session() as session:
        await session.execute("LOCK INSTANCE FOR BACKUP")
        assert await server.engine.end_blocking_sessions() == 1
    assert (await server.execute_as_root("SELECT @@ssl_cert")).endswith("cluster.pem")
    assert not list(tmp_path.glob("*.ibt"))
