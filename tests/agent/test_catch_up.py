"""Paced catch-up: which roles use the proxy, and what the proxy does to a connection."""

import asyncio
import contextlib
import os
import socket
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from ackctl.agent.provisioning import catch_up
from ackctl.agent.resources import catch_up_window
from ackctl.agent.resources.allocator import Demand, Direction, HostLoad, JobLoad, allocate_resources
from ackctl.agent.resources.catch_up_window import MAX_WINDOW_SIZE, MIN_QUEUE_DURATION, CatchUpWindow
from ackctl.agent.resources.window_proxy import MAX_BURST_DURATION, WindowProxy
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.protocol import steps
from ackctl.protocol.configuration import FENCED_ROLE, ReplicaRole
from ackctl.protocol.grant import Grant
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
async def connect_through_proxy(upstream_address, rate=None):
    with contextlib.closing(WindowProxy(upstream_address, lambda: Grant(rate=rate))) as proxy:
        reader, writer = await asyncio.open_connection(*parse_address(await proxy.start_listening()))
        with contextlib.closing(writer):
            async with asyncio.timeout(WAIT_TIMEOUT):
                yield reader, writer


async def test_the_upstream_window_follows_the_size_and_the_bytes_are_unchanged(monkeypatch):
    content, share, window_sizes = os.urandom(2 * 1024**2), 1 / 64, []
    monkeypatch.setattr(CatchUpWindow, "get_size", lambda self: int(share * MAX_WINDOW_SIZE))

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
        async with connect_through_proxy(address) as (reader, writer):
            for share in (1 / 64, 1.0, 1 / 16, 1 / 16):  # noqa: B007
                writer.write(b"?")
                assert await reader.readexactly(len(content)) == content

    _, small_window, large_window, reduced_window = window_sizes
    assert small_window <= MAX_WINDOW_SIZE / 32
    assert large_window >= MAX_WINDOW_SIZE / 4
    assert reduced_window <= MAX_WINDOW_SIZE / 8


async def test_the_stream_does_not_exceed_the_granted_rate():
    rate, size = 1_500_000, 300_000

    async def serve_content(reader, writer):
        with contextlib.closing(writer):
            writer.write(bytes(size))

    async with await asyncio.start_server(serve_content, "127.0.0.1", 0) as server:
        address, started_at = format_address(*server.sockets[0].getsockname()), time.monotonic()
        async with connect_through_proxy(address, rate) as (reader, _):
            await reader.readexactly(size)
    assert time.monotonic() - started_at >= size / rate - 2 * MAX_BURST_DURATION


def simulate_link(window, get_capacity, duration):
    """Return the rate and the queue's delay of each millisecond. The sender always fills the window."""
    total_size, samples = 0.0, []
    for step in range(round(duration * 1000)):
        capacity, size = get_capacity(step / 1000), window.get_size()
        rate = min(capacity, size / window.round_trip_time)
        total_size += rate / 1000
        window.add_delivery(int(total_size), step / 1000)
        samples.append((rate, max(0.0, size / capacity - window.round_trip_time)))
    return samples


def create_window(round_trip_time=0.0002):
    window = CatchUpWindow()
    window.round_trip_time = round_trip_time
    return window


@pytest.mark.parametrize("capacity", [3e6, 20e6, 125e6])
def test_window_fills_a_link_with_a_short_queue_also_after_its_capacity_changes(capacity):
    samples = simulate_link(create_window(), lambda now: capacity * (1 if 1 <= now < 2 else 2), 3)
    assert max(delay for _, delay in samples[:1000] + samples[1200:]) < 1.2 * MIN_QUEUE_DURATION
    assert samples[1999][0] == capacity
    assert samples[-1][0] == 2 * capacity


def test_window_of_an_idle_connection_stays_minimal():
    window = create_window()
    simulate_link(window, lambda now: 100, 10)
    assert window.get_size() == catch_up_window.MIN_WINDOW_SIZE


def test_window_of_a_long_round_trip_permits_the_peak_log_rate():
    assert simulate_link(create_window(0.05), lambda now: 1e9, 10)[-1][0] > 6e6


@pytest.mark.parametrize(
    ("receive_rate", "backlog_count", "expected_rate_factor", "expected_queue_factor"),
    [
        (5000, 10**6, 0.25, 1 / 1.5),
        (1300, 10**6, 1250 / 1300, 1 / 1.5),
        (1200, 10**6, 1250 / 1200, 1),
        (1100, 10**6, 1250 / 1100, 1),
        (1040, 10**6, 1250 / 1040, 1.5),
        (0, 10**6, 2, 1.5),
        (1000, 500, 0, 1 / 1.5),
    ],
)
def test_step_of_a_receiver_near_the_commit_rate(
    receive_rate, backlog_count, expected_rate_factor, expected_queue_factor
):
    window = CatchUpWindow()
    window.queue_duration = 0.01
    window.add_progress(receive_rate, 1000, backlog_count)
    assert window.min_rate_factor == pytest.approx(expected_rate_factor)
    assert window.queue_duration == pytest.approx(0.01 * expected_queue_factor)


def test_catch_up_does_not_accelerate_while_the_host_stays_overloaded():
    """The receiver has a backlog and takes every grant. A transaction has 1 kB."""
    host, window = HostLoad(8, 0.0, receive_rate=1e9, link_bandwidth=1e9), CatchUpWindow()
    commit_rate, rates = 10_000, [11e6]
    for _ in range(round(1800 / catch_up.POLL_INTERVAL)):
        window.add_progress(rates[-1] / 1000, commit_rate, 10**7)
        load = JobLoad(core_count=rates[-1] / 10e6, rate=rates[-1])
        demand = Demand(direction=Direction.RECEIVE, min_rate=window.min_rate_factor * load.rate, load=load)
        rates.append(allocate_resources(host, [demand])[0].rate)
    assert rates[1:] == pytest.approx([1.25 * commit_rate * 1000] * (len(rates) - 1))
    assert window.queue_duration == MIN_QUEUE_DURATION


async def test_an_unreachable_upstream_closes_the_connection():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        async with connect_through_proxy(format_address(*reservation.getsockname())) as (
            reader,
            _,
        ):
            assert await reader.read() == b""


async def test_catch_up_of_a_returning_replica_is_paced():
    record, observations = create_state([steps.StopAcking("db-4", "outage", has_failed=True)], {})
    agents, resources = ModeledAgents(record, observations), create_ready_cluster().resources
    while not (role := record.instances["db-4"].configuration.role).source:
        progress = advance_record(record, agents.create_observations(record, NOW), NOW, resources)
        assert progress.record != record
        record = progress.record
    settings = SimpleNamespace(paces_clones=True, translate_address=lambda address: address)
    pacer = catch_up.CatchUpPacer(
        mock.MagicMock(host=SimpleNamespace(settings=settings), configuration=SimpleNamespace(is_held=False))
    )
    routed_role = await pacer.route_role(role)
    pacer.close_proxy()
    assert routed_role.source.address != role.source.address
