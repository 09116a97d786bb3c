"""A repeated scan of a binary log starts near its offset, not at the start of the file."""

import io
import struct

from ackctl.engines.mysql.checks.alterations import _iterate_events_near
from tests.support.known_issues import mark_known_issue

MIB = 1024**2


def create_log(event_size):
    event = struct.pack("<IBIIIH", 0, 30, 1, event_size, 0, 0).ljust(event_size, b"\0")
    return io.BytesIO(b"\xfebin" + event * (8 * MIB // event_size))


def test_repeated_scan_omits_only_events_before_its_start():
    log, checkpoints = create_log(1000), {}
    events = list(_iterate_events_near(log, 6 * MIB, checkpoints))
    for start in (7 * MIB, 3 * MIB + 5000, 0):
        found = list(_iterate_events_near(log, start, checkpoints))
        assert start - MIB - 1000 < found[0][0] <= max(start, 4)
        assert found == events[-len(found) :]


def test_checkpoints_of_a_replaced_file_are_not_used():
    checkpoints = {}
    list(_iterate_events_near(create_log(1000), 0, checkpoints))
    assert len(list(_iterate_events_near(create_log(777), 6 * MIB, checkpoints))) == 8 * MIB // 777


@mark_known_issue("no event boundary is known before the first scan of a file")
def test_first_scan_starts_near_its_offset():
    assert next(_iterate_events_near(create_log(1000), 7 * MIB, {}))[0] > 5 * MIB
