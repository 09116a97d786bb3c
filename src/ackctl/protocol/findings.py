"""What a check on an agent finds about the rows of a cluster, for the planner to act on."""

from msgspec import Struct

MAX_SUSPECT_COUNT = 16
"""Of one instance. More are reported as one suspect for all tables."""


class SuspectTable(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A transaction that this instance has logged as the primary may leave other rows on its replicas."""

    sequence: int
    """Rises for each instance, also across agent restarts. The planner acts on each value once."""
    table: str | None
    """`SCHEMA.TABLE`, or None for all tables."""
    reason: str
    """For the event log. It names no value of a row."""


def append_suspect(
    suspects: tuple[SuspectTable, ...], table: str | None, reason: str, now: float
) -> tuple[SuspectTable, ...]:
    """Return `suspects` with a new entry for `table`, which replaces the earlier entries that it covers.

    `now` is the wall time. It keeps the sequence above that of a state file that was rolled back.
    """
    sequence = max(suspects[-1].sequence + 1 if suspects else 1, int(now * 1000))
    others = tuple(suspect for suspect in suspects if suspect.table != table)
    if table is None or len(others) >= MAX_SUSPECT_COUNT:
        return (SuspectTable(sequence=sequence, table=None, reason=reason),)
    return (*others, SuspectTable(sequence=sequence, table=table, reason=reason))
