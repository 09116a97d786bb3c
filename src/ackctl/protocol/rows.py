"""Rule 20: what the record knows about the rows of each copy, and which comparisons are due.

In every set of tables here, an empty one stands for all tables.
"""

from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.configuration import Version

Tables = frozenset[str]
ALL_TABLES: Tables = frozenset()
MAX_TABLE_COUNT = 64
"""A check of more tables becomes a check of all, which bounds the size of the record."""
MAX_ANCESTOR_COUNT = 16


def merge_tables(tables: Tables, other_tables: Tables) -> Tables:
    union = tables | other_tables
    return union if tables and other_tables and len(union) <= MAX_TABLE_COUNT else ALL_TABLES


def includes_tables(tables: Tables, other_tables: Tables) -> bool:
    return not tables or (bool(other_tables) and other_tables <= tables)


def describe_tables(tables: Tables) -> str:
    return ", ".join(sorted(tables)) or "all tables"


class CheckCause(StrEnum):
    """In the order in which the checks of one replica run."""

    SUSPECT = "suspect"
    """A primary has logged a transaction that may leave other rows on its replicas."""
    DIFFERENCE = "difference"
    """Another copy differs, and this one shows whether the primary is right."""
    NONDETERMINISM = "nondeterminism"
    """A copy is about to leave, and any write can make these tables differ."""
    SWITCHOVER = "switchover"
    REMOVAL = "removal"
    """The only check for which any verified replica suffices as the reference."""
    REQUEST = "request"
    """`ackctl verify` or `verify_interval`."""


SUSPICIONS = frozenset({CheckCause.SUSPECT, CheckCause.DIFFERENCE, CheckCause.NONDETERMINISM})
"""Checks with these causes hold every planned removal and switchover."""


class RowCheck(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """`tables` must be found equal to the primary's by a comparison that was ordered after `since`."""

    cause: CheckCause
    since: Version
    tables: Tables = ALL_TABLES
    source: str = ""
    """The primary that has reported the suspect, or the copy that differs."""
    blocks_promotion: bool = False


class Match(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """`tables` equal the primary's, directly or through a replica, by comparisons from `version` on."""

    version: Version
    tables: Tables = ALL_TABLES

    def satisfies(self, check: RowCheck) -> bool:
        return self.version > check.since and includes_tables(self.tables, check.tables)


class Comparison(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """It outlives the suspension of its `VerificationOrder`, so that the agent can resume it."""

    number: int
    check: RowCheck
    references: frozenset[str]
    match: Match | None
    """What an equal result proves. None if a reference is not known to equal the primary."""


class RowDifference(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    tables: Tables
    detail: str
    is_complete: bool = False
    """The comparison that found it has ended."""
    is_outvoted: bool = False
    """The primary's rows are known to be the right ones."""
    awaited_report: tuple[str, int] | None = None
    """The primary and its `suspect_sequence`, if the replica has suspected the tables itself.

    Each server examines its own log, so the primary's report of the same statement can follow the comparison.
    """


class RowState(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    is_cloned: bool = False
    """Its clone copied rows that clients had written. A cluster's first copies receive them by the log."""
    ancestors: tuple[str, ...] = ()
    """The donor of those rows, that copy's donor, and so on. A clone without any has an unknown origin."""
    verified_at: float | None = None
    """When all its tables were last found equal to those of the primary or of a verified replica."""
    checks: tuple[RowCheck, ...] = ()
    """At most one for each cause and source. Those of a switchover and a removal are derived instead."""
    comparison: Comparison | None = None
    matches: tuple[Match, ...] = ()
    """The last one of all tables, and a later one of some. A promotion ends them."""
    difference: RowDifference | None = None
    suspect_sequence: int = 0
    unproved_since: Version | None = None
    """A crash has left it without a proof that its volumes are from one moment. It takes no client."""
    departure_version: Version | None = None
    """The version from which its planned removal or demotion has needed comparisons."""
    departure_tables: Tables | None = None
    """The nondeterministic tables that are compared for that departure."""
    has_requested_scan: bool = False
    """The primary has been asked to list those tables anew for that departure."""
    listed_tables: Tables | None = None
    """Those that it last listed as the primary. A successor's list lacks one that was converted since."""
    awaits_table_scan: bool = False
    """It was the primary, and no successor has listed its nondeterministic tables since."""
    recomputed_tables: Tables | None = None
    """The tables of both lists. Only this copy is known to have the values that clients were given."""

    @property
    def may_hold_original_values(self) -> bool:
        return self.awaits_table_scan or self.recomputed_tables is not None

    @property
    def has_equal_recomputed_tables(self) -> bool:
        tables = self.recomputed_tables
        return tables is not None and any(includes_tables(match.tables, tables) for match in self.matches)

    @property
    def is_verified(self) -> bool:
        return self.difference is None and (self.verified_at is not None or not self.is_cloned)

    @property
    def suspicions(self) -> tuple[RowCheck, ...]:
        return tuple(check for check in self.checks if check.cause in SUSPICIONS)

    @property
    def blocks_promotion(self) -> bool:
        return any(check.blocks_promotion for check in self.checks)

    def is_proved_by(self, match: Match | None) -> bool:
        """`match` is that of this copy, or of any replica if this copy is the primary."""
        since = self.unproved_since
        return since is not None and match is not None and match.version > since and not match.tables

    def find_match(self, check: RowCheck) -> Match | None:
        return next((match for match in reversed(self.matches) if match.satisfies(check)), None)

    def inherit_rows(self, donor_name: str, donor: "RowState") -> "RowState":
        return replace(self, is_cloned=True, ancestors=(donor_name, *donor.ancestors)[:MAX_ANCESTOR_COUNT])

    def add_check(self, check: RowCheck) -> "RowState":
        others = []
        for other in self.checks:
            if (other.cause, other.source) == (check.cause, check.source):
                tables = merge_tables(check.tables, other.tables)
                blocks_promotion = check.blocks_promotion or other.blocks_promotion
                check = replace(
                    check,
                    since=max(check.since, other.since),
                    tables=tables,
                    blocks_promotion=blocks_promotion,
                )
            else:
                others.append(other)
        return replace(self, checks=(*others, check))


class Verification(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The last comparison of every replica that a command or `verify_interval` has requested."""

    requested_at: float
    tables: Tables = ALL_TABLES
    is_started: bool = False
    finished_at: float | None = None
    differences: dict[str, str] = {}
    """By instance, including one that has been removed since."""
    error: str | None = None
    """Why some rows were not compared."""
