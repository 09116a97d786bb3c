"""Planner bugs that the random search found, as schedules that do not depend on a seed."""

import pytest

from ackctl.lab.errors import WaitTimeoutError
from ackctl.lab.model import agent, commands, controller, database, faults, liveness, restore, state
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.protocol.configuration import FENCED_ROLE, ReplicaRole
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.steps import MarkErrant


def run_until(world, predicate):
    for _ in range(100):
        for action in list_system_actions(world):
            Execution(world).run_action(action)
            if predicate():
                return
    raise WaitTimeoutError("the predicate is still false after 100 rounds")


def commit_write(world):
    database.submit_write(world, "db-1")
    run_until(world, lambda: not world.nodes["db-1"].waiting_writes)


def apply_and_recover(world):
    return restore.apply_fleet_file(world) and restore.recover_cluster(world)


def test_detached_replica_is_no_witness_of_a_lost_primary():
    world = liveness.create_ready_world(2, 1, 1)
    commands.resize_cluster(world, 1, 1, 1)
    run_until(world, lambda: database.get_connected_source(world, world.nodes["db-3"]) is None)
    faults.restart_controller(world, 0)
    controller.send_report(world, "db-3", 0)
    controller.run_planner(world, 0)
    assert world.record.failover is None


def test_demoted_primary_is_no_witness_before_it_has_received_from_its_successor():
    world = liveness.create_ready_world(2, 1, 1)
    commands.request_switchover(world, "db-3")
    run_until(world, lambda: world.record.primary.instance == "db-3")
    faults.restart_controller(world, 0)
    controller.send_report(world, "db-1", 0)
    controller.run_planner(world, 0)
    assert world.record.failover is None


def test_primary_does_not_resume_without_a_write_that_an_errant_acker_holds():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    faults.restore_old_disk(world, "db-1", 1)
    run_until(world, lambda: world.record.failover)
    faults.write_errant_transaction(world, "db-2")
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_replica_that_cannot_write_its_log_is_not_promoted():
    world = liveness.create_ready_world(1, 1, 1)
    faults.add_condition(world, "db-2", state.LOG_FAILED)
    faults.partition_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance == "db-1"
    assert "db-2" in world.controllers[0].outcome.reason.instances


def test_finished_clone_that_never_answers_is_replaced():
    world = liveness.create_ready_world(1, 1, 1)
    commands.resize_cluster(world, 2, 1, 1)
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].has_had_data)
    agent.supervise_instance(world, "db-3")
    faults.add_permanent_condition(world, "db-3", state.PAUSED)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert "db-3" not in world.record.instances


def test_recovery_keeps_the_writes_that_a_primary_with_an_old_disk_has_lost():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    commands.request_switchover(world, "db-2")
    run_until(world, lambda: world.nodes["db-1"].role == ReplicaRole(serving=True))
    faults.restore_old_disk(world, "db-2", 100)
    restore.restore_store(world, world.record)
    liveness.run_until_idle(Execution(world))
    assert apply_and_recover(world)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)
    assert not world.record.instances["db-1"].is_defective


def test_copy_that_returns_after_a_recovery_is_not_errant():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    faults.add_permanent_condition(world, "db-1", state.LOG_FAILED)
    faults.kill_process(world, "db-1")
    faults.restore_old_disk(world, "db-2", 1)
    liveness.run_until_idle(Execution(world))
    faults.kill_process(world, "db-1")
    restore.restore_store(world, world.record)
    assert apply_and_recover(world)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)
    assert not world.record.instances["db-1"].is_defective


def test_recovery_keeps_the_writes_that_only_a_finished_clone_holds():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    liveness.run_until_idle(Execution(world))
    commands.resize_cluster(world, 2, 1, 1)
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].has_had_data)
    restore.restore_store(world, world.record)
    for name in ("db-1", "db-2"):
        faults.restore_old_disk(world, name, 100)
    liveness.run_until_idle(Execution(world))
    assert apply_and_recover(world)
    faults.partition_host(world, "db-3")
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def assert_recovery_with_an_empty_allow_list_blocks_an_old_primary(world):
    run_until(world, lambda: not world.nodes["db-1"].role.allowed_replicas)
    restore.restore_store(world, world.record)
    assert apply_and_recover(world)
    faults.restore_old_disk(world, "db-1", 100)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_recovery_keeps_the_writes_of_a_replica_that_left_the_allow_list():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    faults.write_errant_transaction(world, "db-2")
    # The planner would keep the only acker until its replacement acks.
    errant_set = state.convert_to_sparse_set(world, world.nodes["db-2"].held & ~world.nodes["db-1"].held)
    controller.store_record(world, MarkErrant("db-2", errant_set).apply(world.record, world.now))
    assert_recovery_with_an_empty_allow_list_blocks_an_old_primary(world)


def test_last_acker_that_has_written_acks_until_its_replacement_does():
    world = liveness.create_ready_world(1, 1, 1)
    faults.write_errant_transaction(world, "db-2")
    run_until(world, lambda: world.record.instances["db-2"].replacement_cause)
    commit_write(world)
    run_until(world, lambda: world.record.instances["db-2"].is_defective)
    assert world.nodes["db-3"].role.acking
    assert liveness.check_completion(Execution(world)) == "ready"


def test_second_recovery_keeps_the_writes_of_a_paused_acker():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    faults.add_permanent_condition(world, "db-2", state.PAUSED)
    restore.restore_store(world, world.record)
    liveness.run_until_idle(Execution(world))
    assert apply_and_recover(world)
    assert_recovery_with_an_empty_allow_list_blocks_an_old_primary(world)


def create_world_with_a_write_in_the_checkpoint():
    world = liveness.create_ready_world(2, 1, 1)
    commit_write(world)
    commands.resize_cluster(world, 1, 1, 1)
    liveness.run_until_idle(Execution(world))
    return world


@pytest.mark.parametrize("is_primary_serving", [False, True])
def test_recovery_blocks_if_every_copy_lacks_the_checkpoint_of_the_backup(is_primary_serving):
    world = create_world_with_a_write_in_the_checkpoint()
    restore.restore_store(world, world.record)
    if is_primary_serving:
        assert apply_and_recover(world)
    for name in ("db-1", "db-2"):
        faults.restore_old_disk(world, name, 100)
    liveness.run_until_idle(Execution(world))
    if not is_primary_serving:
        assert apply_and_recover(world)
        liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_loss_that_was_accepted_after_the_backup_does_not_block_a_later_failover():
    world = create_world_with_a_write_in_the_checkpoint()
    backup = world.record
    for name in ("db-1", "db-2"):
        faults.restore_old_disk(world, name, 100)
    assert liveness.check_completion(Execution(world)) == "ready after accepted data loss"
    restore.restore_store(world, backup)
    assert apply_and_recover(world)
    liveness.run_until_idle(Execution(world))
    faults.kill_process(world, world.record.primary.instance)
    assert liveness.check_completion(Execution(world)) == "ready"


def test_recovery_does_not_resume_a_deposed_primary_while_its_successor_is_fenced():
    world = liveness.create_ready_world(2, 1, 1)
    backup = world.record
    faults.partition_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    successor = world.record.primary.instance
    assert database.submit_write(world, successor)
    liveness.run_until_idle(Execution(world))
    commands.order_failover(world, False)
    run_until(world, lambda: world.nodes["db-2"].role == world.nodes["db-3"].role == FENCED_ROLE)
    restore.restore_store(world, backup)
    faults.heal_node(world, "db-1")
    assert apply_and_recover(world)
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance != "db-1" or world.record.failover
    assert not any(world.record.instances[name].is_defective for name in ("db-2", "db-3"))


def test_errant_write_is_not_hidden_by_a_primary_that_was_paused_during_a_recovery():
    world = liveness.create_ready_world(1, 1, 1)
    restore.restore_store(world, world.record)
    faults.add_condition(world, "db-1", state.PAUSED)
    faults.write_errant_transaction(world, "db-2")
    faults.add_permanent_condition(world, "db-1", state.APPLIER_STALLED)
    assert apply_and_recover(world)
    assert liveness.check_completion(Execution(world)).startswith("ready")


def test_barrier_before_a_second_exposure_does_not_end_the_first():
    world = liveness.create_ready_world(1, 1, 1)
    assert faults.disable_semi_sync(world, "db-1")
    run_until(world, lambda: world.record.durability.is_exposed)
    primary, version = world.nodes["db-1"], world.record.primary_instance.configuration.version
    while not (primary.confirmed_version == version and primary.barrier and primary.is_gate_open):
        actions = list_system_actions(world)
        assert Execution(world).run_actions(
            [action for action in actions if action[0] is not controller.run_planner]
        )
    for name in world.nodes:
        controller.send_report(world, name, 0)

    assert faults.disable_semi_sync(world, "db-1")
    controller.send_report(world, "db-1", 1)
    controller.run_planner(world, 1)
    controller.run_planner(world, 0)
    assert world.record.durability.is_exposed


def test_failover_leaves_out_a_broken_acker_that_is_ahead_of_a_quorum():
    world = liveness.create_ready_world(2, 2, 1)
    faults.add_permanent_condition(world, "db-2", state.APPLIER_STALLED)
    database.submit_write(world, "db-1")
    database.receive_transactions(world, "db-2")
    faults.destroy_host(world, "db-1")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance == "db-3"


def interrupt_raise_of_floor(is_raise_applied):
    """Fail over from db-1 to db-2 during a raise to ack_floor=2, while db-3 and db-4 lack a write."""
    world = liveness.create_ready_world(3, 1, 1)
    commands.resize_cluster(world, 3, 2, 2)
    run_until(world, lambda: world.record.ack_count == 2)
    for name in ("db-3", "db-4"):
        faults.add_condition(world, name, state.APPLIER_STALLED)
    database.submit_write(world, "db-1")
    database.receive_transactions(world, "db-2")
    if is_raise_applied:
        controller.send_configuration(world, "db-1")
        agent.supervise_instance(world, "db-1")
    faults.partition_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance == "db-2")
    return world


def run_rounds(world):
    for _ in range(30):
        Execution(world).run_actions(list_system_actions(world))


@pytest.mark.parametrize("is_raise_applied", [False, True])
def test_successor_of_an_interrupted_raise_commits_at_the_floor_once_its_replicas_catch_up(is_raise_applied):
    world = interrupt_raise_of_floor(is_raise_applied)
    run_rounds(world)
    assert not database.submit_write(world, "db-2")
    assert world.controllers[0].outcome.reason.code == "awaiting_floor"

    faults.heal_node(world, "db-3")
    faults.heal_node(world, "db-4")
    run_until(world, lambda: world.nodes["db-2"].is_gate_open)
    assert world.nodes["db-2"].role.ack_count == 2


def order_switchover_that_times_out(world):
    commands.request_switchover(world, None)
    faults.skip_time(world, 31.0)


def order_failover_that_is_aborted(world):
    commands.order_failover(world, False)
    run_rounds(world)
    faults.skip_time(world, 6.0)


def restore_and_recover(world):
    faults.heal_node(world, "db-1")
    restore.restore_store(world, world.record)
    assert apply_and_recover(world)


@pytest.mark.parametrize(
    "run_event",
    [
        order_switchover_that_times_out,
        restore_and_recover,
        lambda world: faults.kill_process(world, "db-2"),
        order_failover_that_is_aborted,
    ],
    ids=["switchover", "recovery", "restart", "failover"],
)
def test_later_event_does_not_enable_writes_at_an_unconfirmed_floor(run_event):
    world = interrupt_raise_of_floor(is_raise_applied=False)
    world.has_capacity = False
    run_rounds(world)
    run_event(world)
    run_rounds(world)
    assert not any(database.submit_write(world, name) for name in ("db-2", "db-3", "db-4"))
    assert liveness.check_completion(Execution(world)) == "ready"


def test_lowering_the_floor_again_enables_writes():
    world = interrupt_raise_of_floor(is_raise_applied=False)
    commands.resize_cluster(world, 3, 1, 1)
    run_until(world, lambda: world.nodes["db-2"].is_gate_open)


def test_replica_whose_acks_never_start_is_replaced():
    world = liveness.create_ready_world(2, 1, 1)
    faults.add_permanent_condition(world, "db-3", state.ACKS_FAIL)
    faults.kill_process(world, "db-3")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert "db-3" not in world.record.instances


def test_acker_behind_the_purged_log_succeeds_a_primary_that_fails_for_good():
    world = liveness.create_ready_world(2, 1, 1)
    commit_write(world)
    world.has_capacity = False
    faults.add_condition(world, "db-1", state.ISOLATED)
    database.submit_write(world, "db-1")
    run_rounds(world)
    primary = world.nodes["db-1"]
    agent.release_waiting_commits(primary)
    primary.purged = primary.applied
    liveness.run_until_idle(Execution(world))
    assert all(world.record.instances[name].is_defective for name in ("db-2", "db-3"))
    faults.add_permanent_condition(world, "db-1", state.LOG_FAILED)
    assert liveness.check_completion(Execution(world)) == "ready"


def test_primary_does_not_resume_without_a_write_that_an_errant_clone_holds():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    commands.replace_instance(world, "db-2")
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].incarnation)
    assert faults.write_errant_transaction(world, "db-3")
    last_write = world.acknowledged_writes[-1].transaction
    for name in ("db-1", "db-2"):
        while world.nodes[name].held & last_write:
            assert faults.restore_old_disk(world, name, 1)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_shrink_discards_no_new_copy_while_the_only_replica_is_lost():
    world = liveness.create_ready_world(1, 1, 1)
    commands.resize_cluster(world, 2, 1, 1)
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].held)
    faults.destroy_host(world, "db-2")
    agent.enforce_write_policy(world, "db-1")
    for name in ("db-1", "db-2"):
        controller.send_report(world, name, 0)
    commands.resize_cluster(world, 1, 1, 1)
    controller.run_planner(world, 0)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert "db-3" in world.record.instances
