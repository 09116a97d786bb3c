"""The packets and both sides of the login of MySQL's client protocol, always with TLS."""

import asyncio
import contextlib
import hashlib
import hmac
import secrets
import socket
import ssl
import struct

from ackctl.engines.clone_stream import CloneStreamError, write_bytes
from ackctl.transport.addresses import parse_address

OK_PACKET = b"\0\0\0\2\0\0\0"
ERROR_MARKER = b"\xff"
HEADER_SIZE = 4
READ_BUFFER_SIZE = 512 * 1024

_CAPABILITIES = 0x1 | 0x200 | 0x800 | 0x2000 | 0x8000 | 0x80000
"""LONG_PASSWORD, PROTOCOL_41, SSL, TRANSACTIONS, SECURE_CONNECTION and PLUGIN_AUTH."""
_UTF8MB4_COLLATION = 255
_TLS_REQUEST = struct.pack("<IIB23x", _CAPABILITIES, 1024**3, _UTF8MB4_COLLATION)
_PLUGIN = b"caching_sha2_password"
_NONCE_SIZE = 20
_SWITCH_MARKER = b"\xfe"
_SCRAMBLE_ACCEPTED = b"\1\3"
_PASSWORD_REQUIRED = b"\1\4"
_ACCESS_DENIED = ERROR_MARKER + struct.pack("<H", 1045) + b"#28000Access denied"


def encode_packet(payload: bytes, sequence_id: int = 0) -> bytes:
    return struct.pack("<I", len(payload) | sequence_id << 24) + payload


def check_reply(reply: bytes) -> bytes:
    if reply.startswith(ERROR_MARKER):
        code, message = int.from_bytes(reply[1:3], "little"), reply[3:].decode(errors="replace")
        raise CloneStreamError(f"the donor reported error {code}: {message}")
    return reply


class PacketConnection:
    """Handles only payloads that fit one packet."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer
        self.thread_id = 0
        self._sequence_id = 1

    async def read_packet(self) -> bytes:
        header = await self.reader.readexactly(HEADER_SIZE)
        self._sequence_id = header[3]
        return await self.reader.readexactly(int.from_bytes(header[:3], "little"))

    def send_packet(self, payload: bytes, sequence_id: int = 0) -> None:
        write_bytes(self.writer, encode_packet(payload, sequence_id))

    def send_reply(self, payload: bytes) -> None:
        self._sequence_id = (self._sequence_id + 1) % 256
        self.send_packet(payload, self._sequence_id)

    async def run_command(self, payload: bytes) -> bytes:
        self.send_packet(payload)
        return check_reply(await self.read_packet())


def _compute_scramble(plugin: bytes, password: bytes, nonce: bytes) -> bytes:
    if plugin == _PLUGIN:
        digest = hashlib.sha256(password).digest()
        mask = hashlib.sha256(hashlib.sha256(digest).digest() + nonce).digest()
    elif plugin == b"mysql_native_password":
        digest = hashlib.sha1(password).digest()
        mask = hashlib.sha1(nonce + hashlib.sha1(digest).digest()).digest()
    else:
        return password + b"\0"
    return bytes(left ^ right for left, right in zip(digest, mask, strict=True))


async def _receive_exactly(connection: socket.socket, size: int) -> bytes:
    """A buffered reader would also consume the start of the TLS handshake."""
    data = b""
    while len(data) < size:
        if not (part := await asyncio.get_running_loop().sock_recv(connection, size - len(data))):
            raise ConnectionResetError("the peer closed the connection during the login")
        data += part
    return data


async def log_in(address: str, tls: ssl.SSLContext, user: str, password: bytes) -> PacketConnection:
    raw_socket = await asyncio.to_thread(socket.create_connection, parse_address(address))
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(raw_socket).setblocking(False)
        size = int.from_bytes((await _receive_exactly(raw_socket, HEADER_SIZE))[:3], "little")
        fields = check_reply(await _receive_exactly(raw_socket, size)).partition(b"\0")[2]
        await asyncio.get_running_loop().sock_sendall(raw_socket, encode_packet(_TLS_REQUEST, 1))
        cleanup.pop_all()
    connection = PacketConnection(
        *await asyncio.open_connection(sock=raw_socket, ssl=tls, server_hostname="", limit=READ_BUFFER_SIZE)
    )
    connection.thread_id, nonce_start, nonce_end = struct.unpack_from("<I8s19x12s", fields)
    scramble = _compute_scramble(_PLUGIN, password, nonce_start + nonce_end)
    connection.send_reply(b"%s%s\0%c%s%s\0" % (_TLS_REQUEST, user.encode(), len(scramble), scramble, _PLUGIN))
    while not (reply := check_reply(await connection.read_packet())).startswith(OK_PACKET[:1]):
        if reply.startswith(_SWITCH_MARKER):
            plugin, _, nonce = reply[1:].partition(b"\0")
            connection.send_reply(_compute_scramble(plugin, password, nonce[:_NONCE_SIZE]))
        elif reply == _PASSWORD_REQUIRED:
            connection.send_reply(password + b"\0")
    return connection


async def accept_login(raw_socket: socket.socket, tls: ssl.SSLContext, password: bytes) -> PacketConnection:
    """Raise `PermissionError` unless the client proves that it knows `password`."""
    loop, nonce = asyncio.get_running_loop(), secrets.token_urlsafe(_NONCE_SIZE).encode()[:_NONCE_SIZE]
    high_capabilities, low_capabilities = divmod(_CAPABILITIES, 1 << 16)
    fields = struct.pack("<I8sxHBH", 1, nonce[:8], low_capabilities, _UTF8MB4_COLLATION, 2)
    fields += struct.pack("<HB10x12sx", high_capabilities, _NONCE_SIZE + 1, nonce[8:])
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(raw_socket)
        await loop.sock_sendall(raw_socket, encode_packet(b"\n8.4.0-relay\0%s%s\0" % (fields, _PLUGIN)))
        await _receive_exactly(raw_socket, HEADER_SIZE + len(_TLS_REQUEST))
        cleanup.pop_all()
    reader = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(reader)
    transport, _ = await loop.connect_accepted_socket(lambda: protocol, raw_socket, ssl=tls)
    connection = PacketConnection(reader, asyncio.StreamWriter(transport, protocol, reader, loop))
    expected = _compute_scramble(_PLUGIN, password, nonce)
    credentials = (await connection.read_packet())[len(_TLS_REQUEST) :].partition(b"\0")[2]
    if not hmac.compare_digest(credentials[1 : 1 + len(expected)], expected):
        connection.send_reply(_ACCESS_DENIED)
        transport.close()
        raise PermissionError("the client's password is wrong")
    connection.send_reply(_SCRAMBLE_ACCEPTED)
    connection.send_reply(OK_PACKET)
    return connection
