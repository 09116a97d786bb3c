"""db-1 crashes while its replicas apply a long statement, such as ALTER TABLE."""

import pytest

from ackctl.lab.model import commands, controller, database, durations, faults, liveness
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.model_schedules import run_until


def crash_primary_with_backlog():
    """Its log ends with a write that no replica has received."""
    world = liveness.create_ready_world(2, 1, 1)
    world.is_full_size = True
    assert database.submit_write(world, "db-1")
    world.long_transaction = world.nodes["db-1"].held & ~world.nodes["db-2"].held
    for name in ("db-2", "db-3"):
        database.receive_transactions(world, name)
        database.apply_transactions(world, name)
    database.count_acks(world, "db-1")
    assert database.submit_write(world, "db-1")
    faults.kill_process(world, "db-1")
    return world


def run_until_writable(world):
    execution = Execution(world)
    for _ in range(liveness.MAX_ROUND_COUNT):
        if not execution.run_actions(list_system_actions(world)):
            if world.nodes[world.record.primary.instance].is_gate_open:
                return
            assert controller.wait_for_work(world) or controller.wait_for_timer(world)
    pytest.fail("no primary has opened its gate")


@pytest.mark.parametrize(
    ("apply_duration", "start_duration", "is_ordered", "expected"),
    [
        pytest.param(3600, 60, False, ("db-1", TIMEOUTS.failover + 60, 0), id="the primary resumes"),
        pytest.param(4, 1, False, ("db-2", 4, 0), id="a short backlog keeps the tail uncommitted"),
        pytest.param(30, 60, False, ("db-2", 30, 1), id="a recovery delays no promotion"),
        pytest.param(30, 1, True, ("db-2", 30, 0), id="an ordered failover waits"),
    ],
)
def test_writes_resume_after_the_statement_or_the_recovery(
    monkeypatch, apply_duration, start_duration, is_ordered, expected
):
    monkeypatch.setitem(durations.DURATIONS, ActivityKind.APPLY, apply_duration)
    monkeypatch.setitem(durations.DURATIONS, ActivityKind.START, start_duration)
    world = crash_primary_with_backlog()
    crashed_at, instance_count = world.now, world.record.last_instance_number
    run_until(world, lambda: world.record.failover)
    if is_ordered:
        commands.order_failover(world, False)
    run_until_writable(world)
    primary, outage_duration = world.record.primary.instance, round(world.now - crashed_at)
    assert liveness.check_completion(Execution(world)) == "ready"
    assert (primary, outage_duration, world.record.last_instance_number - instance_count) == expected
