"""An adoption is refused before it changes anything, or can be repeated to its end."""

import pytest

from ackctl.config.mysql_options import SERVER_ID_OFFSET
from ackctl.engines.mysql.configuration.imported import load_imported_server
from ackctl.lab.waiting import wait_until
from ackctl.protocol.failover_marks import add_failover_mark
from ackctl.protocol.gtid import GtidSet
from tests.support.adoption import read_findings, run_adopt
from tests.support.encryption import install_mysqld_with_shared_keyring
from tests.support.foreign_cluster import SHARED_PASSWORD, TIMEOUT, read_row_ids, run_write_load
from tests.takeover.test_foreign_cluster import adopt_servers

pytestmark = pytest.mark.mysql


def test_primary_that_has_fallen_back_to_async_is_adopted_once_appliers_are_ordered(fleet, start_servers):
    primary, *replicas = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=2)
    primary.execute("SET GLOBAL rpl_semi_sync_source_wait_no_replica = OFF")
    replicas[0].execute("SET GLOBAL replica_preserve_commit_order = OFF")
    for replica in replicas:
        replica.follow_source(primary, acking=False)
    assert read_findings(run_adopt(fleet, servers, "--dry-run", "--json")) >= {
        ("corrected", "semi_sync", "host-1"),
        ("blocker", "replica_preserve_commit_order", "host-2"),
    }
    replicas[0].execute("STOP REPLICA; SET GLOBAL replica_preserve_commit_order = ON; START REPLICA")
    with run_write_load([primary.address]) as load:
        adopt_servers(fleet, servers)
        load.wait_for_writes()
    assert not load.errors
    assert primary.read_variable("rpl_semi_sync_source_wait_no_replica") == 1


def test_adoption_resumes_with_stopped_receivers_and_waiting_commits(fleet, start_servers):
    primary, *replicas = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=2)
    for replica in replicas:
        replica.follow_source(primary)
    primary.execute("SET sql_log_bin = OFF; CREATE USER ackctl_replica_3 IDENTIFIED BY 'another password'")
    with run_write_load([primary.address]) as load:
        assert "move_replica failed on host-3" in run_adopt(fleet, servers).stderr
        primary.execute("SET sql_log_bin = OFF; DROP USER ackctl_replica_3")
        for replica in replicas:
            replica.execute("STOP REPLICA IO_THREAD")
        adopt_servers(fleet, servers)
        load.wait_for_writes()
    assert not load.errors


@pytest.mark.parametrize("id_offset", [0, SERVER_ID_OFFSET])
def test_released_cluster_on_another_account_is_adopted(fleet, start_servers, id_offset):
    primary, *replicas = start_servers(*(id_offset + number for number in (1, 2, 3)))
    primary.execute("SET sql_log_bin = OFF; CREATE USER ackctl_clone, ackctl_replica_2, ackctl_replica_3")
    primary.enable_source(ack_count=2)
    for replica in replicas:
        replica.follow_source(primary)
    adopt_servers(fleet, [primary, *reversed(replicas)])
    assert [replica.read_variable("server_id") - id_offset for replica in replicas] == [2, 3]


def test_servers_are_adopted_once_they_have_the_same_failover_marks(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    primary.execute("INSERT INTO app.writes VALUES (1)")
    wait_until(lambda: read_row_ids(replica.address), "a row", TIMEOUT)
    for epoch, (first, second) in enumerate([(primary, replica), (replica, primary)]):
        statement = f"SET GLOBAL gtid_purged = '+{add_failover_mark(GtidSet(), 'earlier', epoch)}'"
        first.execute(statement)
        findings = read_findings(run_adopt(fleet, servers, "--dry-run", "--json"))
        assert {item[1:] for item in findings if item[0] == "blocker"} == {("failover_marks", "host-2")}
        second.execute(statement)
    adopt_servers(fleet, servers)
    fleet.run_command("switchover", "payments", "--wait")
    replica.execute("INSERT INTO app.writes VALUES (2)")
    wait_until(lambda: read_row_ids(primary.address) == {1, 2}, "the successor's row", TIMEOUT)


@pytest.mark.parametrize("has_acker", [True, False])
def test_unlisted_replica_keeps_applying(fleet, start_servers, has_acker):
    primary, replica, reader = start_servers(1, 2, 3)
    primary.execute("CREATE USER reader IDENTIFIED BY %s", SHARED_PASSWORD)
    primary.execute("GRANT REPLICATION SLAVE ON *.* TO reader")
    primary.enable_source(ack_count=1)
    replica.follow_source(primary, acking=has_acker)
    reader.follow_source(primary, acking=False)
    reader.execute("STOP REPLICA; CHANGE REPLICATION SOURCE TO SOURCE_USER = 'reader'; START REPLICA")
    adopt_servers(fleet, [primary, replica])
    primary.execute("INSERT INTO app.writes VALUES (1)")
    wait_until(
        lambda: reader.read_channel()["Last_SQL_Error"] or read_row_ids(reader.address), "a row", TIMEOUT
    )
    assert read_row_ids(reader.address) == {1}


def test_program_keeps_its_link_and_replica_follows_a_changed_option(fleet, start_servers, mysqld_path):
    primary, replica = servers = start_servers(1, 2)
    replica.kill()
    (replica.directory / "mysql").symlink_to(mysqld_path.parents[1])
    replica.mysqld_path = replica.directory / "mysql/bin/mysqld"
    replica.option_file.write_text(f"{replica.option_file.read_text()}net_write_timeout = 100\n")
    replica.start()
    replica.wait_until_running()
    primary.execute("SET GLOBAL net_write_timeout = 200")
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    assert 'loose_net_write_timeout = "200"' in adopt_servers(fleet, servers)
    server = load_imported_server(fleet.get_instance("payments-2").directory / "run")
    assert (
        server.program,
        server.add_own_options({"loose_net_write_timeout": "200"}).get("net_write_timeout"),
        server.add_own_options({"loose_net_write_timeout": "300"}).get("net_write_timeout"),
    ) == (str(replica.mysqld_path), "100", None)


def test_encrypted_former_primary_is_adopted_and_not_released_without_a_restart(
    fleet, start_servers, mysqld_path, tmp_path
):
    primary, replica = servers = start_servers(1, 2)
    replica.kill()
    directory = tmp_path / "mysql"
    replica.mysqld_path = install_mysqld_with_shared_keyring(mysqld_path, directory, directory / "keyring")
    replica.option_file.write_text(f"{replica.option_file.read_text()}binlog-encryption = ON\n")
    replica.start()
    replica.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    gtid = f"{replica.read_variable('server_uuid')}:1"
    primary.execute("SET gtid_next = %s; INSERT INTO app.writes VALUES (1)", gtid)
    adopt_servers(fleet, servers)
    result = fleet.run_command("release", "payments", "--confirm", "payments", "--wait", check=False)
    assert "installation's keyring" in result.stdout + result.stderr
