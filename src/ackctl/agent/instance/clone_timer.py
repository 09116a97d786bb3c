"""Times an instance's clone, for time estimates and timeouts."""

from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.agent.timing import RATE_WINDOW
from ackctl.protocol.observation import CloneProgress, CloneTiming, Observation
from ackctl.protocol.throttle import THROTTLE_KINDS

MIN_RATE_DURATION = 3.0
"""Seconds. A shorter copy or catch-up measures its start and the poll interval, not a rate."""
MEAN_RATE_DURATION = 30.0
"""Seconds. MySQL counts the copied bytes only once a second, and the pacing varies from second to second."""
IDLE_DURATION = 3.0


class CopySample(NamedTuple):
    taken_at: float
    copied_bytes: int
    link_bytes: int


class CopyMeter:
    """Measures a running copy, whose rate can be far from its cap in either direction."""

    def __init__(self, now: float) -> None:
        self.rate = self.link_rate = self.copy_seconds = 0.0
        self.is_idle = False
        self._started_at = now
        self._first_byte_at: float | None = None
        self._max_rate = 0
        self._samples: deque[CopySample] = deque()
        """When each new count of copied bytes was first seen under the current cap."""

    def add_sample(self, copied_bytes: int, link_bytes: int, max_rate: int, now: float) -> None:
        samples = self._samples
        if copied_bytes > (samples[-1].copied_bytes if samples else 0):
            if max_rate != self._max_rate:
                self._max_rate = max_rate
                samples.clear()
            samples.append(CopySample(now, copied_bytes, link_bytes))
            self._first_byte_at = now if self._first_byte_at is None else self._first_byte_at
            self.copy_seconds = now - self._first_byte_at
        while len(samples) > 1 and samples[1].taken_at <= now - MEAN_RATE_DURATION:
            samples.popleft()
        self.is_idle = now - (samples[-1].taken_at if samples else self._started_at) >= IDLE_DURATION
        if not samples:
            return
        first, last = samples[0], samples[-1]
        if (duration := max(last.taken_at, now - RATE_WINDOW) - first.taken_at) >= RATE_WINDOW:
            self.rate = (last.copied_bytes - first.copied_bytes) / duration
            self.link_rate = (last.link_bytes - first.link_bytes) / duration


class CloneTimer:
    """Follows one attempt. A clone that was already copying when the agent started is not timed."""

    def __init__(self, max_rate: int, now: float) -> None:
        self._max_rate = max_rate
        self._started_at = now
        self._first_byte_at: float | None = None
        self._copied_at = now
        self._copied_bytes = self._link_bytes = self._recovery_size = 0
        self._has_basis = self._is_throttled = False
        self._timing: CloneTiming | None = None
        self._attached_at = now
        self._attached_count = 0
        self._caught_up_at: float | None = None

    def add_observation(self, observation: Observation, is_serving: bool, now: float) -> CloneTiming | None:
        """Return the timing once the instance serves."""
        if (limit := observation.limited_by) and limit.kind in THROTTLE_KINDS:
            self._is_throttled = True
        if observation.clone:
            self._add_progress(observation.clone, now)
        elif self._timing is None and observation.is_source_connected:
            self._timing = self._create_timing(now)
            self._attached_at, self._attached_count = now, len(observation.applied_set)
        if self._timing is None:
            return None
        # The only preparation of a replica that does not serve yet is the warm-up.
        if self._caught_up_at is None and (is_serving or observation.preparation_blocker):
            self._caught_up_at = now
            if (duration := now - self._attached_at) >= MIN_RATE_DURATION and not self._is_throttled:
                applied_count = len(observation.applied_set) - self._attached_count
                self._timing = replace(self._timing, apply_rate=applied_count / duration)
        if self._caught_up_at is None or not is_serving:
            return None
        return replace(self._timing, warm_up_seconds=now - self._caught_up_at)

    def _add_progress(self, progress: CloneProgress, now: float) -> None:
        self._copied_at = now
        self._copied_bytes = max(self._copied_bytes, progress.copied_bytes)
        self._link_bytes = max(self._link_bytes, progress.link_bytes)
        self._has_basis |= progress.has_basis
        self._max_rate = max(self._max_rate, int(progress.rate_limit))
        self._recovery_size = max(self._recovery_size, progress.recovery_size)
        if self._first_byte_at is None and progress.copied_bytes:
            self._first_byte_at = now

    def _create_timing(self, now: float) -> CloneTiming:
        first_byte_at = self._copied_at if self._first_byte_at is None else self._first_byte_at
        # An operator's throttle says nothing about the next clone.
        copy_duration = 0.0 if self._is_throttled else self._copied_at - first_byte_at
        return CloneTiming(
            setup_seconds=first_byte_at - self._started_at,
            restart_seconds=now - self._copied_at,
            recovery_size=self._recovery_size,
            max_rate=self._max_rate,
            copy_rate=self._copied_bytes / copy_duration if copy_duration >= MIN_RATE_DURATION else 0.0,
            link_share=self._link_bytes / self._copied_bytes
            if self._link_bytes and self._copied_bytes
            else 1.0,
            has_basis=self._has_basis,
        )
