"""Decides when the jobs of one device may run, from samples of its counters. It has no I/O."""

import bisect
import math
from collections import deque
from typing import NamedTuple

from msgspec.structs import astuple

from ackctl.engines.disk.messages import Direction, DiskCapacity, DiskReport, Permit, PermitRequest
from ackctl.engines.disk.rate_limit import RateLimit
from ackctl.engines.disk.service_time import MIN_CHUNK_SIZE, ServiceTimeEstimator
from ackctl.engines.disk.stalls import RECURRENCE_WINDOW, THROTTLE_PERIOD, Stall, StallDetector

START_BANDWIDTH = 48e6
START_IOPS = 2400.0
"""For all processes together."""
MAX_LIGHT_BANDWIDTH, MAX_LIGHT_IOPS = 32e6, 2000.0
"""Below these rates, only a throttle that stalls consecutive slices counts as a limit."""
MIN_LARGE_REQUEST_SIZE = 20 * 1024
MIN_STALL_UTILIZATION, MIN_BURST_UTILIZATION = 0.1, 1.1
MIN_EXPECTED_SHARE = 0.85
WINDOW_DURATION = 1.0
PERMIT_DURATION = 0.003
"""On a fast device, a permit covers this many seconds of the rate."""
MAX_CHUNK_DURATION = 0.008
"""Of the rate. A larger write could take the tokens that the budget leaves in a throttle's slice."""
MAX_WRITE_SIZE = 1024**2
CATCH_UP_FACTOR = 1.5
"""Permits are issued at up to this multiple of the rate. The counters show their bytes only later."""
MAX_WAIT_DURATION = 0.1
"""A job progresses however busy the device is."""
MAX_QUEUE_SHARE = 0.55
"""The part of a queueing device's time that permits cover."""
MAX_YIELD_FACTOR = 8
"""A permit waits at most this multiple of its service time for a queueing device to become idle."""
MAX_PROCESS_DEPTH = 3
PROCESS_DEBT_DURATION, PERMITTED_PROCESS_DEBT_DURATION = 0.002, 0.03


class Sample(NamedTuple):
    time: float
    counters: tuple[int, int, int, int]
    """The completed bytes and requests, in the order of `DiskCapacity`."""
    in_flight_count: int
    probe_ages: tuple[float, float] = (0.0, 0.0)
    """By direction: how long a late probe has waited for the device, or 0."""


class Reduction(NamedTuple):
    """The lists have bytes and requests per second."""

    direction: Direction
    stall: Stall
    throughputs: list[float]
    new_rates: list[float]


class DiskBudget:
    def __init__(self, sample: Sample, capacity: DiskCapacity) -> None:
        start_rates = (START_BANDWIDTH, START_IOPS) * 2
        self.limits = [
            RateLimit(rate, value, sample.time)
            for rate, value in zip(start_rates, astuple(capacity), strict=True)
        ]
        self.service_time = ServiceTimeEstimator()
        self.report = DiskReport(capacity=capacity)
        self.reductions: deque[Reduction] = deque(maxlen=16)
        """For the log, which removes them."""
        self._detectors = [StallDetector() for _ in Direction]
        self._throttled_at = [-math.inf for _ in Direction]
        self._samples = deque([sample])
        self._sample = self._window_start = sample
        self._has_stall = self._is_delaying = False
        self._delayed_duration = 0.0
        self._idle_count = 0
        self._permitted_at = self._next_permit_at = self._resume_at = -math.inf
        self._busy_since: float | None = None

    def get_write_rate(self) -> float:
        return self._get_limits(Direction.WRITE)[0].rate

    def declare_capacity(self, capacity: DiskCapacity) -> None:
        for limit, value in zip(self.limits, astuple(capacity), strict=True):
            limit.declare_capacity(value)

    def add_sample(self, sample: Sample) -> None:
        previous, self._sample, now = self._sample, sample, sample.time
        self._samples.append(sample)
        while self._samples[0].time < now - WINDOW_DURATION:
            self._samples.popleft()
        for limit, end, start in zip(self.limits, sample.counters, previous.counters, strict=True):
            limit.charge_usage(end - start, now - previous.time, now)
        self._delayed_duration += self._is_delaying * (now - previous.time)
        self._is_delaying = False
        self._idle_count = 0 if sample.in_flight_count else self._idle_count + 1
        total_bytes, seconds_per_byte = sum(sample.counters[::2]), self.service_time.seconds_per_byte
        for direction, detector in zip(Direction, self._detectors, strict=True):
            age = sample.probe_ages[direction]
            if stall := detector.add_sample(now, age, sample.in_flight_count, total_bytes, seconds_per_byte):
                self._record_stall(direction, stall)
        if now - self._window_start.time >= WINDOW_DURATION:
            self._end_window()

    def grant_permit(self, request: PermitRequest) -> Permit | None:
        """Return None if the job must wait for a later sample."""
        now, estimator = self._sample.time, self.service_time
        limits = self._get_limits(request.direction)
        rate, service_time = limits[0].rate, request.size * estimator.seconds_per_byte
        must_wait = self._is_over_budget(limits, 0.0) or now < self._next_permit_at
        if estimator.is_queueing:
            # One idle sample can be the gap between two dependent requests of a commit.
            may_yield = now < self._next_permit_at + MAX_YIELD_FACTOR * service_time
            must_wait |= self._idle_count < 2 and may_yield
        if must_wait and now < max(self._next_permit_at, self._permitted_at + MAX_WAIT_DURATION):
            self._is_delaying = True
            return None
        size = request.size if estimator.is_queueing else max(request.size, int(rate * PERMIT_DURATION))
        interval = size / (CATCH_UP_FACTOR * rate)
        queue_interval = estimator.is_queueing * service_time / MAX_QUEUE_SHARE
        if now - self._next_permit_at < interval / 4 and interval > queue_interval:
            limits[0].record_delay(now)
        limits[0].record_permit(size)
        self._permitted_at, self._next_permit_at = now, now + max(interval, queue_interval)
        return Permit(size, self._choose_chunk_size(rate), rate)

    def _choose_chunk_size(self, rate: float) -> int:
        if self.service_time.is_queueing:
            return self.service_time.chunk_size
        size = 1 << int(rate * MAX_CHUNK_DURATION).bit_length() >> 1
        return 0 if size >= MAX_WRITE_SIZE else max(MIN_CHUNK_SIZE, size)

    def should_suspend(self, *, has_permits: bool, is_suspended: bool) -> bool:
        """Decide for a process whose requests the limiter cannot admit one by one."""
        max_debt = PERMITTED_PROCESS_DEBT_DURATION if has_permits else PROCESS_DEBT_DURATION
        must_wait = self._is_over_budget(self.limits, 0.0 if is_suspended else max_debt)
        if self.service_time.is_queueing and not has_permits:
            must_wait |= self._is_queue_draining()
        self._is_delaying |= must_wait
        return must_wait

    def _is_queue_draining(self) -> bool:
        """After a batch of requests, the device stays free for as long as the batch took."""
        now, depth = self._sample.time, self._sample.in_flight_count
        if self._busy_since is None and depth >= MAX_PROCESS_DEPTH:
            self._busy_since = now
        elif self._busy_since is not None and not depth:
            self._resume_at, self._busy_since = now + min(MAX_WAIT_DURATION, now - self._busy_since), None
        return self._busy_since is not None or now < self._resume_at

    def _get_limits(self, direction: Direction) -> list[RateLimit]:
        return self.limits[2 * direction : 2 * direction + 2]

    def _is_over_budget(self, limits: list[RateLimit], max_debt_duration: float) -> bool:
        exceeded = [limit for limit in limits if limit.balance < -max_debt_duration * limit.rate]
        for limit in exceeded:
            limit.record_delay(self._sample.time)
        return bool(exceeded) or any(detector.is_stalled for detector in self._detectors)

    def _find_sample(self, time: float) -> Sample:
        index = bisect.bisect_right(self._samples, time, key=lambda sample: sample.time)
        return self._samples[max(0, index - 1)]

    def _record_stall(self, direction: Direction, stall: Stall) -> None:
        self._has_stall = True
        start, end = self._find_sample(stall.started_at), self._find_sample(stall.ended_at)
        if end.time <= start.time:
            return
        limits = self._get_limits(direction)
        throughputs = _measure_throughputs(start, end)[2 * direction : 2 * direction + 2]
        # Either counter bounds a given mix of requests, and the other one grows when the mix changes.
        # The requests beside a stream can be mostly the databases', so only the bytes steer it.
        is_stream = limits[0].get_permitted_rate() > throughputs[0] / 4
        index = 0 if is_stream or throughputs[0] >= MIN_LARGE_REQUEST_SIZE * throughputs[1] else 1
        limit, throughput = limits[index], throughputs[index]
        is_light = throughputs[0] < MAX_LIGHT_BANDWIDTH and throughputs[1] < MAX_LIGHT_IOPS
        utilization, is_backed_off = throughput / limit.rate, limit.rate < 0.95 * limit.stall_rate
        if stall.is_certain:
            recurs = stall.ended_at - self._throttled_at[direction] < RECURRENCE_WINDOW
            self._throttled_at[direction] = stall.ended_at
            # A probe also waits on an idle device for a starved kernel thread, but not in each slice.
            is_at_budget = utilization >= MIN_EXPECTED_SHARE * (1 - stall.duration / THROTTLE_PERIOD)
            is_expected = utilization > MIN_BURST_UTILIZATION or (is_at_budget and not is_backed_off)
            is_limit = recurs or (is_expected and not is_light)
        elif is_backed_off and utilization > MIN_EXPECTED_SHARE:
            self._detectors[direction].record_noise(stall)
            limit.forget_limit()
            is_limit = False
        else:
            is_limit = not is_light
        if is_limit and utilization >= MIN_STALL_UTILIZATION:
            limit.record_stall(throughput, stall.duration, self._sample.time)
            if index and throughputs[0] >= MAX_LIGHT_BANDWIDTH:
                # The limit may be on the bytes, which a process's first large requests would then exceed.
                limits[0].record_stall(throughputs[0], stall.duration, self._sample.time)
            self.reductions.append(Reduction(direction, stall, throughputs, [item.rate for item in limits]))

    def _end_window(self) -> None:
        throughputs = _measure_throughputs(self._window_start, self._sample)
        if not self._has_stall:
            for limit, throughput in zip(self.limits, throughputs, strict=True):
                limit.record_throughput(throughput)
            # Devices read at least as fast as they write, and a recovery follows a copy that only writes.
            for limit, throughput in zip(self._get_limits(Direction.READ), throughputs[2:], strict=True):
                limit.raise_start_rate(throughput)
        self.report = DiskReport(
            capacity=DiskCapacity(*(0.0 if limit.is_declared else limit.capacity for limit in self.limits)),
            is_limiting=self._delayed_duration > WINDOW_DURATION / 4,
            byte_rate=sum(throughputs[::2]),
            request_rate=sum(throughputs[1::2]),
        )
        self._window_start, self._has_stall, self._delayed_duration = self._sample, False, 0.0


def _measure_throughputs(start: Sample, end: Sample) -> list[float]:
    pairs = zip(start.counters, end.counters, strict=True)
    return [(last - first) / (end.time - start.time) for first, last in pairs]
