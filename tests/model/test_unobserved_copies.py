"""After more than K failures, a failover blocks unless it has evidence of every possible copy."""

import pytest
from msgspec.structs import replace

from ackctl.lab.model import agent, commands, controller, faults, liveness
from ackctl.lab.model.state import AGENT_DOWN
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.reasons import FailoverUnsafe
from tests.support.model_schedules import run_until, run_until_idle, send_write


@pytest.mark.parametrize(
    ("roll_back", "is_agent_down"),
    [(faults.roll_back_log, True), (faults.roll_back_files, True), (faults.roll_back_files, False)],
)
def test_acker_that_is_rolled_back_past_the_last_poll_does_not_count(roll_back, is_agent_down):
    world = liveness.create_ready_world(1, 1, 1)
    if is_agent_down:
        faults.add_condition(world, "db-2", AGENT_DOWN)
    for _ in range(2):
        send_write(world, "db-2")
    assert roll_back(world, "db-2")
    faults.destroy_host(world, "db-1")
    faults.heal_node(world, "db-2")
    run_until_idle(world)
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_primary_with_an_old_disk_awaits_a_clone_whose_order_was_withdrawn():
    world = liveness.create_ready_world(1, 1, 1)
    send_write(world, "db-2")
    writes, term = world.acknowledged_writes, world.record.term
    commands.resize_cluster(world, 2, 1, 1)
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].has_had_data)
    faults.add_condition(world, "db-3", AGENT_DOWN)
    faults.wipe_disk(world, "db-2")
    for name in ("db-2", "db-3"):
        controller.send_report(world, name, 0)
    world.has_capacity = False
    controller.run_planner(world, 0)
    assert world.record.instances["db-3"].clone_order is None
    assert faults.restore_old_disk(world, "db-1", 1)
    run_until_idle(world)
    faults.heal_node(world, "db-3")
    run_until_idle(world)
    assert (world.record.term, world.acknowledged_writes) == (term, writes)


def test_copy_that_missed_an_accepted_loss_is_kept_until_an_operator_permits_its_deletion(monkeypatch):
    def observe_after_reboot(world, node, observe_instance=agent.observe_instance):
        observation = observe_instance(world, node)
        return replace(observation, held_set=EMPTY_GTID_SET) if node.name == "db-2" else observation

    world = liveness.create_ready_world(2, 1, 1)
    send_write(world, "db-2")
    faults.add_condition(world, "db-2", AGENT_DOWN)
    faults.cut_power(world, "db-2")
    faults.destroy_host(world, "db-1")
    run_until_idle(world)
    commands.order_failover(world, True)
    run_until_idle(world)
    assert world.record.instances["db-2"].is_removed

    monkeypatch.setattr(agent, "observe_instance", observe_after_reboot)
    faults.heal_node(world, "db-2")
    run_until_idle(world)
    assert world.nodes["db-2"].held and world.controllers[0].outcome.reason.code == "copy_unexamined"
    commands.replace_instance(world, "db-2")
    run_until_idle(world)
    assert not world.nodes["db-2"].held
