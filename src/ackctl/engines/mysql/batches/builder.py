"""Regroups a stream of events into batches of whole transactions. Rows keep their bytes and their order."""

import uuid
import zlib
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from ackctl.engines.mysql.batches.statements import Change, RowFormat, TableMap, create_event
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.binlog_events import (
    CHECKSUM_SIZE,
    FLAGS_OFFSET,
    HEADER_FLAGS_OFFSET,
    HEADER_SIZE,
    IMAGE_COUNTS,
    SIZE_OFFSET,
    STATEMENT_END_FLAG,
    TABLE_BODY_OFFSET,
    TYPE_OFFSET,
    UnbatchableError,
)
from ackctl.protocol.gtid import GtidSet

BATCH_SIZE = 1024**2
MAX_TRANSACTION_SIZE = 4 * 1024**2
"""A larger transaction gains nothing from a batch, and would have to be held in memory."""

_CRC32_RESIDUE = 0x2144DF1C
"""The checksum of any data that ends with its own checksum."""
_HEARTBEAT_TYPES = (events.HEARTBEAT, events.HEARTBEAT_V2)
_STREAM_EVENT_TYPES = frozenset(
    {events.FORMAT_DESCRIPTION, events.STOP, events.ROTATE, events.PREVIOUS_GTIDS, *_HEARTBEAT_TYPES}
)
"""They belong to no transaction."""


@dataclass(slots=True)
class Batch:
    description: bytes
    """The format description event."""
    changes: list[Change] = field(default_factory=list)
    table_maps: dict[bytes, TableMap] = field(default_factory=dict)
    """One for each table name in `changes`."""
    intervals: list[tuple[bytes, int, int]] = field(default_factory=list)
    size: int = 0
    commit_time: float = 0.0
    """Of the last transaction, by the source's clock."""

    def get_gtid_set(self) -> GtidSet:
        return GtidSet.from_intervals(
            (str(uuid.UUID(bytes=origin)), first, last) for origin, first, last in self.intervals
        )


class BatchBuilder:
    """`add_events` raises `UnbatchableError` at the first transaction that is not plain InnoDB row events.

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
        """By table ID."""
        self._row_formats: dict[bytes, RowFormat] = {}
        """By event header, for the current batch, table maps and assignments."""
        self._begin_body: bytes | None = None
        """Of the previous statement event, if that was a BEGIN."""
        self._time_zone_assignment = self._assignments = ""
        self._gtid: tuple[bytes, int, int] | None = None
        """The latest UUID, number and commit time."""
        self._is_skipping = self._is_announced = self._has_begun = False
        self._changes: list[Change] = []
        self._transaction_size = 0

    def end_batch(self) -> None:
        if self._batch.intervals:
            self.batches.append(self._batch)
            self._batch = Batch(self._batch.description)
            self._batch.table_maps = {item.table_map.name: item.table_map for item, _ in self._changes}
            self._row_formats.clear()

    def add_events(self, stream_events: Iterable[bytes], *, is_compressed: bool = False) -> None:
        """This loop limits the worker's rate, so it handles the frequent cases itself."""
        for event in stream_events:
            event_type = event[TYPE_OFFSET]
            if event_type in _STREAM_EVENT_TYPES and not is_compressed:
                self._add_stream_event(event_type, event)
                continue
            end = len(event)
            if self._has_checksums and not is_compressed:
                if zlib.crc32(event) != _CRC32_RESIDUE:
                    raise UnbatchableError(f"an event with {event_type=} and a wrong checksum")
                end -= CHECKSUM_SIZE
            if event_type == events.GTID:
                self._start_transaction(event)
                continue
            if self._is_skipping and event_type not in events.OTHER_GTID_TYPES:
                continue
            self._transaction_size += end
            if self._transaction_size > self._max_transaction_size:
                raise UnbatchableError(f"a transaction of over {self._max_transaction_size} bytes")
            if event_type == events.TABLE_MAP and self._has_begun:
                known = self._table_maps.get(event[HEADER_SIZE:FLAGS_OFFSET])
                if known is None or known.event[FLAGS_OFFSET:] != event[FLAGS_OFFSET:end]:
                    self._add_table_map(event[:end])
            elif event_type in IMAGE_COUNTS and self._has_begun:
                extra_size = event[TABLE_BODY_OFFSET] | event[TABLE_BODY_OFFSET + 1] << 8
                column_count, start = events.read_packed_integer(event, TABLE_BODY_OFFSET + extra_size)
                start += (column_count + 7 >> 3) * IMAGE_COUNTS[event_type]
                header = event[:SIZE_OFFSET] + event[HEADER_FLAGS_OFFSET:start]
                row_format = self._row_formats.get(header) or self._add_row_format(header)
                self._changes.append((row_format, event[start:end]))
            elif event_type == events.XID and self._has_begun:
                self._commit_transaction()
            elif event_type == events.QUERY and self._is_announced:
                if (
                    body := event[events.QUERY_BODY_OFFSET : end]
                ) == self._begin_body and not self._has_begun:
                    self._has_begun = True
                else:
                    self._add_query(body)
            elif event_type == events.TRANSACTION_PAYLOAD and self._is_announced:
                inner_events = events.iterate_compressed_events(event[:end], self._max_transaction_size)
                self.add_events(inner_events, is_compressed=True)
            elif not (event_type == events.ROWS_QUERY and self._has_begun):
                raise UnbatchableError(f"an event with {event_type=}")

    def _add_stream_event(self, event_type: int, event: bytes) -> None:
        if event_type == events.FORMAT_DESCRIPTION:
            self._start_file(event)
        elif event_type in _HEARTBEAT_TYPES:
            self.is_source_idle = self._gtid is not None and not self._is_announced

    def _start_file(self, event: bytes) -> None:
        """The byte before the checksum names the algorithm. The events of a batch have none."""
        algorithm = event[-CHECKSUM_SIZE - 1]
        if algorithm > 1 or self._is_announced:
            raise UnbatchableError(f"a log file with checksum {algorithm=}, or one inside a transaction")
        self.end_batch()
        self._has_checksums = bool(algorithm)
        self._batch = Batch(event[: -CHECKSUM_SIZE - 1] + bytes(CHECKSUM_SIZE + 1))
        self._table_maps.clear()
        self._row_formats.clear()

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

    def _add_query(self, body: bytes) -> None:
        """A transaction with rows ends with COMMIT instead of an XID if its table is not transactional."""
        query = events.parse_query(body)
        self._begin_body = body if query.statement == b"BEGIN" else None
        if query.time_zone is not None:
            self._time_zone_assignment = f", time_zone = _utf8mb4 x'{query.time_zone.hex()}'"
        if (assignments := query.assignments + self._time_zone_assignment) != self._assignments:
            self._assignments = assignments
            self._row_formats.clear()
        if query.statement == b"BEGIN" and not self._has_begun:
            self._has_begun = True
        elif query.statement == b"COMMIT" and self._has_begun and not self._changes:
            self._commit_transaction()
        elif not (query.statement.startswith(b"SAVEPOINT ") and self._has_begun):
            raise UnbatchableError("a statement event")

    def _add_table_map(self, event: bytes) -> None:
        table_offset = TABLE_BODY_OFFSET + event[TABLE_BODY_OFFSET] + 2
        name = event[TABLE_BODY_OFFSET : table_offset + event[table_offset] + 2]
        self._table_maps[event[HEADER_SIZE:FLAGS_OFFSET]] = TableMap(name, bytes(create_event(event)))
        self._row_formats.clear()

    def _add_row_format(self, header: bytes) -> RowFormat:
        """`header` lacks the size and the position of its event."""
        copy = bytearray(header)
        copy[SIZE_OFFSET:SIZE_OFFSET] = bytes(HEADER_FLAGS_OFFSET - SIZE_OFFSET)
        copy[FLAGS_OFFSET] &= ~STATEMENT_END_FLAG
        flags = int.from_bytes(copy[FLAGS_OFFSET:TABLE_BODY_OFFSET], "little")
        table_map = self._table_maps.get(bytes(copy[HEADER_SIZE:FLAGS_OFFSET]))
        if table_map is None or flags & ~events.KNOWN_ROW_FLAGS:
            raise UnbatchableError(f"a row event with {flags=}, or without a table map")
        self._batch.table_maps[table_map.name] = table_map
        row_format = self._row_formats[header] = RowFormat(self._assignments, table_map, bytes(copy))
        return row_format

    def _commit_transaction(self) -> None:
        assert self._gtid is not None
        batch, (origin, number, commit_time) = self._batch, self._gtid
        intervals = batch.intervals
        batch.changes += self._changes
        if intervals and intervals[-1][2] == number - 1 and intervals[-1][0] == origin:
            intervals[-1] = (origin, intervals[-1][1], number)
        else:
            intervals.append((origin, number, number))
        self._changes.clear()
        self._is_announced = self._has_begun = False
        batch.commit_time = (commit_time & events.COMMIT_TIME_MASK) / 1e6
        batch.size += self._transaction_size
        if batch.size >= self.batch_size:
            self.end_batch()
