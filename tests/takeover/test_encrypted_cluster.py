"""Encrypted servers that were set up by hand, with the keyring of the installation."""

import os

import pytest

from ackctl.lab.waiting import wait_until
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
