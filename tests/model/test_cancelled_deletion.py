"""A confirmed stop does not show that the disks which return after `cancel` are current."""

from ackctl.lab.model import commands, database, faults, liveness
from ackctl.lab.model.execution import Execution
from tests.support.model_schedules import run_until, run_until_idle, send_write


def test_primary_with_an_old_disk_awaits_the_only_other_holder_of_a_write():
    world = liveness.create_ready_world(2, 1, 1)
    nodes = world.nodes
    send_write(world, "db-2")
    assert commands.request_deletion(world)
    run_until(
        world, lambda: not any(node.incarnation for node in nodes.values()), database.receive_transactions
    )
    assert faults.restore_old_disk(world, "db-1", 1) and faults.partition_host(world, "db-2")
    nodes["db-1"].fingerprint = None  # The snapshot includes the agent's state.

    assert commands.cancel_resize(world)
    run_until_idle(world)

    assert nodes["db-1"].incarnation and world.record.failover
    assert faults.heal_node(world, "db-2")
    assert liveness.check_completion(Execution(world)) == "ready"
