"""Measures the load of a host and of its jobs, for the allocator."""

import contextlib
import math
import os
from collections.abc import Sequence

import psutil

from ackctl.agent.resources.allocator import HostLoad, JobLoad
from ackctl.agent.resources.cpu_quota import read_cpu_quota
from ackctl.protocol.grant import Usage
from ackctl.relay.encoder import MAX_DATA_RATE_FACTOR

TIME_CONSTANT = 1.0
"""Equal for hosts and jobs, because the allocator subtracts one's rates from the other's."""
USAGE_LIFETIME = 2.0
MIN_SAMPLE_INTERVAL = 0.1
"""The kernel reports idle time in steps of 10 ms."""


class SmoothedRates:
    """The exponentially weighted rates of several cumulative counters."""

    def __init__(self) -> None:
        self._totals: Sequence[float] = ()
        self._sums: list[float] = []

    def add_totals(self, totals: Sequence[float], now: float) -> list[float] | None:
        """Return the rates, or None until there are two samples. A counter that falls has restarted."""
        previous, self._totals = self._totals, (now, *totals)
        if not previous:
            self._sums = [0.0] * len(self._totals)
            return None
        weight = math.exp((previous[0] - now) / TIME_CONSTANT)
        self._sums = [
            weight * old_sum + max(0.0, total - old_total)
            for old_sum, total, old_total in zip(self._sums, self._totals, previous, strict=True)
        ]
        duration, *sums = self._sums
        return [value / duration for value in sums] if duration else None


class JobMeter:
    def __init__(self) -> None:
        self._load = JobLoad()
        self._reported_at = -math.inf
        self._rates = SmoothedRates()

    def add_usage(self, usage: Usage, now: float) -> None:
        totals = (
            usage.cpu_seconds,
            usage.link_size,
            usage.data_size / MAX_DATA_RATE_FACTOR,
            usage.disk_wait_seconds,
            usage.link_wait_seconds,
        )
        if rates := self._rates.add_totals(totals, now):
            # A source charges data that hardly uses the link to its rate too.
            self._load, self._reported_at = JobLoad(rates[0], max(rates[1:3]), *rates[3:]), now

    def get_load(self, now: float) -> JobLoad:
        return self._load if now - self._reported_at < USAGE_LIFETIME else JobLoad()


def read_cpu_seconds(process: psutil.Process | None) -> float:
    with contextlib.suppress(psutil.Error):
        return sum(process.cpu_times()[:2]) if process else 0.0
    return 0.0


def read_idle_seconds() -> tuple[int, float]:
    """Return the number of cores in the affinity, which the databases inherit, and their idle time."""
    cores = os.sched_getaffinity(0)
    times = [times for core, times in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
    return len(times) or len(cores), sum(item.idle + item.iowait for item in times)


def _read_link_sizes() -> tuple[int, int]:
    """A bond or a VLAN repeats the bytes of its devices, so the busiest interface stands for the link."""
    interfaces = [counters for name, counters in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return (
        max((counters.bytes_sent for counters in interfaces), default=0),
        max((counters.bytes_recv for counters in interfaces), default=0),
    )


class HostMeter:
    def __init__(self) -> None:
        self._rates = SmoothedRates()
        self._load: HostLoad | None = None
        self._measured_at = -math.inf

    def measure_load(self, link_bandwidth: float | None, now: float) -> HostLoad:
        """The first call assumes that half of the cores are idle."""
        if self._load and now - self._measured_at < MIN_SAMPLE_INTERVAL:
            return self._load
        core_count, idle_seconds = read_idle_seconds()
        link_sizes = _read_link_sizes() if link_bandwidth else (0, 0)
        quota = read_cpu_quota()
        rates = self._rates.add_totals((idle_seconds, quota.used_seconds if quota else 0.0, *link_sizes), now)
        core_count = min(core_count, math.ceil(quota.core_count)) if quota else core_count
        idle_core_count, used_core_count, send_rate, receive_rate = rates or (core_count / 2, 0.0, 0.0, 0.0)
        if quota:
            idle_core_count = min(idle_core_count, max(0.0, quota.core_count - used_core_count))
        self._load = HostLoad(core_count, idle_core_count, send_rate, receive_rate, link_bandwidth)
        self._measured_at = now
        return self._load
