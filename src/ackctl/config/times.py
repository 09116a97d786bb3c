"""Points in time and daily windows. Each needs a time zone, so that every machine reads it alike."""

import contextlib
import functools
import re
from collections.abc import Iterator
from datetime import UTC, datetime, time, timedelta, tzinfo
from typing import NamedTuple
from zoneinfo import ZoneInfo

from ackctl.config.units import parse_duration

_ZONE_EXAMPLES = "UTC, +01:00 or Europe/Berlin"
_CLOCK_TIME = r"([0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:\.[0-9]{1,9})?)?)"
_ZONE = r"\s*(\S{0,64})"


def _parse_zone(text: str) -> tzinfo:
    """Refuse abbreviations such as CST, which name several zones."""
    if text.upper() in ("Z", "UTC"):
        return UTC
    with contextlib.suppress(ValueError, LookupError, OSError):
        if text.startswith(("+", "-")) and (zone := time.fromisoformat(f"00:00{text}").tzinfo):
            return zone
        if "/" in text:
            return ZoneInfo(text)
    problem = f"the time zone {text!r} is unknown or ambiguous" if text else "the time zone is missing"
    raise ValueError(f"{problem}; append one such as {_ZONE_EXAMPLES}")


def parse_time(text: str, now: float) -> float:
    """Parse `2027-11-26T08:00Z`, `2027-11-26 09:00 Europe/Berlin`, or `+6h` for a duration after `now`."""
    text = text.strip()
    if text.startswith("+"):
        return now + parse_duration(text[1:])
    if not (match := re.fullmatch(rf"([0-9]{{4}}-[0-9]{{2}}-[0-9]{{2}})[Tt ]{_CLOCK_TIME}{_ZONE}", text)):
        raise ValueError("expected a time such as 2027-11-26T08:00Z, '2027-11-26 09:00 Europe/Berlin' or +6h")
    moment = datetime.fromisoformat(f"{match[1]}T{match[2]}").replace(tzinfo=_parse_zone(match[3]))
    if moment.utcoffset() != moment.replace(fold=1).utcoffset():
        raise ValueError(f"a daylight saving transition skips or repeats {text!r}; give a UTC offset")
    return moment.timestamp()


def format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class DailyWindow(NamedTuple):
    start: time
    end: time
    """Exclusive. A value below `start` is on the next day."""
    zone: tzinfo

    def find_open_time(self, earliest: float) -> float:
        """Return the first time from `earliest` that is within the window."""
        return next(max(start, earliest) for start, end in self._iterate_ranges(earliest) if earliest < end)

    def is_open(self, timestamp: float) -> bool:
        return self.find_open_time(timestamp) == timestamp

    def _iterate_ranges(self, earliest: float) -> Iterator[tuple[float, float]]:
        day = datetime.fromtimestamp(earliest, self.zone).date() - timedelta(days=1)
        while True:
            start = datetime.combine(day, self.start, self.zone).timestamp()
            end_day = day + timedelta(days=self.end < self.start)
            end = datetime.combine(end_day, self.end, self.zone).timestamp()
            if start < end:  # A daylight saving transition can skip the whole window.
                yield start, end
            day += timedelta(days=1)


@functools.lru_cache(maxsize=1024)
def parse_window(text: str) -> DailyWindow:
    """Parse `22:00-04:00 Europe/Berlin`."""
    if not (match := re.fullmatch(rf"{_CLOCK_TIME}\s*-\s*{_CLOCK_TIME}{_ZONE}", text.strip())):
        raise ValueError('expected a daily window such as "22:00-04:00 Europe/Berlin"')
    window = DailyWindow(time.fromisoformat(match[1]), time.fromisoformat(match[2]), _parse_zone(match[3]))
    if window.start == window.end:
        raise ValueError("the window is empty, because its start equals its end")
    return window
