"""Parsing of scenario files, and the scenarios that campaigns generate."""

import re
from pathlib import Path
from typing import get_args

import pytest

from ackctl.config.validation import ValidationError
from ackctl.lab.campaign.generator import generate_scenario
from ackctl.lab.faults import AnyFault, ClockSkew
from ackctl.lab.jobs import AnyJob
from ackctl.lab.scenario import parse_scenario
from tests.support.fleet_files import format_fleet_file

DEMO_PATH = Path(__file__).parents[2] / "examples/demo.toml"


def parse_step(step: str):
    return parse_scenario(f"{format_fleet_file()}\n[[steps]]\n{step}".encode())


def test_units_are_converted_and_a_skew_enables_instrumentation():
    settings = parse_step(
        'at = "1m"\nfault = { kind = "clock_skew", target = "agents", offset = "-2s" }'
    ).settings
    assert (settings.steps[0].at, settings.steps[0].fault) == (60, ClockSkew("agents", offset=-2))
    assert settings.local.injects_faults


def test_engine_option_replaces_the_declared_engine():
    assert parse_scenario(DEMO_PATH.read_bytes(), "mysql").fleet.clusters["payments"].engine == "mysql"


@pytest.mark.parametrize(
    ("step", "message"),
    [
        ('fault = { kind = "kil", target = "primary" }', "did you mean 'kill'"),
        ('fault = { kind = "kill", target = "leader" }', "the target 'leader' is neither"),
        ('fault = { kind = "partition", target = "primary", peers = ["host-99"] }', "the target 'host-99'"),
        ('fault = { kind = "kill" }', "needs a target"),
        ('on_event = "start_clones"', "did you mean 'start_clone'"),
        ('cluster = "orders"', "cluster='orders' matches none of payments"),
        ('command = ["resize", "payments"]', "bypasses the checker"),
        ('duration = "1s"', "duration needs a fault"),
        ("at = 5", "expected a string with a unit"),
    ],
)
def test_invalid_step_is_rejected(step, message):
    with pytest.raises(ValidationError, match=re.escape(message)):
        parse_step(step)


@pytest.mark.parametrize("engine", ["sim", "mysql"])
def test_generated_scenarios_are_valid_repeatable_and_use_every_fault(engine):
    fault_types = set()
    for seed in range(100):
        text = generate_scenario(seed, engine)
        assert text == generate_scenario(seed, engine)
        fault_types |= {
            type(step.fault) for step in parse_scenario(text.encode()).settings.steps if step.fault
        }
    assert fault_types == set(get_args(AnyFault))


@pytest.mark.parametrize("engine", ["sim", "mysql"])
def test_generated_scenarios_use_the_production_workload_and_every_job(engine):
    scenarios = [parse_scenario(generate_scenario(seed, engine).encode()).settings for seed in range(30)]
    assert {item.traffic.workload for item in scenarios} == {"production"}
    assert {type(step.job) for item in scenarios for step in item.steps if step.job} == set(get_args(AnyJob))
