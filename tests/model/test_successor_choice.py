"""A failover ends with a primary that takes writes, and starts no needless clone."""

import pytest

from ackctl.lab.model import commands, faults, liveness
from ackctl.protocol import record_updates
from ackctl.protocol.record import Placement
from tests.support.model_schedules import run_until, run_until_idle, send_write


def test_no_clone_starts_before_the_promotion_of_the_replica_with_the_log():
    world = liveness.create_ready_world(3, 2, 2)
    send_write(world, "db-2", "db-3")
    faults.purge_log(world, "db-2")
    send_write(world, "db-2")
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.nodes["db-3"].is_gate_open)
    assert world.record.last_instance_number == 4


@pytest.mark.parametrize("is_ordered", [True, False])
def test_primary_stays_if_no_replica_has_enough_ackers_in_other_zones(is_ordered):
    world = liveness.create_ready_world(3, 2, 2, cross_zone_acks=True)
    for name in ("db-2", "db-3", "db-4"):
        world.record = record_updates.update_instance(
            world.record, name, placement=Placement(name, "b", name)
        )
    if is_ordered:
        commands.order_failover(world, False)
    else:
        faults.kill_process(world, "db-1")
    run_until_idle(world)
    assert world.nodes["db-1"].is_gate_open
