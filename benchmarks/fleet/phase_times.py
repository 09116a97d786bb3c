"""Where the time of a fleet's growth goes, from the event log."""

import math
import statistics
from collections.abc import Mapping, Sequence

from ackctl.api.client import Client
from benchmarks.fleet.clone_log import read_events

PHASES_BY_LAST_EVENT = {
    "start_clone": "queue",
    "finish_provisioning": "clone",
    "mark_caught_up": "catch-up",
    "complete_resize": "admission",
}
PHASES = tuple(PHASES_BY_LAST_EVENT.values())
TAIL_SHARE = 0.9

EndTimes = Mapping[str, float]
"""By phase, the seconds from the command to its last end in one cluster."""


def read_end_times(client: Client, started_at: float) -> list[EndTimes]:
    """Return the clusters that have passed every phase, in the order of their completion."""
    times: dict[str | None, dict[str, float]] = {}
    for event in read_events(client, tuple(PHASES_BY_LAST_EVENT), started_at):
        if phase := PHASES_BY_LAST_EVENT.get(event.kind):
            times.setdefault(event.cluster, {})[phase] = event.time - started_at
    complete_times = [end_times for end_times in times.values() if len(end_times) == len(PHASES)]
    return sorted(complete_times, key=lambda end_times: end_times[PHASES[-1]])


def _describe_mean_durations(clusters: Sequence[EndTimes]) -> str:
    ends = [statistics.mean(end_times[phase] for end_times in clusters) for phase in PHASES]
    return ", ".join(
        f"{phase} {end - start:.1f}" for phase, start, end in zip(PHASES, [0, *ends], ends, strict=False)
    )


def describe_phases(clusters: Sequence[EndTimes]) -> str:
    if not clusters:
        return "no cluster has cloned a replica and completed its resize"
    ranks = [math.ceil(share * len(clusters)) for share in (0.5, TAIL_SHARE, 1)]
    lines = [f"seconds until 50%, 90% and all of {len(clusters)} clusters had ended each"]
    for phase in PHASES:
        times = sorted(end_times[phase] for end_times in clusters)
        lines.append(f"{phase}: " + ", ".join(f"{times[rank - 1]:.1f}" for rank in ranks))
    lines.append(f"mean seconds of the first 90%: {_describe_mean_durations(clusters[: ranks[1]])}")
    if tail := clusters[ranks[1] :]:
        lines.append(f"mean seconds of the last 10%: {_describe_mean_durations(tail)}")
    return "\n  ".join(lines)
