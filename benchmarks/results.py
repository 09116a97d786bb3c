"""The figures of one run, and the table of several runs."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct

from ackctl.lab.load import History, Outcome, summarize_latency
from ackctl.lab.load.latency import compute_p99_series
from ackctl.lab.tables import format_number_table
from benchmarks.cases import PRODUCT, SETTLE_DURATION, Case
from benchmarks.deployment import Deployment

SERIES_INTERVAL = 1.0
IN_FLIGHT_MARGIN = 0.1
"""A phase can fail or stall the writes that were scheduled this shortly before it began."""


class PhaseResult(Struct, frozen=True, kw_only=True):
    name: str
    start: float
    """Seconds since the first phase began."""
    duration: float
    clone_durations: float
    p99: float
    p99_ratio: float
    worst_window_ratio: float
    longest_stall: float
    failed_count: int
    """This and `longest_stall` include the settling time after the phase, in which data is deleted."""
    primary_change_count: int


class RunResult(Struct, frozen=True, kw_only=True):
    case: str
    system: str
    phases: list[PhaseResult] = []
    figures: dict[str, float] = {}
    success_count: int = 0
    lost_count: int = 0
    under_replicated_count: int = 0
    problems: list[str] = []
    """The checker's violations, or why the run did not finish."""
    p99_series: list[float] = []


COLUMNS = {
    "duration": ("time s", 1, 2),
    "clone_durations": ("time/T", 1, 2),
    "p99": ("p99 ms", 1000, 1),
    "p99_ratio": ("p99/base", 1, 2),
    "worst_window_ratio": ("worst 5 s/base", 1, 2),
    "longest_stall": ("stall ms", 1000, 0),
    "failed_count": ("failed", 1, 0),
    "primary_change_count": ("new primaries", 1, 0),
}
"""The title, scale and number of decimals of each metric."""


def collect_result(name: str, case: Case, system: str, deployment: Deployment) -> RunResult:
    history, report, problems = deployment.check_history()
    intervals = sorted(deployment.phases, key=lambda phase: phase[1])
    first_start, last_end = intervals[0][1], max(end for _, _, end in intervals)
    reference_p99 = next(
        summarize_latency(history, start, end).p99
        for phase, start, end in intervals
        if phase == case.reference_phase
    )
    phases = []
    for phase, start, end in intervals:
        next_starts = [later for _, later, _ in intervals if later >= end]
        summary = summarize_latency(history, start, end)
        extended_end = min([end + SETTLE_DURATION, *next_starts])
        extended = summarize_latency(history, start - IN_FLIGHT_MARGIN, extended_end - IN_FLIGHT_MARGIN)
        phases.append(
            PhaseResult(
                name=phase,
                start=start - first_start,
                duration=end - start,
                clone_durations=(end - start) / deployment.parameters.clone_duration,
                p99=summary.p99,
                p99_ratio=summary.p99 / reference_p99,
                worst_window_ratio=summary.worst_window_p99 / reference_p99,
                longest_stall=extended.longest_stall,
                failed_count=extended.failed_count,
                primary_change_count=_count_primary_changes(history, start, end),
            )
        )
    return RunResult(
        case=name,
        system=system,
        phases=phases,
        figures=deployment.figures,
        success_count=report.clusters[0].success_count,
        lost_count=sum(item.write_count for item in report.violations if item.kind == "lost"),
        under_replicated_count=sum(
            item.write_count for item in report.violations if item.kind == "under_replicated"
        ),
        problems=[
            *(f"promise {item.promise.value}: {item.message}" for item in report.violations),
            *problems,
        ],
        p99_series=compute_p99_series(history, first_start, last_end, SERIES_INTERVAL),
    )


def _count_primary_changes(history: History, start: float, end: float) -> int:
    writes = history.select_writes(Outcome.SUCCEEDED)
    origins = writes["text_index"][
        (writes["finished"] >= start - SETTLE_DURATION) & (writes["finished"] <= end)
    ]
    return max(0, len(np.unique(origins)) - 1)


def format_results(name: str, case: Case, results: Sequence[RunResult]) -> str:
    """Each cell is the worst value of all runs. A target lists the value of every run."""
    phases: dict[tuple[str, str], list[PhaseResult]] = defaultdict(list)
    for result in results:
        for phase in result.phases:
            phases[result.system, phase.name].append(phase)
    rows = [["", "runs", *(title for title, _, _ in COLUMNS.values())]]
    for (system, phase_name), runs in phases.items():
        cells = [_format_value(metric, _get_worst_value(runs, metric)) for metric in COLUMNS]
        rows.append([f"{system}: {phase_name}", str(len(runs)), *cells])
    lines = [f"{name}: {case.description}", format_number_table(rows)]
    for phase_name, metric, limit in case.targets:
        if runs := phases.get((PRODUCT, phase_name), []):
            values = ", ".join(_format_value(metric, getattr(run, metric)) for run in runs)
            verdict = "met " if _get_worst_value(runs, metric) <= limit else "MISS"
            lines.append(
                f"{verdict} {phase_name}, {COLUMNS[metric][0]} <= {_format_value(metric, limit)}: {values}"
            )
    lines += [line for result in results for line in _describe_run(result)]
    return "\n".join(lines)


def _describe_run(result: RunResult) -> Iterator[str]:
    if result.phases:
        figures = "".join(f"; {name} {value:,.0f}" for name, value in result.figures.items())
        yield (
            f"{result.system}: {result.success_count:,} writes checked, {result.lost_count:,} lost, "
            f"{result.under_replicated_count:,} under-replicated{figures}"
        )
    for problem in result.problems:
        yield f"{result.system}: {problem}"


def _get_worst_value(runs: Sequence[PhaseResult], metric: str) -> float:
    return max((getattr(run, metric) for run in runs), key=lambda value: (math.isnan(value), value))


def _format_value(metric: str, value: float) -> str:
    _, scale, decimal_count = COLUMNS[metric]
    return f"{value * scale:,.{decimal_count}f}"
