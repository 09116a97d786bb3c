"""`ackctl adopt --server` names what it cannot take over, and then changes nothing."""

import shutil

import pytest

from ackctl.lab.waiting import wait_until
from ackctl.transport.authority import create_authority, issue_certificate
from tests.support.adoption import read_findings, run_adopt
from tests.support.foreign_cluster import (
    TIMEOUT,
    ForeignServer,
    read_row_ids,
    run_write_load,
)

pytestmark = pytest.mark.mysql


def read_server_state(server: ForeignServer) -> tuple:
    return (
        server.execute("SHOW GLOBAL VARIABLES WHERE variable_name NOT LIKE 'gtid%'"),
        server.execute("SELECT user, host, account_locked FROM mysql.user"),
        server.execute("SELECT name FROM mysql.plugin"),
        server.execute("SHOW DATABASES"),
        server.option_file.read_text(),
    )


def test_report_names_each_unsafe_finding_and_changes_nothing(fleet, start_servers):
    *members, outsider = servers = start_servers(1, 2, 2, 4)
    primary, replica, errant_replica = members
    primary.enable_source(ack_count=1)
    for server in servers[1:]:
        server.follow_source(primary)
    primary.execute(
        "CREATE ROLE operations; GRANT CONNECTION_ADMIN ON *.* TO operations; GRANT operations TO app; "
        "CREATE USER dba; GRANT SUPER ON *.* TO dba; CREATE USER cdc; GRANT REPLICATION SLAVE ON *.* TO cdc; "
        "CREATE USER loader, backup; GRANT INSERT ON `my%`.* TO loader; GRANT RELOAD ON *.* TO backup; "
        "CREATE TABLE app.legacy (id INT) ENGINE = MyISAM"
    )
    errant_replica.execute("INSERT INTO app.writes VALUES (-1)")
    with run_write_load([primary.address]) as load:
        for server in members:
            wait_until(lambda server=server: read_row_ids(server.address) - {-1}, "replication", TIMEOUT)
        states = list(map(read_server_state, members))
        result = run_adopt(fleet, members, "--dry-run", "--json", "--admin-account", "dba@%")
        assert result.returncode == 1
        assert read_findings(result) >= {
            ("corrected", "rpl_semi_sync_source_timeout", "host-1"),
            ("corrected", "rpl_semi_sync_source_wait_point", "host-1"),
            ("corrected", "sync_binlog", "host-1"),
            ("corrected", "relay_log_recovery", "host-2"),
            ("corrected", "super_read_only", "host-2"),
            ("corrected", "duplicate_server_id", "host-2"),
            ("corrected", "duplicate_server_id", "host-3"),
            ("corrected", "unknown_acker", "host-1"),
            ("blocker", "gate_bypass", "host-1"),
            ("blocker", "errant_gtids", "host-3"),
            ("warning", "replication_account", "host-1"),
            ("blocker", "storage_engine", "host-1"),
        }
        assert ("blocker", "errant_gtids", "host-2") not in read_findings(result)
        assert "app@% has CONNECTION_ADMIN" in result.stdout
        assert (
            "loader@% has write access to mysql.*" in result.stdout and "backup@% has RELOAD" in result.stdout
        )
        for confirmed_account in ("dba@%", "root@localhost"):
            assert f"{confirmed_account} can bypass the gate or the log" in result.stdout
        assert "dba@% has" not in result.stdout

        result = run_adopt(fleet, members)
        assert result.returncode == 1
        assert "dba@% has SUPER" in result.stdout
        assert "nothing was changed" in result.stderr

        primary.execute("DROP TABLE app.legacy; REVOKE operations FROM app; DROP USER dba, loader, backup")
        wait_until(
            lambda: not replica.execute("SELECT 1 FROM mysql.user WHERE user = 'dba'"), "DROP USER", TIMEOUT
        )
        assert [state[0] for state in map(read_server_state, members)] == [state[0] for state in states]
        states = list(map(read_server_state, members[:2]))
        result = run_adopt(fleet, members[:2], "--dry-run")
        assert result.returncode == 0, result.stdout + result.stderr
        assert "lock repl@%" in result.stdout
        assert f"append the fenced options to {primary.option_file}" in result.stdout
        assert list(map(read_server_state, members[:2])) == states
    assert not load.errors
    assert not fleet.get_statuses()
    assert not list(fleet.directory.glob("**/instances/*"))
    assert outsider.read_channel()["Replica_IO_Running"] == "Yes"


@pytest.mark.parametrize(
    ("text", "mode", "expected_error"),
    [
        (None, 0, "is not the absolute path of a file"),
        ("[client]\nuser=root\npassword=Secret-1\n", 0o600, "lacks socket"),
        ("password=Secret-1\n", 0o600, "is not a MySQL option file"),
        ("[client]\nuser=root\npassword=Secret-1\nsocket={directory}/none\n", 0o644, "chmod 600"),
        ("[client]\nuser=root\npassword=Secret-1\nsocket={directory}/none\n", 0o600, "login with login_file"),
    ],
)
def test_invalid_login_file_is_reported_without_its_content(fleet, tmp_path, text, mode, expected_error):
    path = tmp_path / "login.cnf"
    if text:
        path.write_text(text.format(directory=tmp_path))
        path.chmod(mode)
    result = fleet.run_command("adopt", "payments", f"--server=host-1={path}", check=False)
    assert result.returncode == 1
    assert expected_error in result.stderr
    assert "Secret-1" not in result.stderr


def test_unsupported_setups_block_the_adoption(fleet, start_servers):
    primary, delayed_replica, chained_replica = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=3)
    delayed_replica.follow_source(primary)
    chained_replica.follow_source(delayed_replica)
    delayed_replica.execute(
        "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (app); "
        "CHANGE REPLICATION SOURCE TO SOURCE_DELAY = 60; START REPLICA"
    )
    primary.execute(
        "SET sql_log_bin = OFF; GRANT INSERT ON app.* TO repl; SET GLOBAL rpl_semi_sync_source_enabled = OFF"
    )
    primary.execute("CREATE TABLE app.days (paid_at TIMESTAMP, day DATE AS (DATE(paid_at)) STORED)")
    chained_replica.execute("SET GLOBAL replica_exec_mode = IDEMPOTENT")
    result = run_adopt(fleet, servers, "--json")
    assert result.returncode == 1
    assert {finding[1:] for finding in read_findings(result) if finding[0] == "blocker"} == {
        ("spec", "host-1"),
        ("semi_sync", "host-1"),
        ("shared_account", "host-1"),
        ("generated_column", "host-1"),
        ("filter", "host-2"),
        ("channel", "host-2"),
        ("channel", "host-3"),
        ("replica_exec_mode", "host-3"),
    }
    assert not fleet.get_statuses()
    assert "expected one server without a source" in run_adopt(fleet, servers[1:]).stderr


def test_setups_that_would_refuse_clients_or_stop_an_applier_block_the_adoption(
    fleet, start_servers, tmp_path
):
    create_authority(tmp_path / "tls")
    tls = issue_certificate(tmp_path / "tls", "database", hosts=["localhost"])
    primary, checked_replica, certified_replica = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=1)
    for replica in servers[1:]:
        replica.follow_source(primary)
    primary.execute("SET sql_log_bin = OFF; ALTER USER app REQUIRE X509")
    checked_replica.execute(
        "SET sql_log_bin = OFF; CREATE USER applier; GRANT REPLICATION_APPLIER ON *.* TO applier; "
        "STOP REPLICA; CHANGE REPLICATION SOURCE TO PRIVILEGE_CHECKS_USER = applier, REQUIRE_ROW_FORMAT = 1; "
        "START REPLICA"
    )
    shutil.copy(tls.certificate_file, certified_replica.data_directory / "server-cert.pem")
    result = run_adopt(fleet, servers, "--json")
    assert result.returncode == 1
    assert {finding[1:] for finding in read_findings(result) if finding[0] == "blocker"} == {
        ("tls", "host-1"),
        ("applier_account", "host-2"),
        ("gate_bypass", "host-2"),
        ("host", "host-3"),
    }
    assert "MySQL did not generate" in result.stdout
