"""Keyrings, and the operations that read an encrypted server's files."""

import asyncio
import os
from unittest import mock

import pytest

from ackctl.agent.storage.log_tail import truncate_log
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.option_check import find_option_error
from ackctl.engines.mysql.encryption import cloned_keys
from ackctl.engines.mysql.encryption.monitor import KeyringMonitor
from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.protocol.log.tail import CutTail
from tests.support.encryption import decrypt_export, find_files_with_text, install_mysqld_with_shared_keyring
from tests.support.engine_cluster import UNLIMITED_RATE, get_result, wait_until

pytestmark = pytest.mark.mysql

SETTINGS = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
CARD_NUMBER = "card-4000123412341234"
DEFAULT_FLUSH_SETTINGS_QUERY = """
    SELECT @@innodb_max_dirty_pages_pct = 90 AND @@innodb_max_dirty_pages_pct_lwm = 10
        AND @@innodb_adaptive_flushing_lwm = 10 AND @@innodb_io_capacity <= 10000
"""
ROTATION = "ALTER INSTANCE ROTATE INNODB MASTER KEY"


async def start_encrypted_primary(cluster, **context_changes):
    primary = cluster.create_instance(**{"settings": SETTINGS} | context_changes)
    await primary.engine.initialize(is_first_copy=True)
    await primary.start_process()
    await primary.promote(ack_count=None)
    return primary


async def kill_after_first_recovery(recipient):
    await get_result(recipient.engine.wait_for_exit())
    await recipient.engine.start()

    async def is_recovered():
        return recipient.engine.read_start_sample() is None

    await wait_until(is_recovered)
    await recipient.engine.stop()


async def test_encrypted_server_is_cloned_cut_and_exported_without_clear_rows(mysql_cluster, tmp_path):
    (keyring_root := tmp_path / "keys").mkdir()
    primary = await start_encrypted_primary(mysql_cluster, keyring_root=keyring_root)
    assert primary.context.keyring_path.resolve().is_relative_to(keyring_root)
    assert await primary.write_row("cloned", CARD_NUMBER)
    replica = await mysql_cluster.start_recipient(settings=SETTINGS)
    await replica.engine.start_clone(primary.address, 1024**2)
    await replica.wait_for_clone(lambda status: status.copied_bytes)
    await primary.execute_as_root(f"{ROTATION}; ALTER INSTANCE ROTATE BINLOG MASTER KEY")
    await primary.execute_as_root("CREATE TABLE app.created_during_clone (id INT PRIMARY KEY)")
    await replica.engine.set_clone_rate(UNLIMITED_RATE)
    await kill_after_first_recovery(replica)
    assert cloned_keys.needs_donor_keys(replica.context)
    cloned_keys.add_master_keys(replica.context, cloned_keys.encode_master_keys(primary.context))
    await replica.start_process()
    assert not cloned_keys.needs_donor_keys(replica.context)
    await wait_until(lambda: replica.execute_as_root(DEFAULT_FLUSH_SETTINGS_QUERY))
    assert await replica.execute_as_root("SELECT value FROM app.items") == CARD_NUMBER

    marker_set = await primary.engine.write_marker()
    assert await primary.engine.are_markers(await primary.engine.write_marker() - marker_set)
    await replica.attach_to(primary)
    await replica.wait_until_applied(primary)
    await replica.set_applier_stalled(is_stalled=True)
    await replica.execute_as_root("FLUSH LOCAL RELAY LOGS; ALTER INSTANCE ROTATE BINLOG MASTER KEY")
    assert await primary.write_row("received", CARD_NUMBER)
    status = await replica.wait_until_held(primary)
    await replica.engine.stop()
    await replica.engine.export_transactions(status.held_set - status.applied_set, tmp_path / "received")
    assert decrypt_export(tmp_path / "received").count(CARD_NUMBER) == 1

    await primary.engine.set_ack_count(1)
    before = await primary.engine.read_status()
    await primary.start_waiting_write("cut", CARD_NUMBER)
    await primary.engine.stop()
    tail = await primary.engine.find_log_tail(CutTail.from_checkpoint(before.incarnation, before.held_set))
    await primary.engine.export_transactions(tail.gtid_set, tmp_path / "tail")
    assert decrypt_export(tmp_path / "tail").count(CARD_NUMBER) == 1
    truncate_log(tail)
    await primary.start_process()
    status = await primary.engine.read_status()
    assert status.held_set == before.held_set and not status.is_log_failed
    assert find_files_with_text(tmp_path, CARD_NUMBER) == []


async def test_servers_that_shared_a_keyring_keep_their_keys(mysql_cluster, mysqld_path, tmp_path):
    shared_path = tmp_path / "shared-keyring"
    program = install_mysqld_with_shared_keyring(mysqld_path, tmp_path / "mysql", shared_path)
    await (await mysql_cluster.start_copies(1))[0].engine.stop()
    mysql_cluster._mysqld_path = program
    with (
        mock.patch.object(ServerProcess, "prepare_keyring"),
        mock.patch.object(KeyringMonitor, "save_keys", return_value=[]),
    ):
        servers = await mysql_cluster.start_copies(3)
        for server in servers:
            await server.promote(ack_count=None)
            await server.execute_as_root("ALTER TABLE app.items ENCRYPTION = 'Y'")
            assert await server.write_row("key", server.name)
            await server.engine.set_read_only(is_read_only=True)
            await server.engine.disconnect()
    # Each server has erased the keys of the previous one, which now has them only in memory.
    stopped, *running = servers
    assert len(keyring_file.read_entries(shared_path)) == 1
    await stopped.shut_down_process()

    async def restart_with_own_keyring(server):
        query = "SELECT key_id FROM performance_schema.keyring_keys"
        key_id = await server.execute_as_root(query)
        await server.engine.connect()
        await wait_until(
            lambda: asyncio.to_thread(keyring_file.read_entries, server.context.keyring_path),
            lambda entries: ("", key_id) in entries,
        )
        await server.restart_process()
        await server.promote(ack_count=None)
        await server.execute_as_root(ROTATION)

    await asyncio.gather(*map(restart_with_own_keyring, running))
    await asyncio.gather(stopped.start_process(), *(server.restart_process() for server in running))
    for server in running:
        assert await server.execute_as_root("SELECT value FROM app.items") == server.name
        assert not (await server.engine.read_status()).is_log_failed
        assert server.context.keyring_path.resolve().parent.parent == shared_path.parent
    status = await stopped.engine.read_status()
    assert status.is_log_failed and "app/items" in status.replication_error
    with pytest.raises(EngineError, match="3185"):
        await stopped.execute_as_root("SELECT value FROM app.items")
    os.unlink(program)


def test_encrypted_logs_are_refused_with_a_keyring_that_cannot_be_read(mysqld_path):
    options = SETTINGS.get_server_options()
    assert find_option_error(str(mysqld_path), options, ()) is None
    error = find_option_error(str(mysqld_path), options | {"early_plugin_load": "keyring_okv.so"}, ())
    assert "keys are in keyring_okv.so" in error


@pytest.mark.parametrize("truncated_suffix", [".backup", ""])
async def test_interrupted_write_of_the_keyring_loses_no_key(mysql_cluster, truncated_suffix):
    """At its start, the component copies any backup file that is not empty over the keyring."""
    primary = await start_encrypted_primary(mysql_cluster)
    assert await primary.write_row("key", CARD_NUMBER)
    await primary.engine.stop()
    path = primary.context.keyring_path
    content, expected_keys = path.read_bytes(), keyring_file.read_entries(path).keys()
    path.with_name(f"{path.name}.backup").write_bytes(content)
    path.with_name(path.name + truncated_suffix).write_bytes(content[: len(content) // 2])

    await primary.start_process()
    assert await primary.execute_as_root("SELECT value FROM app.items") == CARD_NUMBER
    assert expected_keys <= keyring_file.read_entries(path).keys()
