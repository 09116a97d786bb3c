"""The throttle's law against a fluid model of a link with a bounded FIFO queue. No clock is read."""

import random
import statistics

import pytest

from ackctl.agent.transfer.latency import AckWaitSample, compute_latency_threshold
from ackctl.agent.transfer.rate_control import MIN_SHARE, REFERENCE_INTERVAL, RateController

BASE_LATENCY = 0.001
THRESHOLD = 0.0015
MAX_QUEUE_DELAY = 0.1
WINDOWS_PER_SECOND = round(1 / REFERENCE_INTERVAL)


def simulate_clone(get_capacity, get_base_latency=lambda now: BASE_LATENCY, duration=30, threshold=THRESHOLD):
    """Return the share and the queue delay of each window. A capacity is a share of the cap."""
    controller, queue_delay = RateController(REFERENCE_INTERVAL), 0.0
    shares, queue_delays = [], []
    for index in range(duration * WINDOWS_PER_SECOND):
        now, previous_delay = index * REFERENCE_INTERVAL, queue_delay
        queue_delay += (controller.share / get_capacity(now) - 1) * REFERENCE_INTERVAL
        queue_delay = min(MAX_QUEUE_DELAY, max(0.0, queue_delay))
        shares.append(controller.share)
        queue_delays.append(queue_delay)
        latency = get_base_latency(now) + (previous_delay + queue_delay) / 2
        controller.update_share(latency, threshold, REFERENCE_INTERVAL)
    return shares, queue_delays


def test_whole_cap_is_used_when_the_link_has_headroom():
    shares, _ = simulate_clone(lambda now: 2.0)
    assert set(shares[2 * WINDOWS_PER_SECOND :]) == {1.0}


@pytest.mark.parametrize("capacity", [0.05, 0.3, 0.7, 0.97])
def test_share_settles_below_the_capacity_with_a_short_queue(capacity):
    shares, queue_delays = simulate_clone(lambda now: capacity, duration=120)
    settled = slice(60 * WINDOWS_PER_SECOND, None)
    assert statistics.mean(shares[settled]) > 0.85 * capacity
    assert max(queue_delays[settled]) < 0.005


def test_share_backs_off_within_a_second_and_recovers():
    shares, queue_delays = simulate_clone(lambda now: 0.4 if 10 <= now < 20 else 2.0)
    assert min(shares[10 * WINDOWS_PER_SECOND : 11 * WINDOWS_PER_SECOND]) < 0.4
    assert statistics.mean(queue_delays[11 * WINDOWS_PER_SECOND : 20 * WINDOWS_PER_SECOND]) < 0.005
    assert shares[-1] == 1.0


@pytest.mark.parametrize("threshold", [THRESHOLD, None])
def test_clone_continues_when_latency_rises_for_another_reason(threshold):
    shares, _ = simulate_clone(
        lambda now: 2.0, lambda now: BASE_LATENCY * (20 if now > 5 else 1), threshold=threshold
    )
    assert statistics.mean(shares) > 0.8


@pytest.mark.parametrize("seed", range(5))
def test_noise_does_not_starve_the_clone(seed):
    generator = random.Random(seed)
    shares, _ = simulate_clone(lambda now: 2.0, lambda now: BASE_LATENCY * generator.lognormvariate(0, 1))
    assert statistics.mean(shares) > 0.6


def test_spikes_with_another_cause_do_not_lead_to_a_long_queue():
    def get_base_latency(now):
        return BASE_LATENCY * (0.6 if now % 4 < 3.8 else 20)

    _, queue_delays = simulate_clone(lambda now: 0.6, get_base_latency, duration=120)
    assert max(queue_delays) < 0.012


def test_share_has_a_minimum_and_leaves_it_without_feedback():
    controller = RateController(REFERENCE_INTERVAL)
    for _ in range(20):
        controller.update_share(10.0, THRESHOLD, REFERENCE_INTERVAL)
    assert controller.share == MIN_SHARE
    controller.hold_share()
    assert controller.share == RateController(REFERENCE_INTERVAL).share


def test_commit_that_waits_through_a_window_is_its_latency():
    first, second = (
        AckWaitSample(
            incarnation="a", sampled_at=now, wait_count=7, wait_seconds=1.0, has_waiting_clients=True
        )
        for now in (1.0, 1.5)
    )
    assert second.compute_mean_latency(first) == 0.5


def test_threshold_needs_several_windows_and_covers_their_spread():
    assert compute_latency_threshold([0.001] * 3) is None
    assert compute_latency_threshold([0.002] * 20) == pytest.approx(0.003)
    assert compute_latency_threshold([0.002] * 15 + [0.01] * 5) > 0.01
