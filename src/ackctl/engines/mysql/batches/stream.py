"""Receives a source's binary log, decrypted, as a replica does. It never acknowledges a transaction."""

import asyncio
import ssl
import struct
import uuid

from ackctl.engines.mysql.batches.builder import MAX_TRANSACTION_SIZE
from ackctl.engines.mysql.batches.messages import Order
from ackctl.engines.mysql.connection.wire import HEADER_SIZE, PacketConnection, log_in
from ackctl.engines.mysql.formats.binlog_events import UnbatchableError
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.timeouts import TIMEOUTS

HEARTBEAT_PERIOD = 0.1
READ_SIZE = 256 * 1024
"""Each read changes threads twice."""

_COM_QUERY, _COM_BINLOG_DUMP_GTID = b"\x03", b"\x1e"
_PACKET_HEADER = struct.Struct("<IB")
"""With the first byte of the payload, which is 0 before an event."""
_TAGGED_FORMAT = 1 | 1 << 56


def encode_gtid_set(gtid_set: GtidSet) -> bytes:
    """A source before 8.3 reads only the format without tags."""
    has_tags, origin_count = any(":" in origin for origin, _ in gtid_set.entries), len(gtid_set.entries)
    parts = [struct.pack("<Q", origin_count << 8 | _TAGGED_FORMAT if has_tags else origin_count)]
    for origin, intervals in gtid_set.entries:
        server_uuid, _, tag = origin.partition(":")
        parts += [uuid.UUID(server_uuid).bytes, bytes([2 * len(tag)]) + tag.encode() if has_tags else b""]
        parts.append(struct.pack("<Q", len(intervals)))
        parts += [struct.pack("<QQ", first, last + 1) for first, last in intervals]
    return b"".join(parts)


class EventStream:
    def __init__(self, connection: PacketConnection) -> None:
        self.received_size = 0
        self._connection = connection
        self._buffer = b""

    async def read_events(self) -> list[bytes]:
        """Return the next events, which can be none. Memory is bounded, whatever the size of an event."""
        missing_size = self._get_packet_size() - len(self._buffer) if len(self._buffer) > HEADER_SIZE else 0
        async with asyncio.timeout(TIMEOUTS.replication):
            data = await self._connection.socket.read_block(max(READ_SIZE, missing_size))
        if not data:
            raise ConnectionResetError("the source closed the connection")
        self.received_size += len(data)
        buffer, offset, events = self._buffer + data, 0, []
        size, unpack_header = len(buffer), _PACKET_HEADER.unpack_from
        while (start := offset + HEADER_SIZE + 1) <= size:
            header, status = unpack_header(buffer, offset)
            if status or (end := start - 1 + (header & 0xFFFFFF)) > size:
                break
            events.append(buffer[start:end])
            offset = end
        self._buffer = buffer[offset:]
        if not events and len(self._buffer) > HEADER_SIZE:
            self._get_packet_size()
        return events

    def _get_packet_size(self) -> int:
        """Raise unless the buffer starts with an event that a batch can hold."""
        if self._buffer[HEADER_SIZE]:
            message = self._buffer[HEADER_SIZE + 9 :].decode(errors="replace")
            raise ConnectionError(f"the source ended its log: {message}")
        if (size := int.from_bytes(self._buffer[:3], "little")) > MAX_TRANSACTION_SIZE:
            raise UnbatchableError(f"an event of over {MAX_TRANSACTION_SIZE} bytes")
        return HEADER_SIZE + size


async def open_stream(order: Order, executed_set: GtidSet) -> EventStream:
    """Without a replica UUID, this session and the server's own receiver do not end each other."""
    tls = ssl.create_default_context(cafile=order.authority_path)
    tls.check_hostname, tls.verify_flags = False, ssl.VERIFY_DEFAULT
    async with asyncio.timeout(TIMEOUTS.replication):
        connection = await log_in(order.source_address, tls, order.user, order.password.encode())
        await connection.run_command(
            _COM_QUERY
            + b"SET @source_binlog_checksum = 'NONE', @source_heartbeat_period = %d"
            % (HEARTBEAT_PERIOD * 1e9)
        )
    encoded_set = encode_gtid_set(executed_set)
    header = struct.pack("<HIIQI", 0, order.server_id, 0, 4, len(encoded_set))
    connection.send_packet(_COM_BINLOG_DUMP_GTID + header + encoded_set)
    return EventStream(connection)
