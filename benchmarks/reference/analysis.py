"""Turns a run's samples into its figures. Times in the result are seconds from the command."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from ackctl.lab.load import History, summarize_latency
from ackctl.lab.load.latency import WINDOW_DURATION, compute_p99_series
from benchmarks.reference.fleet import Json
from benchmarks.reference.monitor import CounterSample, StatusSample
from benchmarks.reference.parameters import CAPACITY_FACTORS, MB, Limit, Parameters
from benchmarks.reference.workload import CLUSTER

Interval = tuple[float, float]
Rates = dict[str, float]

PHASES = ("start", "copy", "page_check", "recovery", "catch_up", "warm_up", "admission")
_STATE_PHASES = {"cloning": "page_check", "recovering": "recovery", "catching_up": "catch_up"}
_STATE_PHASES |= {"warming_up": "warm_up"}
_LIMITED_COUNTERS: dict[Limit, list[tuple[str, ...]]] = {
    "throttle": [("disk_read_bytes",), ("disk_write_bytes",)],
    "queue": [("disk_read_bytes", "disk_write_bytes")],
    "iops": [("disk_reads",), ("disk_writes",)],
    "link": [("sent_bytes",), ("received_bytes",)],
}
"""Each tuple has the counters that share one capacity."""
MAX_RATIO = 2.0
ESTIMATE_PROGRESS = 0.25


@dataclass(kw_only=True)
class Recording:
    """Times are time.monotonic()."""

    parameters: Parameters
    statuses: list[StatusSample]
    counters: list[CounterSample]
    cores: dict[str, list[int]]
    baseline: Interval
    planned_duration: float | None
    start: float
    changed_at: float | None = None
    ready_at: float | None = None
    end: float = math.inf

    def select_statuses(self, start: float, end: float) -> list[StatusSample]:
        return [sample for sample in self.statuses if start <= sample.time <= end]

    def get_initial_status(self) -> dict[str, Json]:
        return self.select_statuses(-math.inf, self.start)[-1].clusters


def analyze_recipients(recording: Recording) -> dict[str, Json]:
    """A phase ends at its last sample, or with the previous phase if no sample shows it."""
    members = {i["name"] for status in recording.get_initial_status().values() for i in status["instances"]}
    recipients: dict[str, Json] = {}
    for sample in recording.select_statuses(recording.start, recording.end):
        for cluster, status in sample.clusters.items():
            for instance in (item for item in status["instances"] if item["name"] not in members):
                initial = {"cluster": cluster, "ends": {}, "copied_bytes": 0, "link_bytes": 0}
                recipient = recipients.setdefault(instance["name"], initial | {"host": instance["host"]})
                _add_sample(recipient, instance, sample.time - recording.start)
    for recipient in recipients.values():
        ends = np.maximum.accumulate([recipient["ends"].get(phase, 0.0) for phase in PHASES])
        recipient["ends"] = dict(zip(PHASES, ends.tolist(), strict=True))
    return recipients


def _add_sample(recipient: Json, instance: Json, elapsed: float) -> None:
    ends, clone = recipient["ends"], instance["clone"] or {}
    if "admission" in ends:
        return
    if not recipient["copied_bytes"] and instance["state"] in ("provisioning", "cloning"):
        ends["start"] = elapsed
    if clone.get("copied_bytes", 0) not in (0, recipient["copied_bytes"]):
        ends["copy"] = elapsed
        recipient |= {name: clone[name] for name in ("copied_bytes", "attempt", "has_basis")}
        recipient["donor"] = clone["donor"] or recipient.get("donor")
    recipient["link_bytes"] = max(recipient["link_bytes"], clone.get("link_bytes", 0))
    if phase := _STATE_PHASES.get(instance["state"]):
        ends[phase] = elapsed
    if instance["state"] == "serving":
        ends["admission"] = elapsed


def list_phases(recording: Recording, recipients: dict[str, Json]) -> dict[str, Interval]:
    """Each phase lasts until the last recipient has finished it."""
    phases, start = {"baseline": recording.baseline}, recording.start
    for phase in PHASES if recipients else ():
        end = recording.start + max(recipient["ends"][phase] for recipient in recipients.values())
        if end > start:
            phases[phase], start = (start, end), end
    return phases | {"total": (recording.start, recording.end)}


def compute_rates(counters: list[CounterSample], host: str, interval: Interval) -> Rates:
    """Return each counter's increase per second, so `cpu` and `cpu_KIND` are cores."""
    times, rates = [sample.time for sample in counters], {}
    for name in counters[-1].hosts[host]:
        first, last = np.interp(interval, times, [sample.hosts[host].get(name, 0.0) for sample in counters])
        rates[name] = float(last - first) / (interval[1] - interval[0])
    return {"cpu": sum(rate for name, rate in rates.items() if name.startswith("cpu_"))} | rates


def _list_spare_uses(
    recording: Recording, interval: Interval, factor: float
) -> list[tuple[str, float, float]]:
    """For each limited resource, return its name, its use above the baseline and its spare capacity."""
    parameters, uses = recording.parameters, []
    for host, side in parameters.host_sides.items():
        limit = parameters.get_limit(side)
        before, during = (compute_rates(recording.counters, host, i) for i in (recording.baseline, interval))
        for names in _LIMITED_COUNTERS.get(limit, ()):
            used, base = (sum(rates[name] for name in names) for rates in (during, before))
            uses.append(
                (f"{host} {'+'.join(names)}", used - base, parameters.get_capacity(side) * factor - base)
            )
    return uses


def compute_spare_shares(recording: Recording, copy: Interval) -> dict[str, float]:
    """Return the share of the spare capacity that the copy took, on the resource where it is highest."""
    intervals = {"copy": (copy, 1.0)}
    if (changed_at := recording.changed_at) and copy[0] < changed_at < copy[1]:
        factor = CAPACITY_FACTORS.get(recording.parameters.change, 1.0)
        intervals = {
            "before_change": ((copy[0], changed_at), 1.0),
            "after_change": ((changed_at, copy[1]), factor),
            "last_10_seconds": ((max(changed_at, copy[1] - 10), copy[1]), factor),
        }
    return {
        name: max(used / spare if spare > 0 else math.inf for _, used, spare in uses)
        for name, (interval, factor) in intervals.items()
        if (uses := _list_spare_uses(recording, interval, factor))
    }


def compute_time_limits(recording: Recording, recipients: dict[str, Json]) -> dict[str, float]:
    """Return the seconds that the run's measured work needs of each resource, at its initial capacity."""
    interval, duration = (recording.start, recording.end), recording.end - recording.start
    link_size = max((item["link_bytes"] or item["copied_bytes"] for item in recipients.values()), default=0)
    limits = {"link bytes / cap": link_size / (recording.parameters.clone_rate * MB)}
    uses = _list_spare_uses(recording, interval, 1.0)
    for host, cores in recording.cores.items():
        before, during = (compute_rates(recording.counters, host, i) for i in (recording.baseline, interval))
        uses.append((f"{host} cpu", during["cpu"] - before["cpu"], len(cores) - before["cpu"]))
    for name, used, spare in uses:
        limits[f"{name} above the baseline / spare"] = used * duration / spare if spare > 0 else math.inf
    return dict(sorted(limits.items(), key=lambda item: -item[1]))


def compute_status_errors(recording: Recording, cluster: str) -> list[float]:
    """Return the relative error of the total duration that each status implies, from a quarter of it."""
    if recording.ready_at is None:
        return []
    duration = recording.ready_at - recording.start
    return [
        (sample.time - recording.start + remaining) / duration - 1
        for sample in recording.select_statuses(recording.start + ESTIMATE_PROGRESS * duration, recording.end)
        if (remaining := sample.clusters[cluster]["remaining_seconds"]) is not None
    ]


def _find_max_lag(recording: Recording, cluster: str, interval: Interval) -> float:
    """Only the initial replicas count, because a new one lags by design."""
    members = {instance["name"] for instance in recording.get_initial_status()[cluster]["instances"]}
    lags = [
        instance["lag_seconds"] or 0.0
        for sample in recording.select_statuses(*interval)
        for instance in sample.clusters[cluster]["instances"]
        if instance["name"] in members
    ]
    return max(lags, default=0.0)


def analyze_cluster(recording: Recording, history: History, phases: dict[str, Interval]) -> Json:
    before, during = (summarize_latency(history, *phases[name]) for name in ("baseline", "total"))
    writes = history.writes[(history.writes["scheduled"] >= recording.start) & ~history.writes["is_probe"]]
    result: dict[str, Any] = {
        "rate": during.write_count / (recording.end - recording.start),
        "baseline": msgspec.to_builtins(before),
        "operation": msgspec.to_builtins(during),
        "ratio": during.p99 / before.p99,
        "worst_window_ratio": during.worst_window_p99 / before.p99,
        "max_latency": float((writes["finished"] - writes["scheduled"]).max(initial=0.0)),
        "p99_by_phase": {name: summarize_latency(history, *item).p99 for name, item in phases.items()},
        "p99_by_second": {
            name: compute_p99_series(history, *phases[name], 1) for name in ("baseline", "total")
        },
        "max_lag": {
            name: _find_max_lag(recording, history.cluster, phases[name]) for name in ("baseline", "total")
        },
        "errors": history.count_errors(),
    }
    if changed_at := recording.changed_at:
        starts = np.arange(changed_at, recording.end - WINDOW_DURATION)
        p99s = [compute_p99_series(history, start, start + 1, WINDOW_DURATION)[0] for start in starts]
        slow_starts = starts[np.array(p99s) >= MAX_RATIO * before.p99]
        result["seconds_until_under_2"] = float(slow_starts.max(initial=changed_at - 1) + 1 - changed_at)
    return result


def analyze_recording(recording: Recording, histories: Mapping[str, History]) -> Json:
    recipients, cluster = analyze_recipients(recording), CLUSTER
    phases = list_phases(recording, recipients)
    data_size = min(item["data_size"] for item in recording.get_initial_status()[cluster]["instances"])
    clone_duration = data_size / (recording.parameters.clone_rate * MB)
    duration = recording.ready_at and recording.ready_at - recording.start
    errors = compute_status_errors(recording, cluster)
    return {
        "parameters": msgspec.to_builtins(recording.parameters),
        "cores": recording.cores,
        "data_size": data_size,
        "t_seconds": clone_duration,
        "ready_seconds": duration,
        "time_over_t": duration and duration / clone_duration,
        "plan_seconds": recording.planned_duration,
        "status_error_at_quarter": errors[0] if errors else None,
        "worst_status_error": max(errors, key=abs, default=None),
        "change_seconds": recording.changed_at and recording.changed_at - recording.start,
        "clusters": {name: analyze_cluster(recording, item, phases) for name, item in histories.items()},
        "recipients": recipients,
        "spare_shares": compute_spare_shares(recording, phases["copy"]) if "copy" in phases else {},
        "time_limits": compute_time_limits(recording, recipients) if recipients else {},
        "phases": {name: [time - recording.start for time in item] for name, item in phases.items()},
        "usage": {
            host: {name: compute_rates(recording.counters, host, item) for name, item in phases.items()}
            for host in recording.counters[-1].hosts
        },
    }
