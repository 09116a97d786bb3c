"""The WebSocket between two agents."""

import asyncio
import time

import aiohttp
import msgspec
import pytest

from ackctl.agent.leases.channel import LeaseChannel
from ackctl.agent.leases.exchange import LeaseReply, LeaseRequest
from ackctl.agent.peers import PeerClient
from ackctl.agent.timing import POLL_PERIODS, TIMER_RESOLUTION, align_interval
from ackctl.transport.client import create_session

REQUEST = msgspec.msgpack.encode(LeaseRequest("", []))


def create_channel(agent, session):
    return LeaseChannel(PeerClient(agent.settings, session), agent.base_url.removeprefix("http://"))


@pytest.fixture
async def channel(agent):
    async with create_session(agent.settings.security) as session:
        yield (channel := create_channel(agent, session))
        await channel.close()


async def read_timestamp(channel):
    return msgspec.msgpack.decode(await channel.send_request(REQUEST), type=LeaseReply).timestamp


async def test_first_request_after_a_restart_of_the_peer_succeeds(agent, channel):
    timestamp = await read_timestamp(channel)
    await agent.stop_agent()
    await agent.start_agent()

    assert (await read_timestamp(channel)).agent_run != timestamp.agent_run


async def test_reply_to_an_abandoned_request_is_discarded(channel):
    await read_timestamp(channel)
    abandoned_request = asyncio.create_task(channel.send_request(REQUEST))
    await asyncio.sleep(0)
    abandoned_request.cancel()
    await asyncio.wait([abandoned_request])
    await asyncio.sleep(0.05)
    sent_at = time.monotonic()

    assert (await read_timestamp(channel)).time >= sent_at


async def test_invalid_request_closes_only_its_connection(channel):
    with pytest.raises(ConnectionError):
        await channel.send_request(b"invalid")

    assert (await read_timestamp(channel)).agent_run


async def test_request_without_a_token_is_refused(agent):
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await create_channel(agent, session).send_request(REQUEST)


@pytest.mark.parametrize("interval", [0.003, 0.05, 0.1, 0.25, 0.37, 1.0])
def test_alignment_never_lengthens_an_interval(interval):
    for milliseconds in range(1000):
        assert TIMER_RESOLUTION <= round(align_interval(interval, 1000 + milliseconds / 1000), 6) <= interval


@pytest.mark.parametrize("interval", POLL_PERIODS)
def test_aligned_polls_coincide_and_keep_their_rate(interval):
    for start in (1000.013, 1000.377, 1000.5):
        now = start + align_interval(interval, start)
        assert now / interval == pytest.approx(round(now / interval))
        for timer_error in (-0.001, 0.02):
            assert align_interval(interval, now + timer_error) >= interval - 0.021
