"""A lease fences a deposed primary, and fails no write of a healthy one."""

import time

import pytest

from tests.independent.experiment import run_experiment
from tests.independent.instrumented_fleet import InstrumentedFleet
from tests.independent.scenarios import ENGINES, get_host

GRANT_DURATION = 2


@pytest.mark.parametrize("engine", ENGINES)
def test_lease_outlasts_the_agents_and_ends_before_a_successor_commits(tmp_path, engine):
    """`commit_timeout` is so long that only the lease can close the gate."""
    with run_experiment(
        tmp_path, engine, replicas=2, settings='commit_timeout = "120s"', fleet_type=InstrumentedFleet
    ) as experiment:
        history = experiment.history
        primary, replicas = experiment.get_members()
        primary_host, *replica_hosts = [get_host(experiment, name) for name in (primary, *replicas)]
        with experiment.record_interval(history.healthy_intervals.append):
            for names in (["controller-1", *replica_hosts], [primary_host]):
                experiment.kill(*names)
                time.sleep(GRANT_DURATION)  # Every earlier grant expires.
                experiment.wait_for_commits()
            experiment.heal()  # The primary's agent starts first, and finds no grantor.
            experiment.wait_until_ready()

        experiment.fleet.inject("partition", primary)
        with experiment.record_interval(lambda interval: history.lease_outages.append((interval, primary))):
            experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")
            experiment.wait_for_commits(300)
