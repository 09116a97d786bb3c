"""Which side the relay of a MySQL recipient names as the cause of a failed clone."""

import asyncio
import contextlib
import socket
import ssl

import pytest

from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.mysql.connection.wire import log_in

pytestmark = pytest.mark.mysql

COM_CLONE, ACK = b"\x20", b"\5"
ER_DISK_FULL, ER_NET_READ_ERROR = 1021, 1158
END_CAUSE = "the connection to the donor failed"


class EndedStream:
    async def copy_stream(self, connection):
        return END_CAUSE


async def test_read_error_after_the_end_of_the_stream_is_attributed_to_the_donor(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    endpoint = server.engine.get_clone_endpoint()
    tls = ssl.create_default_context(cafile=endpoint.authority_path)
    tls.check_hostname, tls.verify_flags = False, ssl.VERIFY_DEFAULT
    for error_code, expected_message in (ER_NET_READ_ERROR, END_CAUSE), (ER_DISK_FULL, "cannot store"):
        with contextlib.ExitStack() as cleanup:
            listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
            listener.setblocking(False)
            relay = asyncio.create_task(endpoint.serve_recipient(listener, EndedStream()))
            address, connections = f"127.0.0.1:{listener.getsockname()[1]}", []
            for _ in range(2):
                connections.append(await log_in(address, tls, endpoint.user, endpoint.password.encode()))
                cleanup.callback(connections[-1].socket.close)
                await connections[-1].run_command(COM_CLONE)
            data_connection, ack_connection = connections
            with pytest.raises(OSError):
                await data_connection.read_packet()
            ack_connection.send_packet(ACK + error_code.to_bytes(4, "little"))
            with pytest.RaisesGroup(pytest.RaisesExc(CloneStreamError, match=expected_message)):
                await relay
