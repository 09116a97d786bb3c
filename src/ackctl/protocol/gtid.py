"""Immutable sets of global transaction IDs (GTIDs) in MySQL's text notation.

Each start of a primary adds an origin, so an old cluster's sets have thousands. Two of them differ in only
a few, and no operation does interval arithmetic on the others.
"""

import bisect
import functools
import itertools
import re
from collections.abc import Iterable, Iterator
from operator import itemgetter
from typing import Self

from msgspec import Struct

Interval = tuple[int, int]
"""First and last transaction number, both inclusive."""
Entry = tuple[str, tuple[Interval, ...]]
"""An origin and its intervals."""

PARSED_ENTRY_CACHE_SIZE = 65_536
INTERNED_ENTRY_CACHE_SIZE = 1 << 20
"""Covers 400 clusters with 2,000 origins each."""
MAX_UNDIVIDED_ENTRY_COUNT = 4
MIN_LARGE_ENTRY_COUNT = 16
"""Smaller sets are neither interned nor sent as patches."""

_INTERVAL_PATTERN = re.compile(r"([0-9]+)(?:-([0-9]+))?")
_TAG_PATTERN = re.compile(r"[a-z_][a-z0-9_]{0,31}")
_UUID_PATTERN = re.compile(r"[a-z0-9][a-z0-9-]*")


def _merge_intervals(intervals: Iterable[Interval]) -> tuple[Interval, ...]:
    merged: list[Interval] = []
    for first, last in sorted(intervals):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(last, merged[-1][1]))
        else:
            merged.append((first, last))
    return tuple(merged)


def _subtract_intervals(left: tuple[Interval, ...], right: tuple[Interval, ...]) -> Iterator[Interval]:
    index = 0
    for first, last in left:
        while index < len(right) and right[index][0] <= last:
            removed_first, removed_last = right[index]
            if removed_first > first:
                yield first, removed_first - 1
            first = max(first, removed_last + 1)
            if removed_last > last:
                break
            index += 1
        if first <= last:
            yield first, last


def _subtract_entries(left: tuple[Entry, ...], right: tuple[Entry, ...]) -> tuple[Entry, ...]:
    """Halve the range of origins, so that one comparison of two tuples disposes of most."""
    if not left or not right:
        return left
    if left == right:
        return ()
    if len(left) <= MAX_UNDIVIDED_ENTRY_COUNT:
        removed = dict(right)
        return tuple(
            (origin, remainder)
            for origin, intervals in left
            if (remainder := tuple(_subtract_intervals(intervals, removed.get(origin, ()))))
        )
    middle = len(left) // 2
    index = bisect.bisect_left(right, (left[middle][0],))
    return _subtract_entries(left[:middle], right[:index]) + _subtract_entries(left[middle:], right[index:])


def _merge_entries(entries: Iterable[Entry]) -> tuple[Entry, ...]:
    """Order `entries` by origin, and unite those of one origin. The intervals of each are already merged."""
    merged: dict[str, Entry] = {}
    for entry in entries:
        previous = merged.setdefault(entry[0], entry)
        if previous is not entry and previous != entry:
            merged[entry[0]] = entry[0], _merge_intervals(previous[1] + entry[1])
    return tuple(sorted(merged.values(), key=itemgetter(0)))


@functools.lru_cache(PARSED_ENTRY_CACHE_SIZE)
def _parse_entries(text: str) -> tuple[Entry, ...]:
    """Parse the part of one UUID. Between two polls of a server, only that of its primary changes."""
    uuid, *fields = text.split(":")
    if not (_UUID_PATTERN.fullmatch(uuid) and fields and _INTERVAL_PATTERN.fullmatch(fields[-1])):
        raise ValueError(f"invalid GTID set entry {text!r}; expected uuid:first-last")
    origin, intervals = uuid, []
    for field in fields:
        if match := _INTERVAL_PATTERN.fullmatch(field):
            intervals.append((origin, int(match[1]), int(match[2] or match[1])))
        elif _TAG_PATTERN.fullmatch(field):
            origin = f"{uuid}:{field}"
        else:
            raise ValueError(f"invalid interval or tag {field!r} in GTID set entry {text!r}")
    return GtidSet.from_intervals(intervals).entries


@functools.lru_cache(INTERNED_ENTRY_CACHE_SIZE)
def _intern_entry(entry: Entry) -> Entry:
    return entry


def intern_entries(entries: tuple[Entry, ...]) -> tuple[Entry, ...]:
    """Return equal entries that other sets share, so that they are stored once and compared by identity."""
    return tuple(map(_intern_entry, entries))


class GtidSet(Struct, frozen=True, array_like=True, dict=True):
    """Maps each origin (`uuid` or `uuid:tag`) to sorted, disjoint, non-adjacent intervals."""

    entries: tuple[Entry, ...] = ()

    @classmethod
    def from_intervals(cls, intervals: Iterable[tuple[str, int, int]]) -> Self:
        """Build a set from (origin, first, last) triples, which may overlap."""
        by_origin: dict[str, list[Interval]] = {}
        for origin, first, last in intervals:
            if not 1 <= first <= last:
                raise ValueError(f"invalid GTID interval {origin}:{first}-{last}")
            by_origin.setdefault(origin, []).append((first, last))
        return cls(tuple((origin, _merge_intervals(by_origin[origin])) for origin in sorted(by_origin)))

    @classmethod
    def parse(cls, text: str) -> Self:
        """Parse `uuid:1-5:7,uuid:tag:1`. Case and whitespace are ignored."""
        texts = filter(None, "".join(text.lower().split()).split(","))
        return cls(_merge_entries(itertools.chain.from_iterable(map(_parse_entries, texts))))

    def iterate_intervals(self) -> Iterator[tuple[str, int, int]]:
        for origin, intervals in self.entries:
            for first, last in intervals:
                yield origin, first, last

    def iterate_gtids(self) -> Iterator[tuple[str, int]]:
        for origin, first, last in self.iterate_intervals():
            for number in range(first, last + 1):
                yield origin, number

    def exclude_uuid(self, uuid: str) -> "GtidSet":
        """Return the transactions that other servers originated."""
        entries = list(self.entries)
        for index in reversed(self._list_indexes(uuid)):
            del entries[index]
        return GtidSet(tuple(entries))

    def select_uuid(self, uuid: str) -> "GtidSet":
        """Return the transactions that the server originated, with any tag."""
        return GtidSet(tuple(self.entries[index] for index in self._list_indexes(uuid)))

    def select_prefix(self, prefix: str) -> "GtidSet":
        """Return the transactions whose origin starts with `prefix`."""
        start, end = (bisect.bisect_left(self.entries, (origin,)) for origin in (prefix, f"{prefix}~"))
        return GtidSet(self.entries[start:end])

    def _list_indexes(self, uuid: str) -> list[int]:
        """Return the indexes of the entries of `uuid`. A longer UUID can lie between it and its tags."""
        start, end = (bisect.bisect_left(self.entries, (origin,)) for origin in (uuid, f"{uuid};"))
        return [index for index in range(start, end) if self.entries[index][0].partition(":")[0] == uuid]

    def _get_intervals(self, origin: str) -> tuple[Interval, ...]:
        index = bisect.bisect_left(self.entries, (origin,))
        return (
            self.entries[index][1] if index < len(self.entries) and self.entries[index][0] == origin else ()
        )

    def get_last_number(self, origin: str) -> int:
        """Return 0 if the set has no transaction of `origin`."""
        return intervals[-1][1] if (intervals := self._get_intervals(origin)) else 0

    def count_lead(self, other: "GtidSet") -> int:
        """Return `len(self) - len(other)`, without counting the origins in which they agree."""
        return len(self - other) - len(other - self)

    def iterate_gaps(self) -> Iterator[tuple[str, int, int]]:
        """Yield the numbers that the set lacks before each of its intervals."""
        for origin, intervals in self.entries:
            previous_last = 0
            for first, last in intervals:
                if first > 1:
                    yield origin, previous_last + 1, first - 1
                previous_last = last

    def __contains__(self, gtid: tuple[str, int]) -> bool:
        origin, number = gtid
        return any(first <= number <= last for first, last in self._get_intervals(origin))

    def __or__(self, other: "GtidSet") -> "GtidSet":
        if not other.entries or self == other:
            return self
        if not self.entries:
            return other
        return GtidSet(_merge_entries(self.entries + other.entries))

    def __sub__(self, other: "GtidSet") -> "GtidSet":
        if not other.entries:
            return self
        return GtidSet(_subtract_entries(self.entries, other.entries))

    def __and__(self, other: "GtidSet") -> "GtidSet":
        return self - (self - other)

    def __le__(self, other: "GtidSet") -> bool:
        return self == other or not self - other

    def __bool__(self) -> bool:
        return bool(self.entries)

    def __len__(self) -> int:
        return self._transaction_count

    @functools.cached_property
    def _transaction_count(self) -> int:
        """Cached, because each of an agent's meters counts the sets of every poll."""
        count = 0
        for _, intervals in self.entries:
            for first, last in intervals:
                count += last - first + 1
        return count

    def __str__(self) -> str:
        return ",".join(
            ":".join([origin, *(str(first) if first == last else f"{first}-{last}" for first, last in spans)])
            for origin, spans in self.entries
        )


EMPTY_GTID_SET = GtidSet()
