"""When a rollout finishes, and when it must start. No I/O."""

import bisect
import heapq
from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from ackctl.config.times import DailyWindow, format_time
from ackctl.config.units import format_duration
from ackctl.controller.rollouts.state import Estimate, Rollout

MARGIN_FACTOR = 1.5
"""Estimates assume the present commit rate, and clones slow down when it rises."""
MARGIN_SECONDS = 30.0
"""For takeovers by other controllers and for polling, which dominate a short rollout."""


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
        others_start = max(others_start, (rollout.canaries_done_at or others_start) + rollout.canary_duration)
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
    estimate = Estimate(compute_finish_time(rollout, durations, start), durations.obstacle)
    return replace(rollout, estimate=estimate)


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
