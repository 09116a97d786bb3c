"""What an agent reports about a `VerificationOrder`: the comparison of its copy's rows with another's."""

from enum import StrEnum

from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet


class VerificationState(StrEnum):
    """Every state but `RUNNING` is final for the order's `number`."""

    RUNNING = "running"
    EQUAL = "equal"
    DIFFERENT = "different"
    """The comparison is complete. It does not show which of the two copies is right."""
    UNREADABLE = "unreadable"
    """The scan of this copy fails or crashes its server."""
    REFERENCE_UNREADABLE = "reference_unreadable"
    """The scan of the reference fails or crashes its server. This proves nothing about this copy."""
    REFUSED = "refused"
    """The order cannot be carried out, as for a table that neither copy has. This proves nothing."""


class DifferenceKind(StrEnum):
    ROWS = "rows"
    DEFINITION = "definition"
    MISSING_TABLE = "missing_table"
    """Only the reference has the table."""
    EXTRA_TABLE = "extra_table"


class Difference(Struct, frozen=True, kw_only=True, omit_defaults=True):
    table: str
    """`SCHEMA.TABLE` on MySQL."""
    kind: DifferenceKind = DifferenceKind.ROWS
    key_range: str = ""
    """The first range of the primary key that differs, as text. Empty stands for the whole table."""
    reference: str
    """The instance with which it was compared."""

    def describe(self) -> str:
        match self.kind:
            case DifferenceKind.ROWS:
                key_range = f" in {self.key_range}" if self.key_range else ""
                return f"the rows of {self.table}{key_range} differ from those of {self.reference}"
            case DifferenceKind.DEFINITION:
                return f"the definition of {self.table} differs from that of {self.reference}"
            case DifferenceKind.MISSING_TABLE:
                return f"it lacks the table {self.table}, which {self.reference} has"
            case DifferenceKind.EXTRA_TABLE:
                return f"it has the table {self.table}, which {self.reference} lacks"


class VerificationReport(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """It is stored in the copy's data directory, so it outlives a restart and never outlives the data."""

    number: int
    """That of the order. A report with another number answers an earlier order."""
    state: VerificationState = VerificationState.RUNNING
    differences: tuple[Difference, ...] = ()
    """At most one for each table. Each is confirmed, and listed already while the state is `RUNNING`."""
    references: frozenset[str] = frozenset()
    """Every instance with which a part of the data was compared."""
    gtid_set: GtidSet = EMPTY_GTID_SET
    """The applied set of both copies in the last comparison."""
    error: str | None = None
    """The cause of a failed state, with the table and the key range."""


class VerificationProgress(Struct, frozen=True, kw_only=True, omit_defaults=True):
    compared_bytes: int = 0
    total_bytes: int = 0
    """Both sizes are estimates from the engine's statistics."""
    rate: float = 0.0
    """Recent bytes per second."""
    blocker: str | None = None
    """Why the comparison makes no progress, such as an unreachable reference. The agent keeps trying."""
