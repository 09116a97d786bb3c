"""Finds the largest write that a commit can wait behind, from the latencies of probes. It has no I/O."""

from collections import deque

PROBE_SIZE = 4096
PROBE_INTERVAL = 0.006
CALIBRATION_INTERVAL = 0.1
MIN_LATE_AGE = 0.0015
"""A probe is late once it has waited this much longer than on an idle device."""
MIN_CHUNK_SIZE = 32 * 1024
MAX_CHUNK_SIZE = 256 * 1024
"""A device that serves this within the target needs no splitting."""
MIN_TARGET_DURATION = 0.0004
SAMPLE_COUNT = 16
MIN_SAMPLE_COUNT = 3


class ServiceTimeEstimator:
    """Uses minimums, which exclude the waits for other requests and for a CPU."""

    def __init__(self) -> None:
        self.chunk_size = MIN_CHUNK_SIZE
        self.base_latency = 0.0
        self.seconds_per_byte = 0.0
        self._calibrated_at = 0.0
        self._base_latencies: deque[float] = deque(maxlen=16 * SAMPLE_COUNT)
        self._chunk_latencies: deque[float] = deque(maxlen=SAMPLE_COUNT)

    @property
    def is_queueing(self) -> bool:
        """Whether a large request would delay the commits behind it."""
        return self.chunk_size < MAX_CHUNK_SIZE

    def choose_probe_size(self, now: float) -> int:
        is_settled = len(self._chunk_latencies) == SAMPLE_COUNT
        if now - self._calibrated_at < (CALIBRATION_INTERVAL if is_settled else 3 * PROBE_INTERVAL):
            return PROBE_SIZE
        self._calibrated_at = now
        return self.chunk_size

    def add_latency(self, size: int, latency: float) -> None:
        if size == PROBE_SIZE:
            self._base_latencies.append(latency)
        elif size == self.chunk_size and self._base_latencies:
            self._chunk_latencies.append(latency)
            self.base_latency = min(self._base_latencies)
            if len(self._chunk_latencies) >= MIN_SAMPLE_COUNT:
                self._adjust_chunk_size(max(0.0, min(self._chunk_latencies) - self.base_latency))

    def _adjust_chunk_size(self, service_time: float) -> None:
        size, target = self.chunk_size, max(MIN_TARGET_DURATION, self.base_latency)
        self.seconds_per_byte = service_time / (size - PROBE_SIZE)
        if 2 * service_time <= target:
            self.chunk_size = min(MAX_CHUNK_SIZE, 2 * size)
        elif service_time > 1.5 * target and len(self._chunk_latencies) == SAMPLE_COUNT:
            self.chunk_size = max(MIN_CHUNK_SIZE, size // 2)
        if self.chunk_size != size:
            self._chunk_latencies.clear()
