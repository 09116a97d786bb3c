"""Open bugs, each with an entry in the journal. A failed set-up is no expected failure."""

import pytest

from ackctl.lab.model import commands, controller, faults, liveness, restore
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import PAUSED
from ackctl.protocol.configuration import WriteMode
from tests.support.known_issues import mark_known_issue
from tests.support.model_schedules import iterate_actions, send_write


def can_reach_state(world, predicate):
    return any(predicate() for _ in iterate_actions(world))


def prepare_state(world, predicate):
    if not can_reach_state(world, predicate):
        pytest.fail("the cluster has become idle during the set-up")


@mark_known_issue("the agent cannot roll back, because the target may have been promoted")
def test_gated_switchover_ends_without_a_controller():
    world = liveness.create_ready_world(2, 1, 1)
    commands.request_switchover(world, "db-2")
    prepare_state(world, lambda: world.nodes["db-1"].role.write_mode is WriteMode.READ_ONLY)
    for _ in range(60):
        faults.skip_time(world, 1)
        for action in list_system_actions(world):
            if action[0] is not controller.run_planner:
                Execution(world).run_action(action)
    assert world.nodes["db-1"].role.write_mode is WriteMode.WRITABLE


@mark_known_issue("a recovered record is exposed, so a failover needs the primary's log")
def test_failover_follows_the_loss_of_the_store_and_the_primary():
    world = liveness.create_ready_world(2, 1, 1)
    send_write(world, "db-2", "db-3")
    faults.destroy_host(world, "db-1")
    restore.restore_store(world, None)
    restore.apply_fleet_file(world)
    restore.recover_cluster(world)
    prepare_state(world, lambda: world.store is None and world.record.failover)
    assert can_reach_state(world, lambda: world.record.primary.instance != "db-1")


@mark_known_issue("a restarted primary may have an old disk, so it resumes only with every acker")
def test_restarted_primary_with_its_whole_log_resumes_without_a_suspended_acker():
    world = liveness.create_ready_world(2, 1, 1)
    send_write(world, "db-2", "db-3")
    faults.add_permanent_condition(world, "db-3", PAUSED)
    faults.kill_process(world, "db-1")
    prepare_state(world, lambda: world.record.failover)
    assert can_reach_state(world, lambda: world.record.failover is None)
