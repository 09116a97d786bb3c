"""A scan of a binary log starts near its offset, not at the start of the file."""

import io
import struct

import pytest

from ackctl.engines.mysql.checks.logged_statements import find_transaction_start

MIB = 1024**2
GTID_SIZE = 77


def create_log(row_event_size):
    """Each row event has the header of a GTID event from another position as its data."""
    log, offsets = bytearray(b"\xfebin"), []
    while len(log) < 8 * MIB:
        offsets.append(len(log))
        gtid = struct.pack("<IBIIIH", 0, 33, 1, GTID_SIZE, len(log) + GTID_SIZE, 0).ljust(GTID_SIZE, b"\0")
        header = struct.pack("<IBIIIH", 0, 30, 1, row_event_size, len(log) + GTID_SIZE + row_event_size, 0)
        log += gtid + (header + gtid).ljust(row_event_size, b"\0")
    return io.BytesIO(log), offsets


@pytest.mark.parametrize("start", [0, 3 * MIB + 5000, 7 * MIB])
def test_scan_starts_at_a_transaction_shortly_before_its_offset(start):
    log, offsets = create_log(1000)
    assert (offset := find_transaction_start(log, start)) in offsets
    assert start - MIB < offset <= max(start, offsets[0])


def test_scan_within_a_large_transaction_starts_at_the_next_one():
    log, offsets = create_log(3 * MIB)
    assert find_transaction_start(log, MIB) == offsets[1]
    assert find_transaction_start(log, offsets[-1] + MIB) is None
