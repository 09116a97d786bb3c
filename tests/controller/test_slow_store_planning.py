"""Failovers and resizes finish while each commit of the store outlasts the planner's timeouts."""

import random

import pytest
from msgspec.structs import replace

from ackctl.controller.reconcile.deferral import CommitDeferral
from ackctl.protocol import commands
from ackctl.protocol.planner import advance_record
from ackctl.protocol.view import ClusterView, SlowCommit
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster

COMMIT_DURATION = 3.0
HOSTS = "a1 b1 c1 a2 b2 c2"
SIZES = ({"replicas": 2, "ack_count": 1}, {"replicas": 3, "ack_count": 2}, {"replicas": 2, "ack_count": 2})


def run_with_slow_store(cluster, duration, **reported_values):
    """Return the stored steps, and the seconds until the gate was last seen closed.

    As in the reconciler, the first pass after a commit precedes the agents' confirmations.
    """
    deferral, steps, started_at, stall = CommitDeferral(), [], cluster.now, 0.0
    observations = cluster.get_observations()
    while cluster.now < started_at + duration:
        record, now = cluster.record, cluster.now
        observations = {name: replace(item, **reported_values) for name, item in observations.items()}
        view = ClusterView(record, observations, now)
        is_open = view.primary_observation is not None and view.primary_observation.is_gate_open
        stall = stall if is_open else now - started_at
        progress = advance_record(record, observations, now, cluster.resources, deferral.slow_commits)
        assert not progress.refusals
        is_stored = progress.record != record and (
            is_open or not deferral.get_delay(progress.steps, view, now)
        )
        cluster.now += COMMIT_DURATION if is_stored else 5 * ROUND_TRIP_SECONDS
        observations = cluster.get_observations()
        if is_stored:
            deferral.record_commit(progress.steps, now, now, cluster.now)
            cluster.record = progress.record
            cluster.resources.put_record(cluster.record)
            steps += progress.steps
    return [step.kind for step in steps], stall


@pytest.mark.parametrize("seed", range(18))
def test_failover_in_mid_resize_needs_one_promotion_and_four_commits(seed):
    cluster = PlannedCluster(HOSTS, **SIZES[seed % 3])
    cluster.declare(**SIZES[(seed + 1) % 3])
    generator = random.Random(seed)
    cluster.run_for(generator.choice([0.02, 0.04, 0.1]))
    completion_times = cluster.agents._completion_times
    for key, completion_time in completion_times.items():
        if completion_time > cluster.now:
            completion_times[key] = cluster.now + generator.uniform(0, 3 * COMMIT_DURATION)
    cluster.set_lost_zones(cluster.record.primary_instance.placement.zone)
    kinds, stall = run_with_slow_store(cluster, 40)
    assert kinds.count("promote") == 1 and "stop_acking" not in kinds
    assert stall < 4 * COMMIT_DURATION + 1


@pytest.mark.parametrize("index", range(2))
def test_growth_and_shrink_finish(index):
    cluster = PlannedCluster(HOSTS, **SIZES[index])
    cluster.declare(**SIZES[index + 1])
    _, stall = run_with_slow_store(cluster, 60)
    assert (cluster.record.completed_generation, stall) == (cluster.record.generation, 0)


def test_replica_that_reports_no_lag_value_does_not_catch_up():
    cluster = PlannedCluster(HOSTS, **SIZES[0])
    cluster.declare(**SIZES[1])
    kinds, _ = run_with_slow_store(cluster, 60, lag_seconds=None)
    assert "finish_provisioning" in kinds and "mark_caught_up" not in kinds
    assert cluster.record.ack_count == 1


def test_switchover_waits_for_a_fast_store():
    cluster = PlannedCluster(HOSTS)
    cluster.record = commands.request_switchover(cluster.record, None, cluster.now)
    kinds, stall = run_with_slow_store(cluster, 40)
    assert "gate_writes" not in kinds and stall == 0
    assert "promote" in [step.kind for step in cluster.run_for(5)]


def promote_successor(cluster, *other_lost_names):
    """Stop just after the promotion, and return the name of an acker that has no source yet."""
    term = cluster.record.term
    cluster.unreachable = {cluster.record.primary.instance, *other_lost_names}
    for _ in range(1000):
        cluster.run_for(ROUND_TRIP_SECONDS)
        if cluster.record.term != term:
            return min(cluster.record.durability.instance_names)
    pytest.fail(f"no promotion: {cluster.outcome}")


@pytest.mark.parametrize("delay", [0, 2 * COMMIT_DURATION])
def test_admitted_acker_attaches_before_another_admission_or_failover(delay):
    cluster = PlannedCluster(HOSTS, replicas=4, ack_count=2)
    acker_name = promote_successor(cluster, "db-5")
    cluster.unreachable.remove("db-5")
    cluster.now += delay
    cluster.run_for(ROUND_TRIP_SECONDS)
    assert cluster.record.instances[acker_name].configuration.role.source


def test_grace_period_of_a_first_connection_excludes_slow_commits():
    cluster = PlannedCluster(HOSTS)
    acker_name = promote_successor(cluster)
    record, observations = cluster.record, cluster.get_observations()
    slow_commits = [SlowCommit(record.promoted_at, COMMIT_DURATION)]
    for elapsed, expected in ((COMMIT_DURATION + 1, False), (COMMIT_DURATION + 4, True)):
        view = ClusterView(record, observations, record.promoted_at + elapsed, slow_commits)
        assert view.has_acker_failed(record.instances[acker_name]) is expected


def test_replica_without_a_source_is_not_cut_off():
    cluster = PlannedCluster(HOSTS, replicas=3)
    promote_successor(cluster)
    cluster.now += 2 * COMMIT_DURATION
    assert "start_failover" not in [step.kind for step in cluster.run_for(1)]
