"""GTID sets for which a controller waits."""

from ackctl.protocol.gtid import GtidSet

MAX_WATCH_COUNT = 4
"""Several, because a stale controller can send an older set after the current one."""


class WatchList:
    def __init__(self) -> None:
        self._is_held: dict[GtidSet, bool] = {}
        self.added_at = 0.0

    def __bool__(self) -> bool:
        return bool(self._is_held)

    def add_watch(self, gtid_set: GtidSet, now: float) -> None:
        self._is_held[gtid_set] = False
        self.added_at = now
        if len(self._is_held) > MAX_WATCH_COUNT:
            del self._is_held[next(iter(self._is_held))]

    def advance_watches(self, held_set: GtidSet, applied_set: GtidSet) -> bool:
        """Return whether a watched set has become held or applied. An applied one is removed."""
        has_advanced = False
        for gtid_set, is_held in list(self._is_held.items()):
            if gtid_set <= applied_set:
                del self._is_held[gtid_set]
                has_advanced = True
            elif not is_held and gtid_set <= held_set:
                self._is_held[gtid_set] = has_advanced = True
        return has_advanced
