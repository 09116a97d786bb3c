"""The allocator's invariants on random hosts, and its closed loop with a model of the CPUs."""

import random

import pytest

from ackctl.agent.resources.allocator import (
    LINK_UTILIZATION,
    MIN_CORE_BUDGET,
    MIN_JOB_CORE_COUNT,
    Demand,
    Direction,
    HostLoad,
    JobLoad,
    Priority,
    allocate_resources,
    compute_core_budget,
    divide_budget,
)
from ackctl.agent.resources.meters import JobMeter, SmoothedRates
from ackctl.protocol.grant import (
    GRANT_LIFETIME,
    MAX_EXPIRED_RATE,
    MIN_GRANTED_RATE,
    GrantHolder,
    Usage,
)
from ackctl.protocol.pacing import Limit, LimitKind, PacingMode, PacingOverride

STEP_DURATION = 0.25
CAP = 800e6


def create_case(seed):
    generator = random.Random(seed)
    core_count = generator.choice([1, 2, 8, 64])
    host = HostLoad(
        core_count,
        generator.uniform(0, core_count),
        generator.uniform(0, 1e9),
        generator.uniform(0, 1e9),
        generator.choice([None, 1e7, 1.25e9]),
    )
    overrides = [None] * 6 + [PacingOverride(mode=mode, rate=10**6) for mode in PacingMode]
    demands = [
        Demand(
            f"db-{index}",
            generator.choice(list(Priority)),
            generator.choice(overrides),
            generator.choice([None, *Direction]),
            load=JobLoad(*(generator.choice([0, generator.uniform(0, limit)]) for limit in (4, 5e8, 1, 1))),
        )
        for index in range(generator.randint(0, 6))
    ]
    return host, demands


def is_sharing(demand):
    return demand.is_paced and not demand.has_mode(PacingMode.SUSPENDED)


def list_cases():
    for seed in range(2000):
        host, demands = create_case(seed)
        yield host, list(zip(demands, allocate_resources(host, demands), strict=True))


def test_paced_jobs_leave_idle_cores_unless_they_are_at_their_minimum():
    for host, pairs in list_cases():
        pairs = [(demand, grant) for demand, grant in pairs if is_sharing(demand)]
        spare_count = min(
            host.core_count, host.idle_core_count + sum(demand.load.core_count for demand, _ in pairs)
        )
        granted_count = sum(grant.core_count - MIN_JOB_CORE_COUNT for _, grant in pairs)
        expected_idle_count = min(0.6 * spare_count, max(1, host.core_count / 4))
        assert granted_count <= max(MIN_CORE_BUDGET, spare_count - expected_idle_count), (host, pairs)


@pytest.mark.parametrize("direction", Direction)
def test_paced_jobs_and_other_traffic_fit_a_declared_link(direction):
    for host, pairs in list_cases():
        pairs = [
            (demand, grant) for demand, grant in pairs if is_sharing(demand) and demand.direction is direction
        ]
        if host.link_bandwidth:
            total_rate = host.send_rate if direction is Direction.SEND else host.receive_rate
            other_rate = max(0, total_rate - sum(demand.load.rate for demand, _ in pairs))
            excess_rate = sum(grant.rate - MIN_GRANTED_RATE for _, grant in pairs)
            assert excess_rate <= max(0, LINK_UTILIZATION * host.link_bandwidth - other_rate), (host, pairs)


def test_only_an_operator_starves_a_job_and_nothing_holds_a_repair_back():
    for host, pairs in list_cases():
        for demand, grant in pairs:
            assert grant.core_count > 0
            if demand.priority is Priority.REPAIR or demand.has_mode(PacingMode.UNPACED):
                assert (grant.is_paced, grant.rate, grant.core_count) == (False, None, host.core_count)
            elif demand.direction and demand.override:
                assert 0 < grant.rate <= demand.override.rate
            elif demand.direction:
                assert grant.is_paced
                assert grant.rate >= MIN_GRANTED_RATE


def test_more_idle_cores_never_lower_a_grant():
    for host, pairs in list_cases():
        grants = allocate_resources(
            host._replace(idle_core_count=host.core_count), [item for item, _ in pairs]
        )
        for (_, grant), idle_grant in zip(pairs, grants, strict=True):
            assert idle_grant.core_count >= grant.core_count - 1e-9


def test_every_expired_grant_is_paced_and_finishes_a_clone():
    for _, pairs in list_cases():
        for _, grant in pairs:
            (holder := GrantHolder(0.0)).renew_grant(grant, 100.0)
            assert holder.get_grant(99.9 + GRANT_LIFETIME) == grant
            expired = holder.get_grant(100.0 + GRANT_LIFETIME)
            assert expired.is_paced
            assert not expired.ignores_link_queue
            assert MIN_GRANTED_RATE <= expired.rate <= MAX_EXPIRED_RATE


@pytest.mark.parametrize(
    ("requests", "expected_amounts"),
    [
        ([(Priority.NORMAL, 1), (Priority.NORMAL, 9), (Priority.NORMAL, 7)], [1, 2.5, 2.5]),
        ([(Priority.NORMAL, 9), (Priority.URGENT, 5)], [1, 5]),
        ([(Priority.NORMAL, 1), (Priority.URGENT, 3)], [1.5, 4.5]),
    ],
)
def test_budget_is_divided_by_priority_and_then_fairly(requests, expected_amounts):
    assert divide_budget(6, requests) == expected_amounts


def test_an_idle_job_leaves_the_budget_to_a_busy_one():
    demands = [Demand(direction=Direction.RECEIVE), Demand(load=JobLoad(0.4))]
    assert allocate_resources(HostLoad(4, 1.6), demands)[1].core_count > 0.9


def test_a_host_without_a_busy_database_reserves_no_core():
    demands = [Demand(direction=Direction.RECEIVE, load=JobLoad(3.0, 300e6))]
    for idle_core_count in (0.0, 5.0):
        [grant] = allocate_resources(HostLoad(8, idle_core_count, write_rate=1.0), demands)
        assert (grant.is_paced, grant.rate, grant.core_count) == (True, None, 3 + idle_core_count)


def test_a_catch_up_gets_the_rate_that_it_needs_to_finish():
    demand = Demand(direction=Direction.RECEIVE, min_rate=30e6, load=JobLoad(4.0, 24e6))
    assert allocate_resources(HostLoad(4, 0.0, 0.0, 100e6, 100e6), [demand])[0].rate == 30e6


@pytest.mark.parametrize(
    ("host", "load", "expected_limit"),
    [
        (HostLoad(8, 7.0), JobLoad(0.5, 40e6), None),
        (HostLoad(8, 2.0), JobLoad(3.0, 300e6), Limit(LimitKind.CPU, 2.0, "db-2")),
        (HostLoad(8, 7.0, 50e6, 0, 50e6), JobLoad(0.5, 40e6), Limit(LimitKind.LINK, 35e6, "db-2")),
        (HostLoad(8, 7.0), JobLoad(0.5, 40e6, link_wait_share=0.8), Limit(LimitKind.LINK, 40e6, "db-2")),
        (HostLoad(8, 7.0), JobLoad(0.5, 40e6, disk_wait_share=0.8), Limit(LimitKind.DISK, 90e6, "db-2")),
        (HostLoad(4, 0.1), JobLoad(0.25, 150e3, disk_wait_share=0.9), Limit(LimitKind.DISK, 90e6, "db-2")),
    ],
)
def test_the_grant_names_what_limits_the_job(host, load, expected_limit):
    demand = Demand("db-2", direction=Direction.SEND, load=load, device_rate=90e6)
    assert allocate_resources(host, [demand])[0].limit == expected_limit


def simulate_cores(get_database_cores, costs, unmeasured_share=0.0, core_count=16):
    """Return the idle cores and the jobs' rates of each step. `costs` are in cores for 100 MB/s."""
    idle_rates, meters, samples = SmoothedRates(), [JobMeter() for _ in costs], []
    idle_seconds, sizes = 0.0, [0.0] * len(costs)
    for step in range(round(40 / STEP_DURATION)):
        now = step * STEP_DURATION
        host = HostLoad(core_count, *(idle_rates.add_totals([idle_seconds], now) or [core_count / 2]))
        for meter, size, cost in zip(meters, sizes, costs, strict=True):
            if step % 2 == 0:
                cpu_seconds = size / 100e6 * cost * (1 - unmeasured_share)
                meter.add_usage(Usage(link_size=int(size), cpu_seconds=cpu_seconds), now)
        demands = [Demand(direction=Direction.SEND, load=meter.get_load(now)) for meter in meters]
        rates = [min(CAP, grant.rate) for grant in allocate_resources(host, demands)]
        spare_count = core_count - get_database_cores(now)
        used_count = sum(rate / 100e6 * cost for rate, cost in zip(rates, costs, strict=True))
        rates = [rate * min(1, spare_count / used_count) for rate in rates]
        sizes = [size + rate * STEP_DURATION for size, rate in zip(sizes, rates, strict=True)]
        idle_seconds += max(0, spare_count - used_count) * STEP_DURATION
        samples.append((max(0, spare_count - used_count), rates))
    return samples


def get_samples(samples, start, end):
    return samples[round(start / STEP_DURATION) : round(end / STEP_DURATION)]


@pytest.mark.parametrize("unmeasured_share", [0.0, 0.5])
@pytest.mark.parametrize("costs", [[2.0], [12.0], [2.0, 5.0, 1.0]])
def test_jobs_follow_the_load_of_the_databases_within_five_seconds(costs, unmeasured_share):
    """A donor's clone thread is a part of its database, so a job's cost can be underestimated."""
    samples = simulate_cores(lambda now: 8 if 10 <= now < 20 else 4, costs, unmeasured_share)
    for start in (5, 15, 25):
        assert all(3.3 < idle_count < 4.7 for idle_count, _ in get_samples(samples, start, start + 5))


def test_a_job_reaches_its_cap_on_an_idle_host_within_a_second():
    assert all(rates == [CAP] for _, rates in get_samples(simulate_cores(lambda now: 1, [0.75]), 1, 40))


def test_a_job_continues_on_a_host_without_idle_cores():
    samples = simulate_cores(lambda now: 15.8, [1.0])
    assert min(rates[0] for _, rates in samples) >= 15e6
    assert compute_core_budget(16, 0.0) == MIN_CORE_BUDGET
