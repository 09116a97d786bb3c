"""Rule 15: the orders for a primary's tail, the transactions that it has logged and its successor lacks.

A commit that waits for acks is prepared in the storage engine. Crash recovery commits it if the log holds it,
and otherwise rolls it back. A recovery or a release of waiting commits therefore makes the tail permanent.
"""

from msgspec import Struct

from ackctl.protocol.gtid import GtidSet

MAX_TRANSACTION_NUMBER = 2**63 - 1


class HoldTail(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Fence a primary that has waiting commits by ending its process."""


class KeepTail(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Recover with the whole log."""


class CutTail(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Export the tail of `incarnation` and remove it from the log, before the recovery."""

    incarnation: str
    retained_set: GtidSet

    @classmethod
    def from_checkpoint(cls, incarnation: str, checkpoint: GtidSet) -> "CutTail":
        return cls(incarnation, checkpoint - checkpoint.exclude_uuid(incarnation))

    @property
    def last_retained_number(self) -> int:
        intervals = self.retained_set.iterate_intervals()
        return max((last for origin, _, last in intervals if origin == self.incarnation), default=0)

    def select_tail(self, held_set: GtidSet) -> GtidSet:
        first_number = self.last_retained_number + 1
        return held_set & GtidSet.from_intervals([(self.incarnation, first_number, MAX_TRANSACTION_NUMBER)])


class FindMarkers(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Confirm the version with `gtid_set` among the no-ops if it consists of markers."""

    gtid_set: GtidSet


TailOrder = HoldTail | KeepTail | CutTail | FindMarkers
