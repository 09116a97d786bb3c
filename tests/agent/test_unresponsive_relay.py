"""A stall at the end of a stage is a known wait only while the recipient's relay answers."""

from unittest import mock

import pytest

from ackctl.agent.supervision import provisioning
from ackctl.agent.transfer import recipient
from ackctl.agent.transfer.relay.messages import RelayStatus
from ackctl.protocol.configuration import CloneOrder
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample, ActivityState

STALL_TIMEOUT = 60


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([RelayStatus()] * 4, ActivityState.BLOCKED),
        ([None, None, RelayStatus(), None], ActivityState.BLOCKED),
        ([RelayStatus(), None, None, None], ActivityState.STALLED),
    ],
)
async def test_clone_with_an_unresponsive_relay_is_stalled(monkeypatch, answers, expected):
    clock, instance = mock.Mock(**{"monotonic.return_value": 0.0}), mock.MagicMock()
    relay = mock.Mock(exchange_update=mock.AsyncMock(side_effect=answers))
    monkeypatch.setattr(recipient, "RelayProcess", lambda *_: relay)
    monkeypatch.setattr(recipient, "time", clock, raising=False)
    monkeypatch.setattr(provisioning, "time", clock)
    order = CloneOrder(1, mock.Mock(), mock.Mock(), 1000, STALL_TIMEOUT, None)
    attempt = provisioning.CloneAttempt(instance, order)
    for _ in answers:
        clock.monotonic.return_value += STALL_TIMEOUT * 0.6
        await attempt._chain.update_relay(1.0)
        attempt._publish_progress(ActivitySample(position=(1,), blocker="the donor's start of the page copy"))
    assert instance.publish_observation.call_args.kwargs["activities"][ActivityKind.CLONE].state is expected
