"""Rule 21 in the model, also across a loss of the store."""

import pytest

from ackctl.lab.model import agent, controller, faults, liveness, restore
from ackctl.lab.model.random_search import RandomSchedule
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.recovery import histories
from tests.model.test_regressions import apply_and_recover, commit_write, run_rounds, run_until
from tests.model.test_undelivered_promotions import recover_without_the_promotion


def test_recovery_keeps_the_marks_of_the_lost_store():
    world = liveness.create_ready_world(2, 1, 1)
    faults.kill_process(world, "db-1")
    run_until(world, lambda: world.record.primary.instance != "db-1")
    run_rounds(world)
    assert (marks := world.record.failover_marks)
    restore.restore_store(world, None)
    assert apply_and_recover(world)
    assert world.record.failover_marks == marks


def test_choice_between_histories_adds_a_mark():
    world, lost_record = recover_without_the_promotion()
    world.nodes["db-2"].closed_epoch = None
    assert controller.deliver_configurations(world, lost_record, ("db-2",))
    assert agent.supervise_instance(world, "db-2")
    run_rounds(world)
    commit_write(world)
    assert not world.record.failover_marks
    assert restore.review_hosts(world) and not apply_and_recover(world)
    newer, _ = histories.find_histories(world.store.record, restore._read_inventory(world))
    assert restore.recover_cluster(world, newer.history_id)
    assert len(world.record.failover_marks) == 1


def test_random_schedules_catch_a_failover_without_its_mark(monkeypatch):
    for module in ("planner.failover", "safety.guard.rules"):
        monkeypatch.setattr(f"ackctl.protocol.{module}.has_final_log", lambda *_: True)
    with pytest.raises(ViolationError, match=r"^rule 21: "):
        for seed in range(3000):
            RandomSchedule(seed).run_schedule()
