import pytest

from ackctl.agent.instance.activities import ActivityTracker
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample

APPLY = ActivityKind.APPLY
FIRST, SECOND = ActivitySample(position=(1,)), ActivitySample(position=(2,))
BLOCKED = ActivitySample(position=(1,), blocker="backup lock")


@pytest.mark.parametrize(
    ("samples", "expected_state"),
    [
        ({0: FIRST, 4: FIRST}, "progressing"),
        ({0: FIRST, 5: FIRST}, "stalled"),
        ({0: FIRST, 10_000: SECOND}, "progressing"),
        ({0: FIRST, 9: FIRST, 10: SECOND}, "progressing"),
        ({0: BLOCKED, 10_000: BLOCKED}, "blocked"),
        ({0: BLOCKED, 10_000: BLOCKED, 10_001: FIRST}, "progressing"),
        ({0: FIRST, 1: None, 10_000: FIRST}, "progressing"),
        ({0: FIRST, 1: ActivitySample(error="duplicate key")}, "failed"),
    ],
)
def test_stall_timeout_runs_only_without_progress(samples, expected_state):
    tracker = ActivityTracker({APPLY: 5.0})
    for now, sample in samples.items():
        activities = tracker.add_samples({APPLY: sample} if sample else {}, now)
    assert activities[APPLY].state == expected_state
