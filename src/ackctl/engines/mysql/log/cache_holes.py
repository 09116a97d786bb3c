"""Finds transactions in the binary log whose cache file may have had a hole.

A failed write of a session's cache file drops the buffer, which can hold the end of earlier statements. The
rollback of the failed statement then seeks past those bytes. The hole therefore begins at a page boundary of
the cache and ends with an event. The cache has no GTID event and no checksums.
"""

import os
import re
import struct
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import READ_BUFFER_SIZE, get_header_size, open_log

PAGE_SIZE = 4096

_HEADER = struct.Struct("<4xB4xII2x")
"""The type, the size, and the end position modulo 2**32."""
_GTID_TYPES = frozenset({events.GTID, *events.OTHER_GTID_TYPES})
_GTID_HEADER_PATTERN = re.compile(rb"(?s)(?=.{4}[%b].{5}\0{3}.{6})" % re.escape(bytes(_GTID_TYPES)))
"""A GTID event has fewer than 256 bytes."""
_VALID_TYPES = range(1, 50)


@dataclass
class HoleScan:
    """The result for one file."""

    next_offset: int
    """The start of the last transaction, which may be incomplete."""
    event_count: int = 0
    suspect_offsets: set[int] = field(default_factory=set)
    """The transactions that a replica can apply and that may have a hole."""
    is_unreadable: bool = False
    """A hole covers an event header, so no replica can receive that transaction or a later one."""


def _find_transaction(log: BinaryIO, offset: int) -> int | None:
    """Return the offset of the first GTID event at or after `offset`, which can be inside an event."""
    while True:
        log.seek(offset)
        chunk = log.read(READ_BUFFER_SIZE + _HEADER.size)
        for match in _GTID_HEADER_PATTERN.finditer(chunk):
            _, size, end_position = _HEADER.unpack_from(chunk, match.start())
            if (offset + match.start() + size) % 2**32 == end_position:
                return offset + match.start()
        if len(chunk) < READ_BUFFER_SIZE + _HEADER.size:
            return None
        offset += READ_BUFFER_SIZE


def scan_log(
    path: Path, keyring_path: Path, offset: int, *, has_checksums: bool, max_event_count: int
) -> HoleScan:
    """Examine the transactions that begin at or after `offset`, in a file that may be growing."""
    is_encrypted = get_header_size(path) > 0
    with open_log(path, keyring_path) as log:
        if (start := _find_transaction(log, offset)) is None:
            return HoleScan(offset)
        scan, offset, cache_size, log_size = HoleScan(start), start, 0, log.seek(0, os.SEEK_END)
        while offset + _HEADER.size <= log_size and scan.event_count < max_event_count:
            log.seek(offset)
            event_type, size, _ = _HEADER.unpack(log.read(_HEADER.size))
            if size < _HEADER.size or event_type not in _VALID_TYPES:
                scan.is_unreadable = True
                scan.suspect_offsets.discard(scan.next_offset)
                break
            if offset + size > log_size:
                break
            if event_type in _GTID_TYPES:
                scan.next_offset, cache_size = offset, 0
            elif event_type not in (events.XID, events.ROTATE):
                cached_size = size - events.CHECKSUM_SIZE * has_checksums
                cache_size += cached_size
                suffix_size = (cache_size - 1) % PAGE_SIZE + 1
                may_end_hole = event_type == events.TRANSACTION_PAYLOAD
                if suffix_size <= cached_size and cache_size > PAGE_SIZE:
                    log.seek(offset + cached_size - suffix_size)
                    # A hole in an encrypted cache file is read as random bytes.
                    may_end_hole |= is_encrypted or not any(log.read(suffix_size))
                if may_end_hole:
                    scan.suspect_offsets.add(scan.next_offset)
            offset += size
            scan.event_count += 1
    return scan
