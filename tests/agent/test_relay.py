"""Chains of real relay processes between simulator instances."""

import asyncio
import filecmp
import signal
import socket
import ssl

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from ackctl.agent.resources.relay_process import ForkServer, RelayProcess, list_relays
from ackctl.protocol.configuration import ChainMember, CloneChain
from ackctl.protocol.observation import InstanceState
from ackctl.relay.messages import (
    CREDENTIALS_FILE,
    RESULT_FILE,
    RelayStatus,
    RelayUpdate,
    Subscription,
    send_message,
)
from ackctl.sim.files import BULK_FILE
from ackctl.transport.addresses import format_address, parse_address
from ackctl.transport.certificates import create_pinned_certificate
from tests.support.agent_harness import PRIMARY, WAIT_TIMEOUT

MIB = 1024**2
NAMES = ("orders-2", "orders-3", "orders-4")


async def start_chain(agent, data_size, names=NAMES, **changes):
    agent.engine_settings = replace(agent.engine_settings, data_size=data_size)
    await agent.bootstrap_primary()
    chain = CloneChain.from_members(tuple(ChainMember(name, 1) for name in NAMES))
    for name in names:
        await agent.send_configuration(name, provisioning=agent.create_clone_order(chain=chain, **changes))
    for name in names:
        await agent.wait_until(name, lambda seen: seen.clone and seen.clone.copied_bytes)


async def assert_copies_complete(agent, names):
    for name in names:
        order = replace(agent.configurations[name].provisioning, max_rate=1024**3)
        await agent.send_configuration(name, provisioning=order)
    for name in names:
        await agent.wait_for_state(name, InstanceState.RUNNING)
        paths = (agent.get_directory(item) / "data" / BULK_FILE for item in (PRIMARY, name))
        assert filecmp.cmp(*paths, shallow=False)
    async with asyncio.timeout(WAIT_TIMEOUT):
        while any(relay.find_process() for name in (PRIMARY, *NAMES) for relay in get_relays(agent, name)):
            await asyncio.sleep(0.05)


def get_relays(agent, name):
    return list_relays(agent.get_directory(name) / "run")


async def test_recipient_that_stops_reading_leaves_the_chain(agent):
    await start_chain(agent, 64 * MIB, max_rate=4 * MIB)
    agent.signal_process(NAMES[0], signal.SIGSTOP)

    failed = await agent.wait_until(NAMES[0], lambda seen: seen.clone.error)

    assert "stores the data too slowly" in failed.clone.error
    await assert_copies_complete(agent, NAMES[1:])


async def test_stream_bypasses_a_paused_relay_which_then_resumes(agent):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    process = get_relays(agent, NAMES[1])[0].find_process()
    process.suspend()
    copied_bytes = agent.observations[NAMES[0]].clone.copied_bytes
    await agent.wait_until(NAMES[2], lambda seen: seen.clone.copied_bytes > copied_bytes + MIB // 2)
    process.resume()

    await assert_copies_complete(agent, NAMES)


async def test_every_thread_of_a_relay_ranks_below_the_primary(agent):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    database = agent.host.instances[PRIMARY].engine.find_process()
    for name in (PRIMARY, NAMES[0]):
        for thread in get_relays(agent, name)[0].find_process().threads():
            assert psutil.Process(thread.id).nice() > database.nice()
            assert psutil.Process(thread.id).ionice() == (psutil.IOPRIO_CLASS_BE, 7)


async def test_relays_outlive_their_fork_server_which_the_next_clone_replaces(agent):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    get_relays(agent, PRIMARY)[0].find_process().parent().kill()
    await assert_copies_complete(agent, NAMES)

    await agent.send_configuration("orders-5", provisioning=agent.create_clone_order())
    await agent.wait_for_state("orders-5", InstanceState.RUNNING)


async def test_next_clone_resumes_a_suspended_fork_server(agent):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    fork_server = get_relays(agent, PRIMARY)[0].find_process().parent()
    await assert_copies_complete(agent, NAMES)
    fork_server.suspend()
    try:
        await agent.send_configuration("orders-5", provisioning=agent.create_clone_order())
        await agent.wait_for_state("orders-5", InstanceState.RUNNING)
    finally:
        fork_server.resume()


async def test_relay_that_is_not_forked_yet_counts_as_running_and_obeys_a_stop_request(
    agent, tmp_path, monkeypatch
):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    [source], relay = get_relays(agent, PRIMARY), RelayProcess(tmp_path, "source-late")
    fork_server = source.find_process().parent()
    monkeypatch.setattr(ForkServer, "_resume_process", lambda self: None)
    fork_server.suspend()
    try:
        credentials = (source.directory / CREDENTIALS_FILE).read_text()
        relay.start(source.read_settings(), agent.host.settings, 0, credentials)
        relay.request_stop()
        assert relay.is_running() and relay.find_process() is None
    finally:
        fork_server.resume()

    async with asyncio.timeout(WAIT_TIMEOUT):
        while relay.is_running():
            await asyncio.sleep(0.05)


async def test_relay_that_has_closed_its_socket_reports_its_result_before_it_exits(tmp_path, monkeypatch):
    relay, result = RelayProcess(tmp_path, "member"), RelayStatus(error="the donor failed")
    relay.directory.mkdir(parents=True)
    monkeypatch.setattr(relay, "is_running", lambda: True)
    assert await relay.exchange_update(RelayUpdate()) is None
    (relay.directory / RESULT_FILE).write_bytes(msgspec.json.encode(result))
    assert await relay.exchange_update(RelayUpdate()) == result


async def test_chain_starts_without_a_member_that_never_arrives(agent):
    await start_chain(agent, MIB, NAMES[1:], max_rate=MIB // 8, stall_timeout=1.0)
    await assert_copies_complete(agent, NAMES[1:])

    await agent.send_configuration(NAMES[0], provisioning=agent.configurations[NAMES[1]].provisioning)

    late = await agent.wait_until(NAMES[0], lambda seen: seen.clone and seen.clone.error)
    assert "the donor's relay has ended" in late.clone.error


async def test_source_relay_exits_when_its_clone_is_abandoned(agent):
    await start_chain(agent, 64 * MIB, NAMES[:1], max_rate=MIB, stall_timeout=1.0)
    get_relays(agent, NAMES[0])[0].find_process().kill()
    await agent.wait_until(NAMES[0], lambda seen: seen.clone.error)
    (source,) = get_relays(agent, PRIMARY)
    assert source.find_process()

    await agent.confirm_configuration(PRIMARY, clones_abandoned_at=agent.configurations[PRIMARY].version)

    async with asyncio.timeout(WAIT_TIMEOUT):
        while source.find_process():
            await asyncio.sleep(0.05)


async def test_recipient_reports_why_the_source_cannot_reach_its_donor(agent, monkeypatch):
    await agent.bootstrap_primary()
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = format_address(*unused_socket.getsockname())
        monkeypatch.setattr("ackctl.agent.provisioning.donor.format_address", lambda *_: address)
        await agent.send_configuration(NAMES[0], provisioning=agent.create_clone_order())

        failed = await agent.wait_until(NAMES[0], lambda seen: seen.clone and seen.clone.error)

    assert "the connection to the donor failed" in failed.clone.error


@pytest.mark.parametrize("credentials", ["own", "other_cluster", "none"])
async def test_only_the_certificate_of_the_cluster_gets_the_stream(agent, tmp_path, credentials):
    await start_chain(agent, 6 * MIB, max_rate=MIB // 8)
    [relay] = get_relays(agent, NAMES[0])
    settings, tls = relay.read_settings(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    (tmp_path / CREDENTIALS_FILE).write_text("".join(create_pinned_certificate(bytes(32))))
    if credentials != "none":
        tls.load_cert_chain((relay.directory if credentials == "own" else tmp_path) / CREDENTIALS_FILE)

    try:
        reader, writer = await asyncio.open_connection(*parse_address(settings.peer_address), ssl=tls)
        offset = agent.observations[NAMES[0]].clone.copied_bytes + MIB // 2
        send_message(writer, Subscription(settings.chain_id, NAMES[1], offset))
        data = await asyncio.wait_for(reader.read(1), WAIT_TIMEOUT)
        writer.transport.abort()
    except (ssl.SSLError, ConnectionError):
        data = b""

    assert bool(data) == (credentials == "own")
