"""Rule 20 in directed schedules, and in random ones with silent changes of rows. db-1 is the primary."""

import pytest

from ackctl.lab.model import campaign, commands, controller, faults, liveness, restore, rows
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.random_search import ROW_SEEDS
from ackctl.protocol import commands as record_commands
from ackctl.protocol.reasons import Converged, FailoverUnsafe
from ackctl.protocol.verification_reasons import CopiesDiffer
from tests.support.known_issues import mark_known_issue
from tests.support.model_schedules import run_until, run_until_idle, send_write


def list_members(world):
    return [name for name, instance in world.record.instances.items() if not instance.is_removed]


def get_reason(world):
    return world.controllers[0].outcome.reason


def create_diverged_world(wrong_name, *counts, has_capacity=True):
    world = liveness.create_ready_world(*counts)
    world.has_capacity = has_capacity
    assert rows.change_row(world, wrong_name) and commands.request_verification(world)
    run_until(world, lambda: world.record.verification.finished_at is not None)
    return world


def test_random_schedules():
    result = campaign.run_random_campaign(ROW_SEEDS[:100], job_count=1)
    assert not result.failures, result.failures[0].replay_command
    assert result.endings["ready"] > 0.9 * result.endings.total()


@pytest.mark.parametrize("wrong_name", ["db-2", "db-3"])
@pytest.mark.parametrize("counts", [(2, 1, 1), (2, 2, 2), (3, 2, 1)])
def test_hardware_refresh_carries_no_wrong_row_forward(wrong_name, counts):
    world = liveness.create_ready_world(*counts)
    old_names = list_members(world)
    rows.change_row(world, wrong_name)
    for name in old_names:
        commands.toggle_drain(world, name)
    run_until_idle(world)
    assert isinstance(get_reason(world), Converged) and not set(old_names) & set(list_members(world))
    assert [name for name in list_members(world) if world.nodes[name].row_faults] == []


def test_hardware_refresh_keeps_the_replicas_if_the_primary_is_wrong():
    world = liveness.create_ready_world(2, 1, 1)
    rows.change_row(world, "db-1")
    for name in list_members(world):
        commands.toggle_drain(world, name)
    run_until_idle(world)
    assert isinstance(get_reason(world), CopiesDiffer) and world.record.primary.instance == "db-1"
    assert any(not world.nodes[name].row_faults for name in list_members(world))


def test_donor_of_a_wrong_primary_does_not_outvote_the_right_copy():
    world = liveness.create_ready_world(1, 1, 1)
    rows.change_row(world, "db-2")
    commands.resize_cluster(world, 2, 1, 1)
    run_until_idle(world)
    commands.request_switchover(world, "db-3")
    run_until_idle(world)
    commands.request_verification(world)
    run_until_idle(world)
    assert isinstance(get_reason(world), CopiesDiffer) and "db-1" in list_members(world)


def test_clone_of_a_clone_of_a_wrong_primary_does_not_outvote_the_right_copy():
    world = liveness.create_ready_world(1, 1, 1)
    rows.change_row(world, "db-2")
    commands.resize_cluster(world, 2, 1, 1)
    run_until_idle(world)
    commands.request_switchover(world, "db-2")
    run_until_idle(world)
    controller.store_record(world, record_commands.request_replacement(world.record, "db-3", donor="db-3"))
    run_until_idle(world)
    assert world.record.instances["db-4"].cloned_from == "db-3" and "db-3" not in list_members(world)
    commands.request_verification(world)
    run_until_idle(world)
    assert isinstance(get_reason(world), CopiesDiffer) and "db-1" in list_members(world)


@mark_known_issue("a comparison does not verify a primary that was promoted as an unverified clone")
def test_clones_that_were_found_equal_to_their_donor_outvote_it_after_it_changes():
    world = liveness.create_ready_world(1, 1, 1)
    commands.resize_cluster(world, 3, 1, 1)
    run_until_idle(world)
    commands.request_switchover(world, "db-3")
    run_until_idle(world)
    controller.store_record(world, record_commands.request_replacement(world.record, "db-1"))
    run_until_idle(world)
    commands.request_verification(world)
    run_until_idle(world)
    rows.change_row(world, "db-2")
    commands.request_verification(world)
    run_until_idle(world)
    assert isinstance(get_reason(world), Converged) and "db-2" not in list_members(world)


def test_rebuilt_copy_does_not_outvote_the_right_one_after_a_loss_of_the_store():
    world = create_diverged_world("db-1", 1, 1, 1)
    run_until_idle(world)
    assert list_members(world) == ["db-1", "db-2", "db-3"]
    restore.restore_store(world, None)
    Execution(world).run_actions([(restore.apply_fleet_file, ()), (restore.recover_cluster, ())])
    run_until_idle(world)
    assert isinstance(get_reason(world), CopiesDiffer) and "db-2" in list_members(world)


def test_copy_is_back_in_service_once_the_primary_is_corrected():
    world = create_diverged_world("db-1", 1, 1, 1, has_capacity=False)
    assert world.record.instances["db-2"].has_disputed_rows
    send_write(world, "db-2")
    assert len(world.acknowledged_writes) == 2
    world.nodes["db-1"].row_faults = 0
    commands.request_verification(world)
    run_until_idle(world)
    assert isinstance(get_reason(world), Converged) and list_members(world) == ["db-1", "db-2"]
    assert world.nodes["db-2"].role.serving


def test_write_that_only_a_diverged_replica_receives_is_not_acknowledged_while_another_can_ack():
    """No other copy could be promoted with that write."""
    world = create_diverged_world("db-3", 2, 1, 1)
    run_until(world, lambda: "db-3" not in world.record.durability.instance_names)
    send_write(world, "db-3")
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance != "db-1")
    assert world.record.primary.instance == "db-2"


def test_diverged_replica_acks_again_when_the_other_acker_fails():
    world = create_diverged_world("db-3", 2, 1, 1)
    commands.set_paused(world, True)
    run_until_idle(world)
    assert not world.nodes["db-3"].role.acking
    faults.destroy_host(world, "db-2")
    run_until_idle(world)
    assert world.nodes["db-3"].role.acking and world.nodes["db-1"].is_gate_open


def test_only_accepted_data_loss_promotes_a_diverged_replica():
    world = create_diverged_world("db-2", 1, 1, 1, has_capacity=False)
    faults.destroy_host(world, "db-1")
    run_until_idle(world)
    assert isinstance(get_reason(world), FailoverUnsafe) and "rows of db-2" in get_reason(world).describe()
    commands.order_failover(world, True)
    run_until_idle(world)
    assert world.record.primary.instance == "db-2"


def test_divergence_outlives_the_loss_of_the_store():
    world = create_diverged_world("db-1", 1, 1, 1, has_capacity=False)
    run_until_idle(world)
    restore.restore_store(world, None)
    Execution(world).run_actions([(restore.apply_fleet_file, ()), (restore.recover_cluster, ())])
    assert world.store is None and world.record.instances["db-2"].has_disputed_rows
    run_until_idle(world)
    assert not world.nodes["db-2"].role.serving


def test_removed_copy_is_not_disputed_after_a_loss_of_the_store():
    world = create_diverged_world("db-3", 2, 1, 1)
    run_until(world, lambda: world.record.instances["db-3"].is_removed)
    run_until(world, lambda: world.nodes["db-3"].incarnation is None)
    restore.restore_store(world, None)
    Execution(world).run_actions([(restore.apply_fleet_file, ()), (restore.recover_cluster, ())])
    assert not world.record.instances["db-3"].has_disputed_rows


@pytest.mark.parametrize("has_capacity", [False, True])
def test_diverged_replica_acks_until_the_primary_has_a_lower_ack_count(has_capacity):
    world = create_diverged_world("db-4", 3, 3, 1, has_capacity=has_capacity)
    commands.resize_cluster(world, 3, 2, 1)
    run_until(world, lambda: world.record.ack_count == 2)
    assert world.record.instances["db-4"].configuration.role.acking
    run_until(world, lambda: not world.nodes["db-4"].role.acking)


def test_skip_lets_a_replacement_finish_without_a_comparison_and_ends_with_it():
    world = liveness.create_ready_world(1, 1, 1)
    commands.replace_instance(world, "db-1")
    controller.store_record(world, record_commands.waive_verification(world.record))
    run_until_idle(world)
    assert "db-1" not in list_members(world) and not world.record.is_verification_waived
    assert all(node.verification is None for node in world.nodes.values())
