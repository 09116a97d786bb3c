"""`ackctl local`, as an operator's script uses it."""

import json
import socket
import subprocess
import tomllib
from collections import Counter
from pathlib import Path

import psutil
import pytest
import redis

from ackctl.lab.fleet import FleetOptions, LocalFleet
from ackctl.lab.local.layout import create_layout, has_layout
from ackctl.lab.local.nodes import ACKCTL_COMMAND
from ackctl.lab.local.processes import is_process_alive, kill_processes, list_descendants
from tests.support.fleet_files import format_fleet_file


@pytest.fixture
def run_local(tmp_path):
    (tmp_path / "fleet.toml").write_text(format_fleet_file())

    def run(*arguments, exit_code=0):
        command = [*ACKCTL_COMMAND, "local", *arguments, "--dir", "fleet"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert result.returncode == exit_code, result.stdout + result.stderr
        return result.stderr if exit_code else result.stdout

    yield run
    if has_layout(tmp_path / "fleet"):
        LocalFleet.open(tmp_path / "fleet").stop()


def connect_to_primary(fleet: LocalFleet) -> redis.Redis:
    host, port = fleet.get_instance(fleet.get_status("payments").primary).address.split(":")
    return redis.Redis(host, int(port))


@pytest.mark.parametrize("store", ["sqlite", pytest.param("etcd", marks=pytest.mark.etcd)])
def test_restart_keeps_data_and_resizes_and_down_leaves_no_process(run_local, tmp_path, store):
    run_local("up", "fleet.toml", "--hosts", "4", "--controllers", "2", "--store", store)
    fleet = LocalFleet.open(tmp_path / "fleet")
    assert fleet.get_status("payments").state == "ready"
    assert len(tomllib.loads((tmp_path / "fleet/client.toml").read_text())["controllers"]) == 2
    assert (tmp_path / "fleet/client.toml").stat().st_mode & 0o077 == 0
    fleet.run_command("resize", "payments", "--replicas", "3", "--wait")
    with connect_to_primary(fleet) as client:
        assert client.set("key", "value")

    entries = json.loads(run_local("ps", "--json"))
    expected_counts = {"agent": 4, "controller": 2, "instance": 4, "store": 3 if store == "etcd" else 0}
    assert Counter(entry["kind"] for entry in entries) == Counter(expected_counts)
    assert all(Path(entry["data_directory"]).is_dir() for entry in entries)
    processes = [psutil.Process(entry["pid"]) for entry in entries]
    processes += [descendant for process in processes for descendant in list_descendants(process)]
    run_local("down")
    assert not any(map(is_process_alive, processes))
    assert json.loads(run_local("ps", "--json")) == []

    run_local("up", "fleet.toml")
    assert fleet.get_status("payments").spec.replicas == 3
    with connect_to_primary(fleet) as client:
        assert client.get("key") == b"value"


def test_start_revives_killed_nodes_and_down_finds_instances_of_a_dead_agent(run_local, tmp_path):
    run_local("up", "fleet.toml", "--hosts", "3")
    fleet = LocalFleet.open(tmp_path / "fleet")
    for name in ("controller-1", "host-1"):
        kill_processes([fleet.find_process(name)])
        assert name not in [entry.name for entry in fleet.list_processes()]
        run_local("start", name)
    fleet.wait_until_ready()
    assert "expected one of host-1" in run_local("start", "host-9", exit_code=2)

    instance_processes = [instance.find_process() for instance in fleet.list_instances()]
    kill_processes([fleet.find_process("host-2")])
    run_local("down")
    assert not any(map(is_process_alive, instance_processes))


def test_port_that_is_taken_after_the_probe_is_replaced(tmp_path, monkeypatch):
    listeners = []

    def create_layout_and_take_port(*arguments):
        layout = create_layout(*arguments)
        if not listeners:
            node = layout.get_node("host-1")
            listeners.append(socket.create_server((node.host, node.port)))
        return layout

    monkeypatch.setattr("ackctl.lab.fleet.create_layout", create_layout_and_take_port)
    with (
        LocalFleet.start(tmp_path, format_fleet_file(), FleetOptions(host_count=3)) as fleet,
        listeners[0] as listener,
    ):
        node = fleet.layout.get_node("host-1")
        assert (node.host, node.port) != listener.getsockname()


def test_invalid_input_changes_nothing(run_local, tmp_path):
    assert "replicas=2 needs 3 hosts, not 2" in run_local("up", "fleet.toml", "--hosts", "2", exit_code=2)
    assert "holds no local fleet" in run_local("down", exit_code=2)
    assert not (tmp_path / "fleet").exists()
    (tmp_path / "fleet").mkdir()
    (tmp_path / "fleet/notes.txt").touch()
    assert "neither an empty directory nor a local fleet" in run_local("up", "fleet.toml", exit_code=2)
