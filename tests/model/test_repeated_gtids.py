"""A client commits, on the successor, a GTID that only an absent copy had at the failover."""

import pytest

from ackctl.lab.model import agent, commands, database, faults, liveness, restore
from ackctl.lab.model.state import AGENT_DOWN, REPORTS_HELD
from ackctl.protocol.safety.evidence import ClusterEvidence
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


@pytest.mark.parametrize("run_during_absence", [send_write, fail_over_again, recover_store])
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


def start_clone(world):
    commands.resize_cluster(world, 5, 2, 1)
    run_until(world, lambda: "db-6" in world.nodes and world.record.instances["db-6"].clone_order)
    return world.record.instances["db-6"].cloned_from


@pytest.mark.parametrize("run_during_absence", [send_write, fail_over_again, recover_store])
@pytest.mark.parametrize("condition", [AGENT_DOWN, REPORTS_HELD])
def test_clone_that_was_unreported_at_the_failover_is_errant(condition, run_during_absence):
    world = liveness.create_ready_world(4, 2, 1)
    donor = start_clone(world)
    assert database.submit_write(world, "db-1", has_foreign_gtid=True)
    transaction = world.nodes["db-1"].waiting_writes[-1].transaction
    database.receive_transactions(world, donor)
    database.apply_transactions(world, donor)
    run_until(world, lambda: world.nodes["db-6"].held & transaction, database.receive_transactions)
    faults.add_condition(world, "db-6", condition)
    for name in ("db-1", donor):
        faults.wipe_disk(world, name)
    successor = wait_for_successor(world)
    assert not successor.held & transaction
    send_write(world, *world.nodes)
    database.append_transactions(world, successor, transaction)
    send_write(world, *world.nodes)
    run_during_absence(world)

    faults.heal_node(world, "db-6")
    run_until(world, lambda: world.record.instances["db-6"].has_data)
    assert not world.record.instances["db-6"].configuration.role.source
    run_until(world, lambda: world.record.instances["db-6"].is_defective)


def switch_over(world):
    primary = world.record.primary
    commands.request_switchover(world, None)
    run_until(world, lambda: world.record.primary != primary)


@pytest.mark.parametrize("change_primary", [fail_over_again, switch_over])
def test_clone_that_spans_two_changes_of_the_primary_joins(change_primary):
    world = liveness.create_ready_world(4, 2, 1)
    start_clone(world)
    faults.add_condition(world, "db-6", AGENT_DOWN)
    fail_over_again(world)
    send_write(world, *world.nodes)
    faults.heal_node(world, "db-6")
    run_until(world, lambda: world.nodes["db-6"].held)
    faults.add_condition(world, "db-6", REPORTS_HELD)
    change_primary(world)
    faults.heal_node(world, "db-6")
    run_until_idle(world)
    assert world.record.instances["db-6"].is_caught_up


def test_gtids_of_an_earlier_term_do_not_show_that_a_recovered_copy_was_attached():
    world = liveness.create_ready_world(4, 2, 1)
    for name in ("db-3", "db-4", "db-5", "db-1"):
        commands.request_switchover(world, name)
        run_until_idle(world)
    send_write(world, "db-2")
    faults.partition_host(world, "db-2")
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.nodes["db-3"].configuration.manifest.primary[0] != "db-1")
    faults.heal_node(world, "db-2")
    recover_store(world)
    observation = agent.observe_instance(world, world.nodes["db-2"])
    assert len(ClusterEvidence(world.record, {"db-2": observation}).get_errant_set(observation)) == 1
