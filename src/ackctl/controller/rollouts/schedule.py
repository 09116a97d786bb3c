"""When a rollout finishes, and when it must start. No I/O."""

import bisect
import heapq
from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from ackctl.config.times import DailyWindow, format_time
from ackctl.config.units import format_duration
from ackctl.controller.rollouts.decisions import resume_rollout
from ackctl.controller.rollouts.state import Estimate, Rollout

MARGIN_FACTOR = 1.5
"""Estimates assume the present commit rate, and clones slow down when it rises."""
MARGIN_SECONDS = 30.0
"""For takeovers by other controllers and for polling, which dominate a short rollout."""
MIN_ESTIMATE_INTERVAL, MAX_ESTIMATE_INTERVAL = 5.0, 300.0
ESTIMATE_INTERVAL_SHARE = 0.05
"""Of the remaining duration."""


class Durations(Struct, frozen=True, kw_only=True):
    by_cluster: Mapping[str, float]
    """The seconds that each unfinished cluster needs if no clone waits for a budget."""
    budget_seconds: float
    """The seconds that all need within the budgets, if they start together."""
    windows: Mapping[str, DailyWindow] = {}
    """Of the clusters that need a switchover."""
    binding_budget: str | None = None
    obstacle: str | None = None


def compute_finish_time(rollout: Rollout, durations: Durations, start: float, factor: float = 1.0) -> float:
    """Multiply every estimated duration by `factor`."""

    def compute_stage_end(names: Sequence[str], stage_start: float) -> float:
        end_times = [stage_start] * min(rollout.max_concurrent, len(names))
        for name in names:
            end = end_times[0] + factor * durations.by_cluster.get(name, 0.0)
            window = durations.windows.get(name)
            heapq.heapreplace(end_times, window.find_open_time(end) if window else end)
        return max(end_times, default=stage_start)

    names = rollout.list_clusters("changing") + rollout.list_clusters("pending")
    canary_count = max(0, rollout.canary_count - len(rollout.list_clusters("done")))
    canaries, others = names[:canary_count], names[canary_count:]
    budget_seconds = factor * durations.budget_seconds
    others_start = compute_stage_end(canaries, start)
    if rollout.canary_count and others:
        done_at = others_start if rollout.canaries_done_at is None else rollout.canaries_done_at
        others_start = max(others_start, done_at + rollout.canary_duration)
    others_share = sum(durations.by_cluster.get(name, 0.0) for name in others) / (
        sum(durations.by_cluster.values()) or 1.0
    )
    return max(
        compute_stage_end(others, others_start),
        others_start + others_share * budget_seconds,
        start + budget_seconds,
    )


def update_schedule(rollout: Rollout, durations: Durations, now: float) -> Rollout:
    """Set the estimate. Move the start earlier if the margin requires it, and never later."""
    if rollout.phase == "scheduled" and rollout.ready_by is not None:
        feasible_count = bisect.bisect_right(
            range(int(rollout.ready_by - now)),
            rollout.ready_by - MARGIN_SECONDS,
            key=lambda delay: compute_finish_time(rollout, durations, now + delay, MARGIN_FACTOR),
        )
        rollout = replace(rollout, start_at=min(rollout.start_at, now + max(0, feasible_count - 1)))
    start = max(now, rollout.start_at) if rollout.phase == "scheduled" else now
    resumed = resume_rollout(rollout, (), rollout.event_cursor)
    finish_at = compute_finish_time(resumed, durations, start)
    if rollout.is_stopped:
        # The estimate must hold for a resume at any time until the next estimate.
        start = max(start, now + get_estimate_interval(finish_at - now))
        finish_at = compute_finish_time(resumed, durations, start)
    return replace(rollout, estimate=Estimate(finish_at, durations.obstacle))


def get_estimate_interval(remaining_seconds: float) -> float:
    return min(max(MIN_ESTIMATE_INTERVAL, ESTIMATE_INTERVAL_SHARE * remaining_seconds), MAX_ESTIMATE_INTERVAL)


def are_concurrent(first: Rollout, second: Rollout, now: float) -> bool:
    """Return whether the two can compete for clone budgets. A stopped rollout can resume at any time."""

    def get_period(rollout: Rollout) -> tuple[float, float]:
        start = max(now, rollout.start_at) if rollout.phase == "scheduled" else now
        finish_at = rollout.estimate.finish_at if rollout.estimate else start
        return start, max(start, finish_at, rollout.ready_by or start)

    starts, ends = zip(get_period(first), get_period(second), strict=True)
    return bool(max(starts) <= min(ends))


def find_deadline_problem(rollout: Rollout, now: float) -> str | None:
    ready_by, estimate = rollout.ready_by, rollout.estimate
    if ready_by is None or rollout.phase == "cancelled":
        return None
    deadline = f"ready_by={format_time(ready_by)}"
    if rollout.ready_at is not None:
        delay = rollout.ready_at - ready_by
        return f"it was ready {format_duration(delay)} after {deadline}" if delay > 0 else None
    if rollout.phase not in ("scheduled", "changing"):
        return None
    if now > ready_by:
        return f"{deadline} has passed"
    if estimate and estimate.obstacle:
        return f"{deadline} cannot be met while {estimate.obstacle}"
    if estimate and estimate.finish_at > ready_by:
        delay_text = format_duration(estimate.finish_at - ready_by)
        return f"the estimated finish at {format_time(estimate.finish_at)} is {delay_text} after {deadline}"
    return None
