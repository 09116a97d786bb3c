"""`ackctl adopt --server` on MySQL servers that the tests set up by hand."""

import asyncio
import contextlib
import shutil
import signal
import tomllib

import pytest

from ackctl.config.mysql_options import DURABILITY_OPTIONS
from ackctl.lab.errors import LabError
from ackctl.lab.fleet import LocalFleet, is_converged
from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.local.processes import is_process_alive, kill_processes
from ackctl.lab.waiting import wait_until
from ackctl.transport.authority import create_authority, issue_certificate
from tests.support.adoption import read_findings, run_adopt
from tests.support.foreign_cluster import (
    APP_PASSWORD,
    ROOT_PASSWORD,
    SHARED_PASSWORD,
    TIMEOUT,
    ForeignServer,
    connect_as_app,
    read_row_ids,
    run_write_load,
)

pytestmark = pytest.mark.mysql


def adopt_servers(fleet: LocalFleet, servers: list[ForeignServer]) -> str:
    result = run_adopt(fleet, servers, "--wait")
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def read_event_text(fleet: LocalFleet) -> str:
    return "\n".join(event.message for event in fleet.get_events("payments"))


def get_addresses(fleet: LocalFleet) -> dict[str, str]:
    return {
        instance.name: instance.address
        for instance in fleet.get_status("payments").instances
        if instance.address
    }


def apply_reported_spec(fleet: LocalFleet, report: str, settings: str) -> None:
    text = report.partition("For the fleet file:\n")[2].partition("\n\n")[0]
    assert tomllib.loads(text)["clusters"]["payments"]["mysql"]["options"]["max_allowed_packet"] == str(
        32 * 1024**2
    )
    (path := fleet.directory / "fleet.toml").write_text(
        text.replace('engine = "mysql"', f'engine = "mysql"\n{settings}')
    )
    fleet.run_command("apply", str(path), "--wait")


def test_adoption_ends_with_a_restart_of_each_server(fleet, start_servers):
    primary, *replicas = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=1)
    for replica in replicas:
        replica.follow_source(primary)
    processes = [server.find_process() for server in servers]
    with run_write_load([server.address for server in servers]) as load:
        result = run_adopt(fleet, servers, "--wait", defers_restart=False)
        assert result.returncode == 0, result.stdout + result.stderr
        load.wait_for_writes()
    assert not any(map(is_process_alive, processes))
    status = fleet.wait_for_status("payments", lambda status: status.state == "ready")
    for instance in status.instances:
        wait_until(
            lambda address=instance.address: read_row_ids(address) >= set(load.acknowledged_ids),
            "the rows",
            TIMEOUT,
        )
    jobs = MysqlJobs(fleet, fleet.get_instance(status.primary))
    asyncio.run(jobs.run_program("mysql", "-e", "CREATE DATABASE shop"))
    with pytest.raises(LabError, match="ERROR 1227"):
        asyncio.run(jobs.run_program("mysql", "-e", "SET sql_log_bin = 0"))
    asyncio.run(jobs.run_program("mysql", "-e", "SET sql_log_bin = 0", is_superuser=True))


def test_adoption_without_a_spare_acker_or_host_leaves_the_restart_to_the_operator(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    fleet.run_command("cordon", "host-3", "host-4", "host-5")
    result = run_adopt(fleet, servers, "--wait", defers_restart=False)
    assert result.returncode == 0, result.stdout + result.stderr
    fleet.wait_for_status("payments", lambda status: status.reason_code == "servers_unguarded")
    assert "ackctl restart payments" in fleet.run_command("wait", "payments", check=False).stderr


def test_adopted_cluster_resizes_restarts_and_fails_over(fleet, start_servers):
    *members, outsider = servers = start_servers(1, 2, 2, 4)
    primary, replica, async_replica = members
    primary.enable_source(ack_count=1)
    for server in servers[1:]:
        server.follow_source(primary, acking=server is not async_replica)
    processes = [server.find_process() for server in members]
    with run_write_load([primary.address]) as load:
        report = adopt_servers(fleet, [replica, primary, async_replica])
        load.wait_for_writes()
        assert not load.errors
        print(f"adoption: longest_latency={load.longest_latency:.3f}s, writes={len(load.acknowledged_ids)}")
        assert [server.find_process() for server in members] == processes
        status = fleet.get_status("payments")
        assert (status.primary, status.ack_count, status.connected_acker_count) == ("payments-1", 1, 2)
        assert status.state == "degraded"
        assert [server.read_channel()["Source_User"] for server in members[1:]] == [
            "ackctl_replica_2",
            "ackctl_replica_3",
        ]
        assert len({server.read_variable("server_id") for server in members}) == 3
        for server in members:
            assert server.execute("SELECT 1 FROM mysql.user WHERE user = 'repl' AND account_locked = 'Y'")
            for name in ("rpl_semi_sync_source_timeout", "rpl_semi_sync_source_wait_point", "sync_binlog"):
                assert str(server.read_variable(name)) == DURABILITY_OPTIONS[name]
        wait_until(lambda: "locked" in outsider.read_channel()["Last_IO_Error"], "the refusal", TIMEOUT)
        outsider.kill()
        assert "adopted" in adopt_servers(fleet, members)

        apply_reported_spec(fleet, report, 'removal_retention = "0s"')
        fleet.run_command("resize", "payments", "--replicas", "3", "--ack-count", "2", "--wait")
        assert not load.errors
        load.addresses = list(get_addresses(fleet).values())

        # The server's former service restarts it, twice, while no agent runs.
        for _ in range(2):
            kill_processes([fleet.find_process("host-2")])
            server_uuid = replica.read_variable("server_uuid")
            replica.execute("SHUTDOWN")
            wait_until(lambda: not replica.find_process(), "the shutdown", TIMEOUT)
            replica.start()
            replica.wait_until_running()
            names = ("offline_mode", "super_read_only", "rpl_semi_sync_replica_enabled", "relay_log_recovery")
            assert list(map(replica.read_variable, names)) == [1, 1, 0, 0]
            assert replica.read_channel()["Replica_IO_Running"] == "No"
            assert replica.read_variable("server_uuid") != server_uuid
            process = replica.find_process()
            fleet.start_process("host-2")
            wait_until(lambda: not replica.read_variable("offline_mode"), "the replica to serve", TIMEOUT)
            fleet.wait_until_ready("payments")
            assert replica.find_process() == process

        # The agent restarts a server that has crashed.
        kill_processes([async_replica.find_process()])
        async_replica.wait_until_running()
        wait_until(lambda: not async_replica.read_variable("offline_mode"), "the replica to serve", TIMEOUT)
        fleet.wait_until_ready("payments")
        assert not load.errors

        kill_processes([fleet.find_process("host-1")])
        primary.kill()
        # Without its agent, nothing tells this crash from a shutdown that has released commits.
        status = fleet.wait_for_status("payments", lambda status: "--accept-data-loss" in str(status))
        assert status.primary == "payments-1" and "it has no shutdown guard" in read_event_text(fleet)
        fleet.run_command("failover", "payments", "--accept-data-loss")
        fleet.wait_for_status(
            "payments", lambda status: status.primary != "payments-1" and status.is_gate_open
        )
        load.wait_for_writes()
        fleet.start_process("host-1")
        fleet.wait_until_ready("payments")

        status = fleet.get_status("payments")
        removed_name = "payments-3" if status.primary == "payments-2" else "payments-2"
        fleet.run_command("resize", "payments", "--remove", removed_name, "--wait")
        removed_directory = members[int(removed_name[-1]) - 1].data_directory
        wait_until(lambda: not any(removed_directory.iterdir()), "the deletion", TIMEOUT)
        assert any(removed_directory.with_name("logs").glob("mysql-bin.0*"))
        load.wait_for_writes()
    for address in get_addresses(fleet).values():
        wait_until(
            lambda address=address: read_row_ids(address) >= set(load.acknowledged_ids), address, TIMEOUT
        )
    own_files = [*fleet.directory.glob("**/*.log"), *fleet.directory.glob("**/*.json")]
    texts = [report, str(fleet.get_events()), *(path.read_text(errors="replace") for path in own_files)]
    assert not any(password in text for text in texts for password in (ROOT_PASSWORD, SHARED_PASSWORD))


def test_adopted_server_without_its_log_volume_is_replaced_and_its_logs_stay(fleet, start_servers):
    primary, replica, other = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=1)
    for server in (replica, other):
        server.follow_source(primary)
    adopt_servers(fleet, servers)
    kill_processes([fleet.find_process("host-2"), replica.find_process()])
    (replica.directory / "logs").rename(replica.directory / "detached")
    (replica.directory / "logs").mkdir()
    fleet.start_process("host-2")
    wait_until(lambda: "check that it is mounted" in read_event_text(fleet), "the cause", TIMEOUT)
    assert not any((replica.directory / "logs").iterdir())
    assert any((replica.directory / "detached").glob("mysql-bin.0*"))


@pytest.mark.parametrize("replica_count", [1, 2])
def test_no_write_fails_when_every_replica_must_ack(fleet, start_servers, replica_count):
    primary, *replicas = servers = start_servers(*range(1, replica_count + 2))
    primary.enable_source(ack_count=replica_count)
    for replica in replicas:
        replica.follow_source(primary)
    for server in servers:
        server.execute("INSTALL COMPONENT 'file://component_validate_password'")
    for replica in replicas:
        replica.execute("SET GLOBAL super_read_only = ON")
    with run_write_load([primary.address], client_count=1) as load:
        adopt_servers(fleet, servers)
        load.wait_for_writes()
        assert not load.errors
        print(f"adoption: longest_latency={load.longest_latency:.3f}s, writes={len(load.acknowledged_ids)}")
        assert fleet.get_status("payments").ack_count == replica_count
        assert primary.execute("SHOW STATUS LIKE 'Rpl_semi_sync_source_no_tx'")[0]["Value"] == "0"

        load.addresses = [server.address for server in servers]
        fleet.run_command("switchover", "payments", "--to", "payments-2", "--wait")
        load.wait_for_writes()
    wait_until(lambda: read_row_ids(primary.address) >= set(load.acknowledged_ids), "replication", TIMEOUT)
    assert primary.read_channel()["Source_User"] == "ackctl_replica_1"


@pytest.mark.parametrize("progress", ["one_replica_moved", "one_replica_taken_over"])
def test_interrupted_adoption_resumes(fleet, start_servers, progress):
    primary, *replicas = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=1)
    for replica in replicas:
        replica.follow_source(primary)
    # Each obstacle passes the inspection, and fails one step on the last replica.
    directory = (
        fleet.launcher.get_data_directory(fleet.layout.get_node("host-3")) / "instances" / "payments-3"
    )
    if progress == "one_replica_moved":
        primary.execute(
            "SET sql_log_bin = OFF; "
            "CREATE USER ackctl_replica_3 IDENTIFIED BY 'another password' COMMENT 'memory'"
        )
    else:
        (directory / "state.json.tmp").mkdir(parents=True)
    with run_write_load([primary.address]) as load:
        result = run_adopt(fleet, servers)
        assert result.returncode == 1
        assert (
            f"{'move_replica' if progress == 'one_replica_moved' else 'take_over'} failed on host-3"
            in result.stderr
        )
        assert replicas[0].read_channel()["Source_User"] == "ackctl_replica_2"
        assert fleet.get_status("payments").state == "blocked"
        assert "--server" in fleet.run_command("adopt", "payments", check=False).stderr

        if progress == "one_replica_moved":
            primary.execute("SET sql_log_bin = OFF; DROP USER ackctl_replica_3")
        else:
            (directory / "state.json.tmp").rmdir()
        kill_processes([fleet.find_process("controller-1")])
        fleet.start_process("controller-1")
        adopt_servers(fleet, servers[::-1])
        load.wait_for_writes()
    assert not load.errors
    assert get_addresses(fleet) == {
        f"payments-{number}": server.address for number, server in enumerate(servers, start=1)
    }
    for server in servers:
        assert server.execute("SELECT 1 FROM mysql.user WHERE user = 'repl' AND account_locked = 'Y'")
        assert server.option_file.read_text().count("# ackctl manages") == 1


def test_replica_whose_channel_permits_only_rsa_ciphers_is_moved(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.execute(
        "CHANGE REPLICATION SOURCE TO SOURCE_SSL = 1, SOURCE_TLS_VERSION = 'TLSv1.2', "
        "SOURCE_SSL_CIPHER = 'ECDHE-RSA-AES256-GCM-SHA384'"
    )
    replica.follow_source(primary)
    with run_write_load([primary.address]) as load:
        adopt_servers(fleet, servers)
        load.wait_for_writes()
    assert not load.errors


@pytest.mark.parametrize("is_restart_complete", [True, False])
def test_adoption_resumes_after_a_restart_of_a_replica_that_was_taken_over(
    fleet, start_servers, is_restart_complete
):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    agent_directory = fleet.launcher.get_data_directory(fleet.layout.get_node("host-1"))
    (blocking_directory := agent_directory / "instances/payments-1/state.json.tmp").mkdir(parents=True)
    with run_write_load([server.address for server in servers]) as load:
        assert "take_over failed on host-1" in run_adopt(fleet, servers).stderr
        blocking_directory.rmdir()
        replica.kill()
        if is_restart_complete:
            replica.wait_until_running()
        adopt_servers(fleet, servers)
        load.wait_for_writes()
    wait_until(lambda: read_row_ids(replica.address) >= set(load.acknowledged_ids), "replication", TIMEOUT)


def test_each_start_from_one_disk_snapshot_has_a_new_uuid(fleet, start_servers, tmp_path):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    # This start is the agent's, which stores a UUID. The later ones are those of the former service.
    replica.kill()
    replica.wait_until_running()
    wait_until(lambda: not replica.read_variable("offline_mode"), "the replica to serve", TIMEOUT)
    server_uuids = {replica.read_variable("server_uuid")}
    kill_processes([fleet.find_process("host-2")])
    replica.kill()
    snapshot_directory = shutil.move(replica.data_directory, tmp_path / "snapshot")
    for _ in range(2):
        shutil.copytree(snapshot_directory, replica.data_directory)
        replica.start()
        replica.wait_until_running()
        server_uuids.add(replica.read_variable("server_uuid"))
        replica.kill()
        shutil.rmtree(replica.data_directory)
    assert len(server_uuids) == 3


def test_own_certificate_is_kept(fleet, start_servers, tmp_path):
    create_authority(tmp_path / "tls")
    tls = issue_certificate(tmp_path / "tls", "database", hosts=["localhost"])
    primary, replica = servers = start_servers(1, 2)
    for server in servers:
        server.execute(
            "SET PERSIST ssl_ca = %s, PERSIST ssl_cert = %s, PERSIST ssl_key = %s; ALTER INSTANCE RELOAD TLS",
            *map(str, (tls.ca_file, tls.certificate_file, tls.key_file)),
        )
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    assert replica.read_channel()["Source_SSL_CA_File"] == str(tls.ca_file)
    primary.kill()
    primary.wait_until_running()
    assert primary.read_variable("ssl_cert") == str(tls.certificate_file)
    fleet.wait_for_status("payments", lambda status: is_converged(status) and status.is_gate_open)


@pytest.mark.parametrize(("signal_number", "is_exposed"), [(signal.SIGKILL, False), (signal.SIGTERM, True)])
def test_only_a_shutdown_after_the_adoption_is_an_exposure(fleet, start_servers, signal_number, is_exposed):
    primary, replica = servers = start_servers(1, 2)
    primary.execute("SHUTDOWN")
    wait_until(lambda: not primary.find_process(), "the shutdown", TIMEOUT)
    primary.start()
    primary.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    with run_write_load([server.address for server in servers]) as load:
        primary.find_process().send_signal(signal_number)
        wait_until(lambda: load.errors, "a failed write", TIMEOUT)
        wait_until(lambda: "restarting it fenced" in read_event_text(fleet), "the restart", TIMEOUT)
        load.wait_for_writes()
    assert ("a shutdown that the agent did not order" in read_event_text(fleet)) == is_exposed
    status = fleet.wait_for_status("payments", lambda status: status.is_gate_open)
    assert read_row_ids(get_addresses(fleet)[status.primary]) >= set(load.acknowledged_ids)


def test_errant_transaction_is_exported_from_the_original_log(fleet, start_servers):
    primary, replica, errant_replica = servers = start_servers(1, 2, 3)
    primary.enable_source(ack_count=1)
    for server in (replica, errant_replica):
        server.follow_source(primary)
    adopt_servers(fleet, servers)
    errant_replica.execute(
        "SET GLOBAL super_read_only = OFF; INSERT INTO app.writes VALUES (-424242); "
        "SET GLOBAL super_read_only = ON"
    )
    directory = fleet.get_instance("payments-3").directory
    wait_until(lambda: "exported errant transactions" in read_event_text(fleet), "the export", TIMEOUT)
    (export_path,) = directory.glob("errant-transactions-*")
    assert "@1=-424242" in export_path.read_text()


def test_option_lines_and_events_reach_a_new_primary(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    lines = ["transaction-isolation = READ-COMMITTED", "default_time_zone = '+02:00'", "core-file"]
    has_native_password = primary.read_variable("version").startswith("8.")
    lines.append("mysql_native_password" if has_native_password else "loose_innodb_native_foreign_keys = ON")

    def restart_with_options(server, *own_lines):
        (path := server.directory / "included.cnf").write_text(
            "\n".join(["[server]", *lines, *own_lines, ""])
        )
        server.option_file.write_text(f"{server.option_file.read_text()}!include {path}\n")
        server.kill()
        server.start()
        server.wait_until_running()

    restart_with_options(primary)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    assert ("blocker", "settings", "host-2") in read_findings(run_adopt(fleet, servers, "--json"))
    restart_with_options(replica, "sort_buffer_size = 1M")
    primary.execute(
        "CREATE TABLE app.ticks (id INT PRIMARY KEY, port INT); "
        "CREATE EVENT app.tick ON SCHEDULE EVERY 1 SECOND DO REPLACE INTO app.ticks VALUES (1, @@port)"
    )
    if has_native_password:
        primary.execute("ALTER USER app IDENTIFIED WITH mysql_native_password BY %s", APP_PASSWORD)
    adopt_servers(fleet, servers)
    assert 'sort_buffer_size="1048576"' in replica.option_file.read_text()
    fleet.run_command("resize", "payments", "--replicas", "2", "--wait")
    fleet.run_command("switchover", "payments", "--to", "payments-3", "--wait")

    async def read_row():
        with contextlib.closing(await connect_as_app(get_addresses(fleet)["payments-3"])) as session:
            rows = await session.execute(
                "SELECT @@time_zone, @@transaction_isolation, @@core_file FROM app.ticks WHERE port = @@port"
            )
            return [tuple(row.values()) for row in rows]

    rows = wait_until(lambda: asyncio.run(read_row()), "the event to run on the new primary", TIMEOUT)
    assert rows == [("+02:00", "READ-COMMITTED", 1)]
    for instance in fleet.get_status("payments").instances:
        assert (instance.state, instance.pending_options, instance.differing_settings) == ("serving", (), ())
