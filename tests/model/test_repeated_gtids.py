"""A client commits, on the successor, a GTID that only an absent copy had at the failover."""

import pytest

from ackctl.lab.model import commands, database, faults, liveness, restore
from tests.support.model_schedules import run_until, run_until_idle, send_write


def wait_for_successor(world):
    deposed = world.record.primary
    run_until(
        world,
        lambda: (
            world.record.primary != deposed
            and world.record.durability.passed_barrier > world.record.term
            and world.nodes[world.record.primary.instance].is_gate_open
        ),
    )
    return world.nodes[world.record.primary.instance]


def fail_over_again(world):
    faults.kill_process(world, world.record.primary.instance)
    wait_for_successor(world)


def recover_store(world):
    restore.restore_store(world, None)
    restore.apply_fleet_file(world)
    restore.recover_cluster(world)
    if world.store is not None:
        pytest.fail("the store is not recovered")


FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="manifests lack failover_checkpoint")


@pytest.mark.parametrize(
    "run_during_absence", [send_write, fail_over_again, pytest.param(recover_store, marks=FORGOTTEN)]
)
@pytest.mark.parametrize("earlier_primaries", [(), ("db-3", "db-4", "db-5", "db-1")])
def test_returning_copy_is_errant_although_the_successor_has_repeated_its_gtid(
    run_during_absence, earlier_primaries
):
    world = liveness.create_ready_world(4, 2, 1)
    for name in earlier_primaries:
        commands.request_switchover(world, name)
        run_until_idle(world)
        send_write(world, *world.nodes)
    assert database.submit_write(world, "db-1", has_foreign_gtid=True)
    transaction = world.nodes["db-1"].waiting_writes[-1].transaction
    database.receive_transactions(world, "db-2")
    faults.partition_host(world, "db-2")
    faults.destroy_host(world, "db-1")
    successor = wait_for_successor(world)
    send_write(world, *world.nodes)
    database.append_transactions(world, successor, transaction)
    send_write(world, *world.nodes)
    run_during_absence(world)

    faults.heal_node(world, "db-2")
    run_until(world, lambda: world.record.instances["db-2"].is_defective)
    assert len(world.record.instances["db-2"].configuration.errant_set) == 1


def test_returning_copy_rejoins_with_a_foreign_gtid_that_the_successor_had():
    world = liveness.create_ready_world(4, 2, 1)
    assert database.submit_write(world, "db-1", has_foreign_gtid=True)
    send_write(world, *world.nodes)
    faults.partition_host(world, "db-2")
    faults.destroy_host(world, "db-1")
    wait_for_successor(world)
    faults.heal_node(world, "db-2")
    run_until_idle(world)
    assert world.record.instances["db-2"].is_caught_up
