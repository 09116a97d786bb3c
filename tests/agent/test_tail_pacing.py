"""A transfer beside a primary on one disk, whose queue delays the fsync but no ack. No clock is read."""

import random
import statistics
from types import SimpleNamespace

import msgspec
import pytest

from ackctl.agent.provisioning.throttle import CLONE_START_SHARE, POLL_INTERVAL, Throttle
from ackctl.agent.resources.latency import AckWaitHistory, LatencyFeedback, LatencyState
from ackctl.agent.resources.rate_control import MIN_SHARE, LatencyController
from ackctl.protocol.commit_statistics import CommitTotals, create_histogram
from ackctl.relay.source import SourceRelay
from tests.support.known_issues import mark_known_issue

BASE_LATENCY = 0.004
COMMITS_PER_POLL = 20
MAX_QUEUE_DELAY = 0.05


def simulate_shared_disk(
    capacity,
    burst_seconds=0.0,
    get_base_latency=lambda now: BASE_LATENCY,
    duration=1800,
    baseline_duration=30,
    polls_per_histogram=1,
):
    """Return the share and the commit latency of each poll. `capacity` is a share of the cap."""
    history, controller = AckWaitHistory(), LatencyController(CLONE_START_SHARE)
    histogram = ()
    totals, backlog_seconds, shares, latencies = CommitTotals(), 0.0, [], []
    for index in range(round(-baseline_duration / POLL_INTERVAL), round(duration / POLL_INTERVAL)):
        latency = get_base_latency(now := index * POLL_INTERVAL)
        if index >= 0:
            message = msgspec.json.encode(history.request_feedback(now))
            controller.update_share({"orders": msgspec.json.decode(message, type=LatencyFeedback)})
            shares.append(MIN_SHARE if controller.is_paused else controller.law.rate)
            backlog_seconds += (shares[-1] / capacity - 1) * POLL_INTERVAL
            backlog_seconds = min(burst_seconds + MAX_QUEUE_DELAY, max(0.0, backlog_seconds))
            latencies.append(latency := latency + max(0.0, backlog_seconds - burst_seconds))
        totals = totals.add_totals(CommitTotals(histogram=create_histogram([(latency, COMMITS_PER_POLL)])))
        commit_count = sum(totals.histogram)
        if index % polls_per_histogram == 0:
            histogram = totals.histogram
        status = SimpleNamespace(
            applied_set=range(commit_count),
            ack_wait_count=commit_count,
            ack_wait_seconds=commit_count * 0.001,
            commit_histogram=histogram,
            has_waiting_commits=False,
            is_gate_open=True,
        )
        history.add_status(status, now + POLL_INTERVAL)
    return shares, latencies


def get_slow_fraction(latencies):
    return statistics.fmean(latency >= 2 * BASE_LATENCY for latency in latencies)


@pytest.mark.parametrize(("capacity", "burst_seconds"), [(0.01, 0), (0.1, 1), (0.3, 0.5), (0.7, 2)])
def test_p99_stays_under_twice_its_baseline_after_the_first_minute(capacity, burst_seconds):
    shares, latencies = simulate_shared_disk(capacity, burst_seconds)
    assert get_slow_fraction(latencies[round(60 / POLL_INTERVAL) :]) < 0.01
    assert statistics.fmean(shares) > 0.6 * capacity


def test_transfer_without_a_baseline_measures_one_after_a_minute():
    _, latencies = simulate_shared_disk(0.3, baseline_duration=0)
    assert get_slow_fraction(latencies[round(120 / POLL_INTERVAL) :]) < 0.01


def test_clone_keeps_yielding_while_commits_stay_slow():
    host = SimpleNamespace(settings=SimpleNamespace(paces_clones=True))
    throttle = Throttle(SimpleNamespace(cluster="db", host=host), CLONE_START_SHARE)
    for count in range(1000):
        throttle._apply_feedback({"db": LatencyFeedback(state=LatencyState.SLOW, back_off_count=count)})
    assert throttle.get_share() < 1 / 64
    limits = SimpleNamespace(max_rate=200 * 10**6)
    relay = SimpleNamespace(_limits=limits, _share=throttle.get_share(), _member_share=1.0)
    assert SourceRelay.get_max_rate(relay) == limits.max_rate / 256


@pytest.mark.parametrize("cause", ["load", "spikes", "noise"])
def test_latency_with_another_cause_does_not_starve_the_transfer(cause):
    generator = random.Random(0)
    get_factor = {
        "load": lambda now: 20 if now > 5 else 1,
        "spikes": lambda now: 20 if now > 0 and now % 5 < 0.15 else 1,
        "noise": lambda now: generator.lognormvariate(0, 0.3),
    }[cause]
    shares, _ = simulate_shared_disk(2.0, get_base_latency=lambda now: BASE_LATENCY * get_factor(now))
    assert statistics.fmean(shares) > 0.6


@mark_known_issue("pacing takes erratic latency for congestion, although no transfer causes it")
def test_erratic_latency_leaves_a_transfer_a_quarter_of_its_cap():
    """MySQL's histogram is read about every 3 s."""
    generator = random.Random(0)
    shares, _ = simulate_shared_disk(
        2.0,
        get_base_latency=lambda now: BASE_LATENCY * generator.lognormvariate(0, 2),
        duration=3600,
        polls_per_histogram=30,
    )
    assert statistics.fmean(shares) > 0.25
