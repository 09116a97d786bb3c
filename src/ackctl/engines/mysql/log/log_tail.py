"""Finds the tail of a crashed server's binary log, and whether recovery can roll it back.

Recovery reads only the last file, and only if it is marked as in use. It commits the prepared transactions
whose XID events it finds there, and rolls back the others. A rotation waits until none is prepared.

Transactions commit in log order, and a session logs its next transaction only after the previous one has
committed. A second transaction of one session therefore proves all commits up to its first.
"""

import contextlib
import os
import struct
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

import zstandard
from msgspec.structs import replace

from ackctl.engines.interface import EngineError, LogTail
from ackctl.engines.mysql.formats.log_files import get_header_size, open_log
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.tail import CutTail

_MAGIC = b"\xfebin"
_EVENT_HEADER = struct.Struct("<4xB4xI6x")
"""The type and the size."""
_FILE_FLAGS_OFFSET = 21
_IN_USE_FLAG = 1
_GTID_BODY = struct.Struct("<x16sQ")
_QUERY_BODY = struct.Struct("<I4xB2xH")
"""The session, and the sizes of the database name and the status variables, which precede the statement."""
_MAX_QUERY_PREFIX_SIZE = 2**17
_MAX_SEARCHED_EVENT_COUNT = 1000
_NUMBER = struct.Struct("<Q")

_QUERY_EVENT_TYPE = 2
_ROTATE_EVENT_TYPE = 4
_GTID_EVENT_TYPE = 33
_PREVIOUS_GTIDS_EVENT_TYPE = 35
_PAYLOAD_EVENT_TYPE = 40
_TAGGED_GTID_EVENT_TYPE = 42
_UNCOMPRESSED_SIZE_FIELD = 3
_ROW_TRANSACTION_EVENT_TYPES = frozenset({16, 19, 29, 30, 31, 32, 39})
"""XID, table map, rows query, and the four kinds of row events."""
_ROW_TRANSACTION_STATEMENTS = (b"BEGIN", b"SAVEPOINT ")
_XA_END_STATEMENTS = (b"XA COMMIT ", b"XA ROLLBACK ")
_DESCRIPTIONS_BY_STATEMENT = {b"XA ": "an XA transaction", b"COMMIT": "a non-transactional or empty change"}


def is_log_in_use(log_path: Path, keyring_path: Path) -> bool:
    with open_log(log_path, keyring_path) as log:
        header = log.read(_FILE_FLAGS_OFFSET + 1)
    if not header.startswith(_MAGIC) or len(header) <= _FILE_FLAGS_OFFSET:
        raise EngineError(f"{log_path} is damaged")
    return bool(header[_FILE_FLAGS_OFFSET] & _IN_USE_FLAG)


def find_log_tail(
    log_path: Path, keyring_path: Path, order: CutTail, earlier_paths: Sequence[Path] = ()
) -> LogTail | None:
    """The tail has a `cut_error` unless it consists of row changes in transactional tables.

    A rotation does not wait for XA COMMIT or XA ROLLBACK, and later headers omit it. Recovery then ignores
    it, but readers would receive it. Such a tail, at the end of one of `earlier_paths`, can be cut too.
    """
    tail = _scan_file(log_path, keyring_path, _TailScan(order))
    if tail and (tail.committed_set or not tail.cut_error):
        return tail
    with contextlib.suppress(EngineError):
        if omitted := _find_omitted_tail(log_path, keyring_path, order, earlier_paths):
            later_order = CutTail(order.incarnation, order.retained_set | omitted.gtid_set)
            if (later := _scan_file(log_path, keyring_path, _TailScan(later_order))) is None:
                return omitted
            return replace(
                later,
                gtid_set=omitted.gtid_set | later.gtid_set,
                cut_error=omitted.cut_error or later.cut_error,
                earlier_cuts=((omitted.path, omitted.offset),),
            )
    return tail


def _find_omitted_tail(
    log_path: Path, keyring_path: Path, order: CutTail, earlier_paths: Sequence[Path]
) -> LogTail | None:
    first_number = find_first_number(log_path, keyring_path, order.incarnation)
    if first_number is None or first_number > order.last_retained_number + 1:
        for path in reversed(earlier_paths):
            if find_first_number(path, keyring_path, order.incarnation):
                return _scan_file(path, keyring_path, _TailScan(order, is_omitted=True))
    return None


def _scan_file(log_path: Path, keyring_path: Path, scan: "_TailScan") -> LogTail | None:
    is_in_use = is_log_in_use(log_path, keyring_path)
    with open_log(log_path, keyring_path) as log:
        for offset, event_type, size in iterate_events(log):
            try:
                scan.add_event(log, offset, event_type, size)
            except (struct.error, IndexError) as error:
                raise EngineError(f"{log_path} has a malformed event at {offset=}") from error
    if scan.last_number < scan.first_number:
        return None
    if not (is_in_use or scan.is_omitted):
        scan.cut_error = "was closed or recovered, so its transactions are committed"
    return LogTail(
        scan.create_prefix(scan.last_number),
        scan.create_prefix(scan.committed_number),
        scan.cut_error and f"the tail of {log_path} {scan.cut_error}",
        path=str(log_path),
        offset=get_header_size(log_path) + scan.offset,
    )


def find_first_number(log_path: Path, keyring_path: Path, server_uuid: str) -> int | None:
    """Return the number of the server's first untagged transaction in a file that may be growing."""
    expected_origin = uuid.UUID(server_uuid).bytes
    with open_log(log_path, keyring_path) as log:
        for index, (_, event_type, _) in enumerate(iterate_events(log)):
            if index == _MAX_SEARCHED_EVENT_COUNT:
                raise EngineError(f"the first {index} events of {log_path} have no GTID of {server_uuid}")
            if event_type == _GTID_EVENT_TYPE:
                origin, number = _GTID_BODY.unpack(log.read(_GTID_BODY.size))
                if origin == expected_origin:
                    return int(number)
    return None


class _TailScan:
    def __init__(self, order: CutTail, *, is_omitted: bool = False) -> None:
        self.is_omitted = is_omitted
        """The header of a later file lacks the whole tail."""
        self.first_number = order.last_retained_number + 1
        self.last_number = self.committed_number = order.last_retained_number
        self.offset = 0
        self.cut_error: str | None = None
        self._origin = order.incarnation
        self._server_uuid = uuid.UUID(order.incarnation).bytes
        self._is_own_transaction = False
        self._numbers_by_session: dict[int, int] = {}

    def create_prefix(self, last_number: int) -> GtidSet:
        has_transactions = last_number >= self.first_number
        return GtidSet.from_intervals([(self._origin, self.first_number, last_number)] * has_transactions)

    def add_event(self, log: BinaryIO, offset: int, event_type: int, size: int) -> None:
        if event_type == _PREVIOUS_GTIDS_EVENT_TYPE:
            number = _find_last_number(log.read(size - _EVENT_HEADER.size), self._server_uuid)
            if number >= self.first_number:
                self.last_number = self.committed_number = number
                self.cut_error = "begins in an earlier file, whose transactions are committed"
        elif event_type == _GTID_EVENT_TYPE:
            origin, number = _GTID_BODY.unpack(log.read(_GTID_BODY.size))
            self._is_own_transaction = origin == self._server_uuid and number >= self.first_number
            is_next = self._is_own_transaction and number == self.last_number + 1
            if (self._is_own_transaction or self.offset) and not is_next:
                self.cut_error = f"lacks {self._origin}:{self.last_number + 1} at {offset=}"
            if self._is_own_transaction:
                self.offset, self.last_number = self.offset or offset, number
        elif self.offset:
            is_compressed = event_type == _PAYLOAD_EVENT_TYPE
            for event in _iterate_payload(log) if is_compressed else [(log, event_type, size)]:
                if description := self._add_transaction_event(*event):
                    self.cut_error = self.cut_error or f"has {description} at {offset=}"

    def _add_transaction_event(self, stream: BinaryIO, event_type: int, size: int) -> str | None:
        """Return a description of the event if a recovery may not roll it back."""
        if event_type in ({_ROTATE_EVENT_TYPE} if self.is_omitted else _ROW_TRANSACTION_EVENT_TYPES):
            return None
        if event_type == _TAGGED_GTID_EVENT_TYPE:
            self._is_own_transaction = False
            return "a tagged GTID"
        if event_type != _QUERY_EVENT_TYPE:
            return f"an event with {event_type=}"
        body = stream.read(min(size - _EVENT_HEADER.size, _MAX_QUERY_PREFIX_SIZE))
        session, name_size, variables_size = _QUERY_BODY.unpack_from(body)
        statement = body[_QUERY_BODY.size + variables_size + name_size + 1 :]
        if self._is_own_transaction and statement.startswith(b"BEGIN"):
            self.committed_number = max(self.committed_number, self._numbers_by_session.get(session, 0))
            self._numbers_by_session[session] = self.last_number
        if statement.startswith(_XA_END_STATEMENTS if self.is_omitted else _ROW_TRANSACTION_STATEMENTS):
            return None
        texts = (text for prefix, text in _DESCRIPTIONS_BY_STATEMENT.items() if statement.startswith(prefix))
        return next(texts, "DDL or another logged statement")


def iterate_events(log: BinaryIO, offset: int = len(_MAGIC)) -> Iterator[tuple[int, int, int]]:
    """Yield the offset, the type and the size of each complete event, with `log` positioned at its body."""
    log_size = log.seek(0, os.SEEK_END)
    while offset + _EVENT_HEADER.size <= log_size:
        log.seek(offset)
        event_type, size = _EVENT_HEADER.unpack(log.read(_EVENT_HEADER.size))
        if not _EVENT_HEADER.size <= size <= log_size - offset:
            return
        yield offset, event_type, size
        offset += size


def _iterate_payload(log: BinaryIO) -> Iterator[tuple[BinaryIO, int, int]]:
    """Yield a stream at the body, the type and the size of each event of a compressed transaction."""
    fields = {}
    while field_type := log.read(1)[0]:
        value = log.read(log.read(1)[0])
        fields[field_type] = int.from_bytes(value[len(value) > 1 :], "little")
    offset, uncompressed_size = 0, fields.get(_UNCOMPRESSED_SIZE_FIELD, 0)
    try:
        with zstandard.ZstdDecompressor().stream_reader(log, closefd=False) as stream:
            while not offset or offset < uncompressed_size:
                stream.seek(offset)
                event_type, size = _EVENT_HEADER.unpack(stream.read(_EVENT_HEADER.size))
                yield stream, event_type, size
                offset += max(size, _EVENT_HEADER.size)
    except (zstandard.ZstdError, struct.error) as error:
        raise EngineError(f"cannot decompress a transaction of the binary log: {error}") from error


def _find_last_number(encoded_set: bytes, server_uuid: bytes) -> int:
    """Return the last untagged transaction of the server in a binary GTID set, or 0."""
    if (index := encoded_set.find(server_uuid, _NUMBER.size)) < 0:
        return 0
    index += len(server_uuid)
    # A set with tags has a format code in this byte, and the empty tag of a server sorts first.
    if encoded_set[_NUMBER.size - 1]:
        if encoded_set[index]:
            return 0
        index += 1
    (interval_count,) = _NUMBER.unpack_from(encoded_set, index)
    end_number: int = _NUMBER.unpack_from(encoded_set, index + 2 * _NUMBER.size * interval_count)[0]
    return end_number - 1
