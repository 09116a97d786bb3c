import contextlib

import pytest

from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import Scenario


@pytest.fixture(params=["sim", pytest.param("mysql", marks=pytest.mark.mysql)])
def engine(request):
    return request.param


@pytest.fixture
def start_scenario(engine, tmp_path):
    """Return a context manager for one cluster under load. Its exit heals all faults and runs the checker."""

    @contextlib.contextmanager
    def start(*, host_count=5, rate=200.0, **settings):
        if engine == "sim":
            settings.setdefault("sim", {"data_size": "4MiB"})
        fleet_file = format_fleet_file(engine=engine, **settings)
        options = FleetOptions(host_count=host_count, injects_faults=True)
        with (
            run_experiment(tmp_path, fleet_file, options, Traffic(rate=rate)) as experiment,
            Scenario(experiment, engine, settings) as scenario,
        ):
            yield scenario

    return start
