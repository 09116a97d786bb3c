"""The packets and both sides of the login of MySQL's client protocol, always with TLS."""

import contextlib
import hashlib
import hmac
import secrets
import ssl
import struct

from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.threaded_socket import ThreadedSocket

OK_PACKET = b"\0\0\0\2\0\0\0"
ERROR_MARKER = b"\xff"
HEADER_SIZE = 4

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

    def __init__(self, socket: ThreadedSocket) -> None:
        self.socket = socket
        self.thread_id = 0
        self._sequence_id = 1

    async def read_packet(self) -> bytes:
        header = await self.socket.read_exactly(HEADER_SIZE)
        self._sequence_id = header[3]
        return await self.socket.read_exactly(int.from_bytes(header[:3], "little"))

    def send_packet(self, payload: bytes, sequence_id: int = 0) -> None:
        self.socket.queue_bytes(encode_packet(payload, sequence_id))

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


async def log_in(
    address: str, tls: ssl.SSLContext, user: str, password: bytes, *, has_small_segments: bool = False
) -> PacketConnection:
    connection = PacketConnection(
        await ThreadedSocket.connect_to(address, has_small_segments=has_small_segments)
    )
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(connection.socket.close)
        await _send_credentials(connection, tls, user, password)
        cleanup.pop_all()
    return connection


async def _send_credentials(
    connection: PacketConnection, tls: ssl.SSLContext, user: str, password: bytes
) -> None:
    fields = check_reply(await connection.read_packet()).partition(b"\0")[2]
    connection.send_reply(_TLS_REQUEST)
    await connection.socket.start_tls(tls, is_server=False)
    connection.thread_id, nonce_start, nonce_end = struct.unpack_from("<I8s19x12s", fields)
    scramble = _compute_scramble(_PLUGIN, password, nonce_start + nonce_end)
    connection.send_reply(b"%s%s\0%c%s%s\0" % (_TLS_REQUEST, user.encode(), len(scramble), scramble, _PLUGIN))
    while not (reply := check_reply(await connection.read_packet())).startswith(OK_PACKET[:1]):
        if reply.startswith(_SWITCH_MARKER):
            plugin, _, nonce = reply[1:].partition(b"\0")
            connection.send_reply(_compute_scramble(plugin, password, nonce[:_NONCE_SIZE]))
        elif reply == _PASSWORD_REQUIRED:
            connection.send_reply(password + b"\0")


async def accept_login(connection: PacketConnection, tls: ssl.SSLContext, password: bytes) -> None:
    """Raise `PermissionError` unless the client proves that it knows `password`."""
    nonce = secrets.token_urlsafe(_NONCE_SIZE).encode()[:_NONCE_SIZE]
    high_capabilities, low_capabilities = divmod(_CAPABILITIES, 1 << 16)
    fields = struct.pack("<I8sxHBH", 1, nonce[:8], low_capabilities, _UTF8MB4_COLLATION, 2)
    fields += struct.pack("<HB10x12sx", high_capabilities, _NONCE_SIZE + 1, nonce[8:])
    connection.send_packet(b"\n8.4.0-relay\0%s%s\0" % (fields, _PLUGIN))
    await connection.socket.read_exactly(HEADER_SIZE + len(_TLS_REQUEST))
    await connection.socket.start_tls(tls, is_server=True)
    expected = _compute_scramble(_PLUGIN, password, nonce)
    credentials = (await connection.read_packet())[len(_TLS_REQUEST) :].partition(b"\0")[2]
    if not hmac.compare_digest(credentials[1 : 1 + len(expected)], expected):
        connection.send_reply(_ACCESS_DENIED)
        raise PermissionError("the client's password is wrong")
    connection.send_reply(_SCRAMBLE_ACCEPTED)
    connection.send_reply(OK_PACKET)
