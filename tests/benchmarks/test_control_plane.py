"""The control plane benchmark at a scale whose figures mean nothing, and its check."""

import dataclasses
import subprocess
import sys

import pytest
from msgspec.structs import replace

from ackctl.engines.interface import InstanceContext
from ackctl.protocol.configuration import Version
from ackctl.protocol.observation import InstanceState, Observation
from benchmarks.fleet.in_memory.check import VersionMonitor, find_cluster_problems
from benchmarks.fleet.in_memory.engine import InMemoryEngine
from benchmarks.fleet.in_memory.state import StateTable
from tests.support.controller_records import SPEC
from tests.support.programs import CHECKOUT

MEMBERS = ("c0-1", "c0-2", "c0-3")


def test_benchmark_passes_its_check(tmp_path):
    command = [sys.executable, "-m", "benchmarks.fleet.control_plane", f"--dir={tmp_path}"]
    command += ["--clusters=6", "--hosts=3", "--controllers", "1", "2", "--rounds=1", "--idle-seconds=0.1"]
    result = subprocess.run(command, cwd=CHECKOUT, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.count("resizes/s") == 2
    assert result.stdout.endswith("check: PASS (6 clusters, in-memory instances)\n")


@pytest.fixture
def table(tmp_path):
    StateTable.create_file(tmp_path / "states", 1)
    return StateTable(tmp_path / "states")


@pytest.fixture
async def engines(table, tmp_path):
    context = InstanceContext(
        cluster="c0",
        instance="",
        data_directory=tmp_path,
        runtime_directory=tmp_path,
        bind_host="127.0.0.1",
        port=0,
        settings=SPEC.sim,
        cluster_secret="",
    )
    engines = [
        InMemoryEngine(table, dataclasses.replace(context, instance=name, port=port))
        for port, name in enumerate(MEMBERS, start=1)
    ]
    for engine in engines:
        await engine.start()
    for engine in engines[1:]:
        await engine.set_source("127.0.0.1:1", acking=True)
    engines[0].update_state(
        ack_count=1, allowed_replicas=frozenset(MEMBERS[1:]), is_read_only=False, is_gate_open=True
    )
    return engines


@pytest.mark.parametrize(
    ("index", "updates", "expected_problem"),
    [
        (0, [{"ack_count": 2}], "has ack_count=2; expected 1"),
        (0, [{"ack_count": None}, {"ack_count": 1}], "was writable at ack_count=0"),
        (0, [{"is_gate_open": False}], "is not writable"),
        (0, [{"allowed_replicas": frozenset({"c0-2", "c0-3", "c0-4"})}], "allowed_replicas"),
        (1, [{"is_acking": False}], "ackers=['c0-3']"),
        (1, [{"incarnation": None}], "the running instances are"),
        (1, [{"is_read_only": False, "is_gate_open": True}, {"is_read_only": True}], "expected one"),
        (2, [{"version_regression": "accepted_version fell"}], "accepted_version fell"),
    ],
)
def test_check_reports_each_violation(table, engines, index, updates, expected_problem):
    assert not list(find_cluster_problems(SPEC, MEMBERS, table.read_cluster("c0")))
    for changes in updates:
        engines[index].update_state(**changes)
    assert expected_problem in "\n".join(find_cluster_problems(SPEC, MEMBERS, table.read_cluster("c0")))


def test_monitor_finds_a_lower_version_after_a_withdrawn_confirmation():
    monitor, observation = (
        VersionMonitor(),
        Observation(cluster="c0", instance="c0-1", state=InstanceState.DOWN),
    )
    regressions = [
        monitor.find_regression(replace(observation, confirmed_version=version))
        for version in (Version(1, 5), None, Version(1, 4))
    ]
    assert regressions == [None, None, "confirmed_version fell from (1, 5) to (1, 4)"]
