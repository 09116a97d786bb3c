"""When recurring events are due. MySQL never makes up for a run that was due while its scheduler was off."""

import calendar
import re
from collections.abc import Collection, Iterator
from datetime import datetime, timedelta

from msgspec import Struct

from ackctl.engines.mysql.connection.sessions import Session

MIN_AWAITED_INTERVAL = 600
"""A switchover does not wait for an event with a shorter interval, in seconds."""
MAX_AWAITED_WINDOW_COUNT = 3
"""Limits the wait for consecutive runs, in multiples of the time that a switchover needs."""

_SECONDS_BY_UNIT = {"SECOND": 1, "MINUTE": 60, "HOUR": 3600, "DAY": 86_400, "WEEK": 604_800}
_MONTHS_BY_UNIT = {"MONTH": (1, 12), "QUARTER": (3,), "YEAR": (12,)}
_MAX_MONTH_SECONDS = 31 * 86_400
_QUERY = """
    SELECT event_schema AS schema_name, event_name AS name, interval_value AS value, interval_field AS unit,
        starts AS starts, ends AS ends, CONVERT_TZ(UTC_TIMESTAMP(), '+00:00', time_zone) AS now,
        time_zone AS time_zone, UNIX_TIMESTAMP() AS read_at
        FROM information_schema.events WHERE status = 'ENABLED' AND event_type = 'RECURRING'
"""


class Schedule(Struct, frozen=True, kw_only=True):
    """An event that runs EVERY `value` `unit`. The times are in its own time zone."""

    schema_name: str
    name: str
    value: str
    unit: str
    starts: datetime
    ends: datetime | None
    now: datetime
    time_zone: str = "+00:00"
    read_at: int = 0
    """`now` in seconds since the epoch."""

    def _count_units(self, factors: Collection[int]) -> int:
        counts = map(int, reversed(re.findall("[0-9]+", self.value)))
        return sum(count * factor for count, factor in zip(counts, factors, strict=False))

    @property
    def month_count(self) -> int:
        return self._count_units(_MONTHS_BY_UNIT.get(self.unit.rpartition("_")[2], ()))

    @property
    def interval(self) -> int:
        """In seconds. For months it is an upper bound."""
        if self.month_count:
            return self.month_count * _MAX_MONTH_SECONDS
        unit_seconds = _SECONDS_BY_UNIT[self.unit.rpartition("_")[2]]
        return self._count_units([factor for factor in _SECONDS_BY_UNIT.values() if factor >= unit_seconds])

    def _get_delay(self, run_index: int) -> float:
        if not self.month_count:
            return (self.starts - self.now).total_seconds() + run_index * self.interval
        year_count, month_index = divmod(self.starts.month - 1 + run_index * self.month_count, 12)
        year, month = min(self.starts.year + year_count, datetime.max.year), month_index + 1
        day = min(self.starts.day, calendar.monthrange(year, month)[1])
        return (self.starts.replace(year, month, day) - self.now).total_seconds()

    def iterate_delays(self, min_delay: float, max_delay: float) -> Iterator[float]:
        """Yield the seconds from `now` to each run within the inclusive bounds. Past runs are negative."""
        if self.ends:
            max_delay = min(max_delay, (self.ends - self.now).total_seconds())
        run_index = max(0, int((min_delay - self._get_delay(0)) // self.interval))
        while (delay := self._get_delay(run_index)) <= max_delay:
            if delay >= min_delay:
                yield delay
            run_index += 1


async def read_schedules(session: Session) -> list[Schedule]:
    return [Schedule(**row) for row in await session.execute(_QUERY) if row["now"] and row["starts"]]


async def find_first_run(session: Session, schedule: Schedule, after: int, until: int) -> int | None:
    """Return the time of the first run in (`after`, `until`]. The session's time zone must be UTC.

    A delay differs from the elapsed time if the zone's offset has changed since, so MySQL converts each run.
    """
    for delay in schedule.iterate_delays(after + 1 - schedule.read_at, until - schedule.read_at):
        due_at = await session.read_value(
            "SELECT UNIX_TIMESTAMP(CONVERT_TZ(%s, %s, '+00:00')) DIV 1",
            schedule.now + timedelta(seconds=delay),
            schedule.time_zone,
        )
        if after < due_at <= until:
            return int(due_at)
    return None


def find_awaited_schedule(schedules: Collection[Schedule], window: int) -> Schedule | None:
    """Return an event that is due within `window` seconds, if waiting soon leads to a window without one.

    While the events leave no such window, the most frequent ones are ignored.
    """
    max_wait = MAX_AWAITED_WINDOW_COUNT * window
    runs = [
        (delay, schedule)
        for schedule in schedules
        if schedule.interval >= MIN_AWAITED_INTERVAL
        # The worker of a run that is due in this or the previous second may not exist yet.
        for delay in schedule.iterate_delays(-1, max_wait + window)
    ]
    runs.sort(key=lambda run: run[0])
    while runs:
        wait = 0.0
        for delay, _ in runs:
            if delay <= wait + window:
                wait = delay + 2
        if wait <= max_wait:
            return runs[0][1] if wait else None
        shortest_interval = min(schedule.interval for _, schedule in runs)
        runs = [run for run in runs if run[1].interval > shortest_interval]
    return None
