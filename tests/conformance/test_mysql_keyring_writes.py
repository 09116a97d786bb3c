"""Writes of the keyring that fail or do not reach the disk."""

import asyncio
import contextlib
import ctypes
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats import keyring_file
from ackctl.engines.mysql.syscall_guard.calls import FileCreation
from ackctl.engines.mysql.syscall_guard.keyring import KeyringHook
from ackctl.engines.mysql.syscall_guard.seccomp import CallCancelledError
from tests.conformance.test_mysql_encryption import CARD_NUMBER, ROTATION, start_encrypted_primary
from tests.support.engine_cluster import get_result, wait_until
from tests.support.syscall_guard import inject_fault, inject_guard_fault, read_thread_id

pytestmark = pytest.mark.mysql


@pytest.fixture
async def primary(mysql_cluster):
    primary = await start_encrypted_primary(mysql_cluster)
    assert await primary.write_row("key", CARD_NUMBER)
    return primary


async def assert_row_survives_restart(server):
    await server.restart_process()
    assert await server.execute_as_root("SELECT value FROM app.items") == CARD_NUMBER


async def test_rotation_fails_if_its_key_cannot_be_written(primary):
    path = primary.context.keyring_path
    await primary.engine.disconnect()
    expected_content = path.read_bytes()
    (backup_path := path.with_name(f"{path.name}.backup")).symlink_to("/dev/full")
    with pytest.raises(EngineError, match="3185"):
        await primary.execute_as_root(ROTATION)
    backup_path.unlink()
    assert path.read_bytes() == expected_content
    await assert_row_survives_restart(primary)


async def test_start_restores_a_truncated_keyring(primary):
    await primary.engine.stop()
    primary.context.keyring_path.write_bytes(b"")
    await assert_row_survives_restart(primary)


async def test_keys_of_a_start_are_copied_before_the_monitors_first_poll(primary):
    await primary.engine.stop()
    with mock.patch("ackctl.engines.mysql.encryption.monitor.KeyringMonitor.save_keys", return_value=[]):
        await primary.restart_process()
        await primary.engine.stop()
    primary.context.keyring_path.write_bytes(b"")
    await assert_row_survives_restart(primary)


async def test_server_is_failed_until_its_keys_are_saved(primary):
    path = primary.context.keyring_path
    expected_keys = keyring_file.read_entries(path).keys()
    with mock.patch.object(keyring_file, "write_private_file", side_effect=OSError(errno.ENOSPC, "full")):
        path.write_bytes(b"")
        status = await primary.wait_for_status(lambda status: status.is_log_failed or path.read_bytes())
        assert status.is_log_failed and "lacks keys" in status.replication_error
    await primary.wait_for_status(lambda status: not status.is_log_failed)
    assert expected_keys <= keyring_file.read_entries(path).keys()
    await assert_row_survives_restart(primary)


@pytest.mark.parametrize("suffix", [".backup", ""])
async def test_rotation_writes_its_key_synchronously(primary, suffix):
    """A power loss just after the rotation would otherwise keep the new tablespace keys without it."""
    await primary.engine.disconnect()
    path = f"{primary.context.keyring_path.resolve()}{suffix}"
    async with primary.open_root_session() as session:
        thread_id = await read_thread_id(session)

        def read_open_flags():
            for link in Path(f"/proc/{thread_id}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if link.samefile(path):
                        return int(Path(f"/proc/{thread_id}/fdinfo/{link.name}").read_text().split()[3], 8)
            return None

        with inject_fault(thread_id, "write,writev:delay_enter=1000s", f"--trace-path={path}"):
            rotation = primary.start_task(session.execute(ROTATION))
            flags = await wait_until(lambda: asyncio.to_thread(read_open_flags))
        await get_result(rotation)
    assert flags & os.O_SYNC == os.O_SYNC
    await assert_row_survives_restart(primary)


async def test_rotation_fails_if_the_backups_directory_entry_cannot_be_synced(primary):
    with inject_guard_fault(primary, "fsync:error=EIO"), pytest.raises(EngineError, match="3185"):
        await primary.execute_as_root(ROTATION)
    await assert_row_survives_restart(primary)


def test_cancelled_call_does_not_truncate_the_keys_of_its_repetition(tmp_path):
    """A signal such as SIGSTOP cancels a call, whose thread in the guard can resume after the next one."""
    path = tmp_path / "keyring"
    name = ctypes.create_string_buffer(bytes(path))
    arguments = [0, ctypes.addressof(name), os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600]
    cancelled_call, repeated_call = (mock.Mock(thread_id=os.getpid(), arguments=arguments) for _ in range(2))
    hook = KeyringHook(mock.Mock(**{"settings.keyring_path": str(path)}))
    cancelled_creation = FileCreation(cancelled_call)
    cancelled_call.check_pending.side_effect = CallCancelledError
    cancelled_call.return_descriptor.side_effect = CallCancelledError
    repeated_call.return_descriptor.side_effect = lambda descriptor: os.write(descriptor, b"keys")
    hook.handle_creation(FileCreation(repeated_call))
    with pytest.raises(CallCancelledError):
        hook.handle_creation(cancelled_creation)
    assert path.read_bytes() == b"keys"
