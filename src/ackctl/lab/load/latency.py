"""Latency figures. Latency runs from the scheduled start, and that of a failed write is infinite."""

import math

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ackctl.lab.load.history import History, Outcome, Writes

WINDOW_DURATION = 5.0
WINDOW_STEP = 0.5


class LatencySummary(Struct, frozen=True):
    """Durations are seconds. The percentiles of an interval without writes are NaN."""

    p50: float
    p99: float
    worst_window_p99: float
    """The highest p99 of any 5-second window."""
    longest_stall: float
    """The longest time during which a write was due and none succeeded."""
    failed_count: int
    write_count: int

    def describe(self) -> str:
        return (
            f"p50 {self.p50 * 1000:.1f} ms, p99 {self.p99 * 1000:.1f} ms, "
            f"worst 5 s p99 {self.worst_window_p99 * 1000:.1f} ms, "
            f"longest stall {self.longest_stall * 1000:.0f} ms, "
            f"{self.failed_count:,} of {self.write_count:,} writes failed"
        )


def summarize_latency(history: History, start: float = -math.inf, end: float = math.inf) -> LatencySummary:
    """Summarize the writes that were scheduled from `start` until `end`."""
    scheduled, latencies = _compute_latencies(history, start, end)
    if not len(scheduled):
        return LatencySummary(math.nan, math.nan, math.nan, 0.0, 0, 0)
    last_window_start = max(scheduled[0], scheduled[-1] - WINDOW_DURATION)
    window_starts = np.append(np.arange(scheduled[0], last_window_start, WINDOW_STEP), last_window_start)
    return LatencySummary(
        p50=_compute_quantile(latencies, 0.5),
        p99=_compute_quantile(latencies, 0.99),
        worst_window_p99=float(
            np.nanmax(_compute_window_p99s(scheduled, latencies, window_starts, WINDOW_DURATION))
        ),
        longest_stall=_compute_longest_stall(history.writes, start, end),
        failed_count=int(np.isinf(latencies).sum()),
        write_count=len(latencies),
    )


def compute_p99_series(history: History, start: float, end: float, interval: float) -> list[float]:
    """Return the p99 of each consecutive `interval` from `start` until `end`."""
    scheduled, latencies = _compute_latencies(history, start, end)
    return _compute_window_p99s(scheduled, latencies, np.arange(start, end, interval), interval)


def _compute_latencies(
    history: History, start: float, end: float
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    writes = history.writes
    writes = writes[~writes["is_probe"] & (writes["scheduled"] >= start) & (writes["scheduled"] < end)]
    durations = writes["finished"] - writes["scheduled"]
    latencies = np.where(writes["outcome"] == Outcome.SUCCEEDED, durations, np.inf)
    order = np.argsort(writes["scheduled"])
    return writes["scheduled"][order], latencies[order]


def _compute_quantile(latencies: NDArray[np.float64], quantile: float) -> float:
    """Use the nearest rank, because interpolation is undefined for infinite latencies."""
    if not len(latencies):
        return math.nan
    rank = math.ceil(quantile * len(latencies)) - 1
    return float(np.partition(latencies, rank)[rank])


def _compute_window_p99s(
    scheduled: NDArray[np.float64],
    latencies: NDArray[np.float64],
    window_starts: NDArray[np.float64],
    duration: float,
) -> list[float]:
    firsts = np.searchsorted(scheduled, window_starts)
    lasts = np.searchsorted(scheduled, window_starts + duration, side="right")
    return [_compute_quantile(latencies[first:last], 0.99) for first, last in zip(firsts, lasts, strict=True)]


def _compute_longest_stall(writes: Writes, start: float, end: float) -> float:
    """Return the whole duration of the longest stall that overlaps the interval."""
    writes = writes[~writes["is_probe"]]
    ends_stall = writes["outcome"] == Outcome.SUCCEEDED
    ends_stall[-1] = True
    end_indexes = np.flatnonzero(ends_stall)
    stall_ends = writes["finished"][end_indexes]
    earliest_due = np.minimum.accumulate(writes["scheduled"][::-1])[::-1]
    stall_starts = np.maximum(
        np.append(-np.inf, stall_ends[:-1]), earliest_due[np.append(0, end_indexes[:-1] + 1)]
    )
    overlaps = (stall_ends >= start) & (stall_starts < end)
    return float((stall_ends - stall_starts)[overlaps].max(initial=0.0))
