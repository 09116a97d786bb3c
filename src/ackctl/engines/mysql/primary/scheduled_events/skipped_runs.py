"""Warnings about the runs of scheduled events that may be missing, and are not made up."""

import contextlib
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec

from ackctl.engines.mysql.primary.scheduled_events.statuses import Event, EventVersion
from ackctl.transport.files import write_private_file

FILE_NAME = "skipped-event-runs.json"
MIN_WARNING_COUNT = 6
"""How often an agent process lists each skipped run at least, so that its status polls see the warning."""
MIN_RETENTION = 600
"""Seconds for which the next primary repeats a warning, because the host may fail before it is delivered."""


class SkippedRun(NamedTuple):
    due_at: int
    found_at: int


def _format_time(timestamp: int) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC"


class SkippedRunLog:
    def __init__(self, runtime_directory: Path) -> None:
        self.runs: set[tuple[EventVersion, SkippedRun]] = set()
        self._path = runtime_directory / FILE_NAME
        self._warning_counts: Counter[tuple[EventVersion, SkippedRun]] = Counter()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.runs = msgspec.json.decode(
                self._path.read_bytes(), type=set[tuple[EventVersion, SkippedRun]]
            )
        self._stored_runs = set(self.runs)

    def add_run(self, version: EventVersion, run: SkippedRun) -> None:
        """Of two ranges with the same `due_at`, keep the longer one."""
        overlapping = {item for item in self.runs if item[0] == version and item[1].due_at == run.due_at}
        self.runs = self.runs - overlapping | {max({*overlapping, (version, run)})}

    def save_runs(self) -> None:
        if self.runs != self._stored_runs:
            with contextlib.suppress(OSError):
                write_private_file(self._path, msgspec.json.encode(self.runs))
                self._stored_runs = set(self.runs)

    def list_warnings(self, events: list[Event], now: int) -> list[str]:
        """A warning lasts until its event runs again or is altered, also across restarts of the agent."""
        run_times = {event.version: event.executed_at or 0 for event in events}
        runs = {(version, run) for version, run in self.runs if version in run_times}
        listed_runs = {
            (version, run)
            for version, run in runs
            if run_times[version] < run.found_at or self._warning_counts[version, run] < MIN_WARNING_COUNT
        }
        self.runs = listed_runs | {item for item in runs if now < item[1].found_at + MIN_RETENTION}
        self._warning_counts = Counter({item: self._warning_counts[item] + 1 for item in self.runs})
        return [
            f"event {schema_name}.{name} may have missed its runs from {_format_time(run.due_at)} to "
            f"{_format_time(run.found_at)}, when its scheduler was interrupted; the agent makes up at most "
            "the last one, and only if it provably had no effect"
            for (schema_name, name, _), run in sorted(listed_runs)
        ]
