"""Adopted servers whose identity or directory could be taken for another's."""

import contextlib
import shutil

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError
from ackctl.lab.waiting import wait_until
from tests.support.adoption import read_findings, run_adopt
from tests.support.foreign_cluster import TIMEOUT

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
