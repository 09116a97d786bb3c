"""`ackctl lab run` and a short slice of `ackctl lab campaign`."""

import subprocess
from pathlib import Path

import pytest

from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.nodes import ACKCTL_COMMAND
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file

DEMO_PATH = Path(__file__).parents[2] / "examples/demo.toml"


def run_lab(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [*ACKCTL_COMMAND, "lab", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def write_scenario(directory: Path, steps: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(f'timeout = "10s"\n{format_fleet_file()}\n[local]\nhost_count = 3\n{steps}')
    return path


def test_demo_passes_and_leaves_no_process(tmp_path):
    result = run_lab("run", DEMO_PATH, "--dir", tmp_path)
    assert result.returncode == 0, result.stdout
    for expected in (
        "5 replicas, K=2",
        "inject kill",
        "started controller-2",
        "2 replicas, K=1",
        "Verdict: PASS",
    ):
        assert expected in result.stdout
    assert LocalFleet.open(tmp_path).list_processes() == []


def test_loss_of_every_copy_fails_the_run(tmp_path):
    steps = '[[steps]]\nwait = "writes"\n[[steps]]\nfault = { kind = "wipe", target = "instances" }'
    result = run_lab("run", write_scenario(tmp_path, steps), "--dir", tmp_path / "fleet")
    assert result.returncode == 1, result.stdout
    assert "BROKEN promise" in result.stdout
    assert "Verdict: FAIL" in result.stdout


def test_missing_event_fails_the_run(tmp_path):
    steps = '[[steps]]\non_event = "start_failover"\ntimeout = "200ms"'
    result = run_lab("run", write_scenario(tmp_path, steps), "--dir", tmp_path / "fleet")
    assert result.returncode == 1, result.stdout
    assert "steps[0] failed: no event of the kind 'start_failover'" in result.stdout


def test_sigterm_stops_the_fleet_with_a_fault_active(tmp_path):
    steps = '[[steps]]\nfault = { kind = "pause", target = "host:primary" }\nduration = "1h"'
    command = [*ACKCTL_COMMAND, "lab", "run", write_scenario(tmp_path, steps), "--dir", tmp_path / "fleet"]
    timeline = tmp_path / "fleet/timeline.log"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(timeline.exists, "the injection", timeout=180)
        finally:
            process.terminate()
    assert process.returncode == 143
    assert LocalFleet.open(tmp_path / "fleet").list_processes() == []


@pytest.mark.parametrize(
    ("engine", "seed"),
    [("sim", 0), ("sim", 1), ("sim", 2), pytest.param("mysql", 0, marks=pytest.mark.mysql)],
)
def test_campaign_slice_passes(tmp_path, engine, seed):
    round_count = 3 if engine == "sim" else 1
    result = run_lab(
        "campaign",
        "--engine",
        engine,
        "--seed",
        seed,
        "--runs",
        1,
        "--rounds",
        round_count,
        "--dir",
        tmp_path,
    )
    assert result.returncode == 0, result.stdout + (tmp_path / f"{engine}-{seed}/output.log").read_text()
