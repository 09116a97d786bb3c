"""Rule 15: what becomes of a primary's tail, the transactions that it has logged and its successor lacks.

A commit that waits for acks is prepared in the storage engine. Crash recovery commits it if the log holds it,
and otherwise rolls it back. A recovery or a release of waiting commits therefore makes the tail permanent.

Rule 9 proves that the tail had no acks only if at most K copies have failed. The primary's own evidence of a
commit therefore overrules the order to cut.
"""

from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

MAX_TRANSACTION_NUMBER = 2**63 - 1


def _create_suffix(origin: str, first_number: int) -> GtidSet:
    return GtidSet(((origin, ((first_number, MAX_TRANSACTION_NUMBER),)),))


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
        return held_set & _create_suffix(self.incarnation, self.last_retained_number + 1)


class FindMarkers(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Confirm the version with `gtid_set` among the no-ops if it consists of markers."""

    gtid_set: GtidSet


TailOrder = HoldTail | KeepTail | CutTail | FindMarkers


class SemiSyncPeriod(Struct, frozen=True):
    """Outside `earlier_set`, the storage engine has committed only transactions that had their acks."""

    incarnation: str
    fallback_count: int
    earlier_set: GtidSet

    def select_acknowledged(self, committed_set: GtidSet) -> GtidSet:
        return (committed_set & _create_suffix(self.incarnation, 1)) - self.earlier_set


class LoggedTail(Struct, frozen=True):
    """What the log of a crashed process shows about its tail."""

    gtid_set: GtidSet
    committed_set: GtidSet = EMPTY_GTID_SET
    """The part whose commit a later log entry proves, such as the next transaction of the same session."""
    cut_error: str | None = None
    """Why a recovery would not roll the tail back after a cut."""


class TailDecision(Struct, frozen=True):
    cut_error: str | None
    """None permits the cut."""
    lost_set: GtidSet = EMPTY_GTID_SET
    """Clients may have seen these succeed, and the successor lacks them."""


def decide_tail(
    order: CutTail, tail: LoggedTail, period: SemiSyncPeriod | None, acknowledged_set: GtidSet
) -> TailDecision:
    """`period` lasted until the crash, and the agent has observed the commits of `acknowledged_set`."""
    if period and period.incarnation == order.incarnation:
        acknowledged_set |= period.select_acknowledged(tail.committed_set)
    if lost_set := order.select_tail(acknowledged_set):
        return TailDecision(f"{lost_set} were committed with acks, but the successor lacks them", lost_set)
    if period is None or period.incarnation != order.incarnation or tail.gtid_set & period.earlier_set:
        return TailDecision(f"{tail.gtid_set} may be committed, because semi-sync was interrupted")
    return TailDecision(tail.cut_error)


def find_lost_set(
    order: CutTail,
    registered_incarnation: str | None,
    acknowledged_set: GtidSet,
    cut_set: GtidSet,
    applied_set: GtidSet,
) -> GtidSet:
    """For a running process. The storage engine keeps the GTIDs of its commits even if the log was cut.

    Once a later incarnation is registered, it may receive `cut_set` again: a second failover can promote a
    replica that holds it.
    """
    recovered_set = cut_set & applied_set if registered_incarnation == order.incarnation else EMPTY_GTID_SET
    return order.select_tail(acknowledged_set | recovered_set)
