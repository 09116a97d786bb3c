"""Turns an engine's successive activity samples into the activities that the agent reports."""

import math
from collections.abc import Mapping

from ackctl.protocol.instance.activity import (
    Activity,
    ActivityKind,
    ActivityProgress,
    ActivitySample,
    ActivityState,
    classify_activity,
)
from ackctl.protocol.timeouts import TIMEOUTS

STALL_TIMEOUTS = {
    ActivityKind.START: 60.0,
    ActivityKind.CLONE: 60.0,
    ActivityKind.LOG_WRITE: TIMEOUTS.log_write_stall,
    ActivityKind.RECEIVE: TIMEOUTS.receive_stall,
    ActivityKind.ACK: 5.0,
    ActivityKind.APPLY: 5.0,
}
"""Seconds without any progress. None of them bounds the total duration of an activity."""


class ActivityTracker:
    def __init__(self, stall_timeouts: Mapping[ActivityKind, float] = STALL_TIMEOUTS) -> None:
        self._stall_timeouts = stall_timeouts
        self._progress: dict[ActivityKind, ActivityProgress] = {}

    def add_samples(
        self, samples: Mapping[ActivityKind, ActivitySample], now: float
    ) -> dict[ActivityKind, Activity]:
        results = {
            kind: classify_activity(self._progress.get(kind), sample, self._stall_timeouts[kind], now)
            for kind, sample in samples.items()
        }
        self._progress = {kind: progress for kind, (progress, _) in results.items()}
        return {kind: activity for kind, (_, activity) in results.items()}

    def get_time_to_stall(self, now: float) -> float:
        """Return the seconds after which a sample could first show a new stall."""
        durations = (
            item.changed_at + self._stall_timeouts[kind] - now for kind, item in self._progress.items()
        )
        return min((duration for duration in durations if duration > 0), default=math.inf)


def select_reported_activities(activities: Mapping[ActivityKind, Activity]) -> dict[ActivityKind, Activity]:
    """Omit ordinary progress, which alternates with idleness and would cause a report for each change."""
    ordinary_progress = Activity(ActivityState.PROGRESSING)
    return {kind: activity for kind, activity in activities.items() if activity != ordinary_progress}
