"""Decides, on a primary's agent and without I/O, whether transfers slow its commits.

All transfers that affect a cluster share its feedback. So they can pause together, and only latency from
such pauses, or from before any transfer, becomes the baseline. It follows the traffic, but never a transfer.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from ackctl.agent.timing import RateMeter
from ackctl.protocol.commit_statistics import CommitTotals, Histogram
from ackctl.protocol.node.engine_status import EngineStatus

WINDOW_DURATION = 0.09
MAX_WINDOW_DURATION = 0.5
MIN_WINDOW_WAIT_COUNT = 5
BASELINE_WINDOW_COUNT = 30
MEDIAN_FACTOR = 1.5
"""The mean ack wait is under half of the commits' p99, which then rises by under a quarter."""
TAIL_FACTOR = 1.2
MIN_LATENCY_MARGIN = 0.0006
TRANSFER_TIMEOUT = 1.5
"""Seconds after a transfer's last request during which latency may still include it."""
BACK_OFFS_PER_PAUSE = 8
"""So many show that the baseline may be too low."""
MAX_PAUSE_INTERVAL = 60.0
SETTLING_WINDOW_COUNT = 1
PAUSE_WINDOW_COUNT = 5
LONG_PAUSE_WINDOW_COUNT = 12
REPEATED_PAUSE_INTERVAL = 6.0
"""A pause this soon after another is long, so that it includes spikes that allow no recovery in between."""
TAIL_WINDOW_DURATION = 0.9
MAX_TAIL_WINDOW_DURATION = 8.0
"""The MySQL driver can read its histogram as seldom as every 5 s."""
MIN_TAIL_COMMIT_COUNT = 100
MAX_TAIL_PAUSE_INTERVAL = 600.0
TAIL_RECURRENCE_WINDOW_COUNT = 5


class LatencyState(StrEnum):
    IDLE = "idle"
    """Too few clients commit for a transfer to matter."""
    NORMAL = "normal"
    SLOW = "slow"
    MEASURING_BASELINE = "measuring_baseline"


class LatencyFeedback(Struct, frozen=True, kw_only=True):
    state: LatencyState = LatencyState.IDLE
    back_off_count: int = 0
    """Rises with each slow window that follows another."""
    transaction_count: int = 0
    commit_rate: float = 0.0
    window_count: int = 0
    tail: "LatencyFeedback | None" = None
    """The same for the p99 of whole commits. The outer fields are for the mean ack wait."""
    has_write_outage: bool = False


class AckWaitSample(NamedTuple):
    """Cumulative counters, so that any two samples of one incarnation delimit a window."""

    sampled_at: float
    wait_count: int
    wait_seconds: float
    has_waiting_commits: bool = False


def compute_latency_threshold(latencies: Collection[float]) -> float:
    """Return a latency that windows like `latencies` rarely exceed."""
    if len(latencies) < PAUSE_WINDOW_COUNT - SETTLING_WINDOW_COUNT:
        return 0.0
    median = statistics.median(latencies)
    ninetieth_percentile = statistics.quantiles(latencies, n=10, method="inclusive")[-1]
    return max(median * MEDIAN_FACTOR, median + MIN_LATENCY_MARGIN, ninetieth_percentile * TAIL_FACTOR)


class LatencyClassifier:
    """Compares the latency of each window with a baseline."""

    max_pause_interval = MAX_PAUSE_INTERVAL
    first_pause_delay = 0.0
    """Seconds for which transfers run without a baseline."""
    recurrence_window_count = 1
    """A slow window causes a back-off if one of this many before it was slow too."""

    def __init__(self) -> None:
        self._feedback = LatencyFeedback()
        self._recent_states: deque[LatencyState] = deque(maxlen=self.recurrence_window_count)
        self._baseline: deque[float] = deque(maxlen=BASELINE_WINDOW_COUNT)
        self._recent_back_off_count = 0
        self._pause_latencies: list[float] = []
        self._pause_window_count = PAUSE_WINDOW_COUNT
        self._requested_at = self._paused_at = self._measured_at = -math.inf

    def _classify_window(self, latency: float, now: float) -> LatencyState:
        if not self._recent_states:
            self._measured_at = now
        self._recent_states.append(self._feedback.state)
        if now - self._requested_at > TRANSFER_TIMEOUT:
            self._baseline.append(latency)
            self._recent_back_off_count = 0
            self._measured_at = now
            return LatencyState.NORMAL
        if self._feedback.state is LatencyState.MEASURING_BASELINE:
            return self._continue_pause(latency, now)
        threshold = compute_latency_threshold(self._baseline)
        if not threshold and now - self._measured_at < self.first_pause_delay:
            return LatencyState.IDLE
        if (
            not threshold
            or now - self._measured_at > self.max_pause_interval
            or self._recent_back_off_count >= BACK_OFFS_PER_PAUSE
        ):
            is_repeated, self._paused_at = now < self._paused_at + REPEATED_PAUSE_INTERVAL, now
            self._pause_window_count = LONG_PAUSE_WINDOW_COUNT if is_repeated else PAUSE_WINDOW_COUNT
            self._pause_latencies = []
            return LatencyState.MEASURING_BASELINE
        if latency <= threshold:
            return LatencyState.NORMAL
        if LatencyState.SLOW in self._recent_states:
            self._recent_back_off_count += 1
            self._feedback = replace(self._feedback, back_off_count=self._feedback.back_off_count + 1)
        return LatencyState.SLOW

    def _continue_pause(self, latency: float, now: float) -> LatencyState:
        self._pause_latencies.append(latency)
        if len(self._pause_latencies) < self._pause_window_count:
            return LatencyState.MEASURING_BASELINE
        self._baseline.extend(self._pause_latencies[SETTLING_WINDOW_COUNT:])
        self._recent_back_off_count = 0
        self._measured_at = now
        return LatencyState.NORMAL


class CommitTailHistory(LatencyClassifier):
    """The ack wait starts after the primary's fsync, and its mean hides stalls. The commits' p99 has both."""

    max_pause_interval = MAX_TAIL_PAUSE_INTERVAL
    first_pause_delay = MAX_PAUSE_INTERVAL
    recurrence_window_count = TAIL_RECURRENCE_WINDOW_COUNT

    def __init__(self) -> None:
        super().__init__()
        self._window_start: CommitTotals | None = None

    def add_histogram(self, histogram: Histogram, transaction_count: int, now: float) -> None:
        totals = CommitTotals(
            observed_seconds=now, histogram=histogram, histogram_transaction_count=transaction_count
        )
        start = self._window_start = self._window_start or totals
        if now - start.observed_seconds < TAIL_WINDOW_DURATION:
            return
        window = totals.subtract_totals(start)
        if sum(window.histogram) >= MIN_TAIL_COMMIT_COUNT and (latency := window.compute_p99()):
            self._window_start, state = totals, self._classify_window(latency, now)
            self._feedback = replace(
                self._feedback, state=state, window_count=self._feedback.window_count + 1
            )
        elif window.observed_seconds >= MAX_TAIL_WINDOW_DURATION:
            self.discard_window()

    def discard_window(self) -> None:
        self._window_start, self._feedback = None, replace(self._feedback, state=LatencyState.IDLE)

    def request_feedback(self, now: float) -> LatencyFeedback:
        self._requested_at = now
        return self._feedback


class AckWaitHistory(LatencyClassifier):
    def __init__(self) -> None:
        super().__init__()
        self._count_meter, self._seconds_meter, self._commit_meter = RateMeter(), RateMeter(), RateMeter()
        self._transaction_count = 0
        self._window_start: AckWaitSample | None = None
        self.tail_history = CommitTailHistory()
        self.has_acknowledged_commits = False

    def add_status(self, status: EngineStatus, now: float) -> None:
        self._transaction_count = len(status.applied_set)
        self._commit_meter.add_sample(now, self._transaction_count)
        self._count_meter.add_sample(now, status.ack_wait_count)
        self._seconds_meter.add_sample(now, status.ack_wait_seconds)
        self.has_acknowledged_commits |= status.ack_wait_count > 0
        if status.is_gate_open:
            self.tail_history.add_histogram(status.commit_histogram, self._transaction_count, now)
            self.add_sample(
                AckWaitSample(now, status.ack_wait_count, status.ack_wait_seconds, status.has_waiting_commits)
            )
        else:
            # Behind a closed gate, a wait measures an outage.
            self.tail_history.discard_window()
            self._window_start, self._feedback = None, replace(self._feedback, state=LatencyState.IDLE)

    def get_recent_latency(self) -> float | None:
        return self._seconds_meter.rate / self._count_meter.rate if self._count_meter.rate else None

    def request_feedback(self, now: float) -> LatencyFeedback:
        self._requested_at = now
        return replace(
            self._feedback,
            transaction_count=self._transaction_count,
            commit_rate=self._commit_meter.rate,
            tail=self.tail_history.request_feedback(now),
        )

    def add_sample(self, sample: AckWaitSample) -> None:
        start = self._window_start = self._window_start or sample
        duration, wait_count = sample.sampled_at - start.sampled_at, sample.wait_count - start.wait_count
        if duration < (WINDOW_DURATION if wait_count >= MIN_WINDOW_WAIT_COUNT else MAX_WINDOW_DURATION):
            return
        self._window_start = sample
        if wait_count >= MIN_WINDOW_WAIT_COUNT:
            state = self._classify_window(
                (sample.wait_seconds - start.wait_seconds) / wait_count, sample.sampled_at
            )
        elif sample.has_waiting_commits and start.has_waiting_commits:
            state = self._classify_window(duration / max(1, wait_count), sample.sampled_at)
        else:
            state = LatencyState.IDLE
        self._feedback = replace(self._feedback, state=state)
