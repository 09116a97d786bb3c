"""Failovers that need neither an operator nor a clone. tests/model/test_election.py has their variants."""

import pytest

from ackctl.lab import faults
from tests.support.scenario import CLUSTER, SUCCESS


def test_primary_that_only_the_controller_reaches_is_replaced_and_rejoins(start_scenario):
    with start_scenario(host_count=3) as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert "cannot replicate from" in scenario.wait_for_events("start_failover")[0].message
            scenario.wait_for_events("promote")
            scenario.wait_for_writes()
        assert scenario.wait_until_ready().primary in scenario.replicas
        assert len(scenario.get_events("promote")) == 1 and not scenario.get_events("mark_errant")


def test_survivor_is_promoted_if_the_primary_fails_before_it_has_the_lower_count(start_scenario):
    with start_scenario(ack_count=2, host_count=3) as scenario:
        lost, survivor = scenario.replicas
        delay = faults.Delay("controllers", peers=scenario.primary, direction="outbound", latency=3.0)
        with scenario.inject(delay):
            outages = [scenario.inject(faults.Kill(f"host:{lost}"))]
            scenario.wait_for_events("degrade_ack_count")
            outages.append(scenario.inject(faults.Kill(f"host:{scenario.primary}")))
        assert scenario.wait_for_events("promote")[0].details["member"][0] == survivor
        for outage in outages:
            outage.heal()


@pytest.mark.parametrize("engine", ["sim"])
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
