"""Fault scenarios 3, 10 to 12 and 18, and other losses of the primary. README.md lists the scenarios."""

from base64 import b64encode
from pathlib import Path

import pytest

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.scenario import CLUSTER, SHORT_DRAIN_TIMEOUT, SUCCESS, TIMEOUT, assert_throughout


def wait_for_promotion(scenario):
    return scenario.wait_for_status(lambda status: status.primary != scenario.primary).primary


def check_promotion_waits_for(scenario, holders):
    with scenario.inject(faults.Partition(holders)):
        scenario.inject(faults.Destroy(scenario.primary))
        status = scenario.wait_for_status(
            lambda status: status.reason_code == "failover_unsafe" and status.state == "blocked"
        )
        assert all(holder in status.reason for holder in holders)
        assert not scenario.get_events("promote")
    assert wait_for_promotion(scenario) in holders


def test_03_no_promotion_while_the_holders_are_being_removed_and_cut_off(start_scenario):
    with start_scenario(
        replicas=4, ack_count=2, ack_floor=2, host_count=6, drain_timeout=SHORT_DRAIN_TIMEOUT
    ) as scenario:
        holders, others = scenario.replicas[:2], scenario.replicas[2:]
        scenario.inject(faults.Partition(others, peers=scenario.primary))
        scenario.wait_for_writes(100)
        scenario.resize(remove=holders)
        check_promotion_waits_for(scenario, holders)


def test_03_no_promotion_while_ack_count_rises_and_the_holder_is_cut_off(start_scenario):
    with start_scenario() as scenario:
        holder, other = scenario.replicas
        scenario.inject(faults.Partition(other, peers=scenario.primary))
        scenario.wait_for_writes(100)
        scenario.resize(ack_count=2)
        check_promotion_waits_for(scenario, (holder,))


def test_10_commit_on_an_isolated_primary_never_succeeds(start_scenario, engine):
    with start_scenario(commit_timeout="120s") as scenario:
        with scenario.inject(faults.Partition(scenario.primary)):
            write = scenario.start_write(scenario.primary)
            assert_throughout(0.5, lambda: not write.done())
            wait_for_promotion(scenario)
            scenario.wait_for_writes()
        # Any other error would mean that the write was refused and never waited.
        assert ("UNKNOWN" if engine == "sim" else "during query") in write.result(180)
        scenario.wait_until_ready()


def test_11_promotion_waits_for_stalled_appliers(start_scenario):
    # Without a spare host, repair finds both replicas lost but can add no other candidate.
    with start_scenario(host_count=3, replace_after="1s") as scenario:
        with scenario.inject(faults.StallApplier(scenario.replicas)):
            scenario.wait_for_events("schedule_replacement", 2)
            scenario.wait_for_writes(100)
            outage = scenario.inject(faults.Destroy(scenario.primary))
            scenario.wait_for_status(lambda status: status.reason_code == "awaiting_apply")
            assert_throughout(7, lambda: scenario.get_status().primary == scenario.primary)
        wait_for_promotion(scenario)
        outage.heal()


def recover_primary_without_controller(scenario):
    """The recovery commits the primary's tail, so that it cannot be cut."""
    outage = scenario.inject(faults.Partition(scenario.primary))
    scenario.inject(faults.Kill(f"host:{scenario.primary}")).heal()
    wait_until(scenario.fleet.get_instance(scenario.primary).find_process, "the restart", TIMEOUT)
    return outage


def test_12_old_primary_with_an_unsent_transaction_is_errant(start_scenario):
    with start_scenario() as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            outage = recover_primary_without_controller(scenario)
            wait_for_promotion(scenario)
        outage.heal()
        event = scenario.wait_for_events("mark_errant")[0]
        assert event.details["instance"] == scenario.primary
        assert GtidSet.parse(event.message.rpartition(" ")[2])
        scenario.resize(replicas=3)
        status = scenario.wait_until_ready()
        assert scenario.primary not in [instance.name for instance in status.instances]
        assert all(
            scenario.primary not in scenario.get_donors(instance.name) for instance in status.instances
        )
        assert all(
            event.details["member"][0] != scenario.primary for event in scenario.get_events("start_acking")
        )
        assert scenario.wait_for_events("errant_export")


def test_12_unsent_transaction_is_exported(start_scenario, engine):
    # Without other writes, the transaction is certain to reach the log before the crash.
    with start_scenario(rate=0.001, commit_timeout="2s") as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            outage = recover_primary_without_controller(scenario)
            wait_for_promotion(scenario)
        outage.heal()
        errant_set = scenario.wait_for_events("mark_errant")[0].message.rpartition(" ")[2]
        message = scenario.wait_for_events("errant_export")[0].message
        assert errant_set in message
        expected = b64encode(b"single").decode() if engine == "sim" else "INSERT INTO `app`.`single_write`"
        assert Path(message.rpartition(" ")[2]).read_text().count(expected) == 1
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_18_killed_primary_resumes_without_a_clone(start_scenario):
    with start_scenario(ack_count=2, ack_floor=2) as scenario:
        scenario.inject(faults.Kill(scenario.primary))
        scenario.wait_for_events("promote")
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert not scenario.get_events("start_clone")


@pytest.mark.parametrize("target_prefix", ["", "host:"], ids=["server", "host"])
def test_sigterm_to_an_isolated_primary_reports_no_success(start_scenario, target_prefix):
    """An agent that survives can close the gate before MySQL's shutdown releases the commits."""
    with start_scenario(commit_timeout="60s") as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            write = scenario.start_write(scenario.primary)
            assert_throughout(0.5, lambda: not write.done())
            with (
                scenario.inject(faults.Partition(scenario.primary)),
                scenario.inject(faults.Terminate(target_prefix + scenario.primary)),
            ):
                [promotion] = scenario.wait_for_events("promote")
            assert write.result() != SUCCESS
            assert promotion.details["member"][0] != scenario.primary
        scenario.wait_until_ready()
        scenario.wait_for_events("stop_requested")
        assert not scenario.get_events("mark_exposed")


def test_cluster_resumes_after_a_power_loss_of_every_host(start_scenario):
    with start_scenario(host_count=3) as scenario:
        scenario.inject(faults.PowerLoss(("agents", "controllers"))).heal()
        scenario.wait_for_events("resume_primary")
        assert scenario.wait_until_ready().primary == scenario.primary


def test_blocked_failover_proceeds_only_with_accepted_data_loss(start_scenario):
    with start_scenario() as scenario:
        lost, survivor = scenario.replicas
        scenario.inject(faults.Destroy((scenario.primary, lost)))
        scenario.wait_for_status(lambda status: status.reason_code == "failover_unsafe")
        scenario.fleet.run_command("failover", CLUSTER)
        assert_throughout(2, lambda: scenario.get_status().primary == scenario.primary)
        scenario.experiment.allows_loss = True
        scenario.fleet.run_command("failover", CLUSTER, "--accept-data-loss", check=False)
        assert wait_for_promotion(scenario) == survivor
        assert lost in scenario.get_events("promote_with_data_loss")[0].message


def test_primary_that_only_the_controller_has_lost_is_not_failed_over(start_scenario):
    with start_scenario() as scenario:
        with scenario.inject(faults.Partition(scenario.primary, peers="controllers")):
            scenario.wait_for_status(lambda status: status.reason_code == "primary_unreachable")
            assert_throughout(TIMEOUTS.agent_return + 2, lambda: not scenario.get_events("start_failover"))
            scenario.wait_for_writes()
        assert scenario.wait_until_ready().primary == scenario.primary


def test_primary_is_replaced_through_a_switchover(start_scenario):
    with start_scenario(drain_timeout=SHORT_DRAIN_TIMEOUT) as scenario:
        scenario.fleet.run_command("replace", CLUSTER, scenario.primary, "--wait")
        status = scenario.wait_until_ready()
        assert len(status.instances) == 3
        assert scenario.primary not in [instance.name for instance in status.instances]
        assert not scenario.get_events("start_failover")
