"""A DBA's statements that cost a replica rows or received transactions."""

import pytest

from ackctl.agent.instance.position_file import LogPosition, PositionFile
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, SUCCESS, assert_throughout

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def test_replica_that_has_filtered_rows_is_rebuilt(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=4) as scenario:
        filtered = scenario.replicas[0]
        with scenario.inject(faults.Pause(f"agent:{filtered}")):
            scenario.run_as_root(filtered, "SET GLOBAL init_replica = ''")
            scenario.run_as_root(
                filtered,
                "STOP REPLICA SQL_THREAD; CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (app); "
                "START REPLICA SQL_THREAD",
            )
            assert scenario.write(scenario.primary) == SUCCESS
            ((gtid_set,),) = scenario.run_as_root(scenario.primary, "SELECT @@global.gtid_executed")
            scenario.run_as_root(filtered, f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{gtid_set}')")
        (event,) = scenario.wait_for_events("mark_errant")
        assert event.details["instance"] == filtered and "replication_filter" in event.message
        scenario.wait_for_events("stop_instance")
        assert not scenario.finish()


@pytest.mark.parametrize("is_primary_paused", [False, True])
def test_failover_does_not_count_a_replica_that_has_discarded_its_relay_log(
    start_scenario, is_primary_paused
):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        primary, (acker, other) = scenario.primary, scenario.replicas
        scenario.fleet.run_command("hold", CLUSTER, acker, "--for", "1h", "--wait")
        scenario.run_as_root(acker, "STOP REPLICA SQL_THREAD")
        with scenario.inject(faults.Pause(f"agent:{other}")):
            scenario.run_as_root(other, "STOP REPLICA IO_THREAD")
            scenario.wait_for_writes(400)
            with scenario.inject(faults.Pause("controllers")):
                if is_primary_paused:
                    outage = scenario.inject(faults.Pause((f"agent:{primary}", primary)))
                else:
                    outage = scenario.inject(faults.Pause(f"agent:{primary}"))
                    scenario.inject(faults.Kill(primary))
                    assert_throughout(1, lambda: scenario.run_as_root(acker, "SHOW REPLICA STATUS"))
                scenario.run_as_root(acker, "STOP REPLICA; RESET REPLICA")
        scenario.wait_for_events("start_failover")
        scenario.wait_for_status(lambda status: status.state == "blocked" or status.primary in (acker, other))
        assert not scenario.get_events("promote")
        scenario.wait_for_events("relay_log_discarded")
        scenario.wait_for_events("restart")
        outage.heal()
        scenario.fleet.run_command("unhold", CLUSTER, acker)


def test_relay_log_that_is_discarded_while_the_agent_is_down_counts_only_once_it_is_received_again(
    start_scenario,
):
    def has_loss(name):
        return PositionFile(
            scenario.fleet.get_instance(name).directory, LogPosition()
        ).current.continuity.has_loss

    with start_scenario(replicas=1, host_count=2) as scenario:
        primary, (acker,) = scenario.primary, scenario.replicas
        with scenario.inject(faults.Kill(f"agent:{acker}")):
            scenario.wait_for_writes()
            scenario.run_as_root(acker, "STOP REPLICA")
            # The checker samples the acker's set after a success, so the set must outlast the last one.
            assert_throughout(1, lambda: scenario.run_as_root(acker, "SHOW REPLICA STATUS"))
            scenario.run_as_root(acker, "RESET REPLICA")
        scenario.wait_for_events("relay_log_discarded")
        wait_until(lambda: not has_loss(acker), "the replica to receive the transactions again")
        scenario.wait_for_writes()
        assert not scenario.get_events("restart")

        with scenario.inject(faults.Kill(f"agent:{acker}")):
            # The replica applies all that its agent has seen, so only unobserved transactions are lost.
            scenario.wait_for_writes(100)
            scenario.run_as_root(acker, "STOP REPLICA SQL_THREAD")
            scenario.wait_for_writes(100)
            outage = scenario.inject(faults.Kill(f"host:{primary}"))
            # The checker samples the acker's set after a success, so the set must outlast the last one.
            assert_throughout(1, lambda: scenario.run_as_root(acker, "SHOW REPLICA STATUS"))
            scenario.run_as_root(acker, "STOP REPLICA; RESET REPLICA")
        with outage:
            status = scenario.wait_for_status(
                lambda status: (
                    (status.state == "blocked" and status.reason_code == "failover_unsafe")
                    or status.primary == acker
                )
            )
            assert status.primary == primary and len(scenario.get_events("relay_log_discarded")) == 2


def test_replica_that_restarts_after_an_unobserved_discard_of_its_relay_log_does_not_count(start_scenario):
    with start_scenario(replicas=1, host_count=2) as scenario:
        primary, (acker,) = scenario.primary, scenario.replicas
        with scenario.inject(faults.Kill(f"agent:{acker}")):
            # The replica applies all that its agent has seen, so only unobserved transactions are lost.
            scenario.wait_for_writes(100)
            scenario.run_as_root(acker, "STOP REPLICA SQL_THREAD")
            scenario.wait_for_writes(100)
            outage = scenario.inject(faults.Kill(f"host:{primary}"))
            # The checker samples the acker's set after a success, so the set must outlast the last one.
            assert_throughout(1, lambda: scenario.run_as_root(acker, "SHOW REPLICA STATUS"))
            scenario.run_as_root(acker, "STOP REPLICA; RESET REPLICA")
            scenario.inject(faults.Kill(acker))
        with outage:
            status = scenario.wait_for_status(
                lambda status: "restarted, and may have lost" in status.reason or status.primary == acker
            )
            assert status.primary == primary


def test_ack_count_that_is_lowered_and_restored_while_the_agent_is_paused_exposes_the_cluster(start_scenario):
    with start_scenario(replicas=2, ack_count=2, host_count=3) as scenario:
        with scenario.inject(faults.Pause(f"agent:{scenario.primary}")):
            for value in (1, 2):
                statement = f"SET GLOBAL rpl_semi_sync_source_wait_for_replica_count = {value}"
                scenario.run_as_root(scenario.primary, statement)
        assert "changed by hand" in scenario.wait_for_events("exposure")[0].message
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert len(scenario.get_events("exposure")) == 1
