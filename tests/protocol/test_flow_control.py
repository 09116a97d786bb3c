"""The flow control law against a modeled primary and replica, and the backlog that it follows."""

import math
from collections import deque
from types import SimpleNamespace

import pytest
from msgspec import UNSET

from ackctl.agent.replica.backlog_meter import BacklogMeter
from ackctl.protocol import commands
from ackctl.protocol.backlog import Backlog, select_failover_backlogs
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.node.flow_control import compute_best_rate, compute_next_delay, compute_rate_limit
from ackctl.protocol.verification import VerificationState
from tests.protocol.test_verification import ComparedCluster

STEP, REPORT_AGE, COMMIT_DURATION = 0.25, 1.0, 0.002
APPLY_RATE = 6000


def create_set(count):
    return GtidSet.parse(f"a:1-{count}")


def simulate_peak(demand, connection_count, max_failover_lag, backlog_seconds=0.0):
    """Return the backlog in seconds, the commit rate and the delay of each step in five minutes."""
    reports, delay, steps = deque(maxlen=round(REPORT_AGE / STEP)), 0.0, []
    for _ in range(round(300 / STEP)):
        commit_rate = min(demand, connection_count / (COMMIT_DURATION + delay))
        backlog_seconds = max(0.0, backlog_seconds + STEP * (commit_rate / APPLY_RATE - 1))
        reports.append(Backlog(backlog_seconds, APPLY_RATE if backlog_seconds else 0.0))
        rate_limit = compute_rate_limit([reports[0]], max_failover_lag, APPLY_RATE)
        delay = compute_next_delay(delay, commit_rate, rate_limit, 1)
        steps.append((backlog_seconds, commit_rate, delay))
    return steps


@pytest.mark.parametrize("max_failover_lag", [10, 30, 120])
@pytest.mark.parametrize("connection_count", [32, 256, 1000])
@pytest.mark.parametrize("demand", [7000, 12_000, 20_000])
def test_backlog_stays_within_the_limit_at_the_full_apply_rate(demand, connection_count, max_failover_lag):
    steps = simulate_peak(demand, connection_count, max_failover_lag)
    assert max(backlog_seconds for backlog_seconds, _, _ in steps) <= max_failover_lag
    assert min(commit_rate for _, commit_rate, _ in steps[-100:]) >= 0.95 * APPLY_RATE


def test_load_that_the_replica_follows_is_never_delayed():
    assert not any(delay for _, _, delay in simulate_peak(5900, 256, 10, backlog_seconds=6))


def test_backlog_far_above_the_limit_leaves_half_of_the_apply_rate():
    steps = simulate_peak(20_000, 256, 10, backlog_seconds=3600)
    assert steps[-1][1] == pytest.approx(APPLY_RATE / 2)


def test_delay_stays_far_below_commit_timeout():
    assert compute_next_delay(0.2, 20_000, 100, commit_timeout=3600) == 0.25
    assert compute_next_delay(0.2, 20_000, 100, commit_timeout=0.1) == 0.025


@pytest.mark.parametrize("backlogs", [[], [Backlog(600)], [Backlog(0.1), Backlog(600, APPLY_RATE / 3)]])
def test_no_limit_without_reports_or_for_a_blocked_or_faulty_replica(backlogs):
    assert compute_rate_limit(backlogs, 10, APPLY_RATE) == math.inf
    assert compute_next_delay(0.001, 20_000, math.inf, 1) == 0


@pytest.mark.parametrize("other", [Backlog(0.1), Backlog(5, APPLY_RATE), Backlog(600)])
def test_slower_acker_sets_the_limit(other):
    assert compute_rate_limit([other, Backlog(7, 4000)], 10, APPLY_RATE) == 4000


def test_best_rate_is_kept_while_the_best_replica_has_no_backlog():
    assert compute_best_rate(6000, [Backlog(0), Backlog(9, 100)], mean_commit_rate=100) == 6000
    assert compute_best_rate(6000, [Backlog(0), Backlog(9, 100)], mean_commit_rate=7000) == 7000
    assert compute_best_rate(6000, [Backlog(3, 900), Backlog(9, 800)], mean_commit_rate=7000) == 900


def test_replica_whose_receiver_is_behind_is_no_candidate():
    replicas = [(create_set(50_000), Backlog(0)), (create_set(99_000), Backlog(9, APPLY_RATE))]
    assert select_failover_backlogs(replicas, create_set(100_000), 1000) == [Backlog(9, APPLY_RATE)]


def test_meter_measures_only_an_applier_at_its_limit():
    def measure_backlog(now, applied_count, lag, blocker=None):
        status = SimpleNamespace(
            applied_set=create_set(applied_count),
            held_set=create_set(applied_count + 5000),
            activities={ActivityKind.APPLY: ActivitySample(blocker=blocker)},
        )
        return meter.measure_backlog(status, lag, now)

    meter = BacklogMeter()
    assert measure_backlog(0, 1, lag=0.1) == Backlog(0.1)
    assert measure_backlog(5, 10, lag=1) == Backlog(1)
    assert measure_backlog(6, 1010, lag=2) == Backlog(5, 1000)
    assert measure_backlog(7, 1010, lag=3, blocker="a lock") == Backlog(3)
    assert measure_backlog(8, 1020, lag=4) == Backlog(4)
    assert measure_backlog(9, 1520, lag=5) == Backlog(10, 500)
    assert measure_backlog(10, 2020, lag=None) is None


def measure_backlogs(samples):
    """`samples` has the applied count and the applier's error at intervals of `STEP`."""
    meter = BacklogMeter()
    return [
        meter.measure_backlog(
            SimpleNamespace(
                applied_set=create_set(applied_count),
                held_set=create_set(100_000),
                activities={ActivityKind.APPLY: ActivitySample(error=error)},
            ),
            2.0,
            index * STEP,
        )
        for index, (applied_count, error) in enumerate(samples)
    ]


def test_stopped_applier_reports_no_backlog():
    backlogs = measure_backlogs([(1000, None), (2000, None), (3000, None), (3000, "the applier is stopped")])
    assert backlogs[2].apply_rate == 4000 and backlogs[3] is None


def test_stall_of_the_applier_does_not_count_as_its_rate():
    applied_counts = [1000, 2000, *[3000] * 20, 4000, 5000, 6000]
    backlogs = measure_backlogs((applied_count, None) for applied_count in applied_counts)
    assert {backlog.apply_rate for backlog in backlogs[6:22]} == {0}
    assert backlogs[-1].apply_rate == 4000


@pytest.mark.parametrize(("max_failover_lag", "expected_names"), [(30.0, {"db-3"}), (UNSET, UNSET)])
def test_primary_with_a_limit_is_told_of_a_diverged_acker(max_failover_lag, expected_names):
    cluster = ComparedCluster("a1 b1 c1", ack_count=2, max_failover_lag=max_failover_lag)
    cluster.results["db-3"] = VerificationState.DIFFERENT
    cluster.run_command(commands.request_verification, frozenset(), cluster.now)
    assert cluster.record.instances["db-3"].rows.difference
    assert cluster.record.primary_role.unpromotable_replicas == expected_names
