"""A mutable GTID set for the commit path."""

from ackctl.protocol.gtid import GtidSet


class GtidTracker:
    """Extends an interval in constant time. Its size depends on origins and gaps, not on transactions."""

    def __init__(self, initial_set: GtidSet) -> None:
        self._intervals = {
            origin: [list(interval) for interval in intervals] for origin, intervals in initial_set.entries
        }
        self._frozen_set: GtidSet | None = initial_set

    def add_range(self, origin: str, first_number: int, count: int) -> None:
        self._frozen_set = None
        intervals = self._intervals.get(origin)
        if intervals and intervals[-1][1] + 1 == first_number:
            intervals[-1][1] += count
        else:
            self._intervals.setdefault(origin, []).append([first_number, first_number + count - 1])

    def contains_gtid(self, origin: str, number: int) -> bool:
        for first, last in self._intervals.get(origin, ()):  # noqa: SIM110 (a generator costs 3 times more)
            if first <= number <= last:
                return True
        return False

    def get_set(self) -> GtidSet:
        if self._frozen_set is None:
            self._frozen_set = GtidSet.from_intervals(
                (origin, first, last)
                for origin, intervals in self._intervals.items()
                for first, last in intervals
            )
        return self._frozen_set
