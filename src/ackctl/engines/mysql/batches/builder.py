"""Regroups a stream of events into batches of whole transactions. Rows keep their bytes and their order."""

import base64
import uuid
import zlib
from collections import deque
from dataclasses import dataclass, field

from ackctl.engines.mysql.batches import events
from ackctl.engines.mysql.batches.events import (
    CHECKSUM_SIZE,
    FLAGS_OFFSET,
    HEADER_SIZE,
    SIZE_FIELD,
    SIZE_OFFSET,
    STATEMENT_END_FLAG,
    TABLE_BODY_OFFSET,
    UnbatchableError,
)
from ackctl.protocol.gtid import GtidSet

BATCH_SIZE = 512 * 1024
MAX_TRANSACTION_SIZE = 4 * 1024**2
"""A larger transaction gains nothing from a batch, and would have to be held in memory."""

_CRC32_RESIDUE = 0x2144DF1C
"""The checksum of any data that ends with its own checksum."""
_HEARTBEAT_TYPES = (events.HEARTBEAT, events.HEARTBEAT_V2)
_FILE_EVENT_TYPES = (events.STOP, events.ROTATE, events.PREVIOUS_GTIDS)


@dataclass(frozen=True, eq=False, slots=True)
class TableMap:
    name: bytes
    event: bytes


@dataclass(slots=True)
class Statement:
    """MySQL takes the flags of a statement from its first row event, and opens its tables there."""

    settings: tuple[str, int]
    """The assignments of session variables, and the row flags."""
    table_maps: dict[bytes, TableMap] = field(default_factory=dict)
    row_events: list[bytearray] = field(default_factory=list)


@dataclass(slots=True)
class Batch:
    description: bytes
    """The format description event."""
    statements: list[Statement] = field(default_factory=list)
    intervals: list[tuple[bytes, int, int]] = field(default_factory=list)
    size: int = 0
    commit_time: float = 0.0
    """Of the last transaction, by the source's clock."""

    def get_gtid_set(self) -> GtidSet:
        return GtidSet.from_intervals(
            (str(uuid.UUID(bytes=origin)), first, last) for origin, first, last in self.intervals
        )

    def format_queries(self) -> list[str]:
        """BINLOG must end its query: it clears the flag of further results, which would hide their errors."""
        texts = []
        for statement in self.statements:
            statement.row_events[-1][FLAGS_OFFSET] |= STATEMENT_END_FLAG
            table_events = (table_map.event for table_map in statement.table_maps.values())
            data = b"".join((*table_events, *statement.row_events))
            texts.append(f"SET SESSION {statement.settings[0]}; {format_binlog_statement(data)}")
        return texts


def format_binlog_statement(data: bytes) -> str:
    return f"BINLOG '{base64.b64encode(data).decode()}'"


def _copy_event(event: bytes) -> bytearray:
    """The size in the header of `event` can still count its checksum."""
    copy = bytearray(event)
    SIZE_FIELD.pack_into(copy, SIZE_OFFSET, len(copy))
    return copy


class BatchBuilder:
    """`add_event` raises `UnbatchableError` at the first transaction that is not plain InnoDB row events.

    Nothing of that transaction is in a batch, and no further event may be added.
    """

    def __init__(self, executed_set: GtidSet, max_transaction_size: int = MAX_TRANSACTION_SIZE) -> None:
        self.batches: deque[Batch] = deque()
        self.batch_size = BATCH_SIZE
        self.is_source_idle = False
        """The source has sent a heartbeat after a whole transaction."""
        self._executed_intervals = {
            uuid.UUID(origin).bytes: intervals
            for origin, intervals in executed_set.entries
            if ":" not in origin
        }
        self._max_transaction_size = max_transaction_size
        self._batch = Batch(b"")
        self._has_checksums = False
        self._table_maps: dict[bytes, TableMap] = {}
        self._query: events.Query | None = None
        self._time_zone_assignment = self._assignments = ""
        self._gtid: tuple[bytes, int, int] | None = None
        """The latest UUID, number and commit time."""
        self._is_skipping = self._is_announced = self._has_begun = False
        self._rows: list[tuple[tuple[str, int], TableMap, bytearray]] = []
        self._transaction_size = 0

    def end_batch(self) -> None:
        if self._batch.intervals:
            self.batches.append(self._batch)
            self._batch = Batch(self._batch.description)

    def add_event(self, event: bytes) -> None:
        event_type = event[events.TYPE_OFFSET]
        if event_type == events.FORMAT_DESCRIPTION:
            self._start_file(event)
        elif event_type in _HEARTBEAT_TYPES:
            self.is_source_idle = self._gtid is not None and not self._is_announced
        elif event_type not in _FILE_EVENT_TYPES:
            if self._has_checksums:
                if zlib.crc32(event) != _CRC32_RESIDUE:
                    raise UnbatchableError(f"an event with {event_type=} and a wrong checksum")
                event = event[:-CHECKSUM_SIZE]
            if event_type == events.GTID:
                self._start_transaction(event)
            elif not self._is_skipping or event_type in events.OTHER_GTID_TYPES:
                self._add_transaction_event(event_type, event)

    def _start_file(self, event: bytes) -> None:
        """The byte before the checksum names the algorithm. The events of a batch have none."""
        algorithm = event[-CHECKSUM_SIZE - 1]
        if algorithm > 1 or self._is_announced:
            raise UnbatchableError(f"a log file with checksum {algorithm=}, or one inside a transaction")
        self.end_batch()
        self._has_checksums = bool(algorithm)
        self._batch = Batch(event[: -CHECKSUM_SIZE - 1] + bytes(CHECKSUM_SIZE + 1))
        self._table_maps.clear()

    def _start_transaction(self, event: bytes) -> None:
        if self._is_announced or not self._batch.description:
            raise UnbatchableError("a transaction without an end, or a log without a format description")
        self._gtid = origin, number, _ = events.GTID_BODY.unpack_from(event)
        intervals = self._executed_intervals.get(origin)
        self._is_skipping = (
            intervals is not None
            and number <= intervals[-1][1]
            and any(first <= number <= last for first, last in intervals)
        )
        self._is_announced, self.is_source_idle, self._transaction_size = not self._is_skipping, False, 0

    def _add_transaction_event(self, event_type: int, event: bytes) -> None:
        self._transaction_size += len(event)
        if self._transaction_size > self._max_transaction_size:
            raise UnbatchableError(f"a transaction of over {self._max_transaction_size} bytes")
        if event_type in events.ROW_EVENT_TYPES and self._has_begun:
            self._add_rows(event)
        elif event_type == events.TABLE_MAP and self._has_begun:
            self._add_table_map(event)
        elif event_type == events.XID and self._has_begun:
            self._commit_transaction()
        elif event_type == events.QUERY and self._is_announced:
            self._add_query(events.parse_query(event[events.QUERY_BODY_OFFSET :]))
        elif event_type == events.TRANSACTION_PAYLOAD and self._is_announced:
            for inner_event in events.iterate_compressed_events(event, self._max_transaction_size):
                self._add_transaction_event(inner_event[events.TYPE_OFFSET], inner_event)
        elif not (event_type == events.ROWS_QUERY and self._has_begun):
            raise UnbatchableError(f"an event with {event_type=}")

    def _add_query(self, query: events.Query) -> None:
        """A transaction with rows ends with COMMIT instead of an XID if its table is not transactional."""
        if query is not self._query:
            if query.time_zone is not None:
                self._time_zone_assignment = f", time_zone = _utf8mb4 x'{query.time_zone.hex()}'"
            self._query, self._assignments = query, query.assignments + self._time_zone_assignment
        if query.statement == b"BEGIN" and not self._has_begun:
            self._has_begun = True
        elif query.statement == b"COMMIT" and self._has_begun and not self._rows:
            self._commit_transaction()
        elif not (query.statement.startswith(b"SAVEPOINT ") and self._has_begun):
            raise UnbatchableError("a statement event")

    def _add_table_map(self, event: bytes) -> None:
        table_id = event[HEADER_SIZE:FLAGS_OFFSET]
        known = self._table_maps.get(table_id)
        if known is None or known.event[FLAGS_OFFSET:] != event[FLAGS_OFFSET:]:
            table_offset = TABLE_BODY_OFFSET + event[TABLE_BODY_OFFSET] + 2
            name = event[TABLE_BODY_OFFSET : table_offset + event[table_offset] + 2]
            self._table_maps[table_id] = TableMap(name, bytes(_copy_event(event)))

    def _add_rows(self, event: bytes) -> None:
        flags = (event[FLAGS_OFFSET] | event[FLAGS_OFFSET + 1] << 8) & ~STATEMENT_END_FLAG
        table_map = self._table_maps.get(event[HEADER_SIZE:FLAGS_OFFSET])
        if table_map is None or flags & ~events.KNOWN_ROW_FLAGS:
            raise UnbatchableError(f"a row event with {flags=}, or without a table map")
        copy = _copy_event(event)
        copy[FLAGS_OFFSET] = flags
        self._rows.append(((self._assignments, flags), table_map, copy))

    def _commit_transaction(self) -> None:
        assert self._gtid is not None
        batch, (origin, number, commit_time) = self._batch, self._gtid
        statements, intervals = batch.statements, batch.intervals
        for settings, table_map, event in self._rows:
            if (
                not statements
                or statements[-1].settings != settings
                or statements[-1].table_maps.setdefault(table_map.name, table_map) is not table_map
            ):
                statements.append(Statement(settings, {table_map.name: table_map}))
            statements[-1].row_events.append(event)
        if intervals and intervals[-1][2] == number - 1 and intervals[-1][0] == origin:
            intervals[-1] = (origin, intervals[-1][1], number)
        else:
            intervals.append((origin, number, number))
        self._rows.clear()
        self._is_announced = self._has_begun = False
        batch.commit_time = (commit_time & events.COMMIT_TIME_MASK) / 1e6
        batch.size += self._transaction_size
        if batch.size >= self.batch_size:
            self.end_batch()
