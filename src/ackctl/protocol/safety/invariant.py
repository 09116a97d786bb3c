"""What a record claims about the acknowledged transactions, and which members a failover therefore needs.

With N members in `ack_set`, any N + 1 - `min_ack_count` overlap every group that has completed a commit. Once
they are fenced, their logs and `required_set` have every acknowledged transaction.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from ackctl.protocol.configuration import INITIAL_VERSION, Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet


class Member(NamedTuple):
    instance: str
    incarnation: str


class Degradation(Struct, frozen=True, forbid_unknown_fields=True):
    """An acknowledged transaction that reached fewer than `previous_ack_count` members needed no `denied`."""

    previous_ack_count: int
    denied: frozenset[Member]


class Durability(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Every acknowledged transaction is in `checkpoint`, or reached `min_ack_count` members of `ack_set`."""

    ack_set: frozenset[Member] = frozenset()
    min_ack_count: int
    checkpoint: GtidSet = EMPTY_GTID_SET
    retiring: frozenset[Member] = frozenset()
    """The members of `ack_set` that cannot ack once the primary confirms its recorded configuration."""
    passed_barrier: Version = INITIAL_VERSION
    is_exposed: bool = False
    """The invariant may not hold: until a barrier passes, only the primary's log is known complete."""
    degradation: Degradation | None = None
    """Set from a fall of `min_ack_count` after failures until a barrier passes (rule 7)."""
    unacknowledged_set: GtidSet = EMPTY_GTID_SET
    """The part of `checkpoint` that no client saw succeed, from a failover until a barrier passes."""

    @property
    def required_set(self) -> GtidSet:
        """What a successor must hold in any case."""
        return self.checkpoint - self.unacknowledged_set

    def is_quorum(self, members: Iterable[Member | None]) -> bool:
        """Rule 9: return whether the other members of `ack_set` are too few to have completed a commit."""
        others, degradation = self.ack_set.difference(members), self.degradation
        if degradation and len(others) < degradation.previous_ack_count:
            others -= degradation.denied
        return len(others) < self.min_ack_count

    @property
    def active_members(self) -> frozenset[Member]:
        return self.ack_set - self.retiring

    @property
    def instance_names(self) -> set[str]:
        """The instances that have any incarnation in `ack_set`."""
        return {member.instance for member in self.ack_set}
