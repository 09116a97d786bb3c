"""The result of an experiment: the checker's report, other problems, and latencies by phase."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from ackctl.lab.checker import Report
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.load import History, LatencySummary, summarize_latency
from ackctl.lab.tables import format_number_table

MAX_DESCRIBED_CLUSTERS = 3


class Phase(NamedTuple):
    name: str
    started_at: float


@dataclass(frozen=True)
class Verdict:
    report: Report
    problems: list[str]
    """Failures beside broken promises: a cluster that did not recover, or an exception in a log."""
    latencies: dict[str, dict[str, LatencySummary]]
    """By cluster and phase."""
    histories: Mapping[str, History]

    @property
    def is_ok(self) -> bool:
        return self.report.is_ok and not self.problems

    def describe(self) -> str:
        tables = [
            format_latency_table(*item) for item in list(self.latencies.items())[:MAX_DESCRIBED_CLUSTERS]
        ]
        problems = [f"Problem: {problem}" for problem in self.problems]
        result = f"Verdict: {'PASS' if self.is_ok else 'FAIL'}"
        if self.is_ok and self.report.latency_result == "missed":
            result += ", but the latency bound was missed; set max_p99_ratio to fail such a run"
        return "\n\n".join([*tables, self.report.describe(), *problems, result])


def summarize_phases(
    phases: Sequence[Phase], stopped_at: float, histories: Mapping[str, History]
) -> dict[str, dict[str, LatencySummary]]:
    end_times = [*(phase.started_at for phase in phases[1:]), stopped_at]
    return {
        cluster: {
            phase.name: summary
            for phase, end_time in zip(phases, end_times, strict=True)
            if end_time - phase.started_at > 0.05
            and (summary := summarize_latency(history, phase.started_at, end_time)).write_count
        }
        for cluster, history in histories.items()
    }


def format_latency_table(cluster: str, summaries: Mapping[str, LatencySummary]) -> str:
    rows = [[cluster, "writes", "failed", "p50", "p99", "worst 5 s p99", "longest stall"]]
    for phase, summary in summaries.items():
        durations = (summary.p50, summary.p99, summary.worst_window_p99, summary.longest_stall)
        rows.append(
            [f"  {phase}", f"{summary.write_count:,}", f"{summary.failed_count:,}"]
            + [f"{seconds * 1000:.1f} ms" if math.isfinite(seconds) else "inf" for seconds in durations]
        )
    return format_number_table(rows)


def find_logged_exceptions(fleet: LocalFleet) -> list[str]:
    """A fault is an expected condition, so no controller or agent may log a traceback."""
    paths = [fleet.launcher.get_log_path(node) for node in fleet.layout.nodes.values()]
    return [
        f"{path} has {count} tracebacks"
        for path in paths
        if path.exists() and (count := path.read_bytes().count(b"Traceback (most recent call last)"))
    ]
