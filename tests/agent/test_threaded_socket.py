"""Both ends of a TLS connection on loopback."""

import asyncio
import itertools
import random
import signal
import socket
import ssl

import psutil
import pytest

from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.relay.messages import CREDENTIALS_FILE, create_tls_context
from ackctl.transport.certificates import create_pinned_certificate


@pytest.fixture
def sockets(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / CREDENTIALS_FILE).write_text("".join(create_pinned_certificate(bytes(32))))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = ThreadedSocket(socket.create_connection(listener.getsockname()))
        server = ThreadedSocket(listener.accept()[0])
    yield client, server
    client.close()
    server.close()


async def start_tls(client, server):
    await asyncio.gather(
        client.start_tls(create_tls_context(ssl.PROTOCOL_TLS_CLIENT), is_server=False),
        server.start_tls(create_tls_context(ssl.PROTOCOL_TLS_SERVER), is_server=True),
    )


@pytest.mark.parametrize("reads_ahead", [False, True])
@pytest.mark.parametrize("seed", range(5))
async def test_writes_and_reads_of_any_size_keep_the_stream_to_its_end(sockets, seed, reads_ahead):
    (client, server), generator = sockets, random.Random(seed)
    await start_tls(client, server)
    chunks, received = [generator.randbytes(int(2 ** generator.uniform(0, 21))) for _ in range(40)], b""
    for chunk in chunks:
        server.queue_bytes(chunk)
    server.close()
    while block := await client.read_block(
        max_size := int(2 ** generator.uniform(0, 21)), reads_ahead=reads_ahead
    ):
        assert len(block) <= max_size
        received += block
    assert received == b"".join(chunks)


@pytest.mark.parametrize("reads_ahead", [False, True])
@pytest.mark.parametrize("seed", range(5))
async def test_processes_take_over_tls_anywhere_in_the_stream(sockets, seed, reads_ahead):
    (client, server), generator = sockets, random.Random(seed)
    await start_tls(client, server)
    chunks, received = [generator.randbytes(int(2 ** generator.uniform(0, 21))) for _ in range(40)], b""
    write_index, read_offset = generator.randrange(20), generator.randrange(sum(map(len, chunks[:20])))
    for index, chunk in enumerate(chunks):
        if index == write_index:
            server.offload_writes()
        server.queue_bytes(chunk)
    while len(received) < sum(map(len, chunks)):
        if len(received) >= read_offset:
            client.offload_reads()
        max_size = int(2 ** generator.uniform(0, 19))
        received += (block := await client.read_block(max_size, reads_ahead=reads_ahead))
        assert 0 < len(block) <= max_size
    assert received == b"".join(chunks)

    client.queue_bytes(b"request")
    assert await server.read_exactly(7) == b"request"
    server.queue_bytes(b"reply")
    server.close()
    assert await client.read_exactly(5) == b"reply" and not await client.read_block(1)
    assert client.get_offloaded_cpu_seconds() > 0 and server.get_offloaded_cpu_seconds() > 0


async def test_reads_end_and_writes_fail_when_their_process_is_killed(sockets):
    (client, server), old_children = sockets, set(psutil.Process().children())
    await start_tls(client, server)
    client.offload_reads()
    server.offload_writes()
    server.queue_bytes(b"first")
    assert await client.read_exactly(5) == b"first"
    for child in set(psutil.Process().children()) - old_children:
        child.send_signal(signal.SIGKILL)
    assert not await client.read_block(1)
    with pytest.raises(ConnectionError):
        await server.write_bytes(bytes(2**24))


async def test_blocks_end_at_record_boundaries(sockets):
    """The rest of a split record would become a block of a few bytes, with the overhead of a full one."""
    (client, server), header_size, record_size = sockets, 50, 16 * 1024
    await start_tls(client, server)
    record_sizes = [header_size, *[record_size] * 15] * 40
    for size in record_sizes:
        server.queue_bytes(bytes(size))
    server.close()
    offset, boundaries = 0, set(itertools.accumulate(record_sizes))
    while block := await client.read_block(16 * record_size, reads_ahead=True):
        offset += len(block)
        assert offset in boundaries
    assert offset == sum(record_sizes)


async def test_handshake_fails_with_an_untrusted_certificate(sockets):
    client, server = sockets
    client_error, server_error = await asyncio.gather(
        client.start_tls(create_untrusting_context(), is_server=False),
        server.start_tls(create_tls_context(ssl.PROTOCOL_TLS_SERVER), is_server=True),
        return_exceptions=True,
    )
    assert isinstance(client_error, ssl.SSLCertVerificationError) and isinstance(server_error, ssl.SSLError)


async def test_handshake_fails_when_the_peer_closes(sockets):
    client, server = sockets
    client.close()
    with pytest.raises(ConnectionResetError):
        await server.start_tls(create_tls_context(ssl.PROTOCOL_TLS_SERVER), is_server=True)


def create_untrusting_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    return context
