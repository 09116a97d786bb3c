"""Plots p99 over time, with one panel for each system."""

import math
from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import ScalarFormatter

from benchmarks.results import SERIES_INTERVAL, RunResult

LINE_COLOR = "#1f5fa8"
PHASE_COLOR = "#e9edf2"


def write_plot(results: Sequence[RunResult], path: Path) -> None:
    """Plot the first run of each system. A cross marks an interval in which over 1% of the writes failed."""
    runs = list({result.system: result for result in reversed(results) if result.phases}.values())
    runs.sort(key=lambda run: run.system)
    figure = Figure(figsize=(9, 0.6 + 2 * len(runs)), layout="constrained")
    panels = figure.subplots(len(runs), sharex=True, sharey=True, squeeze=False)[:, 0]
    for panel, run in zip(panels, runs, strict=True):
        times = [(index + 0.5) * SERIES_INTERVAL for index in range(len(run.p99_series))]
        panel.plot(times, [p99 * 1000 for p99 in run.p99_series], color=LINE_COLOR, linewidth=1.5)
        transform = panel.get_xaxis_transform()
        failure_times = [time for time, p99 in zip(times, run.p99_series, strict=True) if math.isinf(p99)]
        panel.plot(failure_times, [0.9] * len(failure_times), "x", color="red", transform=transform)
        for phase in run.phases[1:]:
            panel.axvspan(phase.start, phase.start + phase.duration, color=PHASE_COLOR, zorder=0)
            panel.text(phase.start + phase.duration / 2, 1.02, phase.name, ha="center", transform=transform)
        panel.set(yscale="log", ylabel=f"{run.system}\np99 per second (ms)")
        panel.yaxis.set_major_formatter(ScalarFormatter())
        panel.grid(axis="y", linewidth=0.4)
        panel.spines[["top", "right"]].set_visible(False)
    panels[-1].set_xlabel("time (s)")
    figure.savefig(path, dpi=110)
