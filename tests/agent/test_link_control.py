"""The relay's law against a model of a FIFO link. No clock is read."""

import math
import random
import statistics
from collections import deque

import pytest

from ackctl.agent.transfer.relay.link_control import FULL_LINK_STEP_DURATION, Delivery, LinkController

CAP = 200e6
TICK = 0.001


def simulate_clone(get_capacity, get_base_time=lambda now: 0.0003, duration=30):
    """Return the share of the cap and the queue's delay at each millisecond. A capacity is a share too."""
    controller, idle_at, offset, deliveries = LinkController(), 0.0, 0, deque()
    shares, delays = [], []
    for index in range(round(duration / TICK)):
        now = index * TICK
        while deliveries and deliveries[0].acknowledged_at <= now:
            controller.add_delivery(deliveries.popleft(), CAP, is_rate_limited=True)
        is_window_full = deliveries and offset - deliveries[0].offset > controller.get_window_size()
        shares.append(0 if is_window_full else min(1, controller.rate / CAP))
        delays.append(max(0.0, idle_at - now))
        if shares[-1]:
            acknowledged_at = now + delays[-1] + get_base_time(now)
            acknowledged_at = max(acknowledged_at, deliveries[-1].acknowledged_at if deliveries else 0.0)
            deliveries.append(Delivery(acknowledged_at - now, acknowledged_at, offset))
            offset += shares[-1] * CAP * TICK
            idle_at = now + delays[-1] + shares[-1] * TICK / get_capacity(now)
    return shares, delays


def get_p99(delays):
    return statistics.quantiles(delays, n=100)[-1]


@pytest.mark.parametrize("base_time", [0.0003, 0.05])
def test_whole_cap_is_used_when_the_link_has_headroom(base_time):
    shares, _ = simulate_clone(lambda now: 2.0, lambda now: base_time, duration=5)
    assert set(shares[1000:]) == {1}


@pytest.mark.parametrize("base_time", [0.0003, 0.004])
@pytest.mark.parametrize("capacity", [0.01, 0.2, 0.7, 0.97])
def test_rate_settles_below_the_capacity_without_a_queue(capacity, base_time):
    shares, delays = simulate_clone(lambda now: capacity, lambda now: base_time)
    assert statistics.mean(shares) > 0.85 * capacity
    assert get_p99(delays[2000:]) < 0.001


def test_drop_in_capacity_delays_under_one_percent_of_five_seconds_and_the_rate_recovers():
    shares, delays = simulate_clone(lambda now: 1 / 3 if 10 <= now < 20 else 1.1)
    assert get_p99(delays[10_000:15_000]) < 0.003 and max(delays) < 0.02
    assert statistics.mean(shares[10_000:20_000]) > 0.8 / 3
    assert shares[-1] == 1


def test_longer_route_is_not_mistaken_for_a_queue():
    shares, _ = simulate_clone(lambda now: 2.0, lambda now: 0.02 if now > 5 else 0.001)
    assert set(shares[15_000:]) == {1}


@pytest.mark.parametrize("capacity", [0.5, 2.0])
def test_jitter_neither_starves_the_clone_nor_hides_its_queue(capacity):
    generator = random.Random(0)
    shares, delays = simulate_clone(lambda now: capacity, lambda now: 0.001 * generator.lognormvariate(0, 1))
    assert statistics.mean(shares) > 0.6 * min(1, capacity)
    assert get_p99(delays) < 0.005


@pytest.mark.parametrize("seed", range(3))
def test_delay_that_wanders_for_tens_of_milliseconds_is_not_mistaken_for_a_queue(seed):
    generator, deviation = random.Random(seed), 0.0

    def get_base_time(now):
        nonlocal deviation
        deviation = 0.97 * deviation + generator.gauss(0, 0.12)
        return 0.001 + 0.0015 * math.exp(deviation)

    shares, delays = simulate_clone(lambda now: 0.2, get_base_time)
    assert statistics.mean(shares) > 0.8 * 0.2
    assert get_p99(delays) < 0.005


def test_delay_spikes_do_not_lower_the_capacity():
    shares, delays = simulate_clone(lambda now: 0.5, lambda now: 0.008 if now % 0.5 > 0.46 else 0.002)
    assert statistics.mean(shares[5000:]) > 0.8 * 0.5
    assert get_p99(delays) < 0.01


def test_chunks_stay_short_while_the_rate_exceeds_a_known_capacity():
    controller = LinkController()
    for index in range(200):
        round_trip_time = 0.005 if 10 <= index < 15 else 0.001
        controller.add_delivery(Delivery(round_trip_time, index * 0.011, index * 20_000), CAP, True)
    assert controller.rate > CAP and controller.get_step_duration() == FULL_LINK_STEP_DURATION
