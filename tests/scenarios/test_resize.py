"""Fault scenarios 1, 2, 5, 14 and 17, and the controls of a resize. README.md lists the scenarios."""

import os

from ackctl.lab import faults
from tests.support.scenario import CLUSTER, assert_throughout

PEAK_RATE = min(20_000, 1000 * len(os.sched_getaffinity(0)))


def get_clone_progress(status):
    return {
        item.name: item.clone.copied_bytes
        for item in status.instances
        if item.clone and item.clone.copied_bytes
    }


def is_acking(status, name):
    return any(item.name == name and item.acking for item in status.instances)


def test_01_ack_count_never_exceeds_the_caught_up_ackers(start_scenario, engine):
    ack_count = 3 if engine == "sim" else 2
    with start_scenario(host_count=6, commit_timeout="10s") as scenario:
        scenario.declare_slow_clones(4, replicas=5, ack_count=ack_count)

        def is_complete(status):
            serving_ackers = [item for item in status.instances if item.acking and item.state == "serving"]
            assert status.ack_count <= len(serving_ackers)
            assert status.ack_count == 1 or not any(item.clone for item in status.instances)
            return status.state == "ready"

        assert scenario.wait_for_status(is_complete).ack_count == ack_count
        [raise_event] = scenario.get_events("raise_ack_count")
        assert [event.sequence < raise_event.sequence for event in scenario.get_events("mark_caught_up")] == [
            True
        ] * 3
        assert scenario.finish() == {}


def test_02_removing_the_only_timely_acker_loses_nothing(start_scenario, engine):
    with start_scenario(rate=PEAK_RATE if engine == "sim" else 500) as scenario:
        timely, delayed = scenario.replicas
        with scenario.inject(faults.Delay(delayed, peers=scenario.primary, latency=0.05)):
            scenario.wait_for_writes(1000)
            scenario.resize(remove=[timely])
            scenario.wait_for_events("delete_instance")
            scenario.inject(faults.Destroy(scenario.primary))
            scenario.wait_for_status(lambda status: status.primary == delayed)


def test_02_only_holder_keeps_acking_until_another_replica_has_its_writes(start_scenario):
    # Unlike a delay, a partition outlasts the removal, so an early stop is certain to be seen.
    with start_scenario() as scenario:
        holder, other = scenario.replicas
        with scenario.inject(faults.Partition(other, peers=scenario.primary)):
            scenario.wait_for_writes(100)
            scenario.resize(remove=[holder])
            assert_throughout(5, lambda: not scenario.get_events("stop_instance"))
            scenario.wait_for_status(lambda status: is_acking(status, holder))
            scenario.wait_for_writes()
        scenario.wait_for_events("delete_instance")
        scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_status(lambda status: status.primary == other)


def test_05_fewer_replicas_than_the_floor_are_rejected(start_scenario):
    with start_scenario(ack_count=2, ack_floor=2) as scenario:
        before = scenario.get_status()
        result = scenario.fleet.run_command("resize", CLUSTER, "--replicas", "1", check=False)
        assert result.returncode == 2
        assert "replicas=1" in result.stderr and "ack_floor=2" in result.stderr
        after = scenario.get_status()
        assert (after.generation, after.spec) == (before.generation, before.spec)


def test_14_only_the_hung_clone_is_restarted(start_scenario):
    with start_scenario() as scenario:
        # A replica that is added later cannot join the running chain, so it has another donor.
        scenario.declare_slow_clones(150, replicas=3)
        scenario.wait_for_events("start_clone")
        scenario.declare(replicas=4)
        status = scenario.wait_for_status(lambda status: len(get_clone_progress(status)) == 2)
        slow, hung = get_clone_progress(status)
        [hung_donor] = scenario.get_donors(hung)
        scenario.shorten_stall_timeout(6, (slow, hung), duration=15)
        with scenario.inject(faults.Pause(hung_donor)):
            scenario.inject(faults.Kill("controllers")).heal()
            scenario.wait_for_events("fail_clone")
            scenario.wait_for_events("finish_provisioning")
            # The retry waits for the first copy as its donor, and two slow clones would near the timeout.
            scenario.declare(max_clone_rate="200MB/s")
            scenario.wait_for_events("finish_provisioning", 2)
        assert len(scenario.get_donors(slow)) == 1
        first_donor, second_donor = scenario.get_donors(hung)
        assert first_donor != second_donor


def test_17_retained_data_outlives_the_loss_of_all_other_copies(start_scenario):
    with start_scenario(removal_retention="8s") as scenario:
        removed, other = scenario.replicas
        instance = scenario.fleet.get_instance(removed)
        scenario.resize(remove=[removed])
        scenario.wait_for_events("stop_instance")
        scenario.inject(faults.Destroy((scenario.primary, other))).heal()
        assert_throughout(12, lambda: any(instance.data_directory.iterdir()))
        status = scenario.wait_for_status(lambda status: status.state == "blocked")
        assert not scenario.get_events("delete_instance")
        scenario.experiment.stopped_clusters[CLUSTER] = status.reason
        scenario.experiment.allows_loss = True


def test_clone_survives_a_restart_of_its_donor(start_scenario):
    with start_scenario() as scenario:
        scenario.declare_slow_clones(100, replicas=3)
        [recipient] = get_clone_progress(scenario.wait_for_status(get_clone_progress))
        scenario.inject(faults.Kill(scenario.get_donors(recipient)[0]))
        scenario.declare(max_clone_rate="200MB/s")
        status = scenario.wait_until_ready()
        assert [item.acking for item in status.instances if item.name == recipient] == [True]


def test_new_spec_keeps_the_running_clone(start_scenario):
    with start_scenario(host_count=6, commit_timeout="10s") as scenario:
        scenario.declare_slow_clones(100, replicas=3)
        [recipient] = get_clone_progress(scenario.wait_for_status(get_clone_progress))
        scenario.resize(replicas=5, ack_count=2)
        scenario.wait_for_events("add_instance", 3)
        scenario.resize(replicas=3)
        scenario.wait_for_events("discard_instance", 2)
        scenario.declare(ack_count=2, max_clone_rate="200MB/s")
        status = scenario.wait_until_ready()
        assert {item.name for item in status.instances} == {scenario.primary, *scenario.replicas, recipient}
        assert len(scenario.get_donors(recipient)) == 1
        assert scenario.finish() == {}


def test_cancel_returns_to_the_previous_spec(start_scenario):
    with start_scenario(commit_timeout="10s") as scenario:
        scenario.declare_slow_clones(60, replicas=4, ack_count=2)
        scenario.wait_for_status(get_clone_progress)
        scenario.experiment.cancel(CLUSTER)
        status = scenario.wait_until_ready()
        assert {item.name for item in status.instances} == {scenario.primary, *scenario.replicas}
        assert status.ack_count == 1
        assert scenario.finish() == {}


def test_pause_holds_a_resize_but_not_a_failover(start_scenario):
    with start_scenario() as scenario:
        scenario.fleet.run_command("pause", CLUSTER)
        scenario.resize(replicas=3)
        with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
            scenario.wait_for_status(
                lambda status: status.primary != scenario.primary and status.is_gate_open
            )
            scenario.wait_for_writes()
        assert not scenario.get_events("add_instance")
        scenario.fleet.run_command("resume", CLUSTER)
        assert len(scenario.wait_until_ready().instances) == 4
