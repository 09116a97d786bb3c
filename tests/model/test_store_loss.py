"""Losses and restores of the store, as schedules that do not depend on a seed."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import agent, commands, controller, database, faults, liveness, restore, state
from ackctl.lab.model.execution import Execution
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.record import CreationDeferred, Orphan, Recovering
from tests.model.test_regressions import apply_and_recover, commit_write, run_rounds, run_until


def run_until_idle(world):
    liveness.run_until_idle(Execution(world))


def heal_nodes(world):
    for name in world.nodes:
        faults.heal_node(world, name)


def test_empty_store_creates_nothing_while_no_answering_host_has_a_cluster():
    world = liveness.create_ready_world(1, 1, 1)
    cluster_id = world.record.cluster_id
    restore.restore_store(world, None, ("db-1", "db-2"))
    assert not apply_and_recover(world)
    assert world.store.record.mode == CreationDeferred(("db-1", "db-2"))
    faults.heal_node(world, "db-2")
    assert not apply_and_recover(world)
    assert world.store.record.mode == Recovering()
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.cluster_id == cluster_id


def test_unacknowledged_commit_of_a_deposed_primary_does_not_block_the_restarted_successor():
    world = liveness.create_ready_world(2, 1, 1)
    faults.partition_host(world, "db-1")
    database.submit_write(world, "db-1")
    world.has_capacity = False
    run_until_idle(world)
    successor = world.record.primary.instance
    restore.restore_store(world, None)
    faults.kill_process(world, successor)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance == successor


def test_recovery_keeps_a_running_clone_and_the_replacement_that_it_serves():
    world = liveness.create_ready_world(2, 1, 1)
    commands.replace_instance(world, "db-2")
    run_until(world, lambda: "db-4" in world.nodes and world.nodes["db-4"].clone_snapshot)
    order = world.record.instances["db-4"].clone_order
    restore.restore_store(world, None)
    assert apply_and_recover(world)
    assert world.record.instances["db-4"].clone_order == order
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.instances.keys() == {"db-1", "db-3", "db-4"}


def create_world_that_missed_a_forced_promotion():
    """db-1 and db-2 are recovered, while db-3 and db-4 are unreachable and have acknowledged a write."""
    world = liveness.create_ready_world(3, 1, 1)
    world.has_capacity = False
    faults.split_cluster(world, ("db-1", "db-2"), ("db-1", "db-2"))
    commands.order_failover(world, True)
    run_until_idle(world)
    assert database.submit_write(world, "db-3")
    run_rounds(world)
    restore.restore_store(world, None, ("db-3", "db-4"))
    assert apply_and_recover(world) and world.record.primary.instance == "db-1"
    run_rounds(world)
    return world


@pytest.mark.parametrize(("history_index", "expected_primary"), [(0, "db-1"), (1, "db-3")])
def test_forced_promotion_that_a_recovery_missed_waits_for_an_operator(history_index, expected_primary):
    world = create_world_that_missed_a_forced_promotion()
    configurations = [world.nodes[name].configuration for name in ("db-3", "db-4")]

    heal_nodes(world)
    run_rounds(world)
    assert restore.review_hosts(world) and not apply_and_recover(world)
    assert [history.primary for history in world.store.record.mode.conflicting_histories] == ["db-1", "db-3"]
    assert [world.nodes[name].configuration for name in ("db-3", "db-4")] == configurations

    assert restore.choose_history(world, history_index)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance == expected_primary


@pytest.mark.parametrize(("history_index", "expected_primary"), [(0, "db-3"), (1, "db-1")])
def test_primary_that_outlives_a_forced_failover_after_a_recovery_waits_for_an_operator(
    history_index, expected_primary
):
    world = liveness.create_ready_world(3, 1, 1)
    world.has_capacity = False
    names = ("db-1", "db-2")
    faults.split_cluster(world, names, names)
    restore.restore_store(world, None, names)
    restore.apply_fleet_file(world)
    inventory = replace(restore._read_inventory(world), lost_hosts=names)
    with mock.patch.object(restore, "_read_inventory", return_value=inventory):
        assert restore.recover_cluster(world)
    run_until_idle(world)
    assert world.controllers[0].outcome.reason.discontinuous_instances == ()
    commands.order_failover(world, True)
    run_until_idle(world)
    configurations = [world.nodes[name].configuration for name in names]

    heal_nodes(world)
    run_rounds(world)
    assert restore.review_hosts(world) and not apply_and_recover(world)
    assert [history.primary for history in world.store.record.mode.conflicting_histories] == ["db-3", "db-1"]
    assert [world.nodes[name].configuration for name in names] == configurations

    assert restore.choose_history(world, history_index)
    assert liveness.check_completion(Execution(world)).startswith("ready")
    assert world.record.primary.instance == expected_primary


def test_deposed_primary_that_a_recovery_continued_is_a_separate_history_for_a_later_recovery():
    world = create_world_that_missed_a_forced_promotion()
    restore.restore_store(world, None, ("db-1", "db-2"), False)
    assert apply_and_recover(world) and world.record.primary.instance == "db-3"
    heal_nodes(world)
    run_rounds(world)
    assert restore.review_hosts(world) and not apply_and_recover(world)
    assert [history.primary for history in world.store.record.mode.conflicting_histories] == ["db-3", "db-1"]


def test_abandoned_cluster_stays_abandoned_after_another_loss_of_the_store():
    world = liveness.create_ready_world(1, 1, 1)
    restore.reveal_foreign_cluster(world, 5000)
    assert liveness.check_completion(Execution(world)) == "ready"
    restore.restore_store(world, None)
    assert apply_and_recover(world) and restore.review_hosts(world)
    assert world.record.orphans == (Orphan("db-1", restore.FOREIGN_HOST),)


@pytest.mark.parametrize("is_recipient_reachable", [False, True])
def test_primary_does_not_resume_while_a_finishing_clone_holds_later_writes(is_recipient_reachable):
    world = liveness.create_ready_world(1, 1, 1)
    commands.resize_cluster(world, 2, 1, 1)
    controller.run_planner(world, 0)
    faults.add_condition(world, "db-3", state.CONFIGURATIONS_HELD)
    run_rounds(world)
    commit_write(world)
    run_rounds(world)
    faults.heal_node(world, "db-3")
    controller.send_configuration(world, "db-3")
    while not world.nodes["db-3"].has_had_data:
        assert agent.supervise_instance(world, "db-3")
    faults.add_condition(
        world, "db-3", state.START_FAILS if is_recipient_reachable else state.AGENT_UNREACHABLE
    )
    for name in ("db-1", "db-2"):
        faults.restore_old_disk(world, name, 1)
    run_until_idle(world)
    reason = world.controllers[0].outcome.reason
    assert isinstance(reason, FailoverUnsafe) and "db-3" in reason.instances


def test_member_that_was_unreachable_during_the_recovery_and_returns_empty_is_rebuilt_at_once():
    world = liveness.create_ready_world(2, 1, 1)
    restore.restore_store(world, None, ("db-3",))
    assert apply_and_recover(world)
    faults.wipe_host(world, "db-3")
    heal_nodes(world)
    run_until(world, lambda: world.record.instances["db-3"].is_defective)


def test_recovery_during_a_failover_keeps_the_no_ops():
    world = liveness.create_ready_world(2, 1, 1)
    assert faults.write_no_op(world, "db-2")
    run_until_idle(world)
    no_op_set = world.record.no_op_set
    assert no_op_set
    for name in world.nodes:
        faults.kill_process(world, name)
    run_until(world, lambda: world.nodes["db-1"].configuration.role == FENCED_ROLE)
    restore.restore_store(world, None)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert (world.record.no_op_set, set(world.record.instances)) == (no_op_set, {"db-1", "db-2", "db-3"})


def test_recovery_is_refused_while_a_host_that_may_know_a_higher_term_is_unreachable():
    world = liveness.create_ready_world(2, 1, 1)
    commit_write(world)
    restore.restore_store(world, world.record, ("db-2",))
    faults.kill_process(world, "db-1")
    assert not apply_and_recover(world)
    assert liveness.check_completion(Execution(world)) == "ready"


def test_recovery_is_refused_after_the_permanent_loss_of_every_copy():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    restore.restore_store(world, world.record, has_stale_sender=False)
    for name in world.nodes:
        faults.wipe_host(world, name)
    assert liveness.check_completion(Execution(world)) == "recovery refused without a copy"


def test_primary_does_not_resume_without_a_clone_that_the_recovery_could_not_reach():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    last_write = world.acknowledged_writes[-1].transaction
    commands.replace_instance(world, "db-2")
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].held)
    restore.restore_store(world, world.record, ("db-3",))
    assert apply_and_recover(world)
    for name in ("db-1", "db-2"):
        while world.nodes[name].held & last_write:
            assert faults.restore_old_disk(world, name, 1)
    run_until_idle(world)
    assert "db-3" in world.controllers[0].outcome.reason.instances


def test_primary_resumes_without_a_clone_whose_host_was_given_up():
    world = liveness.create_ready_world(1, 1, 1)
    commands.replace_instance(world, "db-2")
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].held)
    faults.destroy_host(world, "db-3")
    restore.restore_store(world, world.record)
    assert apply_and_recover(world)
    faults.cut_all_power(world)
    run_until_idle(world)
    assert world.record.failover is None
