"""What can be wrong with a copy's data. `eligibility.py` says what such a copy may still do."""

from enum import StrEnum

from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet


class DefectKind(StrEnum):
    ERRANT = "errant"
    INCOMPLETE = "incomplete"
    DIVERGED = "diverged"
    WIPED = "wiped"
    LOG_PURGED = "log_purged"
    REUSE_FAILED = "reuse_failed"


class Defect(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A copy with a defect is rebuilt."""

    kind: DefectKind
    gtid_set: GtidSet = EMPTY_GTID_SET
    """The errant or missing transactions at the time of the finding."""
    may_still_ack: bool = False
    """The copy stays attached, because it stores what it receives and writes can need its acks."""
