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


def read_end_times(client: Client, started_at: float) -> dict[str, EndTimes]:
    """Return the clusters that have passed every phase, in the order of their completion."""
    times: dict[str, dict[str, float]] = {}
    for event in read_events(client, tuple(PHASES_BY_LAST_EVENT), started_at):
        if event.cluster and (phase := PHASES_BY_LAST_EVENT.get(event.kind)):
            end_times = times.setdefault(event.cluster, {})
            # A repair after the resize has the same events.
            if PHASES[-1] not in end_times:
                end_times[phase] = event.time - started_at
    names = [name for name, end_times in times.items() if len(end_times) == len(PHASES)]
    return {name: times[name] for name in sorted(names, key=lambda name: times[name][PHASES[-1]])}


def describe_distribution(values: Sequence[float], scale: float = 1.0, digits: int = 0) -> str:
    """Return the median, the 90th percentile and the maximum of `values`, multiplied by `scale`."""
    ordered = sorted(values)
    ranks = (math.ceil(share * len(ordered)) - 1 for share in (0.5, TAIL_SHARE, 1))
    return "/".join(f"{scale * ordered[rank]:.{digits}f}" for rank in ranks)


def describe_phases(clusters: Mapping[str, EndTimes]) -> str:
    """For each phase, give the seconds until 50%, 90% and all of `clusters` had ended it, and its mean."""
    if not clusters:
        return "no cluster has cloned a replica and completed its resize"
    parts, previous_mean = [], 0.0
    for phase in PHASES:
        times = [end_times[phase] for end_times in clusters.values()]
        parts.append(
            f"{phase} {describe_distribution(times)} (mean {statistics.mean(times) - previous_mean:.1f})"
        )
        previous_mean = statistics.mean(times)
    return ", ".join(parts)
