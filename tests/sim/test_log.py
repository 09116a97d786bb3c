import random

import pytest

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.sim.log import INDEX_INTERVAL, Log, list_segments
from ackctl.sim.records import RECORD_HEADER, Batch, decode_batch, encode_batch

ORIGIN = "11111111-1111-1111-1111-111111111111"
VALUE_SIZE = 1000
TRANSACTION_COUNT = 1000
LOG_RETENTION = 1024**2


@pytest.fixture
def log(tmp_path):
    log = Log(tmp_path, [], 0, EMPTY_GTID_SET, LOG_RETENTION)
    for number in range(1, TRANSACTION_COUNT + 1):
        batch = Batch(ORIGIN, number, 1, 0.0, 0.0, [b"key"], [bytes(VALUE_SIZE)])
        log.append_records(encode_batch(batch), [batch])
    return log


def read_first_number(log, intervals):
    records, _ = log.read_records(log.find_position(GtidSet.parse(f"{ORIGIN}:{intervals}")), VALUE_SIZE)
    return decode_batch(records[0][RECORD_HEADER.size :], 0.0).first_number


def test_catch_up_starts_shortly_before_the_first_missing_transaction(log):
    assert len(log.segments) > 2
    for last_number in random.Random(0).sample(range(1, TRANSACTION_COUNT), 200):
        first_number = read_first_number(log, f"1-{last_number}")
        assert last_number - INDEX_INTERVAL // VALUE_SIZE <= first_number <= last_number + 1


def test_catch_up_starts_before_a_gap(log):
    assert read_first_number(log, f"1-400:402-{TRANSACTION_COUNT}") <= 401


def test_reopened_log_finds_transactions_that_its_index_lacks(log, tmp_path):
    reopened = Log(tmp_path, list_segments(tmp_path), log.end_position, log.held.get_set(), LOG_RETENTION)
    assert 1 < read_first_number(reopened, "1-600") <= 601


def test_index_does_not_offer_a_purged_position(log):
    del log.segments[0]
    assert log.find_position(GtidSet.parse(f"{ORIGIN}:1-100")) is None
