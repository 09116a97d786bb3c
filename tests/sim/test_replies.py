import asyncio
import socket

import pytest

from ackctl.sim import replies
from ackctl.sim.batch_writer import get_batch_writer
from ackctl.sim.replies import MIN_BATCH_SIZE, ReplyQueue, flush_queues
from tests.support.sim_cluster import TIMEOUT


@pytest.mark.parametrize("has_batch_writer", [True, False])
async def test_replies_that_exceed_the_socket_buffer_arrive_whole_and_in_order(monkeypatch, has_batch_writer):
    batch_writer = get_batch_writer.__wrapped__() if has_batch_writer else None
    monkeypatch.setattr(replies, "get_batch_writer", lambda: batch_writer)
    contents = [b"a" * 1_000_000, b"b", b"c" * 1000]
    readers, writers, queues = [], [], []
    for _ in range(MIN_BATCH_SIZE):
        server_socket, client_socket = socket.socketpair()
        _, server_writer = await asyncio.open_connection(sock=server_socket)
        client_reader, client_writer = await asyncio.open_connection(sock=client_socket)
        readers.append(client_reader)
        writers += [server_writer, client_writer]
        queues.append(ReplyQueue(server_writer.transport, lambda: None))
    for content in contents:
        for queue in queues:
            queue.pending_count += 1
            queue.replies.append(content)
        flush_queues(queues)

    expected = b"".join(contents)
    async with asyncio.timeout(TIMEOUT):
        assert [await reader.readexactly(len(expected)) == expected for reader in readers] == [True] * len(
            readers
        )
    assert [queue.pending_count for queue in queues] == [0] * len(queues)
    for queue in queues:
        queue.release_descriptor()
    for writer in writers:
        writer.close()
