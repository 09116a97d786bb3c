"""A clone that is interrupted, or whose recovery is slow, is not started again."""

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.scenario import TIMEOUT, assert_throughout


def get_instance_state(status, name):
    return next(instance.state for instance in status.instances if instance.name == name)


def test_copy_survives_a_network_pause_a_slow_recovery_and_an_agent_restart(start_scenario):
    with start_scenario() as scenario:
        sim_settings = (
            {"sim": {"data_size": "4MiB", "recovery_time": "3s"}} if scenario.engine == "sim" else {}
        )
        scenario.declare_slow_clones(150, replicas=3, **sim_settings)
        scenario.wait_for_status(
            lambda status: any(item.clone and item.clone.copied_bytes for item in status.instances)
        )
        recipient = scenario.experiment.select_name("recipient")
        (donor,) = scenario.get_donors(recipient)
        scenario.shorten_stall_timeout(8, (recipient,), duration=12)
        with scenario.inject(faults.Partition(recipient, peers=donor)):
            scenario.wait_for_status(lambda status: status.reason_code in ("clone_stalled", "clone_blocked"))
        # At the first rate, MySQL's redo of the load's writes would take over a minute.
        scenario.declare_slow_clones(2)

        def find_recovering_process():
            instance = scenario.fleet.get_instance(recipient)
            return instance.has_data and instance.find_process()

        process = wait_until(find_recovering_process, "the first recovery", TIMEOUT, 0.005)
        with scenario.inject(faults.Pause(recipient)):
            scenario.inject(faults.Kill(f"agent:{recipient}")).heal()
            scenario.wait_for_status(lambda status: status.reason_code == "recovering")
            assert_throughout(
                TIMEOUTS.failure_grace_period + TIMEOUTS.urgent_replacement,
                lambda: get_instance_state(scenario.get_status(), recipient) == "recovering",
            )
        scenario.wait_until_ready()
        assert scenario.fleet.find_process(recipient) == process
        assert len(scenario.get_events("start_clone")) == 1


def test_status_gives_the_cause_of_a_failed_clone(start_scenario):
    with start_scenario(replicas=1) as scenario, scenario.inject(faults.FailProvisioning()):
        scenario.declare_slow_clones(2, replicas=2)
        status = scenario.wait_for_status(lambda status: status.reason_code == "retrying_clone")
        assert any(
            event.details["error"] in status.reason for event in scenario.wait_for_events("fail_clone", 2)
        )
