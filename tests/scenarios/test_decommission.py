"""`ackctl delete` and `ackctl release` under load."""

import asyncio
import contextlib
import shlex
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.lab import faults
from ackctl.lab.faults.base import FaultInjector
from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from ackctl.transport.files import write_private_file
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT


def test_cancelled_deletion_loses_no_write(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=4, removal_retention="1h") as scenario:
        output = scenario.fleet.run_command("delete", CLUSTER, "--confirm", CLUSTER, "--wait").stdout
        assert "the data is kept until" in output
        assert {item.state for item in scenario.get_status().instances} == {"stopped"}
        assert scenario.write(scenario.primary) != SUCCESS

        scenario.fleet.run_command("cancel", CLUSTER)

        status = scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert {item.name for item in status.instances} == scenario.addresses.keys()


def release_cluster(scenario):
    scenario.fleet.run_command("release", CLUSTER, "--confirm", CLUSTER, "--wait")
    status = scenario.get_status()
    assert status.commit_rate is msgspec.UNSET
    assert status.state == "released" and len(status.instances) == len(scenario.addresses)
    assert_health_checks_pass(status)


def assert_health_checks_pass(status):
    for instance in status.instances:
        url = f"http://{instance.agent_address}/{instance.role}?cluster={status.name}"
        with urllib.request.urlopen(url, timeout=TIMEOUT) as response:
            assert response.read().decode().strip() == instance.name


@pytest.mark.parametrize("count", [1, 2])
def test_release_fails_no_write(start_scenario, count):
    with start_scenario(replicas=count, ack_count=count, ack_floor=count, host_count=3) as scenario:
        release_cluster(scenario)
        scenario.wait_for_writes(600)
        fleet, agents = scenario.fleet, scenario.fleet.layout.get_nodes("agent")
        kill_processes([fleet.launcher.find_process(agent) for agent in agents])
        for agent in agents:
            fleet.run_command(
                "agent", "--config", str(fleet.launcher.get_config_path(agent)), "--stop-instances"
            )
        scenario.wait_for_writes()
        fleet.start_process(*(agent.name for agent in agents))
        assert not scenario.finish()


def read_variables(scenario, instance, *names):
    return scenario.run_as_root(instance, f"SELECT {', '.join(f'@@global.{name}' for name in names)}")[0]


@pytest.mark.parametrize("engine", [pytest.param("mysql", marks=pytest.mark.mysql)])
def test_released_servers_keep_their_roles_across_a_restart(start_scenario):
    names = "max_connections", "max_user_connections", "binlog_expire_logs_auto_purge", "event_scheduler"
    names += "rpl_semi_sync_source_enabled", "rpl_semi_sync_source_wait_for_replica_count"
    with (
        contextlib.ExitStack() as processes,
        start_scenario(replicas=2, ack_count=2, ack_floor=2, host_count=3) as scenario,
    ):
        log_name = scenario.run_as_root(scenario.primary, "SHOW BINARY LOG STATUS")[0][0]
        release_cluster(scenario)
        primary, (first, second) = scenario.primary, scenario.replicas
        assert scenario.run_as_root(primary, "SHOW BINARY LOG STATUS")[0][0] > log_name
        assert "removed" not in scenario.get_events("complete_resize")[-1].message
        assert read_variables(scenario, primary, *names) == (1000, 0, 1, "ON", 1, 2)
        scenario.run_as_root(first, "STOP REPLICA")
        scenario.run_as_root(first, "START REPLICA")
        commands = {
            event.details["instance"]: event.message.partition("run: ")[2]
            for event in scenario.get_events("released")
        }

        for name in (second, primary):
            kill_processes([scenario.fleet.find_process(name)])
            process = processes.enter_context(subprocess.Popen(shlex.split(commands[name])))
            processes.callback(process.kill)

        wait_until(lambda: scenario.write(primary) == SUCCESS, "a write with both acks", TIMEOUT)
        scenario.wait_for_writes()
        assert read_variables(scenario, primary, *names) == (1000, 0, 1, "ON", 1, 2)
        assert read_variables(scenario, primary, "rpl_semi_sync_source_timeout") == (2**64 - 1,)
        assert "1290" in scenario.write(second)


def delete_cluster(fleet, name):
    fleet.run_command("delete", name, "--confirm", name, "--wait")


def list_data_directories(fleet, cluster):
    return {item.data_directory for item in fleet.list_instances(cluster) if item.data_directory.exists()}


def test_apply_warns_that_it_ignores_the_changes_of_a_released_cluster(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(replicas=1), host_count=2)
    fleet.run_command("release", CLUSTER, "--confirm", CLUSTER, "--wait")
    (path := tmp_path / "changed.toml").write_text(format_fleet_file(replicas=1, removal_retention="7s"))
    result = fleet.run_command("apply", str(path))
    assert "ignored, because an operator has ordered its release" in result.stdout + result.stderr


def test_deletion_needs_the_name_and_frees_it(start_fleet, engine):
    fleet = start_fleet(format_fleet_file(engine=engine, replicas=1), host_count=2)
    spec, directories = fleet.get_status(CLUSTER).spec, list_data_directories(fleet, CLUSTER)
    for arguments in ((CLUSTER,), (CLUSTER, "--confirm", "payment"), ("pay*", "--confirm", "pay*")):
        assert fleet.run_command("delete", *arguments, check=False).returncode == 2
    assert "delete the data of every instance" in fleet.run_command("delete", CLUSTER, "--dry-run").stdout
    assert fleet.get_status(CLUSTER).generation == 1

    delete_cluster(fleet, CLUSTER)
    assert not fleet.get_statuses() and not any(path.exists() for path in directories)

    apply_fleet_file(fleet, {CLUSTER: spec})
    status = fleet.wait_for_status(CLUSTER, lambda status: status.state == "ready")
    assert [instance.name for instance in status.instances] == ["payments-3", "payments-4"]


@pytest.mark.parametrize("store_fault", [faults.RestoreStore(), faults.LoseStore()], ids=["restore", "loss"])
def test_recovery_neither_revives_nor_deletes_the_wrong_cluster(start_fleet, store_fault):
    fleet_file = format_fleet_file("stopped", "revived", "released", replicas=1, removal_retention="1h")
    fleet_file += (
        '[clusters.deleted]\nremoval_retention = "0s"\n[clusters.reused]\nremoval_retention = "0s"\n'
    )
    fleet = start_fleet(fleet_file, host_count=3, injects_faults=True)
    injector, specs = FaultInjector(fleet), {status.name: status.spec for status in fleet.get_statuses()}
    delete_cluster(fleet, "revived")
    with injector.inject(faults.BackUpStore()):
        fleet.run_command("cancel", "revived")
    for name in ("stopped", "deleted", "reused"):
        delete_cluster(fleet, name)
    fleet.run_command("release", "released", "--confirm", "released", "--wait")
    del specs["deleted"]
    apply_fleet_file(fleet, specs)
    fleet.wait_until_ready("revived", "reused")
    directories = list_data_directories(fleet, None)
    released_processes = [instance.find_process() for instance in fleet.list_instances("released")]

    with injector.inject(store_fault):
        pass

    expected = {"stopped": "paused", "revived": "ready", "released": "released", "reused": "ready"}
    wait_until(
        lambda: {status.name: status.state for status in fleet.get_statuses()} == expected,
        lambda: f"{expected}, not {[(status.name, status.reason) for status in fleet.get_statuses()]}",
    )
    fleet.run_command("resume", "stopped")
    fleet.run_command("wait")
    assert fleet.get_status("stopped").state == "deleted"
    assert list_data_directories(fleet, None) == directories
    assert all(process.is_running() for process in released_processes)
    assert_health_checks_pass(fleet.get_status("released"))
    fleet.run_command("cancel", "stopped")
    fleet.wait_until_ready("stopped")


def release_and_import_cluster(fleet):
    fleet.run_command("release", CLUSTER, "--confirm", CLUSTER, "--wait")
    instances = fleet.list_instances()
    processes = {instance.find_process() for instance in instances}

    # The path of a socket in pytest's directory exceeds the limit of sun_path.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        for instance in instances:
            (link := Path(directory, instance.host)).symlink_to(instance.runtime_directory)
            text = (link / "superuser.cnf").read_text().replace(str(instance.runtime_directory), str(link))
            write_private_file(link / "login.cnf", text)
        fleet.run_command(
            "adopt",
            "orders",
            "--defer-restart",
            *(f"--server={item.host}={directory}/{item.host}/login.cnf" for item in instances),
        )

    fleet.wait_until_ready("orders")
    return instances, processes


@pytest.mark.mysql
def test_encrypted_server_starts_with_its_keyring_after_an_import_and_a_second_release(start_fleet):
    encryption = f"\n[clusters.{CLUSTER}.mysql]\nencryption = true\n"
    fleet = start_fleet(format_fleet_file(engine="mysql", replicas=2) + encryption, host_count=3)
    instances, processes = release_and_import_cluster(fleet)
    kill_processes([instances[-1].find_process()])
    wait_until(lambda: "restarted" in fleet.run_command("events", "orders").stdout, "a restart", TIMEOUT)
    fleet.wait_until_ready("orders")
    programs = {process.cmdline()[0] for process in processes if process.is_running()}
    fleet.run_command("release", "orders", "--confirm", "orders", "--wait")
    lines = fleet.run_command("events", "orders").stdout.splitlines()
    reported_programs = {line.partition("run: ")[2].split()[0] for line in lines if "run: " in line}
    assert len(programs) == 2 and programs < reported_programs
    assert all(Path(f"{program}.my").exists() for program in reported_programs)


@pytest.mark.mysql
def test_released_cluster_is_imported_under_another_name(start_fleet):
    fleet = start_fleet(format_fleet_file(engine="mysql", replicas=1), host_count=3)
    instances, processes = release_and_import_cluster(fleet)
    # The former cluster's login stays valid, because an interrupted adoption is repeated with it.
    for instance in (*instances, *fleet.list_instances("orders")):
        for is_superuser in (False, True):
            asyncio.run(
                MysqlJobs(fleet, instance).run_program("mysql", "-e", "DO 0", is_superuser=is_superuser)
            )
    fleet.run_command("delete", CLUSTER, "--confirm", CLUSTER, "--wait")
    fleet.run_command("switchover", "orders", "--wait")
    assert all(process.is_running() for process in processes)
    apply_fleet_file(fleet, {"orders": replace(fleet.get_status("orders").spec, removal_retention=0)})
    fleet.run_command("restart", "orders", "--wait")
    fleet.run_command("release", "orders", "--confirm", "orders", "--wait")
    for instance in instances:
        text = (instance.runtime_directory / "my.cnf").read_text()
        assert "ackctl has released orders" in text and 'offline_mode="ON"' not in text
