"""Failovers that need neither an operator nor a clone. tests/model/test_election.py has their variants."""

import pytest

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.sim.faults import call_admin
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT


def purge_log(scenario, name):
    """Delete all of the log but its newest file, as an agent does under critical disk pressure."""
    if scenario.engine == "mysql":
        scenario.run_as_root(name, "FLUSH LOCAL BINARY LOGS")
        newest_name = scenario.run_as_root(name, "SHOW BINARY LOGS")[-1][0]
        scenario.run_as_root(name, f"PURGE BINARY LOGS TO '{newest_name}'")
    else:
        instance = scenario.fleet.get_instance(name)
        newest_path = max(instance.data_directory.glob("log/*.log"))
        call_admin(instance.runtime_directory, "purge_log", first_retained_path=str(newest_path))


def wait_until_applied(scenario, name):
    """Wait until `name` has applied a log file more than the replicas that are cut off now."""
    scenario.wait_for_writes(50)
    if scenario.engine == "mysql":
        [(executed_set,)] = scenario.run_as_root(scenario.primary, "SELECT @@gtid_executed")
        scenario.run_as_root(name, f"DO WAIT_FOR_EXECUTED_GTID_SET('{executed_set}')")
    else:
        paths = set((directory := scenario.fleet.get_instance(name).data_directory).glob("log/*.log"))
        wait_until(lambda: len(set(directory.glob("log/*.log")) - paths) >= 2, "two log files", TIMEOUT)


def test_candidate_whose_log_serves_the_lagging_replica_takes_the_writes(start_scenario, engine):
    settings = {"sim": {"log_retention": "16KiB"}} if engine == "sim" else {}
    with start_scenario(replicas=3, ack_count=2, ack_floor=2, host_count=4, **settings) as scenario:
        purged, complete, lagging = scenario.replicas
        with scenario.inject(faults.Partition(lagging, peers=scenario.primary)):
            wait_until_applied(scenario, purged)
            purge_log(scenario, purged)
            outage = scenario.inject(faults.Destroy(scenario.primary))
            scenario.wait_for_events("promote")
            scenario.wait_for_writes()
        assert scenario.get_status().primary == complete and not scenario.get_events("start_clone")
        outage.heal()


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_purged_no_op_of_a_candidate_keeps_no_replica_disconnected(start_scenario):
    with start_scenario(host_count=3) as scenario:
        name = scenario.replicas[0]
        # Without its agent, the primary does not log the no-op, which then reaches no other instance.
        with scenario.inject(faults.Kill(f"agent:{scenario.primary}")):
            scenario.run_as_root(name, "FLUSH SLOW LOGS")
            scenario.wait_for_events("accept_no_ops")
            purge_log(scenario, name)
            outage = scenario.inject(faults.Destroy(scenario.primary))
            scenario.wait_for_events("promote")
            scenario.wait_for_writes()
            assert not scenario.get_events("start_clone") and not scenario.get_events("mark_errant")
        outage.heal()


def test_primary_that_only_the_controller_reaches_is_replaced_and_rejoins(start_scenario):
    with start_scenario(host_count=3) as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert "cannot replicate from" in scenario.wait_for_events("start_failover")[0].message
            scenario.wait_for_events("promote")
            scenario.wait_for_writes()
        assert scenario.wait_until_ready().primary in scenario.replicas
        assert len(scenario.get_events("promote")) == 1 and not scenario.get_events("mark_errant")


def test_survivor_is_promoted_if_the_primary_fails_before_it_has_the_lower_count(start_scenario):
    with start_scenario(ack_count=2, host_count=4) as scenario:
        lost, survivor = scenario.replicas
        delay = faults.Delay("controllers", peers=scenario.primary, direction="outbound", latency=3.0)
        with scenario.inject(delay):
            outages = [scenario.inject(faults.Kill(f"host:{lost}"))]
            scenario.wait_for_events("degrade_ack_count")
            outages.append(scenario.inject(faults.Kill(f"host:{scenario.primary}")))
        assert scenario.wait_for_events("promote")[0].details["member"][0] == survivor
        scenario.wait_for_writes()
        for outage in outages:
            outage.heal()


def test_errant_primary_returns_if_its_only_successor_loses_its_disk(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        (successor,) = scenario.replicas
        scenario.inject(faults.SnapshotDisk(successor))
        scenario.wait_for_writes()
        # A clone would give the cluster a second copy of the checkpoint.
        scenario.fleet.run_command("pause", CLUSTER)
        with scenario.inject(faults.Partition(successor, peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.fleet.run_command("failover", CLUSTER)
            scenario.wait_for_events("mark_errant")
        scenario.inject(faults.RestoreDisk(successor))
        assert scenario.wait_for_events("promote", 2)[1].details["member"][0] == scenario.primary
        scenario.wait_for_writes()
        scenario.fleet.run_command("resume", CLUSTER)
