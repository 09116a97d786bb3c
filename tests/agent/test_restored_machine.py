"""An acker's machine is restored with its memory, so its incarnation and its own evidence are unchanged."""

import asyncio
import contextlib
import copy
import time
from unittest.mock import Mock

import pytest

from ackctl.agent.http import stream
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.clock import RunningClock
from ackctl.protocol.clock_exchange import RestoreDetector
from ackctl.protocol.configuration import FENCED_ROLE
from tests.agent.test_log_continuity import wait_for_successor
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT
from tests.support.engine_cluster import wait_until


@pytest.fixture
async def restore_machine(agent, monkeypatch):
    """Connect a controller's real stream, and return a function that leaves one kind of evidence."""
    detectors, add_reading = asyncio.Queue(), RestoreDetector.add_reading

    def record_reading(detector, reading, now):
        evidence = add_reading(detector, reading, now)
        if reading.token.sent_at:
            detectors.put_nowait(detector)
        return evidence

    async def restore(evidence):
        detector = await asyncio.wait_for(detectors.get(), WAIT_TIMEOUT)
        if evidence == "wall_clock":
            monkeypatch.setattr(time, "time", lambda read_time=time.time: read_time() + 60)
        elif evidence == "stopped_clock":
            read_clock = stream._read_hardware_clock
            monkeypatch.setattr(stream, "_read_hardware_clock", lambda: read_clock() - 60)
            controller.subscribe_cluster("other")
        else:
            snapshot = copy.deepcopy(detector)

            async def has_later_token():
                return controller._token.sent_at > snapshot._token_times[-1]

            await wait_until(has_later_token)
            controller._connection.cancel()
            vars(detector).update(vars(snapshot))

    monkeypatch.setattr(RestoreDetector, "add_reading", record_reading)
    await agent.create_cluster(REPLICA)
    controller = HostStream(
        "a1",
        lambda: agent.session.ws_connect(f"{agent.base_url}/v1/stream", autoping=False),
        RunningClock(),
        WAIT_TIMEOUT,
        Mock(),
    )
    task = asyncio.create_task(controller.keep_connected())
    yield restore
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


@pytest.mark.parametrize("evidence", ["token", "stopped_clock", "wall_clock"])
async def test_restored_acker_without_its_source_confirms_no_fence(agent, restore_machine, evidence):
    first = agent.observations[REPLICA].incarnation
    await agent.confirm_role(PRIMARY, FENCED_ROLE)
    await agent.wait_until(REPLICA, lambda seen: not seen.is_source_connected)
    await restore_machine(evidence)
    await agent.wait_for_notice(REPLICA, "machine_restored")
    fence = await agent.send_configuration(REPLICA, role=FENCED_ROLE)
    assert (await wait_for_successor(agent, first)).continued_incarnations == ()
    assert fence.version not in [seen.confirmed_version for seen in agent.history]


async def test_paused_acker_counts_again_once_it_holds_what_its_source_does(agent, restore_machine):
    async def write_and_read_loss():
        await agent.write_key()
        return agent.host.instances[REPLICA].position_file.current.continuity.has_loss

    incarnations = {name: agent.observations[name].incarnation for name in (PRIMARY, REPLICA)}
    await restore_machine("stopped_clock")
    await agent.wait_for_notice(REPLICA, "machine_restored")
    await wait_until(write_and_read_loss, lambda has_loss: not has_loss)
    for name, incarnation in incarnations.items():
        assert (await agent.confirm_role(name, FENCED_ROLE)).incarnation == incarnation
