"""Times the phases of an instance's clone from its observations. Only time estimates use the result."""

from msgspec.structs import replace

from ackctl.protocol.observation import CloneProgress, CloneTiming, Observation

MIN_RATE_DURATION = 3.0
"""Seconds. A shorter copy or catch-up measures its start and the poll interval, not a rate."""


class CloneTimer:
    """Follows one attempt. A clone that was already copying when the agent started is not timed."""

    def __init__(self, max_rate: int, now: float) -> None:
        self._max_rate = max_rate
        self._started_at = now
        self._first_byte_at: float | None = None
        self._copied_at = now
        self._copied_bytes = self._recovery_size = 0
        self._timing: CloneTiming | None = None
        self._attached_at = now
        self._attached_count = 0
        self._caught_up_at: float | None = None

    def add_observation(self, observation: Observation, is_serving: bool, now: float) -> CloneTiming | None:
        """Return the timing once the instance serves."""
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
            if (duration := now - self._attached_at) >= MIN_RATE_DURATION:
                applied_count = len(observation.applied_set) - self._attached_count
                self._timing = replace(self._timing, apply_rate=applied_count / duration)
        if self._caught_up_at is None or not is_serving:
            return None
        return replace(self._timing, warm_up_seconds=now - self._caught_up_at)

    def _add_progress(self, progress: CloneProgress, now: float) -> None:
        self._copied_at = now
        self._copied_bytes = max(self._copied_bytes, progress.copied_bytes)
        self._recovery_size = max(self._recovery_size, progress.recovery_size)
        if self._first_byte_at is None and progress.copied_bytes:
            self._first_byte_at = now

    def _create_timing(self, now: float) -> CloneTiming:
        first_byte_at = self._copied_at if self._first_byte_at is None else self._first_byte_at
        copy_duration = self._copied_at - first_byte_at
        return CloneTiming(
            setup_seconds=first_byte_at - self._started_at,
            restart_seconds=now - self._copied_at,
            recovery_size=self._recovery_size,
            max_rate=self._max_rate,
            copy_rate=self._copied_bytes / copy_duration if copy_duration >= MIN_RATE_DURATION else 0.0,
        )
