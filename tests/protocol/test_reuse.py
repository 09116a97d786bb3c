"""The choice between a retained copy and a clone of 2 TB, which takes 10,000 s."""

import itertools

import pytest
from msgspec.structs import replace

from ackctl.config.spec import SimSettings
from ackctl.controller.preview import preview_changes
from ackctl.protocol import commands, record_updates, steps
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.retention import get_purgeable_set
from ackctl.protocol.planner import advance_record
from ackctl.protocol.planner.reuse import plan_fallback
from ackctl.protocol.planner.unsynced import plan_fsync_changes
from ackctl.protocol.reasons import CatchingUp, Wait
from ackctl.protocol.record import ReplacementCause, ReuseProgress
from ackctl.protocol.status import get_cluster_state
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster, get_kinds

DAY = 86_400


def create_shrunk_cluster(hosts="a1 b1 c1 a2 b2 c2"):
    cluster = PlannedCluster(hosts)
    cluster.declare(replicas=1, removal_retention=8 * DAY, sim=SimSettings(apply_rate=1000))
    assert "stop_instance" in get_kinds(cluster.run_for(1))
    return cluster


def observe_backlog(cluster, commit_rate, backlog_count, **primary_changes):
    """Declare 2 replicas. All instances but db-3 are `backlog_count` transactions ahead."""
    cluster.declare(replicas=2, max_clone_rate=200 * 1000**2)
    history = GtidSet.parse(f"new-db-1:1-{backlog_count + 1}")
    fields = {
        "held_set": history,
        "applied_set": history,
        "apply_rate": commit_rate,
        "data_size": 2 * 1000**4,
    }
    observations = cluster.get_observations()
    return observations | {
        "db-1": replace(observations["db-1"], **fields, **primary_changes),
        "db-2": replace(observations["db-2"], **fields),
    }


@pytest.mark.parametrize(
    ("commit_rate", "backlog_count", "purged_set", "reason_code", "holds_log"),
    [
        (5, 5 * 7 * DAY, "", "reuse_is_faster", True),
        (20_000, 20_000 * 3600, "", "reuse_is_faster", True),
        (20_000, 20_000 * 4 * 3600, "", "clone_is_faster", True),
        (20_000, 20_000 * DAY, "", "clone_is_faster", False),
        (5, 100, "new-db-1:1-2", "backlog_purged", False),
    ],
)
def test_planner_plan_and_log_hold_follow_the_estimate(
    commit_rate, backlog_count, purged_set, reason_code, holds_log
):
    cluster = create_shrunk_cluster()
    cluster.now += 7 * DAY
    observations = observe_backlog(cluster, commit_rate, backlog_count, purged_set=GtidSet.parse(purged_set))
    expected_kind = "reuse_instance" if reason_code == "reuse_is_faster" else "add_instance"
    progress = advance_record(cluster.record, observations, cluster.now, cluster.resources)
    assert progress.steps[0].kind == expected_kind
    assert (len(get_purgeable_set(ClusterView(cluster.record, observations, cluster.now))) == 1) == holds_log

    [plan] = preview_changes([cluster.record], {"db": observations}, cluster.resources, cluster.now).clusters
    assert (plan.steps[0].kind, plan.steps[0].description) == (expected_kind, progress.steps[0].describe())
    assert (plan.retained_copies[0].reason_code, plan.blocked_reason) == (reason_code, None)
    assert 3000 < plan.estimated_seconds < (4000 if expected_kind == "reuse_instance" else 11_000)


@pytest.mark.parametrize("delay", [0.0, 1.0])
def test_cancel_brings_back_a_copy_that_was_removed_by_name(delay):
    cluster = PlannedCluster(replicas=3)
    cluster.declare(removal_retention=DAY)
    cluster.run_for(1)
    cluster.record = commands.request_removal(cluster.record, "db-2")
    cluster.declare(replicas=2)
    while "stop_instance" not in get_kinds(cluster.run_for(0.01)):
        pass
    stale_observations = {"db-2": replace(cluster.get_observations()["db-2"], accepted_version=(1, 0))}
    cluster.record, cluster.now = commands.cancel_resize(cluster.record), cluster.now + delay
    observations = cluster.get_observations() | stale_observations
    assert not advance_record(cluster.record, observations, cluster.now, cluster.resources).steps
    kinds = get_kinds(cluster.run_for(5))
    assert "reuse_instance" in kinds and "complete_resize" in kinds and "add_instance" not in kinds


def test_regrowth_that_raises_k_reuses_a_copy_in_the_primarys_zone_and_it_acks_only_at_the_new_k():
    cluster = PlannedCluster("a1 b1 c1 a2 b2 c2 b3", replicas=4, ack_count=2)
    cluster.declare(replicas=2, ack_count=1, removal_retention=DAY)
    cluster.run_for(5)
    zone = cluster.record.primary_instance.placement.zone
    (name,) = (
        item.name
        for item in cluster.record.instances.values()
        if item.is_removed and item.placement.zone == zone
    )
    cluster.declare(replicas=4, ack_count=2)
    taken_steps = cluster.run_for(5)
    kinds = [step.kind for step in taken_steps]
    assert kinds.count("reuse_instance") == 2 and "add_instance" not in kinds
    acking_index = next(
        index
        for index, step in enumerate(taken_steps)
        if (step.kind, getattr(step, "member", [0])[0]) == ("start_acking", name)
    )
    assert kinds.index("raise_ack_count") < acking_index


@pytest.mark.parametrize(
    "hosts",
    [
        "a1 b1 c1 a2 b2 c2 b3",
        "a1 b1 c1 a2 b2 c2 a3 b3 c3",
        "a1 a2 a3 a4 a5 a6 a7",
        "a1 b1 a2 b2 a3 b3 a4 b4",
        "a1 b1 c1 d1 a2 b2 c2 d2",
    ],
)
def test_regrowth_to_the_earlier_size_reuses_every_copy(hosts):
    sizes = [(replicas, ack_count) for replicas in range(1, 6) for ack_count in (1, 2)[:replicas]]
    for large, small in itertools.product(sizes, repeat=2):
        if large[0] > small[0] and large[1] >= small[1]:
            cluster = PlannedCluster(hosts, replicas=large[0], ack_count=large[1])
            cluster.declare(replicas=small[0], ack_count=small[1], removal_retention=DAY)
            cluster.run_for(5)
            cluster.declare(replicas=large[0], ack_count=large[1])
            kinds = get_kinds(cluster.run_for(5))
            assert "complete_resize" in kinds and "add_instance" not in kinds, (large, small)


def test_repair_reuses_a_copy():
    cluster = create_shrunk_cluster()
    cluster.record = steps.RecordDefect("db-2", DefectKind.WIPED).apply(cluster.record, cluster.now)
    assert "add_instance" not in get_kinds(cluster.run_for(5))
    assert cluster.record.instances["db-3"].is_caught_up


@pytest.mark.parametrize("cause", [*ReplacementCause, *DefectKind])
def test_replaced_copy_returns_only_after_a_drain_or_a_rebalance(cause):
    cluster = create_shrunk_cluster()
    changes = {"defect": Defect(cause)} if isinstance(cause, DefectKind) else {"detected_cause": cause}
    cluster.record = record_updates.update_instance(cluster.record, "db-3", **changes)
    cluster.declare(replicas=2)
    is_intact = cause in (ReplacementCause.DRAINED, ReplacementCause.REBALANCED)
    assert ("reuse_instance" in get_kinds(cluster.run_for(5))) == is_intact


def test_copy_that_was_replaced_on_request_does_not_return():
    cluster = PlannedCluster()
    cluster.declare(removal_retention=DAY)
    cluster.record = commands.request_replacement(cluster.record, "db-3")
    assert "stop_instance" in get_kinds(cluster.run_for(5))
    cluster.declare(replicas=5)
    assert "reuse_instance" not in get_kinds(cluster.run_for(5))


def test_copy_on_a_cordoned_host_does_not_return():
    cluster = create_shrunk_cluster()
    hosts, host = cluster.resources.hosts, cluster.record.instances["db-3"].placement.host
    hosts[host] = replace(hosts[host], is_cordoned=True)
    cluster.declare(replicas=2)
    assert get_kinds(cluster.run_for(5)).startswith("add_instance")


def test_reused_copy_is_no_donor_before_it_has_caught_up():
    cluster = create_shrunk_cluster()
    cluster.declare(replicas=5)
    taken = cluster.run_for(10)
    earlier_steps = taken[: taken.index(steps.MarkCaughtUp("db-3"))]
    assert {step.order.donor.instance for step in earlier_steps if isinstance(step, steps.StartClone)} == {
        "db-2"
    }


@pytest.mark.parametrize(
    ("age", "previous_count", "expected_type"),
    [(900, 1_000_000, "Timer"), (1100, 1_200_000, "SampleBacklog"), (1100, 1_100_000, "RecordDefect")],
)
def test_catch_up_that_would_outlast_a_clone_is_abandoned(age, previous_count, expected_type):
    cluster = PlannedCluster()
    cluster.record = record_updates.detach_instance(cluster.record, "db-3", cluster.now)
    observations = observe_backlog(cluster, 100, 1_000_000)
    view = ClusterView(cluster.record, observations, cluster.now)
    progress = ReuseProgress(cluster.now - age, previous_count)
    assert type(next(plan_fallback(view, view.record.instances["db-3"], progress))).__name__ == expected_type


@pytest.mark.parametrize(
    ("donor_lag", "copy_lag", "expected_type"),
    [(1, 1200, "RecordDefect"), (1100, 1200, "SampleBacklog"), (1100, 12_000, "RecordDefect")],
)
def test_delay_that_the_donors_share_does_not_abandon_a_catch_up(donor_lag, copy_lag, expected_type):
    cluster = PlannedCluster()
    cluster.record = record_updates.detach_instance(cluster.record, "db-3", cluster.now)
    observations = observe_backlog(cluster, 100, 1_000_000)
    for name, lag in (("db-2", donor_lag), ("db-3", copy_lag)):
        observations[name] = replace(observations[name], lag_seconds=lag)
    view = ClusterView(cluster.record, observations, cluster.now)
    progress = ReuseProgress(cluster.now - 1100, 900_000)
    assert type(next(plan_fallback(view, view.record.instances["db-3"], progress))).__name__ == expected_type


@pytest.mark.parametrize(
    ("cause", "expected_state"), [(None, "degraded"), (ReplacementCause.DRAINED, "resizing")]
)
def test_successor_that_has_not_attached_is_no_degradation(cause, expected_state):
    cluster = PlannedCluster()
    record = record_updates.detach_instance(cluster.record, "db-3", cluster.now)
    record = record_updates.update_instance(record, "db-3", reuse=ReuseProgress(cluster.now, None))
    record = record_updates.update_instance(record, "db-2", detected_cause=cause)
    observations = cluster.get_observations()
    del observations["db-3"]
    assert get_cluster_state(record, observations, Wait(CatchingUp(("db-3",)))) == expected_state


@pytest.mark.parametrize(
    ("backlog_count", "age", "expected_type"),
    [(2000, 1, "Timer"), (2000, 2, "SkipFsyncs"), (2001, 0, "SkipFsyncs")],
)
def test_only_a_small_backlog_is_first_applied_with_fsyncs(backlog_count, age, expected_type):
    cluster = create_shrunk_cluster()
    cluster.declare(replicas=2)
    while not cluster.record.instances["db-3"].configuration.role.source:
        cluster.run_for(0.01)
    record = record_updates.update_instance(cluster.record, "db-3", reuse=ReuseProgress(100, backlog_count))
    observations = cluster.get_observations()
    observations["db-3"] = replace(observations["db-3"], lag_seconds=60)
    assert (
        type(next(plan_fsync_changes(ClusterView(record, observations, 100 + age)))).__name__ == expected_type
    )


def test_shared_delay_of_an_hour_is_stored_once():
    cluster = PlannedCluster()
    cluster.record = record_updates.detach_instance(cluster.record, "db-3", cluster.now)
    observations = observe_backlog(cluster, 100, 1_000_000)
    for name in ("db-2", "db-3"):
        observations[name] = replace(observations[name], lag_seconds=3600)
    view = ClusterView(cluster.record, observations, cluster.now)
    replica = view.record.instances["db-3"]
    (step,) = plan_fallback(view, replica, ReuseProgress(cluster.now - 10, 900_000))
    assert not list(plan_fallback(view, replica, ReuseProgress(cluster.now - 3600, step.backlog_count)))


@pytest.mark.parametrize("has_backup", [False, True])
def test_backlog_that_grows_behind_a_backup_on_the_primary_causes_no_clone(has_backup):
    cluster = PlannedCluster()
    cluster.record = record_updates.detach_instance(cluster.record, "db-3", cluster.now)
    observations = observe_backlog(cluster, 100, 1_000_000, is_allow_list_deferred=has_backup)
    assert not observations["db-3"].is_source_connected
    view = ClusterView(cluster.record, observations, cluster.now)
    step, *_ = plan_fallback(view, view.record.instances["db-3"], ReuseProgress(cluster.now - 3600, 900_000))
    assert step.kind == ("sample_backlog" if has_backup else "schedule_replacement")
