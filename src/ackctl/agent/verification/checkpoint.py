"""What remains to be compared, and what was found. This module has no I/O."""

from msgspec import Struct
from msgspec.structs import replace

from ackctl.engines.row_hasher import Key, KeyRange, Table, TableEntry
from ackctl.protocol.verification import Difference, VerificationReport, VerificationState

MAX_PASS_COUNT = 5
"""A cluster that keeps creating and dropping tables would otherwise never finish."""
MAX_DIFFERENCE_COUNT = 20


class Chunk(Struct, eq=False):
    entry: TableEntry
    key_range: KeyRange
    size: int
    """Its part of the estimated size of the table."""


def _is_same_table(left: Table, right: Table) -> bool:
    return (left.schema, left.name) == (right.schema, right.name)


def _identify_entry(entry: TableEntry) -> tuple[Table, str]:
    return entry.table, entry.created_at


class Checkpoint(Struct, kw_only=True):
    """Each pass lists the tables anew, because a rename can move unread rows to a name that was compared."""

    owner: tuple[str, str]
    """The name and the ID of the instance."""
    table_names: tuple[str, ...]
    report: VerificationReport
    chunks: list[Chunk] = []
    """A chunk stays until its comparison is complete."""
    listed_tables: set[tuple[Table, str]] = set()
    """Those of the current pass."""
    known_tables: set[tuple[Table, str]] = set()
    """Those of all passes, except the ones that were gone when their turn came."""
    pass_count: int = 0
    total_size: int = 0
    remaining_size: int = 0

    @classmethod
    def create(
        cls, instance: str, instance_id: str, *, number: int, table_names: tuple[str, ...]
    ) -> "Checkpoint":
        return cls(
            owner=(instance, instance_id), table_names=table_names, report=VerificationReport(number=number)
        )

    def has_same_order(self, other: "Checkpoint") -> bool:
        return (self.owner, self.table_names, self.report.number) == (
            other.owner,
            other.table_names,
            other.report.number,
        )

    def _is_selected(self, table: Table) -> bool:
        return not self.table_names or not {table.name, table.full_name}.isdisjoint(self.table_names)

    def begin_pass(self, entries: list[TableEntry], reference_entries: list[TableEntry]) -> None:
        """Call when no chunk remains. This adds chunks, or gives the report a final state."""
        by_table = {entry.table: entry for entry in (*reference_entries, *entries)}
        selected = [entry for entry in by_table.values() if self._is_selected(entry.table)]
        names = {name for entry in selected for name in (entry.table.name, entry.table.full_name)}
        if not self.pass_count and (unknown_names := sorted(set(self.table_names) - names)):
            self.finish(VerificationState.REFUSED, f"neither copy has the table {unknown_names[0]!r}")
            return
        current_tables = set(map(_identify_entry, selected))
        is_settled = self.pass_count and self.listed_tables <= current_tables & self.known_tables
        if not is_settled and self.pass_count < MAX_PASS_COUNT:
            differing_names = {difference.table for difference in self.report.differences}
            for entry in sorted(selected, key=lambda entry: bool(entry.table.index)):
                if (
                    _identify_entry(entry) not in self.known_tables
                    and entry.table.full_name not in differing_names
                ):
                    self._add_table(entry)
        self.pass_count += 1
        self.listed_tables = current_tables
        self.known_tables |= current_tables
        if not self.chunks:
            self._finish_comparison()

    def _add_table(self, entry: TableEntry) -> None:
        self.chunks.append(Chunk(entry, KeyRange(), entry.size))
        self.total_size += entry.size
        self.remaining_size += entry.size

    def _finish_comparison(self) -> None:
        self.finish(VerificationState.DIFFERENT if self.report.differences else VerificationState.EQUAL)

    def finish(self, state: VerificationState, error: str | None = None) -> None:
        self.report = replace(self.report, state=state, error=error)
        self.chunks, self.listed_tables, self.known_tables = [], set(), set()

    def find_free_chunk(self, busy_chunks: set[Chunk]) -> Chunk | None:
        """An index waits for the rows of its table, whose difference has a key range that can be shown."""
        busy_tables = [chunk.entry.table for chunk in busy_chunks if not chunk.entry.table.index]
        for chunk in self.chunks:
            table = chunk.entry.table
            is_waiting = table.index and any(_is_same_table(table, other) for other in busy_tables)
            if chunk not in busy_chunks and not is_waiting:
                return chunk
        return None

    def split_chunk(self, chunk: Chunk, key: Key, first_size: int) -> None:
        """End `chunk` at `key`, and add a chunk for the rest."""
        if chunk in self.chunks:
            first_size = min(first_size, chunk.size)
            rest = Chunk(chunk.entry, KeyRange(key, chunk.key_range.upper), chunk.size - first_size)
            self.chunks.insert(self.chunks.index(chunk) + 1, rest)
            chunk.key_range, chunk.size = KeyRange(chunk.key_range.lower, key), first_size

    def remove_chunk(self, chunk: Chunk) -> None:
        if chunk in self.chunks:
            self.chunks.remove(chunk)
            self.remaining_size -= chunk.size

    def remove_missing_chunk(self, chunk: Chunk) -> None:
        """Neither copy has its table any more."""
        self.known_tables.discard(_identify_entry(chunk.entry))
        self.remove_chunk(chunk)

    def restart_table(self, chunk: Chunk) -> None:
        """The key has changed, so the bounds of the table's chunks have no meaning."""
        if chunk in self.chunks:
            for other in [other for other in self.chunks if other.entry == chunk.entry]:
                self.remove_chunk(other)
            self._add_table(chunk.entry)

    def add_difference(self, chunk: Chunk, difference: Difference) -> None:
        """Skip the rest of the table."""
        if chunk not in self.chunks:
            return
        for other in [other for other in self.chunks if _is_same_table(other.entry.table, chunk.entry.table)]:
            self.remove_chunk(other)
        self.report = replace(self.report, differences=(*self.report.differences, difference))
        if len(self.report.differences) >= MAX_DIFFERENCE_COUNT:
            self._finish_comparison()
