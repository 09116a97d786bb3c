"""Failovers that must restore writes without a clone or an operator."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import commands, database, faults, liveness, safety
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.random_search import PURGING_SEED_INTERVAL, RandomSchedule
from ackctl.lab.model.state import CONFIGURATIONS_HELD, ISOLATED, ViolationError, copy_world
from ackctl.protocol import steps
from ackctl.protocol.planner import candidates, election
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.safety import guard
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.model_schedules import iterate_actions, run_until, run_until_idle, send_write


def create_world(replicas, ack_count, ack_floor):
    """No host is free, so no clone can restore writes."""
    world = liveness.create_ready_world(replicas, ack_count, ack_floor)
    world.has_capacity = False
    return world


def get_writable_primary(world):
    run_until_idle(world)
    name = world.record.primary.instance
    return name if world.nodes[name].is_gate_open else None


def purge_log(world, name):
    world.nodes[name].purged = world.nodes[name].applied


def fail_over_beside_a_purged_log(purged_name, *, is_ahead=False):
    world = create_world(3, 2, 2)
    send_write(world, "db-2", "db-3")
    purge_log(world, purged_name)
    if is_ahead:
        send_write(world, purged_name)
    faults.destroy_host(world, "db-1")
    return world


@pytest.mark.parametrize(("purged_name", "expected"), [("db-2", "db-3"), ("db-3", "db-2")])
def test_election_prefers_the_candidate_whose_log_serves_the_lagging_replica(purged_name, expected):
    world = fail_over_beside_a_purged_log(purged_name)
    run_until(world, lambda: world.record.primary.instance != "db-1")
    assert world.record.primary.instance == get_writable_primary(world) == expected


def test_mutant_election_that_ignores_logs_is_caught():
    world = fail_over_beside_a_purged_log("db-2")
    with (
        mock.patch.object(candidates, "can_replicate_from", return_value=True),
        pytest.raises(ViolationError, match="election: db-2 is promoted, although only db-3 has the log"),
    ):
        run_until_idle(world)


def test_random_schedules_catch_the_election_that_ignores_logs():
    """The search starts at a seed that has caught it."""
    with pytest.raises(ViolationError, match=r"^election: "):
        for seed in range(960, 20_000, PURGING_SEED_INTERVAL):
            schedule = RandomSchedule(seed)
            with mock.patch.object(candidates, "can_replicate_from", return_value=True):
                schedule.run_schedule()


@pytest.mark.parametrize(("purged_name", "expected"), [("db-2", "db-3"), ("db-3", "db-2")])
def test_purged_candidate_that_is_ahead_hands_over_to_the_one_with_the_log(purged_name, expected):
    assert get_writable_primary(fail_over_beside_a_purged_log(purged_name, is_ahead=True)) == expected


def test_primary_that_has_purged_what_its_last_ackers_need_hands_over():
    world = create_world(3, 2, 2)
    send_write(world, "db-2", "db-3")
    purge_log(world, "db-1")
    faults.destroy_host(world, "db-2")
    assert get_writable_primary(world) == "db-3"


@pytest.mark.parametrize("is_only_holder", [False, True])
def test_no_op_that_only_one_log_lacks_keeps_no_replica_disconnected(is_only_holder):
    world = liveness.create_ready_world(2, 1, 1)
    send_write(world, *(("db-2",) if is_only_holder else ("db-2", "db-3")))
    faults.destroy_host(world, "db-1")
    assert faults.write_no_op(world, "db-2")
    purge_log(world, "db-2")
    run_until(world, lambda: world.record.primary.instance != "db-1")
    assert world.record.primary.instance == ("db-2" if is_only_holder else "db-3")
    started_at = world.now
    run_until(world, lambda: world.nodes[world.record.primary.instance].is_gate_open)
    assert world.now - started_at < world.record.spec.replace_after
    assert liveness.check_completion(Execution(world)) == "ready"


@pytest.mark.parametrize(
    ("counts", "isolated_names", "expected"),
    [
        ((2, 1, 1), ("db-1",), {"db-2", "db-3"}),
        ((2, 2, 1), ("db-1",), {"db-2", "db-3"}),
        ((4, 2, 2), ("db-1", "db-2"), {"db-3", "db-4", "db-5"}),
        pytest.param((3, 2, 1), ("db-1", "db-2"), {"db-1"}, id="a lower K suffices"),
        pytest.param((1, 1, 1), ("db-1",), {None}, id="no side has the floor"),
    ],
)
def test_primary_that_only_the_controller_reaches_is_replaced(counts, isolated_names, expected):
    world = create_world(*counts)
    send_write(world, *world.nodes)
    faults.split_cluster(world, isolated_names, ())
    send_write(world, *isolated_names)
    assert get_writable_primary(world) in expected
    assert not world.record.instances["db-1"].is_defective
    assert expected != {None} or world.record.primary.instance == "db-1"
    assert liveness.check_completion(Execution(world)) == "ready"


def test_errant_member_of_the_quorum_does_not_keep_an_isolated_primary():
    world = create_world(3, 1, 1)
    send_write(world, *world.nodes)
    faults.split_cluster(world, ("db-1",), ())
    assert faults.write_errant_transaction(world, "db-2")
    assert get_writable_primary(world) in ("db-3", "db-4")


def test_slow_fences_do_not_cost_the_failed_primary_its_copy():
    world = create_world(2, 1, 1)
    send_write(world)
    for name in ("db-2", "db-3"):
        faults.add_condition(world, name, CONFIGURATIONS_HELD)
    faults.kill_process(world, "db-1")
    run_until(world, lambda: world.record.failover)
    faults.skip_time(world, TIMEOUTS.replication)
    for _ in range(10):
        Execution(world).run_actions(list_system_actions(world))
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance != "db-1" and "db-1" in world.record.instances


def test_successor_that_the_other_replicas_do_not_reach_is_replaced():
    world = create_world(3, 1, 1)
    faults.destroy_host(world, "db-1")
    faults.add_condition(world, "db-2", ISOLATED)
    run_until(world, lambda: world.record.primary.instance == "db-2")
    assert get_writable_primary(world) in ("db-3", "db-4")


def test_failovers_between_instances_that_all_fail_to_connect_give_way_to_replacements():
    world = create_world(2, 1, 1)
    world.has_faults, terms = True, set()

    def is_replacement_scheduled():
        terms.add(world.record.term)
        return any(instance.replacement_cause for instance in world.record.instances.values())

    with mock.patch.object(database, "get_connected_source", return_value=None):
        run_until(world, is_replacement_scheduled)
    assert len(terms) == 5
    assert get_writable_primary(world)
    assert not any(instance.isolation_count for instance in world.record.instances.values())


def lose_successor_of_an_errant_primary(*, has_successor_committed=False):
    """The ordered failover commits a transaction on db-1 that no replica has."""
    world = create_world(2 if has_successor_committed else 1, 1, 1)
    send_write(world, *world.nodes)
    send_write(world)
    commands.order_failover(world, False)
    run_until(world, lambda: world.record.instances["db-1"].is_defective, database.receive_transactions)
    successor = world.record.primary.instance
    if has_successor_committed:
        run_until_idle(world)
        send_write(world, "db-3")
    faults.restore_old_disk(world, successor, 100)
    return world


def test_deposed_primary_returns_with_its_tail_if_its_successor_loses_its_disk():
    world = lose_successor_of_an_errant_primary()
    assert get_writable_primary(world) == "db-1"
    assert not world.has_accepted_data_loss


def test_deposed_primary_does_not_return_once_its_successor_has_committed():
    world = lose_successor_of_an_errant_primary(has_successor_committed=True)
    run_until_idle(world)
    assert world.record.primary.instance == "db-3"


def test_copy_with_a_local_write_does_not_count_as_deposed():
    world = create_world(2, 1, 1)
    send_write(world, "db-2", "db-3")
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance == "db-2")
    faults.write_errant_transaction(world, "db-3")
    faults.destroy_host(world, "db-2")
    run_until_idle(world)
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def lose_two_primaries(*last_receivers):
    """At K=2, db-2 is promoted with the last write, and is lost before any replica has attached."""
    world = create_world(3, 2, 1)
    send_write(world, "db-2", "db-3", "db-4")
    send_write(world, *last_receivers)
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance == "db-2")
    faults.destroy_host(world, "db-2")
    return world


def test_second_failover_does_not_need_what_only_the_lost_successor_had_received():
    assert get_writable_primary(lose_two_primaries("db-2")) in ("db-3", "db-4")


def test_second_failover_needs_what_the_lost_successor_and_another_acker_had_received():
    world = lose_two_primaries("db-2", "db-4")
    faults.partition_host(world, "db-4")
    assert get_writable_primary(world) is None
    faults.heal_node(world, "db-4")
    assert get_writable_primary(world) == "db-4"


def test_mutant_that_calls_the_whole_backlog_unacknowledged_loses_a_write_unless_the_guard_refuses_it():
    decide = election._Election.decide

    def decide_without_bound(self):
        step = decide(self)
        if not isinstance(step, steps.Promote):
            return step
        return replace(step, unacknowledged_set=step.held_set - self.durability.checkpoint)

    def run_schedule():
        world = lose_two_primaries("db-2", "db-4")
        faults.partition_host(world, "db-4")
        run_until_idle(world)

    create_world(3, 2, 1)
    with mock.patch.object(election._Election, "decide", decide_without_bound):
        with pytest.raises(ViolationError, match=r"guard.*no quorum"):
            run_schedule()
        with (
            mock.patch.object(guard, "check_step"),
            mock.patch.object(safety, "check_invariant"),
            pytest.raises(ViolationError, match="promise 1"),
        ):
            run_schedule()


def test_mutant_that_promotes_a_deposed_primary_without_a_quorum_loses_a_write_unless_the_guard_refuses_it():
    def promote_deposed(self):
        evidence, member = self.fenced.get("db-1"), self.view.record.instances["db-1"].member
        return evidence and steps.Promote(member, evidence.held_set)

    def run_schedule():
        world = lose_successor_of_an_errant_primary(has_successor_committed=True)
        with mock.patch.object(election._Election, "_plan_promotion", promote_deposed):
            run_until_idle(world)

    with pytest.raises(ViolationError, match=r"guard.*errant"):
        run_schedule()
    with (
        mock.patch.object(ClusterEvidence, "has_deposed_history", return_value=True),
        pytest.raises(ViolationError, match=r"guard.*checkpoint"),
    ):
        run_schedule()
    with mock.patch.object(guard, "check_step"), pytest.raises(ViolationError, match="promise 1"):
        run_schedule()


@pytest.mark.parametrize("counts", [(1, 1, 1), (2, 1, 1), (2, 2, 1), (2, 2, 2)])
@pytest.mark.parametrize("is_failover", [False, True])
def test_successor_that_loses_its_disk_at_any_step_of_a_planned_promotion_blocks_nothing(counts, is_failover):
    world = liveness.create_ready_world(*counts)
    send_write(world, *world.nodes)
    send_write(world)
    assert (
        commands.order_failover(world, False) if is_failover else commands.request_switchover(world, "db-2")
    )
    branch_count = 0
    for _ in iterate_actions(world):
        if world.record.primary.instance != "db-1":
            branch = copy_world(world)
            faults.wipe_disk(branch, world.record.primary.instance)
            branch_count += 1
            assert liveness.check_completion(Execution(branch)) == "ready"
            if world.record.durability.passed_barrier > world.record.term:
                break
    assert branch_count > 5
