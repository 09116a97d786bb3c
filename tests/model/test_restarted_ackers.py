"""Failovers that rely on continuous logs. Random schedules rarely make a wrong claim decisive."""

from unittest import mock

import pytest

from ackctl.lab.model import commands, controller, database, faults, liveness
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.state import ISOLATED, ViolationError
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.safety.evidence import ClusterEvidence


def commit_write(world, *acker_names):
    database.submit_write(world, "db-1")
    for name in acker_names:
        database.receive_transactions(world, name)
    database.count_acks(world, "db-1")


@pytest.mark.parametrize(("restart", "is_promoted"), [(faults.kill_process, True), (faults.cut_power, False)])
def test_restarted_ackers_count_only_with_continuous_logs(restart, is_promoted):
    world = liveness.create_ready_world(2, 1, 1)
    commit_write(world, "db-3")
    restart(world, "db-2")
    restart(world, "db-3")
    faults.destroy_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance == ("db-3" if is_promoted else "db-1")


def test_rollback_behind_the_last_report_ends_the_continuity():
    world = liveness.create_ready_world(1, 1, 1)
    for _ in range(2):
        commit_write(world, "db-2")
    controller.send_report(world, "db-2", 0)
    assert faults.roll_back_log(world, "db-2")
    faults.destroy_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def lose_primary_after_unnoticed_rollback():
    """db-3 is then the only holder of two acknowledged writes, and is unreachable."""
    world = liveness.create_ready_world(3, 2, 2)
    faults.add_condition(world, "db-4", ISOLATED)
    for _ in range(2):
        commit_write(world, "db-2", "db-3")
    assert faults.roll_back_log(world, "db-2")
    faults.partition_host(world, "db-3")
    faults.destroy_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    return world


def test_wrong_claim_of_continuity_loses_no_write_that_an_acker_holds():
    world = lose_primary_after_unnoticed_rollback()
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)
    assert liveness.check_completion(Execution(world)) == "ready"


def test_primary_that_returns_in_time_restores_a_write_that_its_only_acker_lost_unnoticed():
    world = liveness.create_ready_world(1, 1, 1)
    for _ in range(2):
        commit_write(world, "db-2")
    writes = world.acknowledged_writes
    assert faults.roll_back_log(world, "db-2")
    faults.kill_process(world, "db-1")
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance == "db-1" and world.acknowledged_writes == writes


def test_ordered_failover_keeps_a_write_that_the_fenced_primary_holds():
    world = liveness.create_ready_world(1, 1, 1)
    for _ in range(2):
        commit_write(world, "db-2")
    writes = world.acknowledged_writes
    assert faults.roll_back_log(world, "db-2")
    commands.order_failover(world, False)
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance == "db-1" and world.acknowledged_writes == writes


def test_mutant_that_trusts_continuity_while_an_acker_is_unreachable_loses_a_write():
    def find_any_quorum(view):
        is_quorum = len(view.get_unaccounted_members()) < view.record.durability.min_ack_count
        return [replica for replica in view.replicas if is_quorum and view.get_fenced_evidence(replica)]

    with (
        mock.patch.object(ClusterEvidence, "find_continued_quorum", find_any_quorum),
        pytest.raises(ViolationError, match="promise 1"),
    ):
        lose_primary_after_unnoticed_rollback()
