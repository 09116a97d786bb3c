"""Decides from probes whether a volume is slow by itself. No I/O and no clock.

A device that load saturates is slow too, but it then does more work than before, and a failing one less.
"""

import math
from typing import NamedTuple

SLOW_LATENCY = 0.1
FAST_LATENCY = 0.05
MIN_SLOW_DURATION = 10.0
MIN_PROBE_COUNT = 5
WINDOW_DURATION = 15.0
MAX_PROBE_AGE = 6.0
"""A volume that completes no probe is hung, which other rules handle."""
BASELINE_TIME_CONSTANT = 30.0
MAX_BASELINE_SHARE = 0.5


class DeviceWork(NamedTuple):
    """Of reads and writes together: either cumulative, or for each second."""

    size: float = 0.0
    request_count: float = 0.0


NEGLIGIBLE_RATES = DeviceWork(2 * 1024**2, 80)
"""No volume that can hold a database is saturated by less."""


class Probe(NamedTuple):
    """One synced write of a page."""

    ended_at: float
    elapsed_seconds: float
    """An upper bound of the device's latency, because it includes waits for a CPU."""
    blocked_seconds: float
    """A lower bound: the thread was seen sleeping in that system call for this long."""
    work: DeviceWork


def _compute_rates(start: DeviceWork, end: DeviceWork, duration: float) -> DeviceWork:
    return DeviceWork(*(max(0.0, new - old) / duration for old, new in zip(start, end, strict=True)))


class VolumeAssessor:
    def __init__(self) -> None:
        self._baseline = DeviceWork()
        """The recent rates while no probe was slow."""
        self._previous_work: tuple[float, DeviceWork] | None = None
        self._probes: list[Probe] = []
        self._slow_since: float | None = None
        self._is_confirmed = False

    @property
    def is_suspect(self) -> bool:
        """Whether every probe since a slow one may have been slow too."""
        return self._slow_since is not None

    def add_work(self, work: DeviceWork, now: float) -> None:
        """Call about once a second, also without a probe."""
        previous, self._previous_work = self._previous_work, (now, work)
        if previous and now > previous[0] and not self.is_suspect:
            weight = math.exp((previous[0] - now) / BASELINE_TIME_CONSTANT)
            rates = _compute_rates(previous[1], work, now - previous[0])
            self._baseline = DeviceWork(
                *(weight * old + (1 - weight) * new for old, new in zip(self._baseline, rates, strict=True))
            )

    def add_probe(self, probe: Probe, *, has_background_job: bool) -> None:
        is_continuous = bool(self._probes) and probe.ended_at - self._probes[-1].ended_at <= MAX_PROBE_AGE
        if probe.elapsed_seconds < SLOW_LATENCY or has_background_job or not is_continuous:
            self._slow_since, self._is_confirmed = None, False
        if self._slow_since is None and probe.blocked_seconds >= SLOW_LATENCY and not has_background_job:
            self._slow_since = probe.ended_at
        self._probes = [item for item in self._probes if probe.ended_at - item.ended_at <= WINDOW_DURATION]
        self._probes.append(probe)
        self._is_confirmed = self._is_confirmed or self._has_slow_device()

    def _has_slow_device(self) -> bool:
        probes = [
            item
            for item in self._probes
            if self._slow_since is not None and item.ended_at >= self._slow_since
        ]
        if sum(item.blocked_seconds >= SLOW_LATENCY for item in probes) < MIN_PROBE_COUNT:
            return False
        if (duration := probes[-1].ended_at - probes[0].ended_at) < MIN_SLOW_DURATION:
            return False
        rates = _compute_rates(probes[0].work, probes[-1].work, duration)
        return all(
            rate <= max(negligible_rate, MAX_BASELINE_SHARE * baseline)
            for rate, negligible_rate, baseline in zip(rates, NEGLIGIBLE_RATES, self._baseline, strict=True)
        )

    def _is_current(self, now: float) -> bool:
        return bool(self._probes) and now - self._probes[-1].ended_at <= MAX_PROBE_AGE

    def is_slow(self, now: float) -> bool:
        """Once true, it stays so until a probe is fast, a job starts or the probes stop."""
        return self._is_confirmed and self._is_current(now)

    def is_fast(self, now: float) -> bool:
        fast_count = sum(item.elapsed_seconds < FAST_LATENCY for item in self._probes)
        return (
            self._is_current(now)
            and fast_count >= max(MIN_PROBE_COUNT, len(self._probes) / 2)
            and all(item.blocked_seconds < SLOW_LATENCY for item in self._probes)
        )
