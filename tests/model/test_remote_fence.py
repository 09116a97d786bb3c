"""Each primary is told to close the gate of every predecessor whose agent has not fenced it."""

import pytest

from ackctl.lab.model import commands, faults, liveness, restore, state
from ackctl.lab.model.execution import Execution
from tests.model.test_regressions import apply_and_recover, run_until


def list_predecessors(world):
    """Return the names in the manifest that the primary's agent holds when the cluster is idle."""
    liveness.run_until_idle(Execution(world))
    manifest = world.nodes[world.record.primary.instance].configuration.manifest
    return [predecessor.instance for predecessor in manifest.predecessors]


def depose_isolated_primary():
    world = liveness.create_ready_world(4, 1, 1)
    world.has_capacity = False
    faults.add_condition(world, "db-1", state.AGENT_DOWN)
    faults.partition_host(world, "db-1")
    assert list_predecessors(world) == ["db-1"]
    return world


@pytest.mark.parametrize(
    "promote_successor",
    [
        lambda world: commands.request_switchover(world, None),
        lambda world: commands.order_failover(world, False),
    ],
    ids=["switchover", "failover"],
)
def test_predecessor_outlasts_a_second_promotion_until_its_agent_returns(promote_successor):
    world = depose_isolated_primary()
    first_successor = world.record.primary
    promote_successor(world)
    assert list_predecessors(world) == ["db-1"]
    assert world.record.primary != first_successor
    faults.heal_node(world, "db-1")
    assert list_predecessors(world) == []


def test_predecessors_accumulate():
    world = depose_isolated_primary()
    first_successor = world.record.primary.instance
    faults.add_condition(world, first_successor, state.PAUSED)
    assert list_predecessors(world) == ["db-1", first_successor]


def test_predecessor_outlasts_a_loss_of_the_store():
    world = depose_isolated_primary()
    restore.restore_store(world, None)
    assert apply_and_recover(world)
    assert list_predecessors(world) == ["db-1"]


def test_primary_whose_agent_fails_before_the_ordered_fence_is_a_predecessor():
    world = liveness.create_ready_world(2, 1, 1)
    world.has_capacity = False
    commands.order_failover(world, False)
    run_until(world, lambda: world.record.primary_role is None)
    faults.add_condition(world, "db-1", state.AGENT_DOWN)
    assert list_predecessors(world) == ["db-1"]
    assert world.nodes["db-1"].is_gate_open
