"""The timing of a clone, on which time estimates rest."""

import json

import pytest
from msgspec.structs import replace

from ackctl.agent.instance.clone_timer import CloneTimer, CopyMeter
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import CloneProgress, CloneTiming, InstanceState, Observation
from ackctl.protocol.pacing import Limit, LimitKind
from tests.support.agent_harness import REPLICA

UUID = "00000000-0000-0000-0000-000000000001"


def observe_copy(copied_bytes):
    progress = CloneProgress(attempt=1, copied_bytes=copied_bytes)
    return Observation(cluster="pay", instance="pay-2", state=InstanceState.PROVISIONING, clone=progress)


def observe_replica(applied_count, is_source_connected=True):
    return Observation(
        cluster="pay",
        instance="pay-2",
        state=InstanceState.RUNNING,
        applied_set=GtidSet.from_intervals([(UUID, 1, applied_count)]),
        is_source_connected=is_source_connected,
    )


def test_timing_separates_the_phases_and_is_final_when_the_replica_serves():
    timer = CloneTimer(max_rate=100, now=100)
    observations = {
        101: observe_copy(0),
        104: observe_copy(1),
        124: observe_copy(1000),
        127: observe_replica(500, is_source_connected=False),
        130: observe_replica(500),
        135: observe_replica(900),
    }
    for now, observation in observations.items():
        assert timer.add_observation(observation, False, now) is None
    assert timer.add_observation(observe_replica(2500), True, 140) == CloneTiming(
        setup_seconds=4, restart_seconds=6, max_rate=100, copy_rate=50, apply_rate=200
    )


@pytest.mark.parametrize("kind", list(LimitKind))
def test_throttled_clone_measures_no_rate(kind):
    timer = CloneTimer(max_rate=100, now=0)
    timer.add_observation(replace(observe_copy(1), limited_by=Limit(kind, 1.0)), False, 0)
    timer.add_observation(observe_copy(1000), False, 20)
    is_throttled = kind in (LimitKind.OPERATOR, LimitKind.SUSPENSION)
    assert timer.add_observation(observe_replica(1), True, 30).copy_rate == (0 if is_throttled else 50)


def test_warm_up_is_timed_separately_from_the_catch_up():
    timer = CloneTimer(max_rate=100, now=0)
    timer.add_observation(observe_replica(500), False, 10)
    for now, applied_count in ((20, 2500), (50, 2600)):
        observation = replace(observe_replica(applied_count), preparation_blocker="the load of its cache")
        assert timer.add_observation(observation, False, now) is None
    timing = timer.add_observation(observe_replica(2700), True, 80)
    assert (timing.apply_rate, timing.warm_up_seconds) == (200, 60)


def test_short_phases_give_no_rate():
    timer = CloneTimer(max_rate=100, now=0)
    timer.add_observation(observe_copy(1), False, 1)
    timer.add_observation(observe_copy(90), False, 2)
    assert timer.add_observation(observe_replica(1), True, 4) == CloneTiming(
        setup_seconds=1, restart_seconds=2, max_rate=100
    )


async def test_timing_survives_an_agent_restart_and_an_older_state_file_opens_without_it(agent):
    await agent.create_cluster(REPLICA)
    timing = (await agent.wait_until(REPLICA, lambda seen: seen.clone_timing)).clone_timing
    # A confirmed configuration has flushed the state file.
    await agent.confirm_configuration(REPLICA)
    await agent.restart_agent()
    before = agent.observations[REPLICA]
    assert before.clone_timing == timing

    await agent.close()
    path = agent.get_directory(REPLICA) / "state.json"
    state = json.loads(path.read_text())
    del state["clone_timing"]
    path.write_text(json.dumps(state))
    await agent.start_agent()
    after = await agent.wait_for_state(REPLICA, InstanceState.RUNNING)
    assert after.clone_timing is None and before.applied_set <= after.applied_set


def test_rate_of_a_running_copy_is_steady_although_its_counter_moves_in_steps():
    meter, rates = CopyMeter(now=0), []
    for index in range(1200):
        # The counter moves every 1.3 s, and the copy pauses once for as long.
        step_count = index // 13 - (index >= 650)
        meter.add_sample(step_count * 1300, link_bytes=0, max_rate=4000, now=index / 10)
        rates.append(meter.rate)

    assert rates[100:] == pytest.approx([1000] * 1100, rel=0.07)


def test_rate_follows_a_new_cap_and_a_stall_does_not_count_as_copying():
    meter = CopyMeter(now=0)
    for second in range(1, 21):
        meter.add_sample(second * 100, link_bytes=0, max_rate=100, now=second)
    for second in range(1, 3):
        meter.add_sample(2000 + second * 900, link_bytes=0, max_rate=900, now=20 + second)
    assert (meter.rate, meter.copy_seconds) == (900, 21)

    meter.add_sample(3800, link_bytes=0, max_rate=900, now=60)
    assert (meter.rate, meter.copy_seconds) == (0, 21)


def test_meter_separates_link_bytes_from_data_and_reports_an_idle_stream():
    meter = CopyMeter(now=0)
    for second in range(1, 11):
        meter.add_sample(second * 300, link_bytes=second * 100, max_rate=100, now=second)
    assert (meter.rate, meter.link_rate, meter.is_idle) == (300, 100, False)
    meter.add_sample(3000, link_bytes=1000, max_rate=100, now=13)
    assert meter.is_idle
