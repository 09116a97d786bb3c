"""Warnings about the runs of scheduled events that were due without a scheduler, and are not made up."""

import contextlib
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec

from ackctl.engines.mysql.primary.scheduled_events.statuses import Event, EventVersion
from ackctl.transport.files import write_private_file

FILE_NAME = "skipped-event-runs.json"
MIN_WARNING_DURATION = 3
"""Seconds for which a skipped run is reported at least, so that the agent's polls see it."""


class SkippedRun(NamedTuple):
    due_at: int
    found_at: int


def _format_time(timestamp: int) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC"


class SkippedRunLog:
    def __init__(self, runtime_directory: Path) -> None:
        self.runs: dict[EventVersion, SkippedRun] = {}
        self._path = runtime_directory / FILE_NAME
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.runs = dict(
                msgspec.json.decode(self._path.read_bytes(), type=list[tuple[EventVersion, SkippedRun]])
            )
        self._stored_runs = dict(self.runs)

    def list_warnings(self, events: list[Event], now: int) -> list[str]:
        """A warning lasts until its event runs again or is altered, also across restarts of the agent."""
        self.runs = {
            event.version: run
            for event in events
            if (run := self.runs.get(event.version))
            and ((event.executed_at or 0) < run.due_at or now < run.found_at + MIN_WARNING_DURATION)
        }
        if self.runs != self._stored_runs:
            with contextlib.suppress(OSError):
                write_private_file(self._path, msgspec.json.encode([*self.runs.items()]))
                self._stored_runs = dict(self.runs)
        return [
            f"event {schema_name}.{name} may have missed its runs from {_format_time(run.due_at)} to "
            f"{_format_time(run.found_at)}, when no primary ran events; the agent makes up at most the last "
            "one, and only if it provably had no effect"
            for (schema_name, name, _), run in self.runs.items()
        ]
