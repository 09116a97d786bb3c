"""Adopted servers whose identity or directory could be taken for another's."""

import contextlib
import shutil

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError
from ackctl.lab.waiting import wait_until
from tests.support.adoption import read_findings, run_adopt
from tests.support.foreign_cluster import TIMEOUT
from tests.support.stored_records import read_record

pytestmark = pytest.mark.mysql


def test_restored_uuid_is_replaced(fleet, start_servers):
    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    server_uuid, path = replica.read_variable("server_uuid"), replica.data_directory / "auto.cnf"
    content, node = path.read_bytes(), fleet.layout.get_nodes("agent")[1]
    assert run_adopt(fleet, servers, "--wait").returncode == 0
    fleet.kill_nodes([node])
    replica.kill()
    path.write_bytes(content)
    replica.start()
    replica.wait_until_running()
    fleet.start_process(node.name)

    def is_serving():
        replica.wait_until_running()
        with contextlib.suppress(MySQLError, OSError, EngineError):
            return not replica.read_variable("offline_mode")

    wait_until(is_serving, "the replica to serve", TIMEOUT)
    assert replica.read_variable("server_uuid") != server_uuid


def test_duplicate_id_at_two_acks_and_nested_state_directory_are_blockers(fleet, start_servers):
    primary, *replicas = servers = start_servers(1, 2, 2)
    primary.enable_source(ack_count=2)
    for replica in replicas:
        replica.follow_source(primary)
    fleet.kill_nodes([node := fleet.layout.get_nodes("agent")[0]])
    state_directory = fleet.launcher.get_data_directory(node)
    state_directory.symlink_to(shutil.move(state_directory, primary.data_directory / "state"))
    fleet.start_process(node.name)

    findings = read_findings(run_adopt(fleet, servers, "--dry-run", "--json"))

    assert ("blocker", "duplicate_server_id", "host-2") in findings
    assert {host for _, code, host in findings if code == "host"} == {"host-1"}


def test_server_restarts_without_the_directory_of_its_socket_and_pid_file(fleet, start_servers):
    def wait_for_next_run(incarnation):
        wait_until(lambda: get_incarnation() not in (None, incarnation), "the next run", 60)
        fleet.wait_until_ready("payments")

    def get_incarnation():
        return read_record(fleet, "payments").instances["payments-2"].configuration.incarnation

    primary, replica = servers = start_servers(1, 2)
    replica.kill()
    (directory := replica.directory / "run").mkdir()
    original_path, replica.socket_path = replica.socket_path, directory / "s.sock"
    for path in (replica.option_file, replica.login_file):
        path.write_text(path.read_text().replace(str(original_path), str(replica.socket_path)))
    replica.option_file.write_text(f"{replica.option_file.read_text()}pid-file = {directory}/mysqld.pid\n")
    replica.start()
    replica.wait_until_running()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    assert run_adopt(fleet, servers, "--wait").returncode == 0

    incarnation = get_incarnation()
    shutil.rmtree(directory)
    replica.kill()
    wait_for_next_run(incarnation)

    incarnation = get_incarnation()
    fleet.kill_nodes([fleet.layout.get_node("host-2")])
    replica.kill()
    directory.mkdir()
    replica.start()
    replica.wait_until_running()
    fleet.start_process("host-2")
    wait_for_next_run(incarnation)
