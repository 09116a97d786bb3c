"""Servers that share a keyring file, as adopted ones can until their first restart."""

from unittest import mock

import pytest

from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.server.process import ServerProcess
from tests.conformance.test_mysql_encryption import ROTATION
from tests.support.administrator import get_error_code
from tests.support.encryption import install_mysqld_with_shared_keyring
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


@pytest.fixture
async def servers(mysql_cluster, mysqld_path, tmp_path):
    program = install_mysqld_with_shared_keyring(mysqld_path, tmp_path / "mysql", tmp_path / "shared-keyring")
    await (await mysql_cluster.start_copies(1))[0].engine.stop()
    mysql_cluster._mysqld_path = program
    with mock.patch.object(ServerProcess, "prepare_keyring"):
        servers = await mysql_cluster.start_copies(2)
    for server in servers:
        await server.promote(ack_count=None)
    return servers


async def test_administrator_rotates_keys_only_in_a_keyring_of_the_servers_own(servers):
    """Another server would erase the new key from the shared file before the agent has saved it."""
    for server in servers:
        for statement in (ROTATION, "ALTER INSTANCE ROTATE BINLOG MASTER KEY"):
            assert await get_error_code(server, statement) == 1227
    server = servers[0]
    await server.restart_process()
    await server.promote(ack_count=None)
    await server.engine.disconnect()
    assert await get_error_code(server, f"ALTER TABLESPACE mysql ENCRYPTION = 'Y'; {ROTATION}") is None
    key_id = await server.execute_as_root("SELECT MAX(key_id) FROM performance_schema.keyring_keys")
    await server.restart_process()
    assert ("", key_id) in keyring_file.read_entries(server.context.keyring_path)


async def test_copy_survives_a_crash_just_after_the_first_use_of_encryption(servers):
    """Without an agent between that use and the crash, a new key would be only in the shared file."""
    for server in servers:
        server_uuid = await server.execute_as_root("SELECT @@server_uuid")

        async def has_saved_key(server=server, server_uuid=server_uuid):
            path = server.context.keyring_path
            return path.exists() and any(server_uuid in key for _, key in keyring_file.read_entries(path))

        await wait_until(has_saved_key)
        await server.engine.disconnect()
    statements = "CREATE TABLE app.secrets (id SERIAL) ENCRYPTION = 'Y'; INSERT INTO app.secrets VALUES ()"
    for server in servers:
        assert await get_error_code(server, statements) is None
    for server in servers:
        await server.restart_process()
        assert await server.execute_as_root("SELECT COUNT(*) FROM app.secrets") == 1
