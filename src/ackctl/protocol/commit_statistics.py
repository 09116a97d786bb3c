"""What a primary's agent measures about commits. Only reports and plots read it, never the planner."""

import bisect
import itertools
import math
import operator
from collections.abc import Iterable

from msgspec import Struct

MIN_LATENCY = 1e-5
BUCKETS_PER_DECADE = 25
MAX_BUCKET_INDEX = 175
MIN_SAMPLE_SHARE = 0.5
"""A histogram with fewer samples for each transaction does not describe the transactions."""

Histogram = tuple[int, ...]
"""Counts by bucket index. Each bucket's upper bound is 9.6% above the previous one."""


class CommitTotals(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Sums over a period, so that periods can be added and subtracted."""

    observed_seconds: float = 0.0
    closed_seconds: float = 0.0
    """The part of `observed_seconds` during which the write gate was closed."""
    transaction_count: int = 0
    ack_wait_count: int = 0
    ack_wait_seconds: float = 0.0
    refused_write_count: int | None = 0
    """None if the engine does not count them."""
    histogram: Histogram = ()
    histogram_transaction_count: int = 0
    """The transactions of the period that `histogram` covers, which an engine may read late and seldom."""

    def add_totals(self, other: "CommitTotals", sign: int = 1) -> "CommitTotals":
        bucket_pairs = itertools.zip_longest(self.histogram, other.histogram, fillvalue=0)
        return CommitTotals(
            observed_seconds=self.observed_seconds + sign * other.observed_seconds,
            closed_seconds=self.closed_seconds + sign * other.closed_seconds,
            transaction_count=self.transaction_count + sign * other.transaction_count,
            ack_wait_count=self.ack_wait_count + sign * other.ack_wait_count,
            ack_wait_seconds=self.ack_wait_seconds + sign * other.ack_wait_seconds,
            refused_write_count=None
            if self.refused_write_count is None or other.refused_write_count is None
            else self.refused_write_count + sign * other.refused_write_count,
            histogram=tuple(itertools.starmap(operator.add if sign > 0 else operator.sub, bucket_pairs)),
            histogram_transaction_count=self.histogram_transaction_count
            + sign * other.histogram_transaction_count,
        )

    def subtract_totals(self, other: "CommitTotals") -> "CommitTotals":
        return self.add_totals(other, sign=-1)

    def compute_p99(self) -> float | None:
        """Return the upper bound of the bucket that holds the percentile.

        The histogram can include statements that commit nothing. The rank therefore counts from the slowest
        sample, by the number of transactions, so that such statements cannot lower the result.
        """
        count, transaction_count = sum(self.histogram), self.histogram_transaction_count
        if not 0 < transaction_count * MIN_SAMPLE_SHARE <= count:
            return None
        rank = count - 0.01 * min(count, transaction_count)
        return get_bucket_bound(bisect.bisect_left(list(itertools.accumulate(self.histogram)), rank))

    def compute_mean_ack_wait(self) -> float | None:
        return self.ack_wait_seconds / self.ack_wait_count if self.ack_wait_count else None


class CommitStatistics(Struct, frozen=True, kw_only=True, omit_defaults=True):
    meter_id: str
    """`totals` start at zero under a new ID when the agent or the database process restarts."""
    totals: CommitTotals
    recent_p99: float | None = None
    baseline_p99: float | None = None
    baseline_ack_wait: float | None = None
    """The baseline covers the last minutes."""


def get_bucket_index(latency: float) -> int:
    exponent = BUCKETS_PER_DECADE * math.log10(max(latency, MIN_LATENCY) / MIN_LATENCY)
    # An engine's bucket bound that equals one of these bounds must not move up through a rounding error.
    return min(math.ceil(round(exponent, 4)), MAX_BUCKET_INDEX)


def get_bucket_bound(index: int) -> float:
    return round(MIN_LATENCY * math.pow(10, index / BUCKETS_PER_DECADE), 7)


def create_histogram(counts_by_latency: Iterable[tuple[float, int]]) -> Histogram:
    counts: list[int] = []
    for latency, count in counts_by_latency:
        index = get_bucket_index(latency)
        counts += [0] * (index + 1 - len(counts))
        counts[index] += count
    return tuple(counts)
