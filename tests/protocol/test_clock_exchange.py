import copy
import random

import pytest

from ackctl.protocol.clock_exchange import (
    MAX_TOKEN_COUNT,
    ClockReading,
    RestoreDetector,
    RestoreEvidence,
    Token,
)

CONTROLLER_ID, OFFSET = 7, 5000.0


def exchange_token(detector, now):
    token = detector.create_token(now)
    assert detector.add_reading(ClockReading(CONTROLLER_ID, now + OFFSET, token), now + 0.001) is None
    return token


@pytest.mark.parametrize(
    ("has_later_token", "lost_seconds", "expected"),
    [
        (True, 0, RestoreEvidence.UNKNOWN_TOKEN),
        (True, 60, RestoreEvidence.UNKNOWN_TOKEN),
        (False, 1, RestoreEvidence.CLOCK_LOSS),
        (False, 0, None),
    ],
)
def test_restore_is_reported_once(has_later_token, lost_seconds, expected):
    detector = RestoreDetector(1)
    token = exchange_token(detector, 100)
    snapshot = copy.deepcopy(detector)
    if has_later_token:
        token = exchange_token(detector, 102)
    for now, evidence in [(103, expected), (104, None)]:
        snapshot.create_token(now)
        reading = ClockReading(CONTROLLER_ID, now + OFFSET + lost_seconds, token)
        assert snapshot.add_reading(reading, now) is evidence


def test_delays_drift_and_other_controllers_are_no_evidence():
    detector, generator, now = RestoreDetector(1), random.Random(1), 10.0
    offsets = {number: generator.uniform(-1e6, 1e6) for number in range(3)}
    tokens = dict.fromkeys(offsets, Token(agent_run_id=2, sent_at=1e9))
    for _ in range(3 * MAX_TOKEN_COUNT):
        number = generator.choices(range(3), (1, 1, 0.0005))[0]
        reading = ClockReading(number, now * 1.0005 + offsets[number], tokens[number])
        now += generator.choice((0.001, 0.001, 30))
        assert detector.add_reading(reading, now) is None
        tokens[number] = detector.create_token(now)
        now += generator.choice((0.001, 2, 30))
