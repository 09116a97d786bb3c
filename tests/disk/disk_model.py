"""A disk in virtual time, with a database that commits on it and jobs that follow a `DiskBudget`."""

import heapq
import itertools
import math
import random
from collections import deque

from ackctl.engines.disk.budget import DiskBudget, Sample
from ackctl.engines.disk.messages import Direction, DiskCapacity, PermitRequest
from ackctl.engines.disk.service_time import MIN_LATE_AGE, PROBE_INTERVAL

MB = 1e6
BLOCK_SIZE = 1024**2
SOCKET_BLOCK_COUNT = 4
PAGE_SIZE = 16 * 1024
SLICE_DURATION = 0.1
BASE_LATENCY = 0.0002
COMMIT_RATE = 200
COMMIT_CPU_DURATION = 0.002
WRITES_PER_COMMIT = 4


class Simulation:
    """Writes pass the kernel's throttle, which the counters do not see, and then one FIFO queue."""

    def __init__(
        self, *, bandwidth=4000 * MB, throttle_bandwidth=math.inf, throttle_iops=math.inf, capacity=None
    ):
        self.now = 0.0
        self.bandwidth, self.throttle_bandwidth, self.throttle_iops = (
            bandwidth,
            throttle_bandwidth,
            throttle_iops,
        )
        self.budget = DiskBudget(Sample(0.0, (0, 0, 0, 0), 0), capacity or DiskCapacity())
        self._random = random.Random(1)
        self._events, self._sequence = [], itertools.count()
        self._throttled, self._byte_tokens, self._request_tokens = deque(), 0.0, 0.0
        self._idle_at = 0.0
        self._byte_count = self._request_count = self._in_flight_count = 0
        self._probe_started_at, self._probed_at = None, 0.0
        self._requests, self._processes = [], []
        self._commits, self._job_writes = [], []
        self._start_slice()
        self._start_commit()
        self._take_sample()

    def run_for(self, duration):
        end = self.now + duration
        while self._events[0][0] <= end:
            self.now, _, callback = heapq.heappop(self._events)
            callback()
        self.now = end

    def measure_p99(self, duration):
        """Of the commits that started in the last `duration` seconds."""
        latencies = sorted(latency for start, latency in self._commits if start >= self.now - duration)
        return latencies[int(0.99 * len(latencies))]

    def measure_job_rate(self, duration, name=None):
        writes = (item for item in self._job_writes if item[0] >= self.now - duration)
        return sum(size for _, size, job in writes if name in (None, job)) / duration

    def add_copy(self, name="copy", *, is_limited=True):
        """A relay's stream, which the recipient stores with one write at a time."""
        pending_sizes = deque()

        def write_next(_=None):
            self.submit_write(pending_sizes[0], finish_write)

        def finish_write():
            self._job_writes.append((self.now, pending_sizes.popleft(), name))
            if pending_sizes:
                write_next()
            elif not is_limited:
                pending_sizes.append(BLOCK_SIZE)
                write_next()

        def request_permit(chunk_size):
            size = chunk_size or BLOCK_SIZE
            if len(pending_sizes) > SOCKET_BLOCK_COUNT:
                self._schedule(0.0002, lambda: request_permit(chunk_size))
                return
            self._requests.append(
                (PermitRequest(Direction.WRITE, size), lambda permit: use_permit(permit, size))
            )

        def use_permit(permit, size):
            was_idle = not pending_sizes
            pending_sizes.extend(min(size, permit.size - offset) for offset in range(0, permit.size, size))
            if was_idle:
                write_next()
            request_permit(permit.chunk_size)

        if is_limited:
            request_permit(PAGE_SIZE)
        else:
            pending_sizes.append(BLOCK_SIZE)
            write_next()

    def add_recovery(self, pages_per_millisecond=16):
        """A process that writes pages asynchronously unless it is suspended."""
        self._processes.append(
            {"is_suspended": False, "page_rate": 1000 * pages_per_millisecond, "pages": 0.0}
        )

    def add_noise(self, mean_interval, duration):
        """The device pauses at random times, whatever its load."""
        self._idle_at = max(self._idle_at, self.now) + duration
        delay = self._random.expovariate(1 / mean_interval)
        self._schedule(delay, lambda: self.add_noise(mean_interval, duration))

    def add_page_cleaner(self, page_count):
        """The database flushes `page_count` pages once a second."""
        for _ in range(page_count):
            self.submit_write(PAGE_SIZE, lambda: None)
        self._schedule(1.013, lambda: self.add_page_cleaner(page_count))

    def submit_write(self, size, callback):
        self._throttled.append((size, callback))
        self._dispatch_writes()

    def _schedule(self, delay, callback):
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), callback))

    def _start_slice(self):
        self._byte_tokens = min(0.0, self._byte_tokens) + self.throttle_bandwidth * SLICE_DURATION
        self._request_tokens = min(0.0, self._request_tokens) + self.throttle_iops * SLICE_DURATION
        self._dispatch_writes()
        self._schedule(SLICE_DURATION, self._start_slice)

    def _dispatch_writes(self):
        while self._throttled and self._byte_tokens > 0 and self._request_tokens > 0:
            size, callback = self._throttled.popleft()
            # A device with an IOPS limit counts each page as a request.
            request_count = 1 if self.throttle_iops == math.inf else math.ceil(size / PAGE_SIZE)
            self._byte_tokens -= size
            self._request_tokens -= request_count
            self._in_flight_count += 1
            self._idle_at = max(self._idle_at, self.now) + size / self.bandwidth

            def complete_write(size=size, request_count=request_count, callback=callback):
                self._in_flight_count -= 1
                self._byte_count += size
                self._request_count += request_count
                callback()

            self._schedule(self._idle_at - self.now + BASE_LATENCY, complete_write)

    def _start_commit(self):
        started_at = self.now

        def continue_commit(write_count):
            if write_count:
                self.submit_write(4096, lambda: continue_commit(write_count - 1))
            else:
                self._commits.append((started_at, self.now - started_at))

        cpu_duration = COMMIT_CPU_DURATION * (1 + self._random.expovariate(4))
        self._schedule(cpu_duration, lambda: continue_commit(WRITES_PER_COMMIT))
        self._schedule(self._random.expovariate(COMMIT_RATE), self._start_commit)

    def _take_sample(self):
        budget, estimator = self.budget, self.budget.service_time
        interval = 0.0002 if estimator.is_queueing else 0.001
        age = 0.0 if self._probe_started_at is None else self.now - self._probe_started_at
        ages = 0.0, age if age >= MIN_LATE_AGE + estimator.base_latency else 0.0
        counters = 0, 0, self._byte_count, self._request_count
        budget.add_sample(Sample(self.now, counters, self._in_flight_count, ages))
        for item in list(self._requests):
            if permit := budget.grant_permit(item[0]):
                self._requests.remove(item)
                item[1](permit)
        for process in self._processes:
            process["is_suspended"] = budget.should_suspend(
                has_permits=False, is_suspended=process["is_suspended"]
            )
            process["pages"] += 0 if process["is_suspended"] else process["page_rate"] * interval
            while process["pages"] >= 1:
                process["pages"] -= 1
                self.submit_write(
                    PAGE_SIZE, lambda: self._job_writes.append((self.now, PAGE_SIZE, "recovery"))
                )
        has_jobs = self._job_writes
        if has_jobs and self._probe_started_at is None and self.now - self._probed_at >= PROBE_INTERVAL:
            self._probe_started_at = self._probed_at = self.now
            size = estimator.choose_probe_size(self.now)
            self.submit_write(size, lambda: self._complete_probe(size))
        self._schedule(interval, self._take_sample)

    def _complete_probe(self, size):
        self.budget.service_time.add_latency(size, self.now - self._probe_started_at)
        self._probe_started_at = None
