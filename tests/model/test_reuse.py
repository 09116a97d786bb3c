"""Rule 10a in directed schedules, each with the mutant that it exposes."""

import contextlib
from unittest import mock

import pytest

from ackctl.lab.model import agent, commands, controller, database, faults, liveness, restore
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import CONFIGURATIONS_HELD, REPORTS_HELD, ViolationError
from ackctl.protocol import record_updates, steps
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.reasons import Blocked
from tests.support.protocol_mutants import apply_mutant


def run_without_timers(world):
    while Execution(world).run_actions(list_system_actions(world)):
        pass


def create_shrunk_world():
    world = liveness.create_ready_world(2, 1, 1)
    commands.resize_cluster(world, 1, 1, 1)
    run_without_timers(world)
    assert world.record.instances["db-3"].configuration.lifecycle is Lifecycle.STOPPED
    database.submit_write(world, "db-1")
    run_without_timers(world)
    return world


def regrow_cluster(world):
    commands.resize_cluster(world, 2, 2, 1)
    assert liveness.check_completion(Execution(world)) == "ready"
    return set(world.record.instances)


def test_reused_copy_acks_as_a_new_incarnation():
    world = create_shrunk_world()
    assert regrow_cluster(world) == {"db-1", "db-2", "db-3"}
    assert ("db-3", "db-3-run2") in world.record.durability.ack_set


@pytest.mark.parametrize("is_reported", [True, False])
@pytest.mark.parametrize(
    "damage",
    [
        faults.corrupt_retained_copy,
        faults.wipe_disk,
        faults.wipe_host,
        lambda world, name: faults.restore_old_disk(world, name, 1),
    ],
)
def test_damaged_copy_is_replaced_by_a_clone(damage, is_reported):
    world = create_shrunk_world()
    assert damage(world, "db-3")
    if not is_reported:
        order_reuse_from_stale_report(world)
    assert regrow_cluster(world) == {"db-1", "db-2", "db-4"}


def order_reuse_from_stale_report(world):
    faults.add_condition(world, "db-3", REPORTS_HELD)
    commands.resize_cluster(world, 2, 2, 1)
    run_without_timers(world)
    assert world.record.instances["db-3"].reuse


def test_mutant_that_checks_no_seal_at_the_start_attaches_corrupt_data():
    world = create_shrunk_world()
    faults.corrupt_retained_copy(world, "db-3")
    with mock.patch.object(agent, "has_fingerprint_mismatch", return_value=False):
        order_reuse_from_stale_report(world)
        with pytest.raises(ViolationError, match="its data is corrupt"):
            regrow_cluster(world)


def test_guard_refuses_a_mutant_whose_reused_copy_counts_at_once():
    original = steps.ReuseInstance.apply

    def join_ack_set(step, record, now):
        ack_set = record.durability.ack_set | {record.instances[step.instance].member}
        return record_updates.update_durability(original(step, record, now), ack_set=ack_set)

    world = create_shrunk_world()
    with (
        mock.patch.object(steps.ReuseInstance, "apply", join_ack_set),
        pytest.raises(ViolationError, match="joins ack_set without evidence"),
    ):
        regrow_cluster(world)


def test_retained_copy_is_no_candidate_after_the_loss_of_all_members():
    world = create_shrunk_world()
    faults.destroy_host(world, "db-1")
    faults.destroy_host(world, "db-2")
    commands.resize_cluster(world, 2, 1, 1)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome, Blocked)
    assert world.nodes["db-3"].held and world.nodes["db-3"].incarnation is None


@pytest.mark.parametrize("is_mutant", [False, True])
def test_stop_and_deletion_from_a_lost_store_do_not_reach_a_reused_copy(is_mutant):
    world = create_shrunk_world()
    stopping_record = world.record
    faults.add_condition(world, "db-3", CONFIGURATIONS_HELD)
    liveness.run_until_idle(Execution(world))
    deleting_record = world.record
    assert deleting_record.instances["db-3"].configuration.lifecycle is Lifecycle.DELETED
    restore.restore_store(world, stopping_record, has_stale_sender=False)
    faults.heal_node(world, "db-3")
    assert restore.recover_cluster(world)
    assert regrow_cluster(world) == {"db-1", "db-2", "db-3"}

    with apply_mutant("rule_1_accept_lower_version") if is_mutant else contextlib.nullcontext():
        for record in (stopping_record, deleting_record):
            controller.deliver_configurations(world, record, ("db-3",))
            agent.supervise_instance(world, "db-3")
    assert bool(world.nodes["db-3"].held and world.nodes["db-3"].incarnation) != is_mutant
