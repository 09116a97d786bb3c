"""Each hop of a chain follows its own round trips, and every recipient reports what limits the chain."""

import asyncio
import contextlib
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.agent.jobs.relay_job import RelayJob
from ackctl.agent.resources.allocator import JobLoad
from ackctl.protocol.grant import GRANT_LIFETIME, MIN_GRANTED_RATE, Grant
from ackctl.protocol.pacing import DeclaredCapacity, Limit, LimitKind, PacingMode, PacingOverride
from ackctl.relay import member, source
from ackctl.relay.link_control import LinkController
from ackctl.relay.messages import (
    OFFSET_SIZE,
    MemberReport,
    RelayLimits,
    RelaySettings,
    RelayStatus,
    RelayUpdate,
    Subscription,
    send_message,
)
from tests.agent.test_relay import MIB, NAMES, assert_copies_complete, start_chain
from tests.support.agent_harness import WAIT_TIMEOUT

CAP = 200 * 10**6


def create_settings(name):
    async def send_bytes(writer, data):
        writer.write(data)
        await writer.drain()

    endpoint = mock.MagicMock()
    endpoint.create_network_sender = lambda writer: lambda data: send_bytes(writer, data)
    endpoint.create_link_delay_reader.return_value = lambda: 0.0
    limits = RelayLimits(version=(1, 1), max_rate=CAP, stall_timeout=60, members=("a", "b"))
    return RelaySettings(chain_id="a.1", member=name, source_address="", endpoint=endpoint, limits=limits)


@pytest.fixture
async def member_relay(monkeypatch):
    monkeypatch.setattr(member, "create_tls_context", mock.Mock())
    monkeypatch.setattr(member.MemberRelay, "_report_until_removal", mock.AsyncMock())
    return member.MemberRelay(create_settings("a"), None, None)


@pytest.mark.parametrize("sends_acknowledgements", [True, False], ids=["current", "0.5.0"])
async def test_member_forwards_by_the_round_trips_of_a_subscriber_that_acknowledges(
    member_relay, monkeypatch, sends_acknowledgements
):
    content, received, has_delivery = os.urandom(200_000), b"", asyncio.Event()
    monkeypatch.setattr(LinkController, "get_max_backlog_size", lambda self: len(content))
    monkeypatch.setattr(LinkController, "add_delivery", lambda *_: has_delivery.set())
    member_relay._buffer.append_chunk(content)
    server = await asyncio.start_server(member_relay._serve_subscriber, "127.0.0.1", 0)
    async with server, asyncio.timeout(WAIT_TIMEOUT):
        reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
        with contextlib.closing(writer):
            send_message(writer, Subscription("a.1", "b", 0, sends_acknowledgements))
            while len(received) < len(content):
                received += (chunk := await reader.read(len(content)))
                assert chunk
                if sends_acknowledgements:
                    writer.write(len(received).to_bytes(OFFSET_SIZE))
            if sends_acknowledgements:
                await has_delivery.wait()
    assert received == content


@pytest.mark.parametrize("reads_acknowledgements", [True, False], ids=["current", "0.5.0"])
async def test_only_an_upstream_that_reads_acknowledgements_gets_them(reads_acknowledgements):
    relay = source.SourceRelay(create_settings(None), None)
    relay._handle_report(MemberReport(member="a", reads_acknowledgements=reads_acknowledgements))
    route = relay._handle_report(MemberReport(member="b"))
    assert route.upstream_reads_acknowledgements == reads_acknowledgements


async def test_suspension_of_a_relay_expires_without_its_agent(member_relay, monkeypatch):
    source_relay = source.SourceRelay(create_settings(None), None)
    for module, relay in ((source, source_relay), (member, member_relay)):
        monkeypatch.setattr(module, "monotonic", clock := mock.Mock(return_value=0.0))
        relay.apply_update(RelayUpdate(grant=Grant(rate=1.0)))
        clock.return_value = GRANT_LIFETIME
    assert source_relay.get_max_rate() == MIN_GRANTED_RATE
    assert member_relay._create_report().share * CAP == MIN_GRANTED_RATE


@pytest.mark.parametrize(
    ("kind", "expected_kind"), [(LimitKind.CPU, LimitKind.CAP), (LimitKind.SUSPENSION, LimitKind.SUSPENSION)]
)
async def test_job_at_its_cap_reports_the_cap_unless_it_is_suspended(kind, expected_kind):
    status = RelayStatus(max_rate=2000, limit=Limit(kind, 0.0))
    job = mock.Mock(grant=Grant(), get_load=lambda: JobLoad(rate=status.max_rate))
    await RelayJob(job, mock.Mock(exchange_update=mock.AsyncMock(return_value=status))).exchange_update("")
    assert job.chain_limit.kind == expected_kind


async def test_every_recipient_reports_what_limits_the_chain(agent):
    await start_chain(agent, 16 * MIB, max_rate=MIB // 8)
    await agent.wait_until(NAMES[0], lambda seen: seen.limited_by == Limit(LimitKind.CAP, MIB // 8))

    override = PacingOverride(mode=PacingMode.SUSPENDED)
    await agent.send_configuration(NAMES[1], pacing_override=override)
    for name in NAMES:
        await agent.wait_until(name, lambda seen: seen.limited_by == Limit(LimitKind.SUSPENSION, 0, NAMES[1]))

    await agent.send_configuration(NAMES[1], pacing_override=PacingOverride(mode=PacingMode.UNPACED))
    await assert_copies_complete(agent, NAMES)


async def test_declared_link_bandwidth_bounds_a_clone(agent):
    agent.host.jobs.declared_capacity = DeclaredCapacity(link_bandwidth=MIN_GRANTED_RATE)
    await start_chain(agent, 64 * MIB, max_rate=MIB // 8)
    for name in NAMES:
        order = replace(agent.configurations[name].provisioning, max_rate=CAP)
        await agent.send_configuration(name, provisioning=order)
    await agent.wait_until(NAMES[0], lambda seen: seen.clone and seen.clone.rate_limit == MIN_GRANTED_RATE)
