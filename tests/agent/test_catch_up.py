"""Paced catch-up: which roles use the proxy, and what the proxy does to a connection."""

import asyncio
import contextlib
import os
import socket
import time
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.agent.provisioning import catch_up
from ackctl.agent.provisioning.throttle import POLL_INTERVAL
from ackctl.agent.resources import window_proxy
from ackctl.agent.resources.latency import LatencyFeedback, LatencyState
from ackctl.agent.resources.window_proxy import (
    MAX_BURST_DURATION,
    MAX_WINDOW_SIZE,
    MIN_ROUND_TRIP_TIME,
    MIN_STREAM_SIZE,
    WindowProxy,
)
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.protocol import steps
from ackctl.protocol.configuration import FENCED_ROLE, Peer, ReplicaRole
from ackctl.protocol.planner import advance_record
from ackctl.sim.peer import SEND_WINDOW_FIELD
from ackctl.transport.addresses import format_address, parse_address
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, WAIT_TIMEOUT, AgentHarness
from tests.support.guard_refusals import NOW, create_ready_cluster, create_state


@pytest.fixture
async def catching_up_agent(tmp_path):
    """`SECOND_REPLICA` replicates without acking. The host map would misdirect the proxy's own address."""
    agent = AgentHarness(tmp_path, peer_host_map={"127.0.0.1": "127.0.0.2"})
    await agent.start_agent()
    try:
        await agent.create_cluster(REPLICA, SECOND_REPLICA)
        await agent.confirm_role(SECOND_REPLICA, ReplicaRole(agent.get_peer(PRIMARY)))
        yield agent
    finally:
        await agent.close()


def get_source_address(agent):
    return agent.call_admin(SECOND_REPLICA, "read_status")["source_address"]


async def replicate_write(agent):
    assert await agent.write_key() == "OK"
    held_set = (await agent.host.instances[PRIMARY].engine.read_status()).held_set
    await agent.wait_until(SECOND_REPLICA, lambda seen: held_set <= seen.applied_set)


async def assert_proxy_is_closed(address):
    with pytest.raises(ConnectionRefusedError):
        await asyncio.open_connection(*parse_address(address))


@pytest.mark.parametrize("changes", [{"acking": True}, {"serving": True}], ids=["acking", "serving"])
async def test_only_a_replica_that_neither_acks_nor_serves_uses_the_proxy(catching_up_agent, changes):
    agent = catching_up_agent
    proxy_address = get_source_address(agent)
    assert proxy_address != agent.get_peer(PRIMARY).address
    await replicate_write(agent)

    await agent.change_role(SECOND_REPLICA, **changes)

    assert get_source_address(agent) == agent.get_peer(PRIMARY).address
    await assert_proxy_is_closed(proxy_address)
    await replicate_write(agent)


async def test_a_new_version_of_the_same_role_keeps_the_proxy_and_a_fence_closes_it(catching_up_agent):
    agent = catching_up_agent
    proxy_address = get_source_address(agent)
    await agent.change_role(SECOND_REPLICA)
    assert get_source_address(agent) == proxy_address

    await agent.confirm_role(SECOND_REPLICA, FENCED_ROLE)

    assert get_source_address(agent) is None
    await assert_proxy_is_closed(proxy_address)


async def test_catch_up_resumes_after_a_restart_of_the_agent(catching_up_agent):
    await catching_up_agent.restart_agent()
    await catching_up_agent.wait_until(PRIMARY, lambda seen: seen.is_gate_open)
    await replicate_write(catching_up_agent)


async def test_the_loss_of_the_primary_is_reported_through_the_proxy(catching_up_agent):
    agent = catching_up_agent
    await agent.wait_until(SECOND_REPLICA, lambda seen: seen.is_source_connected)
    await agent.change_role(PRIMARY, allowed_replicas=frozenset({REPLICA}))
    await agent.wait_until(SECOND_REPLICA, lambda seen: not seen.is_source_connected)


@contextlib.asynccontextmanager
async def connect_through_proxy(upstream_address, get_share):
    with contextlib.closing(WindowProxy(upstream_address, get_share)) as proxy:
        reader, writer = await asyncio.open_connection(*parse_address(await proxy.start_listening()))
        with contextlib.closing(writer):
            async with asyncio.timeout(WAIT_TIMEOUT):
                yield reader, writer


async def test_the_upstream_window_follows_the_share_and_the_bytes_are_unchanged():
    content, share, window_sizes = os.urandom(2 * 1024**2), 1 / 64, []

    async def serve_content(reader, writer):
        with contextlib.closing(writer):
            while await reader.read(1):
                info = writer.get_extra_info("socket").getsockopt(
                    socket.IPPROTO_TCP, socket.TCP_INFO, SEND_WINDOW_FIELD.size
                )
                window_sizes.extend(SEND_WINDOW_FIELD.unpack(info))
                writer.write(content)

    async with await asyncio.start_server(serve_content, "127.0.0.1", 0) as server:
        address = format_address(*server.sockets[0].getsockname())
        async with connect_through_proxy(address, lambda: share) as (reader, writer):
            for share in (1 / 64, 1.0, 1 / 16, 1 / 16):  # noqa: B007
                writer.write(b"?")
                assert await reader.readexactly(len(content)) == content

    _, small_window, large_window, reduced_window = window_sizes
    assert small_window <= MAX_WINDOW_SIZE / 32
    assert large_window >= MAX_WINDOW_SIZE / 4
    assert reduced_window <= MAX_WINDOW_SIZE / 8


async def test_at_most_one_window_passes_in_each_round_trip():
    share, window_count = 1 / 64, 100
    size = int(MAX_WINDOW_SIZE * share) * window_count

    async def serve_content(reader, writer):
        with contextlib.closing(writer):
            writer.write(bytes(size))

    async with await asyncio.start_server(serve_content, "127.0.0.1", 0) as server:
        address, started_at = format_address(*server.sockets[0].getsockname()), time.monotonic()
        async with connect_through_proxy(address, lambda: share) as (reader, _):
            await reader.readexactly(size)
    assert time.monotonic() - started_at >= (window_count - 2) * MIN_ROUND_TRIP_TIME - MAX_BURST_DURATION


async def test_throttle_starts_only_after_more_bytes_than_a_login(monkeypatch):
    async def serve_content(reader, writer):
        with contextlib.closing(writer):
            while await reader.read(1):
                writer.write(bytes(MIN_STREAM_SIZE // 2))

    has_started = asyncio.Event()

    async def run_throttle(self):
        has_started.set()

    monkeypatch.setattr(catch_up.CatchUpThrottle, "run", run_throttle)
    settings = SimpleNamespace(paces_clones=True, translate_address=lambda address: address)
    pacer = catch_up.CatchUpPacer(
        SimpleNamespace(host=SimpleNamespace(settings=settings), configuration=SimpleNamespace(is_held=False))
    )
    async with await asyncio.start_server(serve_content, "127.0.0.1", 0) as server:
        source = Peer(PRIMARY, format_address(*server.sockets[0].getsockname()), "unused:1")
        role = await pacer.route_role(ReplicaRole(source))
        reader, writer = await asyncio.open_connection(*parse_address(role.source.address))
        with contextlib.ExitStack() as exit_stack:
            exit_stack.callback(pacer.close_proxy)
            exit_stack.callback(writer.close)
            async with asyncio.timeout(WAIT_TIMEOUT):
                writer.write(b"?")
                await reader.readexactly(MIN_STREAM_SIZE // 2)
                assert not has_started.is_set()
                writer.write(b"?")
                await has_started.wait()


@pytest.mark.parametrize(("receive_rate", "is_raised"), [(5000, False), (1100, False), (1020, True)])
def test_back_offs_apply_unless_the_receiver_is_measured_to_be_too_slow(monkeypatch, receive_rate, is_raised):
    host = SimpleNamespace(settings=SimpleNamespace(paces_clones=True))
    instance = SimpleNamespace(cluster="orders", host=host)
    throttle, shares = catch_up.CatchUpThrottle(instance), []
    monkeypatch.setattr(catch_up, "time", SimpleNamespace(monotonic=lambda: len(shares) * POLL_INTERVAL))
    for step in range(round(3 / POLL_INTERVAL)):
        instance.last_held_set = range(int(step * POLL_INTERVAL * receive_rate))
        feedback = LatencyFeedback(
            state=LatencyState.SLOW, back_off_count=step, transaction_count=10**6, commit_rate=1000
        )
        throttle._apply_feedback({"orders": feedback})
        shares.append(throttle.get_share())
    assert shares[round(0.9 / POLL_INTERVAL)] < catch_up.START_SHARE
    assert (shares[-1] > catch_up.START_SHARE) == is_raised


@pytest.mark.parametrize(
    ("receive_rate", "state", "expected_factor"),
    [
        (1300, LatencyState.SLOW, 0.8),
        (1200, LatencyState.SLOW, 1),
        (1100, LatencyState.SLOW, 1),
        (1040, LatencyState.SLOW, 1.15),
        (1100, LatencyState.NORMAL, 1.15),
    ],
)
def test_step_of_a_receiver_near_the_commit_rate(monkeypatch, receive_rate, state, expected_factor):
    """The commit rate is 1000/s. `expected_factor` is the change of the share in the last poll."""
    host = SimpleNamespace(settings=SimpleNamespace(paces_clones=True))
    throttle = catch_up.CatchUpThrottle(instance := SimpleNamespace(cluster="orders", host=host))
    monkeypatch.setattr(catch_up, "time", clock := mock.Mock())
    for step in range(30):
        clock.monotonic.return_value = step * POLL_INTERVAL
        instance.last_held_set = range(round(step * POLL_INTERVAL * receive_rate))
        feedback = LatencyFeedback(
            state=LatencyState.SLOW, back_off_count=step, transaction_count=10**6, commit_rate=1000
        )
        if step == 29:
            throttle._controller.law.rate = 0.5
            feedback = replace(feedback, state=state, back_off_count=step - (state is LatencyState.NORMAL))
        throttle._apply_feedback({"orders": feedback})
    assert throttle.get_share() == pytest.approx(0.5 * expected_factor)


async def test_an_unreachable_upstream_closes_the_connection():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        async with connect_through_proxy(format_address(*reservation.getsockname()), lambda: 1.0) as (
            reader,
            _,
        ):
            assert await reader.read() == b""


@pytest.mark.parametrize(("share", "exceeds_log_rate"), [(1.0, True), (1 / 8, False)])
async def test_window_of_a_long_round_trip_permits_the_peak_log_rate(monkeypatch, share, exceeds_log_rate):
    round_trip_time, peak_log_rate, size, window_sizes = 0.05, 6 * 10**6, 2 * 1024**2, []
    monkeypatch.setattr(window_proxy, "read_round_trip_time", lambda _: round_trip_time, raising=False)

    async def serve_content(reader, writer):
        with contextlib.closing(writer):
            writer.write(bytes(size))

    limit_window = WindowProxy._limit_window

    def record_window(self, upstream):
        limit_window(self, upstream)
        window_sizes.append(self._get_window_size())

    monkeypatch.setattr(WindowProxy, "_limit_window", record_window)
    async with await asyncio.start_server(serve_content, "127.0.0.1", 0) as server:
        address = format_address(*server.sockets[0].getsockname())
        async with connect_through_proxy(address, lambda: share) as (reader, _):
            await reader.readexactly(size)
    assert (window_sizes[-1] / round_trip_time > peak_log_rate) == exceeds_log_rate


def test_catch_up_does_not_accelerate_while_commits_stay_slow():
    host = SimpleNamespace(settings=SimpleNamespace(paces_clones=True))
    throttle = catch_up.CatchUpThrottle(instance := SimpleNamespace(cluster="db", host=host))
    with mock.patch.object(catch_up, "time") as clock:
        for count in range(100):
            clock.monotonic.return_value, instance.last_held_set = count / 10, range(count * 1100)
            feedback = LatencyFeedback(
                state=LatencyState.SLOW, back_off_count=count, transaction_count=10**7, commit_rate=10_000
            )
            throttle._apply_feedback({"db": feedback})
    assert throttle.get_share() <= catch_up.START_SHARE


async def test_catch_up_of_a_returning_replica_is_paced():
    record, observations = create_state([steps.StopAcking("db-4", "outage", has_failed=True)], {})
    agents, resources = ModeledAgents(record, observations), create_ready_cluster().resources
    while not (role := record.instances["db-4"].configuration.role).source:
        progress = advance_record(record, agents.create_observations(record, NOW), NOW, resources)
        assert progress.record != record
        record = progress.record
    settings = SimpleNamespace(paces_clones=True, translate_address=lambda address: address)
    pacer = catch_up.CatchUpPacer(
        SimpleNamespace(host=SimpleNamespace(settings=settings), configuration=SimpleNamespace(is_held=False))
    )
    routed_role = await pacer.route_role(role)
    pacer.close_proxy()
    assert routed_role.source.address != role.source.address
