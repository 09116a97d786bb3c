"""The relay prototype stays runnable: each design finishes, and the checker passes."""

import argparse

import pytest

from benchmarks.relay.__main__ import measure_growth


@pytest.mark.parametrize("design", ["waves", "relay"])
async def test_growth_survives_a_killed_recipient(design, monkeypatch):
    monkeypatch.setattr("benchmarks.relay.__main__.WRITE_RATES", {"sim": 200})
    arguments = argparse.Namespace(engine="sim", clone_duration=1.0, baseline_duration=0.2)
    assert await measure_growth(arguments, design, "killed-recipient")
