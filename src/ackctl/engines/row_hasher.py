"""The optional capability of an engine to hash ranges of rows at a chosen position of the primary's log.

A position is the number of a GTID of the primary's incarnation. Its snapshot has that transaction, and
all that the primary has committed earlier.
"""

from abc import ABC, abstractmethod

from msgspec import Struct

from ackctl.protocol.gtid import GtidSet


class UnreadableRowsError(Exception):
    """The storage engine has failed or crashed in a scan. Another attempt would have the same result."""


class ScanRefusedError(Exception):
    """The range cannot be hashed although the copy is sound, such as one that takes too long to read."""


class Table(Struct, frozen=True, omit_defaults=True):
    schema: str
    name: str
    index: str = ""
    """Set if only the entries of this secondary index are meant."""

    @property
    def full_name(self) -> str:
        return f"{self.schema}.{self.name}" if self.schema else self.name


class TableEntry(Struct, frozen=True, omit_defaults=True):
    table: Table
    size: int
    row_count: int
    """This and `size` are estimates."""
    created_at: str = ""
    """It changes when another table takes the name."""


class Key(Struct, frozen=True):
    values: tuple[str | None, ...]
    """Only the engine interprets these."""
    text: str
    """Empty for the key of a secondary index, whose values no report may have."""


class KeyRange(Struct, frozen=True, omit_defaults=True):
    """The keys after `lower`, up to and including `upper`. None is no bound."""

    lower: Key | None = None
    upper: Key | None = None

    def describe(self) -> str:
        bounds = (("after", self.lower), ("up to", self.upper))
        text = " ".join(f"{word} {key.text}" for word, key in bounds if key and key.text)
        return text and f"the keys {text}"


class RangeHash(Struct, frozen=True, kw_only=True, omit_defaults=True):
    definition: str = ""
    """A digest of the table's definition. Empty if the table does not exist."""
    row_count: int = 0
    checksum: str = ""
    """Empty if nothing was read: the index is gone, or the bounds belong to an earlier key."""


class RowReader(ABC):
    """One snapshot. A position is reserved and opened before any scan, and any error ends the reader.

    No method makes a commit on the primary wait. A scan fails if it would delay a change of a definition.
    """

    @abstractmethod
    async def reserve_position(self, primary_uuid: str, min_number: int, locked_table: Table | None) -> int:
        """Reserve and return a current position, not before `min_number`. It replaces an earlier one.

        A replica applies nothing beyond it until `open_snapshot`. The definition of `locked_table` will be
        that of the snapshot, whereas other tables may show a later one.
        """

    @abstractmethod
    async def try_move_position(self, number: int) -> bool:
        """On a replica, reserve the later position `number` instead. A distant one always succeeds."""

    @abstractmethod
    async def open_snapshot(self) -> GtidSet:
        """Wait until the reserved position is applied, and return the transactions of the snapshot."""

    @abstractmethod
    async def find_range_end(self, table: Table, key_range: KeyRange, row_count: int) -> Key | None:
        """Return a key that divides the range after `row_count` rows or a few times as many, or None."""

    async def guess_split_keys(self, table: Table, part_count: int) -> list[Key]:
        """Return, in order and without a scan, keys that may divide `table` into `part_count` equal parts."""
        return []

    @abstractmethod
    async def hash_range(self, table: Table, key_range: KeyRange) -> RangeHash: ...

    @abstractmethod
    def close(self) -> None: ...


class RowHasher(ABC):
    """Valid for one connection. Errors other than those of this module are `EngineError`."""

    max_reader_count: int
    """The number of concurrent readers that one comparison can use."""

    @abstractmethod
    async def list_tables(self) -> list[TableEntry]:
        """Return the user's tables, followed by their secondary indexes."""

    def list_account_tables(self) -> list[TableEntry]:
        """Return the tables that `list_tables` omits, because an adopted server can have local accounts."""
        return []

    @abstractmethod
    async def open_reader(self) -> RowReader: ...


def get_position(gtid_set: GtidSet, primary_uuid: str) -> int:
    """A client can commit a number beyond a gap, but the primary always assigns the lowest free one."""
    intervals = dict(gtid_set.entries).get(primary_uuid, ())
    return intervals[0][1] if intervals and intervals[0][0] == 1 else 0
