"""Writes that a client commits on the primary under another server's GTID."""

import pytest

from ackctl.lab.model import campaign, controller, database, faults, liveness
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.random_search import FOREIGN_GTID_SEEDS
from tests.support.model_schedules import run_until, run_until_idle


def commit_foreign_write(world, replica_names):
    assert database.submit_write(world, "db-1", has_foreign_gtid=True)
    for name in replica_names:
        database.receive_transactions(world, name)
    assert database.count_acks(world, "db-1")
    return world.acknowledged_writes[-1].transaction


@pytest.mark.parametrize("replica_names", [["db-3"], ["db-2", "db-3"]])
@pytest.mark.parametrize("restarts_acker", [False, True])
def test_failover_keeps_a_foreign_write(replica_names, restarts_acker):
    world = liveness.create_ready_world(2, 1, 1)
    transaction = commit_foreign_write(world, replica_names)
    if restarts_acker:
        faults.kill_process(world, "db-3")
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance != "db-1")
    assert world.nodes[world.record.primary.instance].held & transaction


def test_primary_resumes_with_a_foreign_write_after_a_power_loss():
    world = liveness.create_ready_world(2, 1, 1)
    transaction = commit_foreign_write(world, ["db-2"])
    faults.cut_all_power(world)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.nodes[world.record.primary.instance].held & transaction


def test_replica_that_reports_a_foreign_write_before_the_primary_is_not_errant():
    world = liveness.create_ready_world(2, 1, 1)
    commit_foreign_write(world, ["db-2"])
    controller.send_report(world, "db-2", 0)
    controller.run_planner(world, 0)
    run_until_idle(world)
    assert list(world.record.instances) == ["db-1", "db-2", "db-3"]


def test_foreign_gtid_that_a_replica_has_written_itself_is_errant_after_a_barrier():
    world = liveness.create_ready_world(2, 1, 1)
    replica = world.nodes["db-2"]
    database.mark_applied(replica, database.write_transaction(world, replica, "foreign"))
    run_until(world, lambda: world.record.instances["db-2"].is_defective)
    assert str(world.record.instances["db-2"].configuration.errant_set) == "foreign:1"


def test_random_schedules_with_foreign_writes():
    result = campaign.run_random_campaign(FOREIGN_GTID_SEEDS[:300], job_count=1)
    assert not result.failures, result.failures[0].replay_command


@pytest.mark.parametrize("seed", [900001238, 900001365, 900001581, 900001836])
def test_recovery_during_a_failover_keeps_foreign_writes(seed):
    trace, is_passed = campaign.replay_seed(seed, favors_restores=True)
    assert is_passed, trace[-1]
