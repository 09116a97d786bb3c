"""The controller's stream against a real agent whose instance has many origins."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.clock import RunningClock
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.messages import Report, Subscribe
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.report_patches import ReportDecoder
from tests.support.agent_harness import WAIT_TIMEOUT

CLUSTER, INSTANCE = "old", "old-1"


def publish_transaction(agent, number):
    held_set = GtidSet.from_intervals([*((f"u{index}", 1, 9) for index in range(100)), ("u7x", 1, number)])
    observation = Observation(
        cluster=CLUSTER, instance=INSTANCE, state=InstanceState.RUNNING, held_set=held_set
    )
    for listener in agent.host.listeners:
        listener(observation)
    return observation


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.005)


async def receive_report(socket, predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate(report := msgspec.msgpack.decode(await socket.receive_bytes(), type=Report)):
            pass
    return report


async def test_controller_restores_patched_sets_on_each_connection(agent, monkeypatch):
    patched_reports, sockets, apply_patches = [], [], ReportDecoder.apply_patches

    def record_patches(decoder, report):
        patched_reports.extend(report.gtid_patches)
        return apply_patches(decoder, report)

    async def connect():
        sockets.append(await agent.session.ws_connect(f"{agent.base_url}/v1/stream", autoping=False))
        return sockets[-1]

    monkeypatch.setattr(ReportDecoder, "apply_patches", record_patches)
    stream = HostStream("a1", connect, RunningClock(), WAIT_TIMEOUT, Mock())
    stream.subscribe_cluster(CLUSTER)
    task = asyncio.create_task(stream.keep_connected())
    try:
        for count in (1, 2):
            await wait_until(lambda count=count: len(sockets) == count and stream.has_reported(CLUSTER))
            for number in (1, 2, 3):
                expected = {INSTANCE: publish_transaction(agent, 10 * count + number)}
                await wait_until(lambda expected=expected: stream.get_observations(CLUSTER) == expected)
            assert len(patched_reports) == 2 * count
            await sockets[-1].close()
    finally:
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task


async def test_controller_that_does_not_accept_patches_receives_complete_sets(agent):
    async with agent.session.ws_connect(f"{agent.base_url}/v1/stream") as socket:
        await socket.send_bytes(msgspec.msgpack.encode(Subscribe(added_clusters=(CLUSTER,))))
        await receive_report(socket, lambda report: report.subscribed_clusters)
        for number in (1, 2):
            expected = publish_transaction(agent, number)
            report = await receive_report(socket, lambda report: report.observations)
            assert (report.observations, report.gtid_patches) == ((expected,), {})
