"""A switchover that the planner has started ends with the conditions of its start."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import steps
from ackctl.protocol.planner import advance_record
from ackctl.protocol.record import RequestedReplacement, Restart, RestartPhase
from ackctl.protocol.steps.restart import StartRestartSwitchover
from tests.support.guard_refusals import (
    NOW,
    create_ready_cluster,
    create_state,
    set_instance,
    set_record,
    set_spec,
)

REPLACEMENT = [set_instance("db-1", request=RequestedReplacement()), steps.StartSwitchover()]
RESTART = [
    set_record(restart=Restart({"db-1": RestartPhase.PENDING})),
    StartRestartSwitchover("db-1", "db-2"),
]


def withdraw_requests(record):
    return set_instance("db-1", request=None)(replace(record, restart=None))


@pytest.mark.parametrize("start", [REPLACEMENT, RESTART], ids=["replacement", "restart"])
@pytest.mark.parametrize(
    "change",
    [set_record(is_paused=True), set_spec(switchover_window="12:00-12:30 UTC"), withdraw_requests],
    ids=["pause", "window", "withdrawal"],
)
def test_waiting_switchover_is_rolled_back(start, change):
    record, observations = create_state([*start, change], {})
    progress = advance_record(record, observations, NOW, create_ready_cluster().resources)
    assert not progress.refusals and progress.record.switchover is None
    assert not (progress.record.restart and progress.record.restart.failure)
