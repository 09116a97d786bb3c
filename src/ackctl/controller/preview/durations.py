"""Predicts the phases of a clone from the clones that made the cluster's present instances."""

import statistics
from collections.abc import Collection

from ackctl.config.spec import ClusterSpec, EngineName, SimSettings
from ackctl.protocol.observation import CloneProgress, CloneTiming, Observation

DEFAULT_TIMINGS: dict[EngineName, CloneTiming] = {
    "sim": CloneTiming(setup_seconds=0.3, restart_seconds=0.0),
    "mysql": CloneTiming(setup_seconds=5.0, restart_seconds=2.0),
}
"""For a cluster in which no instance reports a timing: a new or an adopted one."""

RECOVERY_RATE = 20 * 1024**2
"""Bytes per second at which MySQL replays its redo log. journal/dry-run.md has the measurements."""
BOTTLENECK_SHARE = 0.9
"""A clone below this part of its cap was limited by the hosts or the throttle, which a higher cap leaves."""
MIN_APPLY_RATE = 1000.0
DEFAULT_APPLY_FACTOR = 2.0
"""Without a measurement, a replica applies this multiple of the commit rate, and at least MIN_APPLY_RATE."""
MIN_APPLY_FACTOR = 1.1
"""A measurement below this multiple of the commit rate is taken to be of a different workload."""


class CloneDurations:
    """Every duration is in seconds, and assumes that the commit rate stays as it is."""

    def __init__(self, spec: ClusterSpec, observations: Collection[Observation], commit_rate: float) -> None:
        timings = [item.clone_timing for item in observations if item.clone_timing]
        timings = timings or [DEFAULT_TIMINGS[spec.engine]]
        self.setup_seconds = statistics.median(timing.setup_seconds for timing in timings)
        recovery_size = max((item.recovery_size for item in observations), default=0)
        # A clone without a catch-up was taken from an idle donor, so its restart included no recovery.
        self._restart_seconds = statistics.median(
            timing.restart_seconds + (0 if timing.apply_rate else recovery_size / RECOVERY_RATE)
            for timing in timings
        )
        self._data_size = max((item.data_size for item in observations), default=0)
        self._max_rate: float = spec.max_clone_rate
        if isinstance(settings := spec.engine_settings, SimSettings):
            self._data_size = self._data_size or settings.data_size
            self._max_rate = min(self._max_rate, settings.link_bandwidth)
        self._data_size += recovery_size
        self._copy_rate = statistics.median(
            [
                self._predict_copy_rate(timing.copy_rate, timing.max_rate)
                for timing in timings
                if timing.copy_rate
            ]
            or [self._max_rate]
        )
        apply_rate = statistics.median(
            [timing.apply_rate for timing in timings if timing.apply_rate > commit_rate * MIN_APPLY_FACTOR]
            or [max(commit_rate * DEFAULT_APPLY_FACTOR, MIN_APPLY_RATE)]
        )
        # A copy includes the writes up to its end, so the backlog is what commits during the restart.
        self.catch_up_seconds = self._restart_seconds * commit_rate / (apply_rate - commit_rate)

    def estimate_clone(self, progress: CloneProgress | None) -> float:
        """Return the time until the recipient replicates. `progress` is that of a running clone."""
        if progress is None or not progress.total_bytes:
            return self.setup_seconds + self._data_size / self._copy_rate + self._restart_seconds
        rate = min(self._max_rate, progress.rate) or self._copy_rate
        return max(0, progress.total_bytes - progress.copied_bytes) / rate + self._restart_seconds

    def _predict_copy_rate(self, measured_rate: float, cap: int) -> float:
        return (
            min(measured_rate, self._max_rate) if measured_rate < cap * BOTTLENECK_SHARE else self._max_rate
        )
