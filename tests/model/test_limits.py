"""Limits of docs/limits.md that no controller can remove.

Each has two schedules that give a controller the same record and the same reports, and that need opposite
decisions.
"""

import pytest

from ackctl.lab.model import commands, database, faults, liveness, restore
from ackctl.lab.model.state import AGENT_DOWN, PAUSED, Node, ViolationError, combine_writes
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.recovery import modes
from tests.support.model_schedules import run_until_idle, send_write


def create_worlds(*counts):
    worlds = [liveness.create_ready_world(*counts) for _ in range(2)]
    for world in worlds:
        world.has_capacity = False
    return worlds


def assert_indistinguishable(first, second):
    for world in (first, second):
        run_until_idle(world)
    assert first.record == second.record
    assert first.controllers[0].observations == second.controllers[0].observations


@pytest.mark.parametrize("fail_acker", [faults.partition_host, faults.cut_power])
def test_blocked_failover_looks_the_same_whether_or_not_it_would_lose_a_write(fail_acker):
    harmless, harmful = create_worlds(2, 1, 1)
    database.submit_write(harmful, "db-1")
    database.receive_transactions(harmful, "db-3")
    database.count_acks(harmful, "db-1")
    for world in (harmless, harmful):
        fail_acker(world, "db-3")
        faults.partition_host(world, "db-1")
    assert_indistinguishable(harmless, harmful)
    assert isinstance(harmless.controllers[0].outcome.reason, FailoverUnsafe)
    for world in (harmless, harmful):
        writes = combine_writes(world.acknowledged_writes)
        commands.order_failover(world, True)
        run_until_idle(world)
        is_lost = bool(writes & ~world.nodes[world.record.primary.instance].held)
        assert is_lost == (world is harmful) and not writes & ~world.nodes["db-1"].held


@pytest.mark.parametrize("condition", [AGENT_DOWN, PAUSED])
@pytest.mark.parametrize("names", [("db-1",), ("db-1", "db-2")])
def test_instances_that_still_serve_look_like_dead_ones(names, condition):
    dead, serving = create_worlds(3, 2, 1)
    faults.add_condition(serving, "db-1", condition)
    for name in names:
        faults.destroy_host(dead, name)
        faults.partition_host(serving, name)
    assert_indistinguishable(dead, serving)
    send_write(serving, *serving.nodes.keys() - {serving.record.primary.instance})
    write = serving.acknowledged_writes[-1].transaction
    assert serving.nodes["db-1"].is_gate_open
    assert not any(serving.nodes[name].held & write for name in names)


def test_replica_shows_a_write_without_its_acks_before_any_agent_or_controller_acts():
    world = liveness.create_ready_world(3, 2, 1)
    send_write(world, "db-2")
    (write,) = world.nodes["db-1"].waiting_writes
    assert world.nodes["db-2"].role.serving and world.nodes["db-2"].applied & write.transaction
    for name in ("db-1", "db-2"):
        faults.destroy_host(world, name)
    run_until_idle(world)
    successor = world.nodes[world.record.primary.instance]
    assert successor.is_gate_open and not successor.held & write.transaction


def test_fleet_file_without_any_host_of_a_lost_cluster_looks_like_a_first_installation():
    installed, lost = liveness.create_world(2, 1, 1), liveness.create_ready_world(2, 1, 1)
    inventories = []
    for world in (installed, lost):
        restore.restore_store(world, None)
        world.nodes["spare"] = Node("spare", "a")
        inventories.append(restore._read_inventory(world))
    assert inventories[0] == inventories[1]
    record = modes.declare_new_cluster("db", lost.record.spec, "another secret", inventories[0])
    assert record.is_managed
    with pytest.raises(ViolationError, match="another cluster takes the name"):
        restore._resume_management(lost, record)
