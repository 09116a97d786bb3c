"""The figures of the scenario in `sale`, one line for each target."""

import math
import statistics
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

import numpy as np

from ackctl.config.limits import FleetLimits
from ackctl.lab.load import History, LatencySummary, Outcome
from benchmarks.fleet.phase_times import TAIL_SHARE, describe_distribution
from benchmarks.fleet.sale import HOT_CLUSTER, NORMAL_SIZE, SALE_SIZE, Profile, RolloutRecord

Latencies = Mapping[str, Mapping[str, LatencySummary]]
"""By cluster and phase. The first phase is `baseline`."""

MAX_P99_RATIO = 2.0
MAX_STATUS_DURATION = 1.0
MIN_ACTIVITY_SHARE = 0.01
MAX_HALT_LENGTH = 70


def compute_link_bound(
    link_sizes: Mapping[str, int], profiles: Mapping[str, Profile], host_count: int, limits: FleetLimits
) -> float:
    """Return the seconds for all copies if each host always sends or receives `clones_per_host` streams.

    Each stream runs at its cluster's cap, and occupies its sender and its receiver.
    """
    durations = [size / profiles[name].clone_rate for name, size in link_sizes.items()]
    recipient_count = SALE_SIZE["replicas"] - NORMAL_SIZE["replicas"]
    stream_count = min(limits.clones_per_fleet, host_count * limits.clones_per_host / 2)
    return max(recipient_count * statistics.mean(durations) * len(profiles) / stream_count, *durations)


def describe_rollout(record: RolloutRecord) -> str:
    rollout = record.rollout
    parts = [
        f"{record.duration:.0f} s" if rollout.ready_at else f"unfinished {rollout.cluster_counts}",
        f"plan {record.planned_seconds:.0f} s, computed in {record.plan_duration:.1f} s",
        f"command {record.command_duration:.1f} s",
    ]
    if rollout.ready_by:
        parts.append(f"deadline {rollout.ready_by - rollout.start_at:.0f} s")
    parts.append(
        f"{len(record.halts)} resumes" + "".join(f" ({halt[:MAX_HALT_LENGTH]})" for halt in record.halts[:2])
    )
    return "; ".join(parts)


def describe_status_durations(durations: Sequence[float]) -> str:
    ordered = sorted(durations or [math.nan])
    return (
        f"median {statistics.median(ordered):.2f} s, p99 {ordered[math.ceil(0.99 * len(ordered)) - 1]:.2f}, "
        f"longest {ordered[-1]:.2f}; {sum(item > MAX_STATUS_DURATION for item in durations)} "
        f"of {len(durations)} over {MAX_STATUS_DURATION:g} s"
    )


def describe_activities(activities: Sequence[Mapping[str, str]], clusters: Collection[str]) -> str:
    """Return the shares of the time for which `clusters` were unfinished."""
    counts = Counter(activity for poll in activities for name, activity in poll.items() if name in clusters)
    shares = ((activity, count / counts.total()) for activity, count in counts.most_common())
    return ", ".join(f"{activity} {share:.0%}" for activity, share in shares if share >= MIN_ACTIVITY_SHARE)


def describe_tail(
    activities: Sequence[Mapping[str, str]],
    completion_order: Sequence[str],
    profiles: Mapping[str, Profile],
    lost_clusters: Collection[str],
) -> str:
    """Describe the last tenth of `completion_order`, and what it did after the others had finished."""
    tail = completion_order[math.ceil(TAIL_SHARE * len(completion_order)) :]
    if not tail:
        return "none"

    def compute_clone_duration(names: Collection[str]) -> float:
        return statistics.mean(profiles[name].data_size / profiles[name].clone_rate for name in names)

    last_polls = [poll for poll in activities if len(poll.keys() & set(tail)) < len(tail)]
    return (
        f"{sum(name in lost_clusters for name in tail)} of {len(tail)} on the lost host, "
        f"size {compute_clone_duration(tail) / compute_clone_duration(profiles):.2f} x, last {tail[-1]}; "
        + describe_activities(last_polls, tail)
    )


def describe_latencies(latencies: Latencies, phase: str, clusters: Collection[str]) -> str:
    """Each figure has the median, the 90th percentile and the maximum over `clusters`."""
    pairs = [
        (phases["baseline"], phases[phase])
        for name, phases in latencies.items()
        if name in clusters and {"baseline", phase} <= phases.keys()
    ]
    if not pairs:
        return "none"
    ratios = [after.p99 / before.p99 for before, after in pairs]
    return (
        f"ratio {describe_distribution(ratios, digits=2)}, "
        f"{sum(ratio >= MAX_P99_RATIO for ratio in ratios)} of {len(pairs)} over {MAX_P99_RATIO:g}; "
        f"p99 {describe_distribution([before.p99 for before, _ in pairs], 1000, 1)} to "
        f"{describe_distribution([after.p99 for _, after in pairs], 1000, 1)} ms; "
        f"5 s {describe_distribution([after.worst_window_p99 for _, after in pairs], 1000)}; "
        f"stall {describe_distribution([after.longest_stall for _, after in pairs], 1000)}; "
        f"{sum(after.failed_count for _, after in pairs)} failed"
    )


def describe_hot_cluster(latencies: Latencies) -> str:
    return "; ".join(
        f"{phase} "
        + "/".join(
            f"{1000 * value:.1f}" for value in (item.p50, item.p99, item.worst_window_p99, item.longest_stall)
        )
        for phase, item in latencies[HOT_CLUSTER].items()
        if phase in ("baseline", "growth", "sale", "shrink")
    )


def describe_send_delays(histories: Iterable[History]) -> str:
    """Return how late the load sent its writes. In clusters with idle connections, that is its own pause."""
    writes = np.concatenate([history.select_writes(Outcome.SUCCEEDED) for history in histories])
    delays = writes["sent"] - writes["scheduled"]
    return f"p99 {1000 * np.quantile(delays, 0.99):.1f} ms, longest {1000 * delays.max():.0f} ms"


def describe_failed_writes(latencies: Latencies, clusters: Collection[str]) -> str:
    counts = Counter[str]()
    for name in clusters:
        counts.update({phase: summary.failed_count for phase, summary in latencies[name].items()})
    return ", ".join(f"{count} in {phase}" for phase, count in (+counts).items()) or "none"
