"""A `DiskBudget` keeps commit latency flat on models of disks, and uses their spare capacity."""

import statistics

import pytest

from ackctl.engines.disk.budget import START_BANDWIDTH, DiskBudget, Sample
from ackctl.engines.disk.messages import DiskCapacity
from ackctl.engines.disk.rate_limit import RateLimit
from ackctl.engines.disk.stalls import MIN_STALL_DURATION
from tests.disk.disk_model import MB, PAGE_SIZE, SLICE_DURATION, Simulation

WINDOW = 5
COMMIT_IOPS = 800
DISKS = {
    "throttle": {"throttle_bandwidth": 100 * MB},
    "queue": {"bandwidth": 100 * MB},
    "iops": {"throttle_iops": 8000},
}
MIN_RATES = {
    "throttle": 0.75 * (100 * MB - COMMIT_IOPS * 4096),
    "queue": 25 * MB,
    "iops": 0.75 * (8000 - COMMIT_IOPS) * PAGE_SIZE,
}


def measure_baseline(simulation):
    simulation.run_for(WINDOW)
    return simulation.measure_p99(WINDOW)


def measure_worst_window(simulation, window_count):
    p99s = []
    for _ in range(window_count):
        simulation.run_for(WINDOW)
        p99s.append(simulation.measure_p99(WINDOW))
    return max(p99s)


@pytest.mark.parametrize("disk", DISKS)
def test_unlimited_copy_slows_commits(disk):
    simulation = Simulation(**DISKS[disk])
    baseline = measure_baseline(simulation)
    simulation.add_copy(is_limited=False)
    assert measure_worst_window(simulation, 1) > 5 * baseline


@pytest.mark.parametrize("job", ["add_copy", "add_recovery"])
@pytest.mark.parametrize("disk", DISKS)
def test_job_uses_the_spare_capacity_without_slowing_commits(disk, job):
    simulation = Simulation(**DISKS[disk])
    baseline = measure_baseline(simulation)
    getattr(simulation, job)()
    assert measure_worst_window(simulation, 5) < 2 * baseline
    assert simulation.measure_p99(5 * WINDOW) < 1.25 * baseline
    assert simulation.measure_job_rate(3 * WINDOW) > MIN_RATES[disk]


def test_limit_is_reported_only_when_it_recurs():
    simulation = Simulation(**DISKS["throttle"])
    simulation.add_copy()
    while not simulation.budget.reductions:
        simulation.run_for(0.1)
    simulation.run_for(1)
    assert simulation.budget.report.capacity == DiskCapacity()
    simulation.run_for(25)
    assert simulation.budget.report.capacity.write_bandwidth == pytest.approx(100 * MB, rel=0.1)


@pytest.mark.parametrize("is_declared", [True, False], ids=["declared", "stored"])
def test_known_capacity_needs_no_ramp_and_no_stall(is_declared):
    capacity = DiskCapacity(write_bandwidth=100 * MB)
    simulation = Simulation(**DISKS["throttle"], capacity=None if is_declared else capacity)
    if is_declared:
        simulation.budget.declare_capacity(capacity)
    simulation.add_copy()
    simulation.run_for(10)
    assert simulation.measure_job_rate(8) > MIN_RATES["throttle"]
    assert not simulation.budget.reductions


def test_budget_follows_a_halved_and_a_doubled_capacity():
    simulation = Simulation(**DISKS["throttle"])
    baseline = measure_baseline(simulation)
    simulation.add_copy()
    simulation.run_for(20)
    simulation.throttle_bandwidth = 50 * MB
    simulation.run_for(1)
    assert measure_worst_window(simulation, 4) < 2 * baseline
    simulation.throttle_bandwidth = 100 * MB
    assert measure_worst_window(simulation, 10) < 2 * baseline
    assert simulation.measure_job_rate(10) > MIN_RATES["throttle"]


def test_jobs_share_one_budget():
    simulation = Simulation(**DISKS["throttle"])
    baseline = measure_baseline(simulation)
    simulation.add_copy("first")
    simulation.add_copy("second")
    assert measure_worst_window(simulation, 4) < 2 * baseline
    rates = [simulation.measure_job_rate(10, name) for name in ("first", "second")]
    assert min(rates) > 0.45 * MIN_RATES["throttle"]


def test_fast_disk_is_neither_split_nor_limited():
    simulation = Simulation()
    simulation.add_copy()
    simulation.run_for(16)
    assert not simulation.budget.service_time.is_queueing
    assert simulation.measure_job_rate(1) > 1000 * MB


@pytest.mark.parametrize(("disk", "expected_rate"), [({}, 800 * MB), (DISKS["throttle"], 48 * MB)])
def test_pauses_from_another_cause_set_no_low_limit(disk, expected_rate):
    simulation = Simulation(**disk)
    simulation.add_noise(mean_interval=0.3, duration=0.01)
    simulation.add_copy()
    simulation.run_for(25)
    assert simulation.measure_job_rate(10) > expected_rate


def test_copy_leaves_room_for_the_bursts_of_a_page_cleaner():
    simulation = Simulation(**DISKS["throttle"])
    simulation.add_page_cleaner(page_count=300)
    baseline = measure_baseline(simulation)
    simulation.add_copy()
    assert measure_worst_window(simulation, 8) < 2 * baseline
    assert simulation.measure_job_rate(30) > 30 * MB


@pytest.mark.parametrize("rate", [40 * MB, 85 * MB])
@pytest.mark.parametrize(("stall_count", "is_reduced"), [(1, False), (2, True)])
def test_wait_on_an_idle_device_below_its_limit_counts_only_if_it_recurs(stall_count, is_reduced, rate):
    budget = DiskBudget(Sample(0.0, (0, 0, 0, 0), 0), DiskCapacity(write_bandwidth=100 * MB))
    for milliseconds in range(1, 200 + 100 * stall_count):
        age = max(0, milliseconds % 100 - 80) / 1000 if 100 < milliseconds < 100 + 100 * stall_count else 0.0
        budget.add_sample(Sample(milliseconds / 1000, (0, 0, rate * milliseconds // 1000, 0), 0, (0.0, age)))
    assert bool(budget.reductions) == is_reduced


def simulate_slices(get_capacity, duration):
    """Return the used share and the stall of each slice of a throttle that saves one slice's tokens."""
    limit, saved_size, shares, stalls = RateLimit(START_BANDWIDTH, 0.0, 0.0), 0.0, [], []
    rates, slices_per_second = [], round(1 / SLICE_DURATION)
    for index in range(duration * slices_per_second):
        now, capacity = index * SLICE_DURATION, get_capacity(index * SLICE_DURATION)
        available_size = saved_size + capacity * SLICE_DURATION
        rates.append(rate := min(limit.rate, available_size / SLICE_DURATION))
        saved_size = min(capacity * SLICE_DURATION, available_size - rate * SLICE_DURATION)
        shares.append(rate / capacity)
        stalls.append(SLICE_DURATION * (1 - rate / limit.rate))
        for step in (now, now + SLICE_DURATION / 2):
            limit.record_delay(step)
            limit.charge_usage(rate * SLICE_DURATION / 2, SLICE_DURATION / 2, step)
        if stalls[-1] >= MIN_STALL_DURATION:
            limit.record_stall(rate, stalls[-1], now)
        if index % slices_per_second == 0 and not any(stalls[-slices_per_second:]):
            limit.record_throughput(statistics.fmean(rates[-slices_per_second:]))
    return shares, stalls


def split_into_minutes(values, minute_count):
    size = round(60 * minute_count / SLICE_DURATION)
    return [values[start : start + size] for start in range(0, len(values), size)]


@pytest.mark.parametrize("capacity", [40 * MB, 100 * MB, 1000 * MB])
def test_rate_does_not_drift_over_thirty_minutes(capacity):
    shares, stalls = simulate_slices(lambda now: capacity, 1800)
    assert all(0.85 < statistics.fmean(part) < 0.97 for part in split_into_minutes(shares, 5))
    for part in split_into_minutes(stalls, 1)[1:]:
        assert max(part) < 0.012 and sum(part) < 0.03


def test_rate_follows_the_capacity_down_and_up_over_three_hours():
    shares, stalls = simulate_slices(lambda now: MB * (40 + 360 * abs(now / 5400 - 1)), 10_800)
    assert all(statistics.fmean(part) > 0.85 for part in split_into_minutes(shares, 5))
    assert all(sum(part) < 0.04 for part in split_into_minutes(stalls, 1)[1:])


def test_reads_start_at_the_rate_that_writes_have_sustained():
    simulation = Simulation(**DISKS["throttle"])
    simulation.add_copy()
    simulation.run_for(10)
    assert 60 * MB < simulation.budget.limits[0].rate < 100 * MB


def test_stall_at_small_requests_also_bounds_the_bytes_of_larger_ones():
    simulation = Simulation(**DISKS["throttle"])
    simulation.budget.limits[2].rate = 400 * MB
    simulation.add_recovery()
    simulation.run_for(10)
    assert 75 * MB < simulation.budget.limits[2].rate < 110 * MB
