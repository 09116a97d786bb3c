"""Servers that share a keyring file, as adopted ones can until their first restart."""

from unittest import mock

import pytest

from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.server.process import ServerProcess
from tests.conformance.test_mysql_encryption import ROTATION
from tests.support.encryption import install_mysqld_with_shared_keyring
from tests.support.known_issues import mark_known_issue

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


@mark_known_issue("another server erases a new key from the shared file before the agent has saved it")
async def test_crash_just_after_a_rotation_loses_no_key(servers):
    for server in servers:
        await server.engine.disconnect()
    for server in servers:
        await server.execute_as_root(ROTATION)
    server = servers[0]
    key_id = await server.execute_as_root("SELECT MAX(key_id) FROM performance_schema.keyring_keys")
    await server.restart_process()
    assert ("", key_id) in keyring_file.read_entries(server.context.keyring_path)
