"""A primary's ack-wait latency, as its agent measures it and as a clone's recipient reads it."""

import math
import statistics
from collections import deque
from collections.abc import Collection

from msgspec import Struct

from ackctl.agent.timing import RateMeter
from ackctl.engines.interface import EngineStatus

BASELINE_WINDOW_COUNT = 200
MIN_BASELINE_WINDOW_COUNT = 8
CLONE_SETTLING_TIME = 1.5
"""Seconds after a recipient's last request during which latency may still include its clone."""
MEDIAN_FACTOR = 1.5
TAIL_FACTOR = 1.25
MIN_LATENCY_MARGIN = 0.0005


class AckWaitSample(Struct, frozen=True, kw_only=True):
    """Cumulative counters, so that any two samples of one incarnation delimit a window."""

    incarnation: str
    sampled_at: float
    """From the monotonic clock of the primary's host."""
    wait_count: int
    wait_seconds: float
    has_waiting_clients: bool
    latency_threshold: float | None = None
    """A window with a higher mean is slower than the primary was without clones."""

    @classmethod
    def from_status(cls, status: EngineStatus, now: float, threshold: float | None = None) -> "AckWaitSample":
        return cls(
            incarnation=status.incarnation,
            sampled_at=now,
            wait_count=status.ack_wait_count,
            wait_seconds=status.ack_wait_seconds,
            has_waiting_clients=status.has_waiting_commits and status.is_gate_open,
            latency_threshold=threshold,
        )

    def compute_mean_latency(self, previous: "AckWaitSample") -> float | None:
        """Return the mean ack wait since `previous`, or None if nothing waited."""
        if self.incarnation != previous.incarnation:
            return None
        if self.wait_count > previous.wait_count:
            return (self.wait_seconds - previous.wait_seconds) / (self.wait_count - previous.wait_count)
        if self.has_waiting_clients and previous.has_waiting_clients:
            return self.sampled_at - previous.sampled_at
        return None


def compute_latency_threshold(latencies: Collection[float]) -> float | None:
    """Return a latency that windows like `latencies` rarely exceed, or None for too few of them."""
    if len(latencies) < MIN_BASELINE_WINDOW_COUNT:
        return None
    median = statistics.median(latencies)
    ninetieth_percentile = statistics.quantiles(latencies, n=10, method="inclusive")[-1]
    return max(median * MEDIAN_FACTOR, median + MIN_LATENCY_MARGIN, ninetieth_percentile * TAIL_FACTOR)


class AckWaitHistory:
    """Keeps the baseline: the latest windows during which no clone was running."""

    def __init__(self) -> None:
        self._count_meter = RateMeter()
        self._seconds_meter = RateMeter()
        self._previous_sample: AckWaitSample | None = None
        self._baseline: deque[float] = deque(maxlen=BASELINE_WINDOW_COUNT)
        self._threshold: float | None = None
        self._requested_at = -math.inf

    def add_status(self, status: EngineStatus, now: float) -> None:
        self._count_meter.add_sample(now, status.ack_wait_count)
        self._seconds_meter.add_sample(now, status.ack_wait_seconds)
        sample = AckWaitSample.from_status(status, now)
        previous, self._previous_sample = self._previous_sample, sample
        # Behind a closed gate, a wait measures an outage.
        is_baseline = status.is_gate_open and now - self._requested_at > CLONE_SETTLING_TIME
        if previous and is_baseline and (latency := sample.compute_mean_latency(previous)) is not None:
            self._baseline.append(latency)
            self._threshold = None

    def get_recent_latency(self) -> float | None:
        return self._seconds_meter.rate / self._count_meter.rate if self._count_meter.rate else None

    def create_sample_for_clone(self, status: EngineStatus, now: float) -> AckWaitSample:
        self._requested_at = now
        self._threshold = self._threshold or compute_latency_threshold(self._baseline)
        return AckWaitSample.from_status(status, now, self._threshold)
