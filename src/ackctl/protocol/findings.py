"""What a check on an agent finds about the rows of a cluster, for the planner to act on."""

from msgspec import Struct

MAX_SUSPECT_COUNT = 16
"""Of one instance. More are reported as one suspect for all tables."""


class SuspectTable(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The rows of `table` may differ: on every replica if the primary reports it, else on the reporter."""

    sequence: int
    """Rises for each instance, also across agent restarts. The planner acts on each value once."""
    table: str | None
    """`SCHEMA.TABLE`, or None for all tables."""
    reason: str
    """For the event log. It names no value of a row."""
    blocks_promotion: bool = False
    """Clients may have seen values that only the primary has, so a failover could lose them."""
    doubts_reporter: bool = False
    """The primary's own rows may be the wrong ones, so a difference does not show that a replica's are."""
    doubted_sequence: int = 0
    """The `sequence` of the replaced suspect that has set `doubts_reporter`, or 0 if this one has."""

    def has_new_doubt(self, recorded_sequence: int) -> bool:
        """A doubt up to `recorded_sequence` is in the record already, or a comparison has ended it."""
        return self.doubts_reporter and (self.doubted_sequence or self.sequence) > recorded_sequence


def append_suspect(
    suspects: tuple[SuspectTable, ...],
    table: str | None,
    reason: str,
    now: float,
    *,
    blocks_promotion: bool = False,
    doubts_reporter: bool = False,
) -> tuple[SuspectTable, ...]:
    """Return `suspects` with a new entry for `table`, which replaces the earlier entries that it covers.

    `now` is the wall time. It keeps the sequence above that of a state file that was rolled back.
    """
    sequence = max(suspects[-1].sequence + 1 if suspects else 1, int(now * 1000))
    others = tuple(suspect for suspect in suspects if suspect.table != table)
    if table is None or len(others) >= MAX_SUSPECT_COUNT:
        table, others = None, ()
    replaced = [suspect for suspect in suspects if suspect not in others]
    blocks_promotion |= any(suspect.blocks_promotion for suspect in replaced)
    doubted_sequences = [item.doubted_sequence or item.sequence for item in replaced if item.doubts_reporter]
    return (
        *others,
        SuspectTable(
            sequence=sequence,
            table=table,
            reason=reason,
            blocks_promotion=blocks_promotion,
            doubts_reporter=doubts_reporter or bool(doubted_sequences),
            doubted_sequence=0 if doubts_reporter else max(doubted_sequences, default=0),
        ),
    )
