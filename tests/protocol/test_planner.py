"""A state in, the step sequence out. Modeled agents confirm every configuration at once."""

import itertools

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands, steps
from ackctl.protocol.configuration import Version
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import Blocked
from ackctl.protocol.safety.guard import UnsafeTransitionError, check_step
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster, get_kinds

GROW = "add_instance start_clone finish_provisioning mark_caught_up start_acking"
VERIFY = "compare_rows rows_verified"
VERIFIED_GROW = f"add_instance start_clone {VERIFY} {VERIFY} finish_provisioning mark_caught_up {VERIFY}"
SHRINK = "begin_removal stop_instance delete_instance"


@pytest.mark.parametrize(
    ("initial", "declared", "expected"),
    [
        ({}, {"ack_count": 2}, "raise_ack_count"),
        ({"ack_count": 2}, {"ack_count": 1}, "lower_ack_count"),
        ({}, {"replicas": 3}, GROW),
        ({}, {"replicas": 3, "ack_count": 3}, f"{GROW} raise_ack_count"),
        ({}, {"replicas": 1}, SHRINK),
        ({"replicas": 3, "ack_count": 3}, {"replicas": 2, "ack_count": 2}, f"lower_ack_count {SHRINK}"),
    ],
)
def test_resize_steps(initial, declared, expected):
    cluster = PlannedCluster(**initial)
    cluster.declare(**declared)
    assert get_kinds(cluster.run_for(5)) == f"{expected} complete_resize"


@pytest.mark.parametrize(
    ("instance", "handover"),
    [("db-2", GROW), ("db-1", f"{VERIFIED_GROW} start_switchover gate_writes promote")],
)
def test_replacement_grows_before_it_shrinks(instance, handover):
    cluster = PlannedCluster()
    cluster.record = commands.request_replacement(cluster.record, instance)
    kinds = get_kinds(cluster.run_for(5))
    assert kinds.startswith(handover) and kinds.endswith(f"{SHRINK} complete_resize")
    assert instance not in cluster.record.instances


def test_all_members_are_replaced_through_one_spare_host():
    cluster = PlannedCluster(hosts="a1 b1 c1 a2")
    for instance in ("db-1", "db-2", "db-3"):
        cluster.record = commands.request_replacement(cluster.record, instance)
    cluster.run_for(15)
    assert list(cluster.record.instances) == ["db-4", "db-5", "db-6"]


def test_one_chain_serves_all_new_replicas_and_enters_each_zone_once():
    cluster = PlannedCluster()
    cluster.declare(replicas=8)
    clones = [step for step in cluster.run_for(4) if isinstance(step, steps.StartClone)]
    [order] = {step.order for step in clones}
    names = [member.instance for member in order.chain.members]
    assert order.donor.instance != "db-1" and [step.instance for step in clones] == names and len(names) == 6
    zones = [cluster.record.instances[name].placement.zone for name in (order.donor.instance, *names)]
    assert sorted(zone for zone, _ in itertools.groupby(zones)) == ["a", "b", "c"]


def test_cross_zone_acks_exclude_the_zone_of_the_primary():
    cluster = PlannedCluster(replicas=5, cross_zone_acks=True)
    zones = {name: instance.placement.zone for name, instance in cluster.record.instances.items()}
    acker_zones = sorted(zones[member.instance] for member in cluster.record.durability.ack_set)
    assert acker_zones == sorted(2 * list({"a", "b", "c"} - {zones["db-1"]}))


@pytest.mark.parametrize(
    ("settings", "unreachable", "is_promoted"),
    [
        ({}, {"db-1"}, True),
        ({}, {"db-1", "db-2"}, False),
        ({"replicas": 3, "ack_count": 2}, {"db-1", "db-2"}, True),
        ({"replicas": 4, "ack_count": 2}, {"db-1", "db-2", "db-3"}, False),
    ],
)
def test_failover_needs_a_quorum_of_fenced_ackers(settings, unreachable, is_promoted):
    cluster = PlannedCluster(**settings)
    cluster.unreachable = unreachable
    assert ("promote" in get_kinds(cluster.run_for(6))) == is_promoted
    assert isinstance(cluster.outcome, Blocked) != is_promoted


def test_errant_copy_is_promoted_only_with_accepted_data_loss():
    cluster = PlannedCluster(replicas=1)
    cluster.record = steps.MarkErrant("db-2", GtidSet.parse("other:1")).apply(cluster.record, cluster.now)
    cluster.unreachable = {"db-1"}
    assert "promote" not in get_kinds(cluster.run_for(10))
    cluster.record = commands.order_failover(cluster.record, True, cluster.now)
    assert "promote_with_data_loss" in get_kinds(cluster.run_for(6))
    assert cluster.record.primary.instance == "db-2"
    assert not cluster.record.primary_instance.is_defective


@pytest.mark.parametrize(("has_old_disk", "expected_primary"), [(False, "db-3"), (True, "db-2")])
def test_accepted_data_loss_prefers_an_errant_copy_to_one_without_the_checkpoint(
    has_old_disk, expected_primary
):
    cluster = PlannedCluster()
    assert cluster.record.durability.checkpoint
    cluster.record = steps.MarkErrant("db-2", GtidSet.parse("other:1")).apply(cluster.record, cluster.now)
    cluster.unreachable = {"db-1"}
    get_observations = cluster.get_observations

    def get_observations_with_sets():
        observations = get_observations()
        history = observations["db-3"].held_set
        sets = {
            "db-2": history | GtidSet.parse("other:1"),
            "db-3": GtidSet.parse("") if has_old_disk else history,
        }
        return {
            name: replace(observations[name], held_set=held_set, applied_set=held_set)
            for name, held_set in sets.items()
        }

    cluster.get_observations = get_observations_with_sets
    cluster.record = commands.order_failover(cluster.record, True, cluster.now)
    promotions = [step for step in cluster.run_for(6) if isinstance(step, steps.Promote)]
    assert promotions[0].member.instance == expected_primary


def test_ordered_failover_fences_the_primary_before_the_replicas():
    cluster = PlannedCluster()
    cluster.record = commands.order_failover(cluster.record, False, cluster.now)
    assert cluster.run_for(ROUND_TRIP_SECONDS / 2) == [steps.FenceInstance("db-1")]
    assert get_kinds(cluster.run_for(1)).startswith("fence_instance fence_instance promote")


@pytest.mark.parametrize(("ack_floor", "expected_ack_count"), [(1, 1), (2, 2)])
def test_promotion_drops_an_unconfirmed_raise_down_to_the_floor(ack_floor, expected_ack_count):
    cluster = PlannedCluster(replicas=3)
    cluster.declare(ack_count=2, ack_floor=ack_floor)
    cluster.record = steps.RaiseAckCount(2).apply(cluster.record, cluster.now)
    cluster.unreachable = {"db-1"}
    for _ in range(10):
        if "promote" in get_kinds(cluster.run_for(ROUND_TRIP_SECONDS / 2)):
            break
    assert cluster.record.primary.instance != "db-1"
    assert cluster.record.primary_role.ack_count == expected_ack_count


def test_raise_needs_a_barrier_from_after_its_declaration():
    cluster = PlannedCluster(max_replica_lag=60)
    cluster.declare(ack_count=2)
    assert "raise_ack_count" not in get_kinds(cluster.run_for(ROUND_TRIP_SECONDS / 2))
    assert "raise_ack_count" in get_kinds(cluster.run_for(1))


@pytest.mark.parametrize("is_promotion", [True, False])
def test_guard_refuses_writes_at_an_unconfirmed_floor_before_the_catch_up(is_promotion):
    cluster = PlannedCluster(replicas=3)
    cluster.declare(ack_count=2, ack_floor=2)
    cluster.record = steps.RaiseAckCount(2).apply(cluster.record, cluster.now)
    cluster.unreachable = {"db-1"}
    while cluster.record.primary.instance == "db-1" and cluster.now < 11:
        fenced_record, observations = cluster.record, cluster.get_observations()
        cluster.run_for(ROUND_TRIP_SECONDS / 2)
    writable_record = steps.EnableWrites(2).apply(cluster.record, cluster.now)
    previous_record = fenced_record if is_promotion else cluster.record
    with pytest.raises(UnsafeTransitionError, match="rule 12"):
        check_step(previous_record, writable_record, observations)
    assert "enable_writes" in get_kinds(cluster.run_for(1))


def test_version_above_the_record_blocks_the_cluster():
    cluster = PlannedCluster()
    observations = cluster.get_observations()
    observations["db-2"] = replace(observations["db-2"], accepted_version=Version(2, 1))
    progress = advance_record(cluster.record, observations, cluster.now, cluster.resources)
    assert (progress.steps, progress.outcome.reason.code) == ((), "adoption_required")


@pytest.mark.parametrize(
    ("create_step", "rule"),
    [
        (lambda record: steps.LowerAckCount(1), "rule 7"),
        (lambda record: steps.PassBarrier(record.version, GtidSet.parse("other:1")), "rule 5"),
        (lambda record: steps.DiscardInstance("db-2"), "rule 10"),
        (
            lambda record: steps.Promote(record.instances["db-2"].member, record.durability.checkpoint),
            "rule 11",
        ),
    ],
)
def test_guard_refuses_an_unsafe_step(create_step, rule):
    cluster = PlannedCluster(ack_count=2, ack_floor=2)
    successor = create_step(cluster.record).apply(cluster.record, cluster.now)
    with pytest.raises(UnsafeTransitionError, match=rule):
        check_step(cluster.record, successor, cluster.get_observations())
