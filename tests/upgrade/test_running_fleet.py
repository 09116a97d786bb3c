"""A fleet that the previous release started is upgraded process by process, under load."""

import asyncio
import contextlib

import pytest

from ackctl.config.fleet_file import parse_fleet_file
from ackctl.lab.errors import LabError
from ackctl.lab.experiment import Experiment, Traffic
from ackctl.lab.fleet import is_converged
from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file
from tests.support.old_release import upgrade_process
from tests.support.scenario import CLUSTER, TIMEOUT, Scenario, assert_throughout
from tests.support.stored_records import read_record

ENGINES = ["sim", pytest.param("mysql", marks=pytest.mark.mysql)]


@pytest.fixture
def start_old_scenario(old_release, tmp_path):
    with contextlib.ExitStack() as cleanup:

        def start(engine, **options):
            # The timeout keeps a loaded machine from closing the gate.
            settings = {"commit_timeout": "10s"} | ({"sim": {"data_size": "4MiB"}} if engine == "sim" else {})
            fleet_file = format_fleet_file(engine=engine, **settings)
            fleet = cleanup.enter_context(old_release.start_fleet(tmp_path, fleet_file, **options))
            experiment = Experiment(
                fleet, parse_fleet_file(fleet_file.encode()).clusters, Traffic(), 0, print
            )
            cleanup.callback(experiment.save_events)
            experiment.start(cleanup)
            return cleanup.enter_context(Scenario(experiment, engine, settings))

        yield start


def upgrade_nodes(scenario, kind):
    for node in scenario.fleet.layout.get_nodes(kind):
        upgrade_process(scenario.fleet, node.name)
        scenario.wait_for_writes()


def get_pids(scenario):
    return [scenario.fleet.find_process(name).pid for name in (scenario.primary, *scenario.replicas)]


def assert_no_repair(scenario):
    kinds = ("start_failover", "schedule_replacement", "fail_clone", "discard_instance", "mark_exposed")
    assert [event.message for kind in kinds for event in scenario.get_events(kind)] == []


@pytest.mark.parametrize("engine", ENGINES)
def test_upgrade_during_a_resize_fails_no_write(start_old_scenario, old_release, engine):
    scenario = start_old_scenario(engine, host_count=5, controller_count=2)
    fleet, pids = scenario.fleet, get_pids(scenario)
    # One clone starts before the upgrade. The other has no host, so the resize outlasts the upgrade.
    spare_host = min(fleet.layout.get_host_specs().keys() - {item.host for item in fleet.list_instances()})
    old_release.run_command(fleet, "cordon", spare_host)
    data_size = scenario.wait_for_status(lambda status: status.instances[0].data_size).instances[0].data_size
    scenario.settings |= {"replicas": 4, "ack_count": 2, "max_clone_rate": f"{data_size // 60}B/s"}
    scenario.experiment.checker.record_spec(CLUSTER, replicas=4, ack_count=2, ack_floor=1)
    old_release.declare_fleet(fleet, format_fleet_file(engine=engine, **scenario.settings))
    scenario.wait_for_status(
        lambda status: any(item.clone and item.clone.copied_bytes for item in status.instances)
    )

    upgrade_nodes(scenario, "agent")
    upgrade_process(fleet, "controller-1")
    wait_until(lambda: not fleet.find_process("controller-2"), "the exit of the old controller", TIMEOUT)
    upgrade_process(fleet, "controller-2")
    status = scenario.get_status()
    assert (status.ack_count, status.completed_generation) == (1, 1)

    fleet.run_command("uncordon", spare_host)
    scenario.declare(max_clone_rate="200MB/s")
    status = scenario.wait_for_status(is_converged)
    assert (status.ack_count, len(status.instances), get_pids(scenario)) == (2, 5, pids)
    if engine == "mysql":
        assert (status.state, status.reason_code) == ("degraded", "servers_unguarded")
        jobs = MysqlJobs(fleet, fleet.get_instance(scenario.primary))
        with pytest.raises(LabError, match="ERROR 1227"):
            asyncio.run(jobs.run_program("mysql", "-e", "SET sql_log_bin = 0"))
        asyncio.run(jobs.run_program("mysqldump", "--all-databases", "--single-transaction"))
    assert all(instance.configuration.manifest for instance in fleet.list_instances())
    scenario.resize(remove=scenario.replicas)
    if engine == "sim":
        # A simulator process of the previous release has no method that hashes rows.
        status = scenario.wait_for_status(
            lambda status: any(item.comparison and item.comparison.blocker for item in status.instances)
        )
        assert status.reason_code == "awaiting_verification"
        fleet.run_command("verify", CLUSTER, "--skip")
    scenario.wait_for_events("delete_instance", 2)
    assert_no_repair(scenario)
    assert scenario.finish() == {}


@pytest.mark.parametrize("engine", ENGINES)
def test_old_controller_resizes_and_fails_over_with_upgraded_agents(start_old_scenario, old_release, engine):
    scenario = start_old_scenario(engine, host_count=4)
    upgrade_nodes(scenario, "agent")
    scenario.experiment.checker.record_spec(CLUSTER, replicas=3, ack_count=1, ack_floor=1)
    old_release.run_command(scenario.fleet, "resize", CLUSTER, "--replicas=3")
    assert len(scenario.wait_until_ready().instances) == 4
    assert_no_repair(scenario)

    scenario.experiment.checker.record_fault(CLUSTER, scenario.primary)
    scenario.fleet.find_process(scenario.primary).kill()
    scenario.wait_for_events("promote")
    scenario.finish()


def test_controllers_that_are_upgraded_first_wait_for_the_agents(start_old_scenario):
    scenario = start_old_scenario("sim", host_count=4, controller_count=2)
    fleet = scenario.fleet
    with pytest.raises(LabError, match="4 agents are older than this controller"):
        upgrade_process(fleet, "controller-1")
    scenario.wait_until_ready()

    upgrade_process(fleet, "controller-2")
    scenario.resize(replicas=3)
    status = scenario.wait_for_status(lambda status: status.reason_code == "agent_outdated")
    assert (status.state, len(status.instances)) == ("blocked", 3)
    assert_throughout(3, lambda: read_record(fleet, CLUSTER).primary_instance.unhealthy_since is None)
    upgrade_nodes(scenario, "agent")
    assert len(scenario.wait_until_ready().instances) == 4
    assert_no_repair(scenario)
    assert scenario.finish() == {}


def test_one_outdated_agent_does_not_hold_up_a_failover(start_old_scenario):
    scenario = start_old_scenario("sim", host_count=3)
    fleet = scenario.fleet
    for name in (*(fleet.get_instance(replica).host for replica in scenario.replicas), "controller-1"):
        upgrade_process(fleet, name)
    scenario.wait_for_status(lambda status: status.reason_code == "agent_outdated")
    scenario.experiment.checker.record_fault(CLUSTER, scenario.primary)
    fleet.find_process(scenario.primary).kill()
    scenario.wait_for_status(lambda status: status.primary in scenario.replicas)
    scenario.wait_for_writes()
    upgrade_process(fleet, fleet.get_instance(scenario.primary).host)
    scenario.finish()
