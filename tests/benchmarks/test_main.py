"""`python -m benchmarks`, at a scale whose figures mean nothing."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[2]
SMALL_SCALE = ("write_rate=200", "clone_duration=0.1", "baseline_duration=1")


def run_benchmarks(*arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "benchmarks", *arguments]
    return subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True, check=False)


def test_resize_reports_ackctl_beside_the_runbook(tmp_path: Path) -> None:
    output_path, plot_path = tmp_path / "results.json", tmp_path / "latency.png"
    result = run_benchmarks(
        *("resize", "--system=ackctl", "--system=runbook", f"--directory={tmp_path}"),
        *(f"--output={output_path}", f"--plot={plot_path}", *(f"--set={item}" for item in SMALL_SCALE)),
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "runbook: promise 4: K rose to 2" in result.stdout
    for run in json.loads(output_path.read_text())["runs"]:
        assert [phase["name"] for phase in run["phases"]] == ["baseline", "grow", "replace", "shrink"]
        assert run["success_count"] > 0
    assert set(tmp_path.iterdir()) == {output_path, plot_path}


@pytest.mark.parametrize("argument", ["no-such-case", "--set=no_such_parameter=1", "--repeats=0"])
def test_invalid_argument_is_named(argument: str) -> None:
    result = run_benchmarks(argument)
    assert result.returncode == 2
    assert argument.removeprefix("--set=").partition("=")[0] in result.stderr.splitlines()[-1]
