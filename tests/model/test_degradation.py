"""Rule 7: a fall of K after a failure neither blocks a failover nor lets one lose a write."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import agent, commands, controller, database, faults, liveness, safety
from ackctl.lab.model.state import ISOLATED, ViolationError, copy_world
from ackctl.protocol import steps
from ackctl.protocol.planner import acks
from ackctl.protocol.safety import guard
from ackctl.protocol.safety.invariant import Durability
from tests.support.model_schedules import iterate_actions, run_until, run_until_idle, send_write


@pytest.mark.parametrize("initial_floor", [1, 2])
def test_survivor_is_promoted_whenever_the_primary_fails_before_the_lower_count_has_committed(initial_floor):
    world = liveness.create_ready_world(2, 2, initial_floor)
    send_write(world, "db-2", "db-3")
    world.has_capacity = False
    faults.destroy_host(world, "db-3")
    if initial_floor == 2:
        run_until_idle(world)
        commands.resize_cluster(world, 2, 1, 1)
    ack_counts = set()
    for _ in iterate_actions(world):
        if world.nodes["db-1"].role.ack_count == 1 and world.nodes["db-1"].is_gate_open:
            break
        branch = copy_world(world)
        faults.destroy_host(branch, "db-1")
        run_until_idle(branch)
        assert branch.record.primary.instance == "db-2"
        ack_counts.add((world.record.ack_count, world.nodes["db-1"].role.ack_count))
    assert ack_counts == {(2, 2), (1, 2), (1, 1)}


def test_count_stays_while_too_few_ackers_remain_for_the_floor():
    world = liveness.create_ready_world(2, 2, 1)
    world.has_capacity = False
    for name in ("db-2", "db-3"):
        faults.partition_host(world, name)
    run_until_idle(world)
    assert world.record.ack_count == 2
    faults.heal_node(world, "db-2")
    run_until_idle(world)
    assert world.record.ack_count == 1 and world.nodes["db-1"].is_gate_open


def lose_primary_after_a_late_ack():
    """db-3 returns, and alone acks a write, while the order that denies it is under way."""
    world = liveness.create_ready_world(2, 2, 1)
    world.has_capacity = False
    faults.partition_host(world, "db-3")
    run_until(world, lambda: world.record.durability.retiring)
    world.nodes["db-3"].conditions -= {ISOLATED}
    while not world.nodes["db-1"].is_gate_open:
        agent.enforce_write_policy(world, "db-1")
        for name in ("db-2", "db-3"):
            database.receive_transactions(world, name)
        database.count_acks(world, "db-1")
    send_write(world, "db-3")
    for _ in range(3):
        controller.send_configuration(world, "db-1")
        agent.supervise_instance(world, "db-1")
        controller.send_report(world, "db-1", 0)
        controller.run_planner(world, 0)
    faults.destroy_host(world, "db-1")
    run_until_idle(world)
    return world


def degrade_with_the_denial(view, acker_count):
    yield from (
        steps.StopAcking(item.name, "", True) for item in view.replicas if is_failed_acker(view, item)
    )
    yield steps.DegradeAckCount(acker_count)


def is_failed_acker(view, replica):
    return view.is_acker(replica) and view.has_acker_failed(replica)


def ignore_gate(view, acker_count, needs_degradation=acks._needs_degradation):
    if view.record.durability.retiring and view.primary_observation:
        view.primary_observation = replace(view.primary_observation, is_gate_open=False)
    return needs_degradation(view, acker_count)


def test_late_ack_of_a_denied_member_completes_no_write():
    world = lose_primary_after_a_late_ack()
    assert (
        world.record.primary.instance == "db-2"
        and world.acknowledged_writes == liveness.create_ready_world(2, 2, 1).acknowledged_writes
    )


@pytest.mark.parametrize(
    ("function_name", "mutant"),
    [("_plan_degradation", degrade_with_the_denial), ("_needs_degradation", ignore_gate)],
)
def test_mutant_that_lowers_the_count_early_loses_a_write_unless_the_guard_refuses_it(function_name, mutant):
    liveness.create_ready_world(2, 2, 1)
    with mock.patch.object(acks, function_name, mutant):
        with pytest.raises(ViolationError, match=r"guard.*behind a closed gate"):
            lose_primary_after_a_late_ack()
        with (
            mock.patch.object(guard, "check_step"),
            mock.patch.object(safety, "check_invariant"),
            pytest.raises(ViolationError, match="promise 1"),
        ):
            lose_primary_after_a_late_ack()


def lose_primary_while_the_holders_are_denied():
    """Only db-3 and db-4 have acked the last write."""
    world = liveness.create_ready_world(3, 2, 1)
    world.has_capacity = False
    send_write(world, "db-3", "db-4")
    for name in ("db-3", "db-4"):
        faults.partition_host(world, name)
    run_until(world, lambda: world.record.ack_count == 1, database.receive_transactions)
    assert len(world.record.durability.degradation.denied) == 2
    faults.destroy_host(world, "db-1")
    run_until_idle(world)
    return world


def test_quorum_needs_one_of_the_denied_members_if_they_alone_could_commit_before():
    world = lose_primary_while_the_holders_are_denied()
    assert world.record.primary.instance == "db-1"
    faults.heal_node(world, "db-4")
    run_until_idle(world)
    assert world.record.primary.instance == "db-4"


def test_mutant_that_omits_all_denied_members_from_the_quorum_loses_a_write():
    def is_quorum(durability, members):
        return len(durability.active_members.difference(members)) < durability.min_ack_count

    with (
        mock.patch.object(Durability, "is_quorum", is_quorum),
        pytest.raises(ViolationError, match="promise 1"),
    ):
        lose_primary_while_the_holders_are_denied()
