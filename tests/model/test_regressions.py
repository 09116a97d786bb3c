"""Planner bugs that the random search found, as schedules that do not depend on a seed."""

from ackctl.core.configuration import FENCED_ROLE
from ackctl.core.reasons import FailoverUnsafe
from ackctl.lab.model import agent, commands, controller, database, faults, liveness, restore, state
from ackctl.lab.model.execution import Execution, list_system_actions


def run_until(world, predicate):
    for _ in range(100):
        for action in list_system_actions(world):
            Execution(world).run_action(action)
            if predicate():
                return
    raise AssertionError("the predicate is still false after 100 rounds")


def commit_write(world):
    database.submit_write(world, "db-1")
    run_until(world, lambda: not world.nodes["db-1"].waiting_writes)


def test_detached_replica_is_no_witness_of_a_lost_primary():
    world = liveness.create_ready_world(2, 1, 1)
    commands.resize_cluster(world, 1, 1, 1)
    run_until(world, lambda: database.get_connected_source(world, world.nodes["db-3"]) is None)
    faults.restart_controller(world, 0)
    controller.send_report(world, "db-3", 0)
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


def test_adoption_keeps_the_writes_that_a_primary_with_an_old_disk_has_lost():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world)
    commands.request_switchover(world, "db-2")
    run_until(world, lambda: world.nodes["db-1"].role == FENCED_ROLE)
    faults.restore_old_disk(world, "db-2", 100)
    restore.restore_store(world, world.record)
    liveness.run_until_idle(Execution(world))
    assert restore.adopt_cluster(world)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)
    assert not world.record.instances["db-1"].is_defective


def test_failover_leaves_out_a_broken_acker_that_is_ahead_of_a_quorum():
    world = liveness.create_ready_world(2, 2, 1)
    faults.add_permanent_condition(world, "db-2", state.APPLIER_STALLED)
    database.submit_write(world, "db-1")
    database.receive_transactions(world, "db-2")
    faults.destroy_host(world, "db-1")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance == "db-3"
