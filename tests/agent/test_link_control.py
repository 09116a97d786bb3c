"""The relay's law against a model of a FIFO link. No clock is read."""

import math
import random
import statistics
from collections import deque, namedtuple

import pytest

from ackctl.relay.link_control import Delivery, LinkController

CAP = 200e6
TICK = 0.001
Chunk = namedtuple("Chunk", "round_trip_time acknowledged_at offset")


def simulate_clone(
    get_capacity,
    get_base_time=lambda now: 0.0003,
    duration=30,
    get_scheduling_delay=lambda now: 0.0,
):
    """Return the share of the cap and the queue's delay at each millisecond. A capacity is a share too."""
    controller, idle_at, offset, deliveries, in_network = LinkController(), 0.0, 0, deque(), deque()
    shares, delays = [], []
    for index in range(round(duration / TICK)):
        now = index * TICK
        while in_network and in_network[0].acknowledged_at <= now:
            in_network.popleft()
        backlog_size = offset - in_network[0].offset if in_network else 0
        backlog_age = now - in_network[0].acknowledged_at + in_network[0].round_trip_time if in_network else 0
        while deliveries and deliveries[0].acknowledged_at <= now:
            delivery = deliveries.popleft()
            delivery = Delivery(delivery.acknowledged_at, delivery.round_trip_time, 2 * backlog_age)
            controller.add_delivery(delivery, CAP, is_rate_limited=True)
        is_window_full = backlog_size > controller.get_max_backlog_size()
        shares.append(0 if is_window_full else min(1, controller.law.rate / CAP))
        delays.append(max(0.0, idle_at - now))
        if shares[-1]:
            arrived_at = now + delays[-1] + get_base_time(now)
            for queue, time in (in_network, arrived_at), (deliveries, arrived_at + get_scheduling_delay(now)):
                acknowledged_at = max(time, queue[-1].acknowledged_at if queue else 0.0)
                queue.append(Chunk(acknowledged_at - now, acknowledged_at, offset))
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
@pytest.mark.parametrize("capacity", [0.01, 0.2, 0.7, 0.97, 0.995])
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


@pytest.mark.parametrize(("capacity", "min_share"), [(2.0, 0.95), (0.2, 0.17)])
def test_member_that_waits_for_a_cpu_slows_the_clone_only_on_a_full_link(capacity, min_share):
    """The member runs during one of each three periods of 13 ms."""
    shares, delays = simulate_clone(
        lambda now: capacity, get_scheduling_delay=lambda now: max(0.0, 0.026 - now % 0.039)
    )
    assert statistics.mean(shares) > min_share
    assert get_p99(delays[2000:]) < 0.002


def test_acknowledgements_that_wait_for_the_senders_sleep_do_not_stop_the_start():
    shares, _ = simulate_clone(
        lambda now: 2.0, duration=2, get_scheduling_delay=lambda now: TICK * (now > 0.05)
    )
    assert shares[-1] == 1


def test_member_that_is_always_late_but_keeps_up_does_not_slow_the_clone():
    shares, _ = simulate_clone(
        lambda now: 2.0, get_scheduling_delay=lambda now: 0.005 * (now > 1), duration=5
    )
    assert set(shares[1000:]) == {1}


@pytest.mark.parametrize("seed", range(3))
def test_queue_on_a_link_whose_capacity_varies_is_not_learned_as_noise(seed):
    generator = random.Random(seed)
    capacities = [generator.uniform(0.2, 0.45) for _ in range(601)]
    shares, delays = simulate_clone(lambda now: capacities[int(now * 20)], lambda now: 0.002)
    assert statistics.mean(shares) > 0.7 * statistics.mean(capacities)
    assert get_p99(delays) < 0.015
