"""Purges and evictions in directed schedules, and the mutants that random schedules expose."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import commands, database, disk, faults, liveness
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.random_search import PURGING_SEED_INTERVAL, RandomSchedule
from ackctl.lab.model.state import APPLIER_STALLED, ISOLATED, ViolationError
from ackctl.protocol import reuse
from ackctl.protocol.disk import DiskPressure
from ackctl.protocol.log import eviction, purge, retention

DECIDE_PURGE = purge.decide_purge
NEEDS_LOG = retention._needs_log


def run_without_timers(world):
    while Execution(world).run_actions(list_system_actions(world)):
        pass


def commit_writes(world, count=4):
    for _ in range(count):
        assert database.submit_write(world, "db-1")
        run_without_timers(world)


def create_purging_world(replicas=2):
    """Each log may keep two files."""
    world = liveness.create_ready_world(replicas, 1, 1)
    world.log_file_size = world.record.spec.get_max_log_size()
    return world


def shrink_cluster(world):
    commands.resize_cluster(world, 1, 1, 1)
    run_without_timers(world)
    assert world.record.instances["db-3"].is_removed
    return world


def count_clones(world):
    assert liveness.check_completion(Execution(world)) == "ready"
    return world.record.last_instance_number - 3


@pytest.mark.parametrize(("pressure", "clone_count"), [(DiskPressure.HIGH, 0), (DiskPressure.CRITICAL, 1)])
def test_only_critical_pressure_ends_the_hold_of_a_disconnected_replica(pressure, clone_count):
    world = create_purging_world()
    faults.add_condition(world, "db-3", ISOLATED)
    disk.set_disk_pressure(world, "db-1", pressure)
    commit_writes(world)
    assert world.nodes["db-1"].purged.bit_count() > 1
    assert count_clones(world) == clone_count


def test_later_configuration_voids_a_release_and_a_stale_hold_does_not_return():
    world = create_purging_world()
    commit_writes(world)
    node = world.nodes["db-1"]
    old_hold = node.log_hold
    commands.request_switchover(world, "db-2")
    run_without_timers(world)
    assert not purge.is_purgeable(old_hold.purgeable_set, old_hold, node.configuration)
    assert node.log_hold.version > old_hold.version and not disk.deliver_log_hold(world, old_hold)


@pytest.mark.parametrize(("pressure", "is_evicted"), [(DiskPressure.NONE, False), (DiskPressure.LOW, True)])
def test_retained_copy_is_evicted_under_pressure(pressure, is_evicted):
    world = shrink_cluster(create_purging_world())
    disk.set_disk_pressure(world, "db-3", pressure)
    run_without_timers(world)
    assert (world.nodes["db-3"].held == 0) == is_evicted


@pytest.mark.parametrize(("holds_log", "clone_count"), [(True, 0), (False, 1)], ids=["product", "mutant"])
def test_retained_copy_is_reused_only_if_it_holds_its_backlog(holds_log, clone_count):
    with mock.patch.object(
        retention, "may_reuse_win", reuse.may_reuse_win if holds_log else lambda *_: False
    ):
        world = shrink_cluster(create_purging_world())
        commit_writes(world)
    commands.resize_cluster(world, 2, 1, 1)
    assert count_clones(world) == clone_count


def test_mutant_that_reuses_a_copy_behind_the_purged_log_is_caught():
    world = shrink_cluster(create_purging_world())
    disk.set_disk_pressure(world, "db-1", DiskPressure.CRITICAL)
    commit_writes(world)
    commands.resize_cluster(world, 2, 1, 1)
    with (
        mock.patch.object(reuse, "can_replicate_from", return_value=True),
        pytest.raises(ViolationError, match="reuse: db-3 is started"),
    ):
        count_clones(world)


def test_mutant_that_releases_received_transactions_is_caught():
    world = create_purging_world()
    faults.add_condition(world, "db-3", APPLIER_STALLED)
    with (
        mock.patch.object(retention, "get_applied_position", lambda observation: observation.held_set),
        pytest.raises(ViolationError, match="which db-3 has not applied"),
    ):
        commit_writes(world)


def ignore_hold(file_set, log, configuration):
    return DECIDE_PURGE(file_set, replace(log, pressure=DiskPressure.CRITICAL), configuration)


def ignore_errant_set(file_set, log, configuration):
    return DECIDE_PURGE(file_set, log, replace(configuration, errant_set=file_set - file_set))


def end_hold_before_replace_after(view, instance):
    observation = view.get_live_observation(instance)
    is_applier_failed = observation is not None and observation.is_applier_failed
    return NEEDS_LOG(view, instance) and (view.is_acker(instance) or not is_applier_failed)


def test_mutant_that_purges_errant_transactions_is_caught():
    world = create_purging_world()
    commands.set_paused(world, True)
    for _ in range(3):
        faults.write_errant_transaction(world, "db-3")
    run_without_timers(world)
    disk.set_disk_pressure(world, "db-3", DiskPressure.CRITICAL)
    run_without_timers(world)
    with (
        mock.patch.object(purge, "decide_purge", ignore_errant_set),
        pytest.raises(ViolationError, match="before its export"),
    ):
        run_without_timers(world)


@pytest.mark.parametrize(
    ("owner", "name", "mutant", "property_name"),
    [
        (purge, "decide_purge", ignore_hold, "purge"),
        (retention, "_needs_log", lambda view, instance: instance is view.primary, "purge"),
        (retention, "_needs_log", end_hold_before_replace_after, "purge"),
        (eviction, "should_evict", lambda *_: True, "eviction"),
    ],
    ids=["purge", "retention", "failed_applier", "eviction"],
)
def test_random_schedules_catch_the_mutant(owner, name, mutant, property_name):
    with mock.patch.object(owner, name, mutant), pytest.raises(ViolationError, match=f"^{property_name}: "):
        for seed in range(0, 200 * PURGING_SEED_INTERVAL, PURGING_SEED_INTERVAL):
            RandomSchedule(seed).run_schedule()


def test_lost_applier_holds_no_log_although_a_second_fault_restarts_its_timeout():
    assert RandomSchedule(1500009545).run_schedule() == "ready"


def test_no_op_that_a_replica_has_received_and_not_applied_is_not_released():
    world = create_purging_world()
    faults.add_condition(world, "db-3", APPLIER_STALLED)
    assert faults.write_no_op(world, "db-2")
    no_op = world.nodes["db-2"].no_ops
    run_without_timers(world)
    commit_writes(world)
    assert no_op & world.nodes["db-3"].held & ~world.nodes["db-3"].applied
    assert world.record.no_op_set and not world.record.no_op_set & world.nodes["db-1"].log_hold.purgeable_set
