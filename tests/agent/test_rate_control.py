"""The primary's feedback and the transfers that follow them, against a model of a disk. No clock is read."""

import itertools
import random
import statistics

import pytest

from ackctl.agent.resources.latency import (
    AckWaitHistory,
    AckWaitSample,
    LatencyFeedback,
    LatencyState,
    compute_latency_threshold,
)
from ackctl.agent.resources.rate_control import MIN_SHARE, LatencyController

BASE_LATENCY = 0.001
WINDOWS_PER_SECOND = 10
INTERVAL = 1 / WINDOWS_PER_SECOND
MAX_QUEUE_DELAY = 0.1
START_SHARE = 1 / 8


def simulate_transfers(
    get_capacity, get_base_latency=lambda now: BASE_LATENCY, duration=30, baseline_duration=5, count=1
):
    """Return the total share and the queue's delay in each window. A capacity is a share of the cap."""
    history, controllers = AckWaitHistory(), [LatencyController(START_SHARE) for _ in range(count)]
    shares, queue_delays, wait_seconds = [], [0.0], 0.0
    for index in range(-baseline_duration * WINDOWS_PER_SECOND, duration * WINDOWS_PER_SECOND):
        now = index * INTERVAL
        if index >= 0:
            for controller in controllers:
                controller.update_share({"orders": history.request_feedback(now)})
            shares.append(sum(MIN_SHARE if item.is_paused else item.law.rate for item in controllers))
            queue_delay = queue_delays[-1] + (shares[-1] / get_capacity(now) - 1) * INTERVAL
            queue_delays.append(min(MAX_QUEUE_DELAY, max(0.0, queue_delay)))
        wait_seconds += 100 * (get_base_latency(now) + statistics.mean(queue_delays[-2:]))
        history.add_sample(AckWaitSample(now + INTERVAL, 100 * index, wait_seconds))
    return shares, queue_delays


def test_whole_cap_is_used_with_headroom_except_for_half_a_second_each_minute():
    shares, _ = simulate_transfers(lambda now: 2.0, duration=300)
    runs = [(share, len(list(run))) for share, run in itertools.groupby(shares[2 * WINDOWS_PER_SECOND :])]
    assert [run for run in runs if run[0] != 1.0] == 4 * [(MIN_SHARE, WINDOWS_PER_SECOND // 2)]


@pytest.mark.parametrize(("capacity", "count"), [(0.05, 1), (0.3, 1), (0.7, 1), (0.97, 1), (0.7, 6)])
def test_transfers_never_learn_their_own_queue_as_the_baseline(capacity, count):
    shares, queue_delays = simulate_transfers(lambda now: capacity, duration=1800, count=count)
    settled = slice(60 * WINDOWS_PER_SECOND, None)
    assert statistics.mean(shares[settled]) > 0.85 * capacity
    assert max(queue_delays[settled]) < 0.005


def test_share_backs_off_within_a_second_and_recovers():
    shares, queue_delays = simulate_transfers(lambda now: 0.4 if 10 <= now < 20 else 2.0)
    assert min(shares[10 * WINDOWS_PER_SECOND : 11 * WINDOWS_PER_SECOND]) < 0.4
    assert statistics.mean(queue_delays[11 * WINDOWS_PER_SECOND : 20 * WINDOWS_PER_SECOND]) < 0.005
    assert shares[-1] == 1.0


@pytest.mark.parametrize("baseline_duration", [5, 0])
def test_clone_continues_when_latency_rises_for_another_reason(baseline_duration):
    shares, _ = simulate_transfers(
        lambda now: 2.0,
        lambda now: BASE_LATENCY * (20 if now > 5 else 1),
        baseline_duration=baseline_duration,
    )
    assert statistics.mean(shares) > 0.8


def test_baseline_follows_the_traffic_up_and_down_over_three_hours():
    def get_base_latency(now):
        return BASE_LATENCY * (10 - 9 * abs(now / 5400 - 1))

    shares, queue_delays = simulate_transfers(
        lambda now: 2.0 if now < 10_500 else 0.5, get_base_latency, 10_800
    )
    assert statistics.mean(shares) > 0.95
    assert max(queue_delays[-100 * WINDOWS_PER_SECOND :]) < 0.005


@pytest.mark.parametrize("seed", range(5))
def test_noise_does_not_starve_the_clone(seed):
    generator = random.Random(seed)
    shares, _ = simulate_transfers(lambda now: 2.0, lambda now: BASE_LATENCY * generator.lognormvariate(0, 1))
    assert statistics.mean(shares) > 0.6


@pytest.mark.parametrize("period", [3, 5, 10])
def test_recurring_spikes_do_not_lower_the_share_step_by_step(period):
    def get_base_latency(now):
        return BASE_LATENCY * (2 if now > 0 and now % period < 0.25 else 1)

    shares, _ = simulate_transfers(lambda now: 2.0, get_base_latency, duration=300)
    assert statistics.mean(shares) > 0.85


@pytest.mark.parametrize("spike_duration", [0.15, 0.25])
@pytest.mark.parametrize("period", [0.6, 0.8, 1.0, 1.2])
def test_frequent_spikes_do_not_hold_the_clone_near_its_minimum(period, spike_duration):
    def get_base_latency(now):
        return BASE_LATENCY * (10 if now > 0 and now % period < spike_duration else 1)

    shares, _ = simulate_transfers(lambda now: 2.0, get_base_latency, duration=300)
    assert statistics.mean(shares) > 0.6


def test_latency_that_rises_after_confirming_pauses_costs_only_seconds():
    shares, _ = simulate_transfers(lambda now: 2.0, lambda now: BASE_LATENCY * (5 if now > 190 else 1), 210)
    assert statistics.mean(shares[197 * WINDOWS_PER_SECOND :]) > 0.95


def test_spikes_with_another_cause_do_not_lead_to_a_long_queue():
    def get_base_latency(now):
        return BASE_LATENCY * (0.6 if now % 4 < 3.8 else 20)

    _, queue_delays = simulate_transfers(lambda now: 0.6, get_base_latency, duration=120)
    assert max(queue_delays) < 0.012


def test_share_has_a_minimum_and_leaves_it_without_feedback():
    controller = LatencyController(START_SHARE)
    for count in range(20):
        slow = LatencyFeedback(state=LatencyState.SLOW, back_off_count=count)
        controller.update_share({"idle": LatencyFeedback(), "busy": slow})
    assert controller.law.rate == MIN_SHARE
    controller.update_share({})
    assert controller.law.rate == START_SHARE


@pytest.mark.parametrize(
    ("baseline", "has_waiting_commits", "expected"),
    [(0.33, True, "slow"), (0.34, True, "normal"), (0.33, False, "idle")],
)
def test_commit_that_waits_through_a_window_is_its_latency(baseline, has_waiting_commits, expected):
    """The two baselines give thresholds of 0.495 and 0.51 s, around the window of 0.5 s."""
    history = AckWaitHistory()
    for index in range(10):
        history.add_sample(
            sample := AckWaitSample(index, 10 * index, 10 * index * baseline, has_waiting_commits)
        )
    history.request_feedback(9)
    history.add_sample(sample._replace(sampled_at=9.5))
    assert history.request_feedback(9.5).state == expected


def test_threshold_needs_several_windows_and_covers_their_spread():
    assert compute_latency_threshold([0.001] * 3) == 0
    assert compute_latency_threshold([0.002] * 20) == pytest.approx(0.003)
    assert compute_latency_threshold([0.002] * 15 + [0.01] * 5) > 0.01
