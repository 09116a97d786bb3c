"""Encrypted servers that were set up by hand, with the keyring of the installation."""

import asyncio
import contextlib
import os
from pathlib import Path

import pytest

from ackctl.engines.mysql.connection.sessions import Session, StatementError, connect_as_root
from ackctl.engines.mysql.formats import keyring_file
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from tests.support.adoption import run_adopt
from tests.support.encryption import install_mysqld_with_shared_keyring
from tests.support.foreign_cluster import TIMEOUT, read_row_ids, run_write_load
from tests.takeover.test_foreign_cluster import adopt_servers

pytestmark = pytest.mark.mysql


def test_adopted_servers_keep_their_keys_and_root_passwords(fleet, start_servers, mysqld_path, tmp_path):
    primary, replica = servers = start_servers(1, 2)
    for index, server in enumerate(servers):
        directory = tmp_path / f"mysql-{index}"
        server.kill()
        server.mysqld_path = install_mysqld_with_shared_keyring(mysqld_path, directory, directory / "keyring")
        with server.option_file.open("a") as file:
            file.write("binlog-encryption = ON\ninnodb-redo-log-encrypt = ON\n")
        server.start()
    for server in servers:
        server.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary, acking=True)
    primary.execute("ALTER TABLE app.writes ENCRYPTION = 'Y'")
    with run_write_load([primary.address]) as load:
        log_name = primary.execute("SHOW BINARY LOG STATUS")[0]["File"]
        assert 'binlog_encryption = "ON"' in adopt_servers(fleet, servers)
        assert primary.execute("SHOW BINARY LOG STATUS")[0]["File"] > log_name
        fleet.run_command("rotate-passwords", "payments", "--wait")
        fleet.run_command("resize", "payments", "--replicas", "2", "--wait")
        assert not load.errors
        (tmp_path / "mysql-1" / "keyring").unlink()
        process = replica.find_process()
        process.kill()
        wait_until(lambda: replica.find_process() not in (None, process), "a restart", TIMEOUT)
        replica.wait_until_running()
        fleet.wait_until_ready("payments")
    wait_until(lambda: read_row_ids(replica.address) >= set(load.acknowledged_ids), "the rows", TIMEOUT)
    assert [instance.name for instance in fleet.get_status("payments").instances] == [
        f"payments-{number}" for number in (1, 2, 3)
    ]
    for server in servers:
        os.unlink(server.mysqld_path)


async def get_rotation_error_code(runtime_directory):
    with contextlib.closing(await connect_as_root(runtime_directory)) as connection:
        try:
            await Session(connection).execute("ALTER INSTANCE ROTATE INNODB MASTER KEY")
        except StatementError as error:
            return error.code
    return None


def has_saved_key(runtime_directory, server_uuid):
    entries = keyring_file.read_entries(runtime_directory.with_name("keyring") / "keys.json")
    return any(server_uuid in key_id for _, key_id in entries)


@pytest.mark.parametrize("reuses_uuid", [False, True])
def test_no_key_exists_only_in_a_shared_keyring(fleet, start_servers, mysqld_path, tmp_path, reuses_uuid):
    """Only the replicas share a file, as after a restart of the primary."""
    primary, *replicas = servers = start_servers(1, 2, 3)
    program = install_mysqld_with_shared_keyring(mysqld_path, tmp_path / "mysql", tmp_path / "keyring")
    primary.enable_source(ack_count=1)
    for replica in replicas:
        replica.kill()
        replica.mysqld_path = program
        with replica.option_file.open("a") as file:
            file.write("binlog-encryption = ON\n")
        replica.start()
        replica.wait_until_running()
        replica.follow_source(primary)

    # Like a backup lock, this prevents the first key, but it lets the earlier steps pass.
    replicas[0].execute("SET GLOBAL keyring_operations = OFF")
    result = run_adopt(fleet, servers, "--wait")
    assert "cannot save the keys" in result.stdout + result.stderr
    assert result.returncode != 0
    replicas[0].execute("SET GLOBAL keyring_operations = ON")
    adopt_servers(fleet, servers)
    runtime_directories = [fleet.get_instance(f"payments-{n}").runtime_directory for n in (1, 2, 3)]
    for replica, directory in zip(replicas, runtime_directories[1:], strict=True):
        assert has_saved_key(directory, replica.read_variable("server_uuid"))

    def is_rotation_refused():
        return asyncio.run(get_rotation_error_code(runtime_directories[0])) == 1227

    wait_until(is_rotation_refused, "the revocation", TIMEOUT)

    # The former service starts a server with the shared file again.
    kill_processes([fleet.find_process("host-2")])
    replicas[0].kill()
    earlier_keys = (tmp_path / "keyring").read_bytes()
    replicas[0].start()
    replicas[0].wait_until_running()
    process, server_uuid = replicas[0].find_process(), replicas[0].read_variable("server_uuid")
    if reuses_uuid:
        # Another server's write erases the key that this start has created.
        (tmp_path / "keyring").write_bytes(earlier_keys)
        os.utime(Path(replicas[0].read_variable("datadir"), "auto.cnf"), (0, 0))
    fleet.start_process("host-2")
    wait_until(lambda: replicas[0].find_process() not in (None, process), "a restart", TIMEOUT)
    fleet.wait_until_ready("payments")
    assert has_saved_key(runtime_directories[1], server_uuid)
    assert is_rotation_refused()

    replicas[1].kill()
    wait_until(lambda: not is_rotation_refused(), "the grant", TIMEOUT)
    os.unlink(program)
