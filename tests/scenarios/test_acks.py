"""Fault scenarios 6 to 9 and 16, and other losses of the quorum. README.md lists the scenarios."""

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, SUCCESS, assert_throughout
from tests.support.stored_records import read_record

DEFAULT_ENGINE_ACK_TIMEOUT = 10


def wait_for_closed_gate(scenario):
    return scenario.wait_for_status(lambda status: status.is_gate_open is False)


def test_06_no_write_succeeds_without_replicas(start_scenario, engine):
    with start_scenario(host_count=3) as scenario:
        with scenario.inject(faults.Partition(scenario.replicas)):
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.wait_for_status(lambda status: "1 acks required, 0 available" in status.reason)
            assert_throughout(
                DEFAULT_ENGINE_ACK_TIMEOUT + 5, lambda: scenario.write(scenario.primary) != SUCCESS
            )
            assert "required acks=1, available acks<1" in scenario.wait_for_events("gate_closed")[0].message
            if engine == "sim":
                error = scenario.write(scenario.primary)
                assert "NOREPLICAS" in error and "required acks: 1, available acks: 0" in error
        scenario.wait_for_writes()


def test_07_restarted_primary_refuses_writes_until_ack_count_is_in_effect(start_scenario):
    with start_scenario() as scenario:
        scenario.resize(ack_count=2, ack_floor=2)
        scenario.wait_until_ready()
        with scenario.inject(faults.Kill("controllers")):
            scenario.inject(faults.Kill(scenario.primary))
            refusal = "ReadOnlyError" if scenario.engine == "sim" else "offline mode"

            def is_refused_by_the_new_process():
                result = scenario.write(scenario.primary)
                assert result != SUCCESS
                return refusal in result

            wait_until(is_refused_by_the_new_process, "the restarted primary to refuse a write", 120)
            assert_throughout(3, is_refused_by_the_new_process)
        status = scenario.wait_until_ready()
        assert status.ack_count == 2
        assert scenario.write(status.primary) == SUCCESS


def test_08_cancelled_write_has_an_unknown_outcome(start_scenario, engine):
    with start_scenario(commit_timeout="2s") as scenario:
        with scenario.inject(
            faults.Partition(scenario.replicas, peers=scenario.primary, direction="outbound")
        ):
            result = scenario.write(scenario.primary)
        assert ("UNKNOWN" if engine == "sim" else "Lost connection") in result


def test_08_released_barrier_does_not_pass(start_scenario):
    with start_scenario() as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            scenario.resize(remove=scenario.replicas[:1])
            wait_for_closed_gate(scenario)
            passed_barrier = read_record(scenario.fleet, CLUSTER).durability.passed_barrier
            scenario.disable_semi_sync(scenario.primary)
            scenario.wait_for_events("mark_exposed")
            assert_throughout(5, lambda: not scenario.get_events("stop_instance"))
            # The partition alone prevents the stop, so only the record shows whether a barrier has passed.
            durability = read_record(scenario.fleet, CLUSTER).durability
            assert (durability.passed_barrier, durability.is_exposed) == (passed_barrier, True)
        scenario.wait_for_events("stop_instance")


def test_09_write_whose_acks_are_lost_completes(start_scenario):
    heartbeat_interval = 5
    # At this rate no other write follows whose ack would release the first.
    with start_scenario(rate=0.001, commit_timeout="60s") as scenario:
        with scenario.inject(
            faults.Partition(scenario.replicas, peers=scenario.primary, direction="outbound")
        ):
            write = scenario.start_write(scenario.primary)
            assert_throughout(0.5, lambda: not write.done())
            scenario.inject(faults.Reset(scenario.replicas, peers=scenario.primary))
        assert write.result(heartbeat_interval) == SUCCESS
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_16_destroyed_only_replica_is_cloned_from_the_primary(start_scenario):
    with start_scenario(replicas=1) as scenario, scenario.inject(faults.Destroy(scenario.replicas)):
        [event] = scenario.wait_for_events("finish_provisioning")
        assert scenario.get_donors(event.details["member"][0]) == [scenario.primary]
        scenario.wait_for_writes()


def test_ackers_whose_hosts_close_no_connection_are_replaced_from_the_primary(start_scenario):
    with start_scenario() as scenario, scenario.inject(faults.LoseHost(scenario.replicas)):
        [event, *_] = scenario.wait_for_events("finish_provisioning")
        assert scenario.get_donors(event.details["member"][0]) == [scenario.primary]
        scenario.wait_for_writes()


def test_ack_count_falls_to_the_floor_and_is_restored(start_scenario):
    with start_scenario(ack_count=2) as scenario:
        with scenario.inject(faults.Kill(f"host:{scenario.replicas[0]}")):
            scenario.wait_for_status(lambda status: status.state == "degraded" and status.ack_count == 1)
            scenario.wait_for_writes()
        assert scenario.wait_until_ready().ack_count == 2
        assert scenario.get_events("degrade_ack_count") and scenario.get_events("restore_ack_count")


def test_semi_sync_switched_off_by_hand_is_restored_and_reported(start_scenario):
    # Writes between the change and its detection succeed without acks, so only the quiet case is safe.
    with start_scenario(rate=0.001) as scenario:
        scenario.disable_semi_sync(scenario.primary)
        assert "semi-sync" in scenario.wait_for_events("mark_exposed")[0].message
        assert "exposure" in scenario.wait_until_ready().incident_times
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)


def test_flapping_replica_causes_no_clone_and_no_failover(start_scenario):
    with start_scenario() as scenario:
        for restart_count in range(1, 6):
            scenario.inject(faults.Kill(scenario.replicas[0]))
            scenario.wait_for_events("register_incarnation", restart_count)
        scenario.wait_until_ready()
        assert not scenario.get_events("start_clone") and not scenario.get_events("start_failover")
