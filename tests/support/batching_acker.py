"""A replica that sends many acks in each TLS record, so that MySQL's ack receiver has buffered data."""

import asyncio
import contextlib
import ssl
import struct

from ackctl.engines.mysql.connection import wire

SERVER_ID = 4_000_000_000
_COM_QUERY, _COM_BINLOG_DUMP, _ACK_MARKER = b"\x03", 0x12, 0xEF
_STALE_LOG_NAME = "a.000001"
"""It precedes every transaction, so its acks release no commit."""


async def _send_acks(connection, log_name):
    ack = wire.encode_packet(struct.pack("<BQ", _ACK_MARKER, 4) + log_name.encode())
    with contextlib.suppress(OSError):
        while True:
            await connection.socket.write_bytes(ack * 700)


async def _discard_events(connection):
    with contextlib.suppress(OSError):
        while await connection.socket.read_block(65536):
            pass


@contextlib.asynccontextmanager
async def connect_acker(
    address, user, password, *, reads_events=True, sends_acks=True, log_name=_STALE_LOG_NAME, first_bytes=b""
):
    """Yield the ID of the acker's dump thread."""
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
    connection = await wire.log_in(address, tls_context, user, password.encode())
    tasks = []
    try:
        await connection.run_command(
            _COM_QUERY + b"SET @rpl_semi_sync_replica = 1, @source_binlog_checksum = @@global.binlog_checksum"
        )
        await connection.run_command(struct.pack("<BIHI", _COM_BINLOG_DUMP, 4, 0, SERVER_ID))
        if first_bytes:
            await connection.socket.read_block(1)
            await connection.socket.write_bytes(first_bytes)
        if reads_events:
            tasks.append(asyncio.create_task(_discard_events(connection)))
        if sends_acks:
            tasks.append(asyncio.create_task(_send_acks(connection, log_name)))
        yield connection.thread_id
    finally:
        for task in tasks:
            task.cancel()
        connection.socket.close()
