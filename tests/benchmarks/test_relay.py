"""The growth benchmark stays runnable with an alternative law, and its checker passes."""

from pathlib import Path

from benchmarks.deployment import MIB, Parameters
from benchmarks.relay.laws import get_command
from benchmarks.relay.measurement import COLUMNS, SCENARIOS, measure_growth


def test_growth_is_measured_with_another_law(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    monkeypatch.setattr("ackctl.lab.local.nodes.ACKCTL_COMMAND", get_command("aimd", "ackctl"))
    parameters = Parameters(write_rate=100, link_bandwidth=2 * MIB, clone_duration=2, baseline_duration=0.5)
    figures, is_correct = measure_growth(SCENARIOS["full-link"], parameters)
    assert is_correct and len(figures.split()) == len(COLUMNS.split())
