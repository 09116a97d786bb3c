"""Tells a device's limit from noise, by the delays of the probe in one direction. It has no I/O."""

from collections import deque
from typing import NamedTuple

MIN_STALL_DURATION = 0.003
THROTTLE_PERIOD = 0.1
"""The kernel's throttle grants tokens for slices of this length."""
RECURRENCE_WINDOW = 0.35
MIN_RECURRENCE_COUNT = 3
MIN_STALLED_SHARE = 0.05
NOISE_MEMORY = 20.0


class Stall(NamedTuple):
    started_at: float
    """The device delivered all that it permits from then until `ended_at`."""
    ended_at: float
    duration: float
    is_certain: bool
    """The kernel withheld the probe from an idle device, as its throttle does."""


class StallDetector:
    def __init__(self) -> None:
        self.is_stalled = False
        self._age = self._seen_at = 0.0
        self._start_bytes = self._sample_count = self._idle_count = 0
        self._delays: deque[tuple[float, float]] = deque()
        self._noise_share = self._noise_at = 0.0

    def add_sample(
        self, now: float, probe_age: float, in_flight_count: int, total_bytes: int, seconds_per_byte: float
    ) -> Stall | None:
        """Return the stall that has just ended. `probe_age` is 0 unless the probe is late."""
        stall = None
        if probe_age < self._age:
            stall = self._end_delay((total_bytes - self._start_bytes) * seconds_per_byte)
            self._sample_count = self._idle_count = 0
        if not self._sample_count and not probe_age:
            self._start_bytes = total_bytes
        self._sample_count += probe_age > 0
        self._idle_count += probe_age > 0 and not in_flight_count
        self._age, self._seen_at, self.is_stalled = probe_age, now, probe_age > 0
        return stall

    def record_noise(self, stall: Stall) -> None:
        """`stall` occurred although the jobs had slowed down, so later ones must be worse to count."""
        self._noise_share = max(self._get_noise_share(stall.ended_at), stall.duration / RECURRENCE_WINDOW)
        self._noise_at = stall.ended_at

    def _get_noise_share(self, now: float) -> float:
        return self._noise_share if now - self._noise_at < NOISE_MEMORY else 0.0

    def _end_delay(self, service_time: float) -> Stall | None:
        ended_at, delays = self._seen_at, self._delays
        if self._idle_count >= max(2, 0.6 * self._sample_count) and self._age >= MIN_STALL_DURATION:
            return Stall(ended_at - THROTTLE_PERIOD, ended_at, self._age, is_certain=True)
        if self._age < MIN_STALL_DURATION + 2 * service_time:
            return None
        delays.append((ended_at, self._age))
        while delays[0][0] < ended_at - RECURRENCE_WINDOW:
            delays.popleft()
        duration, started_at = sum(age for _, age in delays), delays[0][0]
        min_share = MIN_STALLED_SHARE + 2 * self._get_noise_share(ended_at)
        if (
            len(delays) < MIN_RECURRENCE_COUNT
            or ended_at - started_at < THROTTLE_PERIOD
            or duration < min_share * RECURRENCE_WINDOW
        ):
            return None
        delays.clear()
        return Stall(started_at, ended_at, duration, is_certain=False)
