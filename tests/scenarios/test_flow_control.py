"""`max_failover_lag` and `estimated_failover_seconds` under a load that the replicas cannot apply."""

import contextlib

import pytest

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.sim.faults import call_admin
from tests.support.scenario import CLUSTER


def read_delay(scenario):
    if scenario.engine == "mysql":
        return scenario.run_as_root(scenario.primary, "SELECT @@binlog_group_commit_sync_delay")[0][0]
    runtime_directory = scenario.fleet.get_instance(scenario.primary).runtime_directory
    return call_admin(runtime_directory, "read_status")["commit_delay"]


@contextlib.contextmanager
def slow_appliers(scenario):
    """The simulator's are slow by their settings. MySQL's then commit at most 32 transactions in 0.4 s."""
    replicas = scenario.replicas if scenario.engine == "mysql" else ()
    for replica in replicas:
        scenario.run_as_root(replica, "SET GLOBAL binlog_group_commit_sync_delay = 400000")
    yield
    for replica in replicas:
        scenario.run_as_root(replica, "SET GLOBAL binlog_group_commit_sync_delay = 0")
    if scenario.engine == "sim":
        scenario.declare(sim={"data_size": "4MiB"})
        scenario.wait_for_status(lambda status: all(item.pending_options for item in status.instances))
        with scenario.inject(faults.Kill(scenario.replicas[0])):
            pass


def test_commits_are_delayed_only_with_a_limit_and_a_running_agent(start_scenario, engine):
    settings = {"sim": {"data_size": "4MiB", "apply_rate": 60}} if engine == "sim" else {}
    with (
        start_scenario(host_count=2, rate=100, replicas=1, commit_timeout="10s", **settings) as scenario,
        slow_appliers(scenario),
    ):
        status = scenario.wait_for_status(lambda status: (status.estimated_failover_seconds or 0) > 6)
        assert status.commit_delay == read_delay(scenario) == 0
        scenario.declare(max_failover_lag="1s")
        scenario.wait_for_status(lambda status: status.commit_delay)
        assert scenario.wait_for_events("commits_delayed")
        wait_until(lambda: read_delay(scenario), "a delay in the engine")
        with scenario.inject(faults.Kill(f"agent:{scenario.primary}")):
            wait_until(lambda: read_delay(scenario) == 0, "the expiry of the delay")
            scenario.wait_for_writes()


@pytest.mark.parametrize("engine", ["sim"])
def test_switchover_completes_under_flow_control(start_scenario):
    """The load is about 300 transactions/s, and about 100 at the longest delay."""
    settings = {
        "sim": {"data_size": "4MiB", "apply_rate": 200},
        "commit_timeout": "10s",
        "drain_timeout": "5m",
    }
    with (
        start_scenario(host_count=2, rate=100, replicas=1, max_failover_lag="10s", **settings) as scenario,
        slow_appliers(scenario),
    ):
        (target,) = scenario.replicas
        scenario.wait_for_status(lambda status: status.commit_delay)
        scenario.fleet.run_command("switchover", CLUSTER, "--to", target)
        scenario.wait_for_status(lambda status: status.primary == target)
        scenario.primary, scenario.replicas = target, (scenario.primary,)
        scenario.wait_for_writes()
