"""The replicated record from which the next start of a scheduler finds the runs that may be missing.

Invariant: each run that was due until `Progress.executed_at` has ended, or `Progress.runs` has a range of its
event that begins no later. One transaction writes both, after the commits of the runs that have ended.
"""

from collections.abc import Set
from typing import NamedTuple

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.primary.scheduled_events.handover import Coverage
from ackctl.engines.mysql.primary.scheduled_events.schedules import find_first_run, read_schedules
from ackctl.engines.mysql.primary.scheduled_events.skipped_runs import SkippedRun
from ackctl.engines.mysql.primary.scheduled_events.statuses import Event, EventVersion
from ackctl.engines.mysql.primary.scheduled_events.tables import (
    PROGRESS_TABLE,
    RUN_TABLE,
    Rows,
    Table,
    read_table,
)

UNFINISHED = 0
"""The `found_at` of a run that is in progress or yet to start, and that no warning names so far."""

Runs = Set[tuple[EventVersion, SkippedRun]]


class Progress(NamedTuple):
    executed_at: int = 0
    runs: Runs = frozenset()

    def find_changes(self, recorded: "Progress") -> dict[Table, Rows]:
        changes: dict[Table, Rows] = {}
        if self.executed_at != recorded.executed_at:
            changes[PROGRESS_TABLE] = [(self.executed_at,)]
        if self.runs != recorded.runs:
            changes[RUN_TABLE] = [(*version, *run) for version, run in self.runs]
        return changes


async def read_progress(session: Session) -> Progress:
    times = [int(executed_at) for (executed_at,) in await read_table(session, PROGRESS_TABLE) or ()]
    rows = await read_table(session, RUN_TABLE) or ()
    return Progress(max(times, default=0), {(row[:3], SkippedRun(*row[3:])) for row in rows})


class _StartedRun(NamedTuple):
    version: EventVersion
    started_at: int
    worker_ids: Set[int]


class ProgressTracker:
    """Follows one run of a scheduler, whose start has reported or is making up every earlier run.

    MySQL stores `executed_at` just before it creates the worker, and a worker does not name its event. The
    worker of a run is therefore among those that appear between the poll before it and the poll after it.
    """

    def __init__(self, events: list[Event], recorded: Progress) -> None:
        unfinished_versions = {version for version, run in recorded.runs if run.found_at == UNFINISHED}
        self._run_times = {
            event.version: event.executed_at or 0
            for event in events
            if (event.executed_at or 0) <= recorded.executed_at and event.version not in unfinished_versions
        }
        """`executed_at` at the previous poll."""
        self._new_versions: set[EventVersion] = set()
        """The events whose run the previous poll saw first."""
        self._worker_ids: tuple[Set[int], Set[int]] = set(), set()
        """Of the two previous polls, the older first."""
        self._started_runs: list[_StartedRun] = []

    def observe_runs(self, events: list[Event], worker_ids: Set[int]) -> dict[EventVersion, int]:
        """Return `executed_at` of the previous poll. `worker_ids` must have been read before `events`."""
        previous_times = self._run_times
        self._started_runs = [
            run
            for run in (
                *self._started_runs,
                *(
                    _StartedRun(version, previous_times[version], worker_ids - self._worker_ids[0])
                    for version in self._new_versions
                ),
            )
            if run.worker_ids & worker_ids
        ]
        self._worker_ids = self._worker_ids[1], worker_ids
        self._run_times = {event.version: event.executed_at or 0 for event in events}
        self._new_versions = {
            version for version, time in self._run_times.items() if time != previous_times.get(version, 0)
        }
        return previous_times

    async def compute_progress(
        self,
        session: Session,
        events: list[Event],
        worker_ids: Set[int],
        *,
        recorded: Progress,
        coverage: Coverage,
        skipped_runs: Runs,
    ) -> Progress:
        """`coverage` is that of the scheduler's start, so it ends before each run that is to be made up."""
        run_times = self.observe_runs(events, worker_ids)
        executed_at = max([recorded.executed_at, *run_times.values()])
        unfinished_runs = [(run.version, run.started_at) for run in self._started_runs]
        # The status of a one-time event is recorded as soon as its run has started.
        unfinished_runs += (
            (event.version, event.execute_at)
            for event in events
            if event.execute_at and event.version in self._new_versions
        )
        if executed_at > recorded.executed_at or any(run.found_at == UNFINISHED for _, run in recorded.runs):
            versions = {event.version[:2]: event.version for event in events}
            for schedule in await read_schedules(session):
                if version := versions.get((schedule.schema_name, schedule.name)):
                    after = max(run_times.get(version, 0), coverage.get(version, 0), version[2] - 1)
                    if due_at := await find_first_run(session, schedule, after, executed_at):
                        unfinished_runs.append((version, due_at))
        first_times = dict(sorted(unfinished_runs, reverse=True))
        runs = {(version, SkippedRun(time, UNFINISHED)) for version, time in first_times.items()}
        return Progress(executed_at, skipped_runs | runs)
