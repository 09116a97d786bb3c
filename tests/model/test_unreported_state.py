"""Rollbacks of the store, primaries without a shutdown guard, agents without state, and retired hosts."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ackctl.lab.model import agent, commands, controller, faults, liveness, restore
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.random_search import LIFECYCLE_SEEDS, RandomSchedule
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.recovery import rebuild
from ackctl.protocol.safety.evidence import ClusterEvidence
from tests.support.model_schedules import run_until_idle


def shut_down_primary_without_agent_state():
    world = liveness.create_ready_world(2, 1, 1)
    liveness.remove_shutdown_guards(Execution(world))
    faults.unmount_state_volume(world, "db-1")
    assert faults.shut_down_primary(world, "db-1")
    run_until_idle(world)
    return liveness.check_completion(Execution(world))


def roll_back_raised_floor():
    world = liveness.create_ready_world(2, 2, 1)
    backup, world.summary_number = world.record, 0
    assert commands.resize_cluster(world, 2, 2, 2)
    assert controller.send_summary(world, "db-2")
    assert restore.roll_back_store(world, backup, 0)
    assert restore.recover_cluster(world)
    return liveness.check_completion(Execution(world))


def observe_as_wiped(configuration, observe_unknown_instance=agent.observe_unknown_instance):
    observation = observe_unknown_instance(configuration)
    return observation and replace(observation, is_unknown=False)


@pytest.mark.parametrize(
    ("run_schedule", "mutant", "violation"),
    [
        (
            shut_down_primary_without_agent_state,
            (ClusterEvidence, "may_primary_shut_down_unobserved", lambda _: False),
            "promoted without acknowledged write",
        ),
        (
            shut_down_primary_without_agent_state,
            (agent, "observe_unknown_instance", observe_as_wiped),
            "promoted without acknowledged write",
        ),
        (roll_back_raised_floor, (controller, "needs_new_summary", lambda *_: False), "is unnoticed"),
        (roll_back_raised_floor, (rebuild, "_restore_intent", lambda record, _: record), "lowers ack_floor"),
    ],
)
def test_schedule_breaks_a_promise_only_with_the_mutant(monkeypatch, run_schedule, mutant, violation):
    assert run_schedule() == "ready"
    monkeypatch.setattr(*mutant)
    with pytest.raises(ViolationError, match=violation):
        run_schedule()


def test_deletion_of_a_destroyed_cluster_ends_once_its_hosts_are_retired():
    world = liveness.create_ready_world(1, 1, 1)
    assert all(faults.destroy_host(world, name) for name in world.nodes)
    assert commands.request_deletion(world)
    for name in world.nodes:
        run_until_idle(world)
        assert not world.record.is_ended
        assert commands.retire_host(world, name)
    run_until_idle(world)
    assert world.record.is_tombstone


@pytest.mark.parametrize("favors_restores", [False, True])
def test_random_schedules_keep_the_promises(favors_restores):
    endings = Counter(
        RandomSchedule(seed, favors_restores=favors_restores).run_schedule() for seed in LIFECYCLE_SEEDS[:100]
    )
    assert endings["ready"] > 40
