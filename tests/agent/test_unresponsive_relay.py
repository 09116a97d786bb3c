"""A stall at the end of a stage is a known wait only while the relays of the chain answer."""

import asyncio
import contextlib
from unittest import mock

import psutil
import pytest

from ackctl.agent.jobs.scheduler import Job, JobKind
from ackctl.agent.provisioning import provisioner as provisioning
from ackctl.agent.provisioning import recipient
from ackctl.agent.resources.allocator import Demand, Priority
from ackctl.engines.interface import CloneStatus
from ackctl.protocol.configuration import CloneOrder
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample, ActivityState
from ackctl.relay import source
from ackctl.relay.messages import MemberReport, RelayLimits, RelaySettings, RelayStatus
from tests.agent.test_relay import MIB, NAMES, get_relays, start_chain
from tests.support.agent_harness import PRIMARY, WAIT_TIMEOUT

STALL_TIMEOUT = 60


def create_job():
    return Job(JobKind.MEMBER, Priority.NORMAL, Demand)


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
    attempt = provisioning.CloneAttempt(instance, order, create_job())
    for _ in answers:
        clock.monotonic.return_value += STALL_TIMEOUT * 0.6
        await attempt._chain.update_relay()
        attempt._publish_progress(ActivitySample(position=(1,), blocker="the donor's start of the page copy"))
    assert instance.publish_observation.call_args.kwargs["activities"][ActivityKind.CLONE].state is expected


async def test_suspended_source_relay_ends_a_known_wait_and_obeys_a_stop_request(agent, monkeypatch):
    await start_chain(agent, 64 * MIB, NAMES[:1], max_rate=MIB, stall_timeout=1.0)
    publish_progress = provisioning.CloneAttempt._publish_progress
    sample = ActivitySample(blocker="the donor's start of the page copy")
    monkeypatch.setattr(
        provisioning.CloneAttempt, "_publish_progress", lambda self, _: publish_progress(self, sample)
    )

    async def wait_for_activity(state):
        await agent.wait_until(NAMES[0], lambda seen: seen.activities[ActivityKind.CLONE].state is state)

    await wait_for_activity(ActivityState.BLOCKED)
    (relay,) = get_relays(agent, PRIMARY)
    relay.find_process().suspend()
    await wait_for_activity(ActivityState.STALLED)

    relay.request_stop()
    await wait_for_exit(relay)
    # The member keeps reporting its exit to the source's address, which the next test reuses.
    # It can also have exited since the source did.
    for member in get_relays(agent, NAMES[0]):
        if process := member.find_process():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


async def test_source_relay_ends_after_its_last_recipient_has_vanished(agent):
    await start_chain(agent, 64 * MIB, NAMES[:1], max_rate=MIB, stall_timeout=1.0)
    get_relays(agent, NAMES[0])[0].find_process().kill()
    await wait_for_exit(*get_relays(agent, PRIMARY))


async def wait_for_exit(relay):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while relay.is_running():
            await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("copy_seconds", "silent_seconds", "is_running"),
    [(0, 50, True), (0, 80, False), (10, 110, True), (7200, 7200, True), (7200, 7300, False)],
)
async def test_source_relay_waits_as_long_as_the_planner(
    monkeypatch, copy_seconds, silent_seconds, is_running
):
    limits = RelayLimits(version=(1, 1), max_rate=10**6, stall_timeout=STALL_TIMEOUT, members=("db-2",))
    settings = RelaySettings(
        chain_id="chain", member=None, source_address="127.0.0.1:1", endpoint=mock.MagicMock(), limits=limits
    )
    monkeypatch.setattr(source, "monotonic", clock := mock.Mock(return_value=0.0))
    relay = source.SourceRelay(settings, mock.Mock())
    if copy_seconds:
        clock.return_value = copy_seconds
        relay.append_frame(b"data")
        relay._handle_report(MemberReport(member="db-2"))
    clock.return_value += silent_seconds
    evaluation = asyncio.create_task(relay._evaluate_members())
    await asyncio.sleep(0)
    assert evaluation.cancel() == is_running


@pytest.mark.parametrize(
    ("link_sizes", "expected"), [((1, 2, 3), ActivityState.PROGRESSING), ((1, 1, 1), ActivityState.STALLED)]
)
async def test_clone_progresses_while_its_relay_delivers_bytes(monkeypatch, link_sizes, expected):
    """MySQL counts in megabytes, which take a paced clone longer than `stall_timeout` under a low cap."""
    clock, instance = mock.Mock(**{"monotonic.return_value": 0.0}), mock.MagicMock()
    instance.wait_for_wakeup = mock.AsyncMock()
    answers = [RelayStatus(link_bytes=size) for size in link_sizes]
    relay = mock.Mock(exchange_update=mock.AsyncMock(side_effect=answers))
    monkeypatch.setattr(recipient, "RelayProcess", lambda *_: relay)
    monkeypatch.setattr(provisioning, "time", clock)
    monkeypatch.setattr(provisioning, "_is_copy_complete", lambda _: False)
    order = CloneOrder(1, mock.Mock(), mock.Mock(), 1000, STALL_TIMEOUT, None)
    attempt = provisioning.CloneAttempt(instance, order, create_job())

    async def poll_clone():
        clock.monotonic.return_value += STALL_TIMEOUT * 0.6
        return CloneStatus(copied_bytes=MIB, total_bytes=64 * MIB)

    attempt._poll_clone = poll_clone
    attempt._refresh_order = mock.Mock(side_effect=[True] * len(answers) + [False])
    await attempt._supervise_clone()
    assert instance.publish_observation.call_args.kwargs["activities"][ActivityKind.CLONE].state is expected
