"""Rule 15 and its mutants, in schedules in which db-1 has an acknowledged write and then a waiting one."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import commands, controller, database, faults, liveness
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import AGENT_DOWN, CONFIGURATIONS_HELD, ISOLATED, START_FAILS, ViolationError
from ackctl.protocol.log import tail
from ackctl.protocol.planner import failover, removal
from ackctl.protocol.reasons import CommittedWritesLost
from ackctl.protocol.safety import guard
from ackctl.protocol.steps import promotion

ORDER_TAIL_CUT = promotion._order_tail_cut


def create_world_with_tail(ack_count=1):
    world = liveness.create_ready_world(2, ack_count, ack_count)
    database.submit_write(world, "db-1")
    for name in ("db-2", "db-3")[:ack_count]:
        database.receive_transactions(world, name)
    database.count_acks(world, "db-1")
    database.submit_write(world, "db-1")
    return world


def finish_schedule(world):
    """Return the primary and the number of clones."""
    instance_count = world.record.last_instance_number
    assert liveness.check_completion(Execution(world)) == "ready"
    return world.record.primary.instance, world.record.last_instance_number - instance_count


def run_until_promotion(world, old_primary="db-1"):
    execution = Execution(world)
    for _ in range(liveness.MAX_ROUND_COUNT):
        if world.record.primary.instance != old_primary:
            return
        if not execution.run_actions(list_system_actions(world)):
            controller.wait_for_timer(world)
    pytest.fail(f"{old_primary} is still the primary")


def crash_primary(world):
    faults.kill_process(world, "db-1")


def isolate_primary(world):
    faults.partition_host(world, "db-1")
    run_until_promotion(world)


def order_failover_of_isolated_primary(world):
    faults.add_condition(world, "db-1", ISOLATED)
    Execution(world).run_actions(list_system_actions(world))
    commands.order_failover(world, False)
    run_until_promotion(world)


def crash_primary_after_release(world):
    faults.release_stuck_commits(world, "db-1")
    crash_primary(world)


def accept_loss_of_the_acknowledged_write(world):
    faults.split_cluster(world, ("db-3",), ("db-1", "db-2"))
    commands.order_failover(world, True)
    run_until_promotion(world)
    crash_primary(world)


@pytest.mark.parametrize(
    ("fail_primary", "clone_count"),
    [
        (crash_primary, 0),
        (isolate_primary, 0),
        (order_failover_of_isolated_primary, 0),
        (crash_primary_after_release, 1),
    ],
)
def test_deposed_primary_rejoins_unless_its_tail_is_committed(fail_primary, clone_count):
    fail_primary(world := create_world_with_tail())
    assert finish_schedule(world) == ("db-2", clone_count)


def test_primary_that_the_floor_needs_recovers_with_its_tail():
    crash_primary(world := create_world_with_tail(ack_count=2))
    assert finish_schedule(world) == ("db-1", 0)


def test_mutant_that_never_orders_the_recovery_blocks_after_a_power_loss():
    faults.cut_all_power(world := create_world_with_tail())
    with mock.patch.object(failover, "plan_primary_recovery", return_value=()):
        liveness.run_until_idle(Execution(world))
    assert world.record.failover
    controller.invalidate_outcomes(world)
    assert finish_schedule(world) == ("db-1", 0)


def test_committed_markers_cost_no_clone():
    world = liveness.create_ready_world(3, 2, 1)
    faults.split_cluster(world, ("db-1", "db-2"), ("db-1", "db-2"))
    world.markers |= database.write_transaction(world, world.nodes["db-1"])
    assert faults.release_stuck_commits(world, "db-1")
    run_until_promotion(world)
    assert finish_schedule(world)[1] == 0
    assert world.record.no_op_set


def test_mutant_that_cuts_released_commits_is_caught():
    crash_primary_after_release(world := create_world_with_tail())
    with (
        mock.patch.object(tail, "decide_tail", return_value=tail.TailDecision(None)),
        pytest.raises(ViolationError, match="cuts a committed transaction"),
    ):
        finish_schedule(world)


def lose_commits_in_a_rollback(commit_count=2, is_reported=False):
    """db-2, the only acker of the commits, loses them. db-1 returns after the promotion."""
    world = liveness.create_ready_world(2, 1, 1)
    for _ in range(commit_count):
        database.submit_write(world, "db-1")
        database.receive_transactions(world, "db-2")
        database.count_acks(world, "db-1")
    if is_reported:
        controller.send_report(world, "db-1", 0)
    assert faults.roll_back_log(world, "db-2")
    faults.partition_host(world, "db-1")
    crash_primary(world)
    faults.add_condition(world, "db-1", AGENT_DOWN)
    run_until_promotion(world)
    faults.heal_node(world, "db-1")
    liveness.run_until_idle(Execution(world))
    return world


@pytest.mark.parametrize(
    ("commit_count", "is_reported"), [(2, False), (1, True), (1, False)], ids=["log", "agent", "engine"]
)
def test_copy_with_evidence_of_lost_commits_stays_until_an_operator_accepts_the_loss(
    commit_count, is_reported
):
    world = lose_commits_in_a_rollback(commit_count, is_reported)
    assert isinstance(world.controllers[0].outcome.reason, CommittedWritesLost)
    assert world.nodes["db-1"].held == world.nodes["db-1"].ever_held
    assert liveness.check_completion(Execution(world)) == "ready after reported data loss"
    assert not world.nodes["db-1"].held


def test_mutant_that_ignores_the_evidence_in_the_log_cuts_a_commit():
    decide_tail = tail.decide_tail

    def ignore_commits(order, logged_tail, *facts):
        return decide_tail(order, tail.LoggedTail(logged_tail.gtid_set), *facts)

    with (
        mock.patch.object(tail, "decide_tail", ignore_commits),
        pytest.raises(ViolationError, match="cuts a committed transaction"),
    ):
        lose_commits_in_a_rollback()


@pytest.mark.parametrize(
    ("check_step", "message"),
    [(guard.check_step, "rule 15"), (mock.Mock(), "last copy of a committed write")],
)
def test_mutant_that_deletes_the_copy_of_lost_commits_is_caught(check_step, message):
    with (
        mock.patch.object(removal, "plan_lost_commits", return_value=()),
        mock.patch.object(guard, "check_step", check_step),
        pytest.raises(ViolationError, match=message),
    ):
        lose_commits_in_a_rollback()


def cut_at_previous_checkpoint(record, checkpoint):
    return ORDER_TAIL_CUT(record, record.durability.checkpoint)


def cut_after_accepted_data_loss(record, checkpoint):
    return ORDER_TAIL_CUT(
        replace(record, failover=replace(record.failover, accepts_data_loss=False)), checkpoint
    )


@pytest.mark.parametrize(
    ("mutant", "fail_primary"),
    [
        (cut_at_previous_checkpoint, crash_primary),
        (cut_after_accepted_data_loss, accept_loss_of_the_acknowledged_write),
    ],
)
@pytest.mark.parametrize(
    ("check_step", "decide_tail", "message"),
    [
        (guard.check_step, tail.decide_tail, "rule 15"),
        (mock.Mock(), tail.decide_tail, "reports the loss .* which no fault explains"),
        (mock.Mock(), lambda *_: tail.TailDecision(None), "cuts a committed transaction"),
    ],
)
def test_mutant_of_the_order_is_refused_or_cuts_an_acknowledged_write(
    mutant, fail_primary, check_step, decide_tail, message
):
    world = create_world_with_tail()
    with (
        mock.patch.object(promotion, "_order_tail_cut", mutant),
        mock.patch.object(tail, "decide_tail", decide_tail),
        mock.patch.object(guard, "check_step", check_step),
        pytest.raises(ViolationError, match=message),
    ):
        fail_primary(world)
        finish_schedule(world)


def test_cut_transactions_that_a_second_successor_sends_again_are_not_reported_as_lost():
    world = liveness.create_ready_world(2, 2, 2)
    commands.order_failover(world, False)
    faults.add_condition(world, "db-1", AGENT_DOWN)
    faults.add_condition(world, "db-2", CONFIGURATIONS_HELD)
    run_until_promotion(world)
    assert world.record.primary.instance == "db-3"
    database.submit_write(world, "db-1")
    database.receive_transactions(world, "db-2")
    faults.kill_process(world, "db-3")
    faults.add_condition(world, "db-3", AGENT_DOWN)
    faults.add_condition(world, "db-1", START_FAILS)
    world.nodes["db-1"].conditions -= {AGENT_DOWN}
    faults.heal_node(world, "db-2")
    run_until_promotion(world, "db-3")
    assert finish_schedule(world) == ("db-2", 0)
    assert world.nodes["db-1"].cut & world.nodes["db-1"].applied
