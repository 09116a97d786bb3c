"""Judges the latency bound of promise 4."""

import itertools
import math
from collections.abc import Iterator

from ackctl.lab.checker.report import LatencyJudgment, LatencyResult
from ackctl.lab.checker.timeline import Timeline
from ackctl.lab.load.latency import summarize_latency

PROMISED_P99_RATIO = 2.0
BASELINE_DURATION = 30.0
MIN_WRITE_COUNT = 500
"""The p99 of fewer writes is judged only against a limit that the caller gives."""
MAX_CAUGHT_UP_LAG = 3.0


def judge_scale_ups(timeline: Timeline, max_p99_ratio: float | None) -> Iterator[LatencyJudgment]:
    """The baseline is the load before the first change. A scale-up that is interrupted is never `kept`."""
    evidence = timeline.evidence
    if len(evidence.declarations) < 2:
        return
    limit, min_write_count = (max_p99_ratio, 1) if max_p99_ratio else (PROMISED_P99_RATIO, MIN_WRITE_COUNT)
    baseline_end = evidence.declarations[1].time
    baseline = summarize_latency(evidence.history, baseline_end - BASELINE_DURATION, baseline_end)
    for previous, spec in itertools.pairwise(evidence.declarations):
        if spec.replicas <= previous.replicas:
            continue
        change_times = [later.time for later in evidence.declarations if later.time > spec.time]
        interrupted_at = min([math.inf, *change_times, *(fault.time for fault in evidence.faults)])
        completed_at = _find_completion(
            timeline, spec.time, interrupted_at, spec.replicas - previous.replicas
        )
        summary = summarize_latency(evidence.history, spec.time, min(completed_at, interrupted_at))
        subject = f"the scale-up to {spec.replicas} replicas"
        result: LatencyResult = "not judged"
        message = (
            f"p99 was {summary.p99 * 1000:.1f} ms during {subject}; "
            f"the limit is {limit:g} times the baseline of {baseline.p99 * 1000:.1f} ms"
        )
        has_enough_writes = min(baseline.write_count, summary.write_count) >= min_write_count
        if math.isinf(baseline.p99):
            message = f"over 1% of the writes failed before {subject}"
        elif has_enough_writes and summary.p99 >= limit * baseline.p99:
            result = "missed"
        elif completed_at >= interrupted_at:
            message = f"{subject} was not complete before a fault, the next change or the end"
        elif has_enough_writes:
            result = "kept"
        else:
            message = (
                f"{subject} has {summary.write_count:,} writes and its baseline {baseline.write_count:,}; "
                f"each needs {min_write_count:,}"
            )
        yield LatencyJudgment(result, message)


def _find_completion(timeline: Timeline, start: float, end: float, added_count: int) -> float:
    """Return when the added replicas had caught up and K had risen. Later writes would dilute the p99."""
    times = []
    for receipt_times in timeline.receipt_times.values():
        if start < (first_receipt := receipt_times.min(initial=math.inf)) < end:
            is_late = (receipt_times < end) & (receipt_times > timeline.finished + MAX_CAUGHT_UP_LAG)
            times.append(float(receipt_times[is_late].max(initial=first_receipt)))
    if len(times) < added_count:
        return math.inf
    times += [change.latest for change in timeline.get_ack_count_changes() if start < change.latest < end]
    return min(max(times) + MAX_CAUGHT_UP_LAG, math.nextafter(end, 0))
