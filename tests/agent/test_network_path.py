"""The kernel's backlog of a real connection, in the relay's event loop."""

import asyncio
import socket

import pytest
import uvloop

from ackctl.engines.clone_stream import CloneEndpoint
from ackctl.relay.network_path import NetworkPath

DATA_SIZE = 1024**2


async def check_backlog(listener):
    _, writer = await asyncio.open_connection(*listener.getsockname())
    path, received_size = NetworkPath(writer, CloneEndpoint()), 0
    with listener.accept()[0] as peer:
        peer.setblocking(False)
        writer.write(bytes(DATA_SIZE))
        async with asyncio.timeout(60):
            while not path.read_backlog_size():
                await asyncio.sleep(0.01)
            while received_size < DATA_SIZE:
                received_size += len(await asyncio.get_running_loop().sock_recv(peer, DATA_SIZE))
            while path.read_backlog_size():
                await asyncio.sleep(0.01)
    writer.close()
    await writer.wait_closed()
    for closed_path in (path, NetworkPath(writer, CloneEndpoint())):
        with pytest.raises(ConnectionResetError):
            closed_path.read_backlog_size()


def test_backlog_lasts_until_delivery_and_a_closed_connection_is_a_connection_error():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        uvloop.run(check_backlog(listener))
