"""Relays in this process, whose peers send offsets and data that a healthy chain does not."""

import asyncio
import contextlib
import socket

import msgspec
import pytest

from ackctl.engines.clone_stream import CloneEndpoint, StreamRange
from ackctl.relay import member
from ackctl.relay.messages import (
    MemberReport,
    RelayLimits,
    RelaySettings,
    Route,
    read_message,
    send_message,
)
from ackctl.relay.pacing import MAX_CHUNK_SIZE
from ackctl.relay.source import SourceRelay
from ackctl.relay.stream_buffer import StreamBuffer
from ackctl.transport.addresses import format_address
from tests.support.engine_cluster import wait_until

MIB = 1024**2


class OpaqueEndpoint(CloneEndpoint, frozen=True):
    def parse_stream(self):
        while True:
            yield StreamRange(MIB)


def create_settings(member_name, source_address):
    limits = RelayLimits(version=(1, 1), max_rate=MIB, stall_timeout=60.0, members=("first", "second"))
    return RelaySettings(
        chain_id="chain",
        member=member_name,
        source_address=source_address,
        endpoint=OpaqueEndpoint(),
        limits=limits,
    )


@contextlib.asynccontextmanager
async def open_listener():
    """Yield its address, and a queue of its connections."""
    connections = asyncio.Queue()
    server = await asyncio.start_server(lambda *streams: connections.put_nowait(streams), "127.0.0.1", 0)
    with contextlib.closing(server):
        yield format_address(*server.sockets[0].getsockname()), connections


async def test_member_that_cannot_reach_the_source_bounds_what_it_receives_from_its_upstream(monkeypatch):
    """The source removes such a member, but the upstream does not know that and sends the whole clone."""
    max_size, stream_size = MIB, 32 * MIB
    monkeypatch.setattr(member, "create_tls_context", lambda _: None)
    monkeypatch.setattr(member, "MAX_RETAINED_SIZE", max_size)
    monkeypatch.setattr(member, "CONNECTION_TIMEOUT", 60.0)

    async def read_received_offset():
        return relay._buffer.end_offset

    async with (
        open_listener() as (source_address, report_connections),
        open_listener() as (upstream_address, subscriptions),
    ):
        relay = member.MemberRelay(create_settings("second", source_address), None, None)
        receiver_task = asyncio.create_task(relay._receive_stream())
        reader, source_writer = await report_connections.get()
        decoder = msgspec.msgpack.Decoder(MemberReport)
        await read_message(reader, decoder)
        send_message(source_writer, Route(upstream_address=upstream_address))
        _, upstream_writer = await subscriptions.get()
        try:
            upstream_writer.write(bytes(stream_size))
            await wait_until(read_received_offset, lambda offset: offset >= max_size)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(upstream_writer.drain(), 0.5)
            assert await read_received_offset() <= max_size + MAX_CHUNK_SIZE

            while (offset := (await read_message(reader, decoder)).received_offset) < stream_size:
                send_message(source_writer, Route(upstream_address=upstream_address, retained_offset=offset))
        finally:
            for task in (receiver_task, relay._report_task):
                task.cancel()
            for writer in (source_writer, upstream_writer):
                writer.transport.abort()


async def test_source_removes_a_member_that_has_received_the_stream_of_an_earlier_source():
    with socket.socket() as listener:
        source = SourceRelay(create_settings(None, "127.0.0.1:1"), listener)
        source.append_frame(bytes(100))
        routes = [
            source._handle_report(MemberReport(chain_id="chain", member=name, received_offset=offset))
            for name, offset in (("first", 100), ("second", 101))
        ]
    assert [route.removal_cause for route in routes] == [None, "it has received another source's stream"]


@pytest.mark.parametrize("discarded_offset", [10, 20])
async def test_read_of_a_discarded_offset_aborts_the_connection(discarded_offset):
    buffer = StreamBuffer()
    for _ in range(2):
        buffer.append_chunk(bytes(10))
    buffer.discard_before(discarded_offset)
    with pytest.raises(ConnectionAbortedError, match="offset=5 has been discarded"):
        await buffer.read_chunk(5, 100)
