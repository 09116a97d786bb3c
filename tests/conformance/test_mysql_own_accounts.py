"""A rotation replaces exactly the passwords that ackctl has set."""

import pytest

from ackctl.engines.mysql.connection.credentials import derive_password
from ackctl.engines.mysql.connection.password_hash import matches_hash
from ackctl.engines.mysql.connection.sessions import MySQLError, open_connection
from tests.support.engine_cluster import get_result

pytestmark = pytest.mark.mysql

NEW_SECRET = "new-secret-of-the-test-cluster"


async def can_log_in(instance, user, password):
    try:
        (await open_connection(instance.context.runtime_directory, user, password)).close()
    except MySQLError:
        return False
    return True


async def rotate_passwords(instance):
    old_secret = instance.context.cluster_secret
    for secrets in ((old_secret, NEW_SECRET), (NEW_SECRET, old_secret), (NEW_SECRET,)):
        instance.engine.declare_secrets(secrets)
        await get_result(instance.engine.update_passwords())
        assert not instance.engine.has_pending_passwords()


async def test_root_with_a_lockout_policy_is_rotated_and_similar_names_are_not(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    old_password, users = derive_password(primary.context, "root"), ("ackctl_exporter", "ackctl_replica_lag")
    await primary.execute_as_root("ALTER USER root@localhost FAILED_LOGIN_ATTEMPTS 1 PASSWORD_LOCK_TIME 1")
    for user in users:
        await primary.execute_as_root("CREATE USER %s@localhost IDENTIFIED BY 'own'", user)
    await rotate_passwords(primary)
    await primary.engine.set_allowed_replicas(frozenset())

    assert [await can_log_in(primary, user, "own") for user in users] == [True, True]
    assert await can_log_in(primary, "root", derive_password(primary.context, "root"))
    assert not await can_log_in(primary, "root", old_password)


async def test_root_of_a_dba_gets_no_failed_login(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with primary.open_root_session() as session:
        await session.execute(
            "ALTER USER root@localhost IDENTIFIED BY 'own'; SET GLOBAL log_output = 'TABLE', general_log = ON"
        )
        await rotate_passwords(primary)
        query = "SELECT COUNT(*) FROM mysql.general_log WHERE command_type = 'Connect' AND argument LIKE %s"
        assert await session.read_value(query, "%root%") == 0
    assert await can_log_in(primary, "root", "own")


@pytest.mark.parametrize("plugin", ["caching_sha2_password", "sha256_password"])
async def test_hash_of_each_plugin_is_recognized(mysql_cluster, plugin):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    query = "SELECT HEX(authentication_string) FROM mysql.user WHERE user = 'root'"
    async with primary.open_root_session() as session:
        password = derive_password(primary.context, "root")
        await session.execute(
            f"ALTER USER root@localhost IDENTIFIED WITH {plugin} BY %s FAILED_LOGIN_ATTEMPTS 1", password
        )
        old_hash = await session.read_value(query)
        await rotate_passwords(primary)
        assert await session.read_value(query) != old_hash


async def test_derived_secondary_password_of_a_dbas_root_is_discarded(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    old_password = derive_password(primary.context, "root")
    await primary.execute_as_root("ALTER USER root@localhost IDENTIFIED BY 'own' RETAIN CURRENT PASSWORD")
    await rotate_passwords(primary)
    assert [await can_log_in(primary, "root", item) for item in ("own", old_password)] == [True, False]


def test_hash_of_mysql_native_password_is_recognized():
    stored_hash = b"*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19"
    assert [matches_hash(item, stored_hash) for item in ("password", "other")] == [True, False]
