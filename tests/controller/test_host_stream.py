"""The stream against a scripted agent. Tests advance the clock themselves."""

import asyncio
import contextlib
import time
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from ackctl.controller.agents import host_stream
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.clock import MAX_TICK_DURATION, STALL_DURATION, RunningClock
from ackctl.controller.http.status import Assessment
from ackctl.controller.reconcile.reconciler import Reconciler
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.messages import PROTOCOL_VERSION, Report, Subscribe
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.pacing import DeclaredCapacity
from tests.support.controller_records import create_placed_record

OBSERVATION = Observation(cluster="pay", instance="pay-1", state=InstanceState.RUNNING)
TIMEOUT = 2.5


async def wait_until(predicate):
    async with asyncio.timeout(30):
        while not predicate():
            await asyncio.sleep(0.005)


class ScriptedAgent:
    def __init__(self):
        self.subscriptions = asyncio.Queue()
        self.clock = RunningClock()

    async def serve_stream(self, request):
        self.socket = socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for frame in socket:
            self.subscriptions.put_nowait(msgspec.msgpack.decode(frame.data, type=Subscribe))
        return socket

    async def answer_subscription(self):
        assert (await asyncio.wait_for(self.subscriptions.get(), 30)).added_clusters == ("pay",)
        await self.socket.send_bytes(
            msgspec.msgpack.encode(Report((OBSERVATION,), ("pay",), protocol_version=PROTOCOL_VERSION))
        )
        await wait_until(lambda: self.stream.has_reported("pay"))

    def advance_clock(self, seconds):
        self.clock.now += seconds
        self.stream.check_timeouts()


@pytest.fixture
async def agent():
    agent, application = ScriptedAgent(), web.Application()
    application.router.add_get("/", agent.serve_stream)
    async with TestServer(application) as server, aiohttp.ClientSession() as session:
        agent.stream = HostStream(
            "a1", lambda: session.ws_connect(server.make_url("/")), agent.clock, TIMEOUT, Mock()
        )
        agent.stream.subscribe_cluster("pay")
        task = asyncio.create_task(agent.stream.keep_connected())
        yield agent
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def test_deleted_instance_is_dropped_once_the_record_has_dropped_it(agent):
    await agent.answer_subscription()
    deleted = msgspec.structs.replace(OBSERVATION, instance="pay-2", state=InstanceState.DELETED)
    await agent.socket.send_bytes(
        msgspec.msgpack.encode(Report((deleted,), protocol_version=PROTOCOL_VERSION))
    )
    await wait_until(lambda: "pay-2" in agent.stream.get_observations("pay"))
    for recorded_names, expected_names in (({"pay-2"}, ["pay-1", "pay-2"]), (set(), ["pay-1"])):
        agent.stream.drop_deleted_instances("pay", recorded_names)
        assert list(agent.stream.get_observations("pay")) == expected_names


async def test_declared_capacity_is_sent_at_each_change_and_after_a_restart(agent):
    await agent.answer_subscription()
    agent.stream.declare_capacity(capacity := DeclaredCapacity(disk_iops=3000))
    assert (await asyncio.wait_for(agent.subscriptions.get(), 30)).capacity == capacity
    await agent.socket.close()
    assert (await asyncio.wait_for(agent.subscriptions.get(), 30)).capacity == capacity


async def test_silent_host_loses_its_observations_until_it_reports_again(agent):
    stream = agent.stream
    assert stream.is_pending("pay")
    await agent.answer_subscription()
    agent.advance_clock(TIMEOUT - 0.1)
    assert stream.get_observations("pay") == {"pay-1": OBSERVATION}
    agent.advance_clock(0.2)
    assert (stream.is_reachable, stream.is_pending("pay"), stream.get_observations("pay")) == (
        False,
        False,
        {},
    )
    await agent.answer_subscription()
    assert stream.is_reachable


@pytest.mark.parametrize("cause", ["restart", "malformed frame"])
async def test_lost_connection_is_pending_and_no_outage(agent, cause):
    await agent.answer_subscription()
    await (agent.socket.close() if cause == "restart" else agent.socket.send_bytes(b"\xc1"))
    await wait_until(lambda: agent.stream.is_pending("pay"))
    assert agent.stream.is_reachable and agent.stream.get_observations("pay") == {}
    await agent.answer_subscription()


async def test_subscription_times_out_although_keepalives_arrive(agent):
    await asyncio.wait_for(agent.subscriptions.get(), 30)
    agent.advance_clock(2)
    await agent.socket.send_bytes(msgspec.msgpack.encode(Report(protocol_version=PROTOCOL_VERSION)))
    await wait_until(lambda: agent.stream.is_reachable)
    agent.advance_clock(1)
    assert agent.stream.is_reachable and not agent.stream.is_pending("pay")


async def test_renewed_subscription_requests_a_new_initial_report(agent):
    await agent.answer_subscription()
    agent.stream.unsubscribe_cluster("pay")
    agent.stream.subscribe_cluster("pay")
    assert agent.stream.is_pending("pay")
    await agent.answer_subscription()


async def test_clock_does_not_count_a_stall_of_the_process():
    clock, has_ticked = RunningClock(), asyncio.Event()
    task = asyncio.create_task(clock.run_ticks(has_ticked.set))
    time.sleep(STALL_DURATION + 0.1)
    assert clock.is_stalled
    await has_ticked.wait()
    assert clock.now <= MAX_TICK_DURATION and clock.is_stalled
    await wait_until(lambda: not clock.is_stalled)
    task.cancel()


async def test_cluster_is_not_ready_after_the_timeout_although_the_clock_lags(agent, monkeypatch):
    await agent.answer_subscription()
    record = create_placed_record("pay", "a1")
    context = Mock(streams={"a1": agent.stream}, clock=Mock(is_stalled=False))
    context.cache.clusters.values = {"pay": StoredCluster(record=record)}
    reconciler = Reconciler("pay", context)
    reconciler.link._streams = context.streams
    reconciler._assessment = Assessment("ready", "", "converged")
    monkeypatch.setattr(host_stream, "time", Mock(monotonic=lambda: 0.0))
    assert reconciler.assess_cluster().state == "ready"

    overdue_at = time.monotonic() + TIMEOUT
    monkeypatch.setattr(host_stream, "time", Mock(monotonic=lambda: overdue_at))
    agent.advance_clock(MAX_TICK_DURATION)
    assert reconciler.assess_cluster().reason == "waiting for a report from a1"
    assert agent.stream.is_reachable
