"""Both ends of a clone of any size that is never stored. Each runs in its own process.

The donor is a proxy for a small MySQL server. At the end of the file stage it sends that server's large
tablespaces again and again, under new names. The pages, the keys and the protocol are therefore MySQL's own.
"""

import asyncio
import contextlib
import itertools
import socket
import ssl
import struct
from collections.abc import Iterator
from typing import NamedTuple

import uvloop
from blake3 import blake3

from ackctl.engines.clone_stream import accept_connections
from ackctl.engines.mysql.cloning import tablespace_keys
from ackctl.engines.mysql.cloning.clone_requests import EMPTY_LOCATOR, INIT, create_ack_request
from ackctl.engines.mysql.cloning.clone_stream import MysqlCloneEndpoint, MysqlDonorConnection
from ackctl.engines.mysql.connection.wire import (
    HEADER_SIZE,
    PacketConnection,
    accept_login,
    encode_packet,
    log_in,
)
from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.relay.tasks import run_until_first_exit

TEMPLATE_PATHS = ("shard_0/ledger.ibd", "shard_0/payments.ibd")
FIRST_FILE_INDEX = 1000
MAX_DESCRIPTOR_SIZE = 1024

_DESCRIPTOR, _DATA, _COMPLETE, _COM_CLONE, _KILL = b"\2", b"\3", b"\x63", b"\x20", b"\3KILL "
_TYPE_AND_STAGE = struct.Struct(">11xII")
_STATE, _FILE, _FILE_DATA = (3, 2), (4, 2), (5, 2)
"""The descriptors of the file stage."""
_PAGE_STATE = (3, 3)
_INDEX_FIELDS = {_FILE: slice(49, 53), _FILE_DATA: slice(31, 35)}
_NAME_OFFSET = 65


class Packet(NamedTuple):
    encoded: bytes
    digest: bytes


class StreamSummary(NamedTuple):
    size: int
    digest: bytes
    """Of the digests of all payloads, in order."""


def get_generated_path(number: int) -> str:
    """The path is as long as its template's, so that no length in a descriptor changes."""
    return f"{number:x}.ibd".rjust(len(TEMPLATE_PATHS[number % len(TEMPLATE_PATHS)]), "0")


def _create_packet(payload: bytes) -> Packet:
    return Packet(encode_packet(payload), blake3(payload).digest())


def _parse_kind(payload: bytes) -> tuple[int, ...] | None:
    is_descriptor = payload.startswith(_DESCRIPTOR) and len(payload) >= _TYPE_AND_STAGE.size
    return _TYPE_AND_STAGE.unpack_from(payload) if is_descriptor else None


class FileGenerator:
    """Records the packets of the templates in one session."""

    def __init__(self) -> None:
        self._templates: dict[str, list[Packet]] = {}
        self._paths: dict[bytes, str] = {}
        self._path = ""

    def record_packet(self, payload: bytes, packet: Packet) -> bool:
        """Return whether `payload` ends a file stage that had the templates."""
        if (kind := _parse_kind(payload)) == _FILE and len(payload) > _NAME_OFFSET:
            name = payload[_NAME_OFFSET:].partition(b"\0")[0].decode().removeprefix("./")
            self._paths[payload[_INDEX_FIELDS[kind]]] = name
        if kind in _INDEX_FIELDS:
            self._path = self._paths.get(payload[_INDEX_FIELDS[kind]], "")
        elif not payload.startswith(_DATA):
            self._path = ""
        if self._path in TEMPLATE_PATHS:
            self._templates.setdefault(self._path, []).append(packet)
        return kind == _STATE and payload[-1] == 0 and len(self._templates) == len(TEMPLATE_PATHS)

    def generate_packets(self, file_count: int) -> Iterator[Packet]:
        for number, path in zip(range(file_count), itertools.cycle(TEMPLATE_PATHS)):
            for packet in self._templates[path]:
                if packet.encoded[HEADER_SIZE : HEADER_SIZE + 1] == _DATA:
                    yield packet
                    continue
                payload = packet.encoded[HEADER_SIZE:]
                field = _INDEX_FIELDS[_parse_kind(payload)]
                payload = (
                    payload[: field.start] + (FIRST_FILE_INDEX + number).to_bytes(4) + payload[field.stop :]
                )
                yield _create_packet(payload.replace(path.encode(), get_generated_path(number).encode()))


class DonorProxy:
    def __init__(self, endpoint: MysqlCloneEndpoint, address: str, file_count: int) -> None:
        self.summary: asyncio.Future[StreamSummary] = asyncio.Future()
        self._endpoint, self._address, self._file_count = endpoint, address, file_count
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._tls.load_cert_chain(endpoint.certificate_path, endpoint.key_path)
        self._last_thread_id = 0

    async def serve_client(self, client_socket: ThreadedSocket) -> None:
        endpoint, password = self._endpoint, self._endpoint.password.encode()
        await accept_login(client := PacketConnection(client_socket), self._tls, password)
        server = await log_in(self._address, endpoint.create_client_context(), endpoint.user, password)
        # A relay opens its data connection first, and kills it from the next one.
        data_thread_id, self._last_thread_id = self._last_thread_id, server.thread_id

        async def forward_requests() -> None:
            while True:
                request = await client.read_packet()
                server.send_packet(_KILL + b"%d" % data_thread_id if request.startswith(_KILL) else request)

        with contextlib.closing(client.socket), contextlib.closing(server.socket):
            await run_until_first_exit(forward_requests(), self._forward_replies(server, client.socket))

    async def _forward_replies(self, server: PacketConnection, client: ThreadedSocket) -> None:
        generator, hasher, size, has_generated = FileGenerator(), blake3(), 0, False
        write = client.queue_bytes(b"")
        while True:
            packets = [packet := _create_packet(payload := await server.read_packet())]
            if generator.record_packet(payload, packet):
                packets, has_generated = (
                    itertools.chain(generator.generate_packets(self._file_count), packets),
                    True,
                )
            for packet in packets:
                hasher.update(packet.digest)
                size += len(packet.encoded)
                if len(packet.encoded) < MAX_DESCRIPTOR_SIZE:
                    client.queue_bytes(packet.encoded)
                else:
                    write, previous_write = client.queue_bytes(packet.encoded), write
                    await asyncio.wrap_future(previous_write)
            if payload == _COMPLETE:
                if has_generated:
                    await client.write_bytes(b"")
                    self.summary.set_result(StreamSummary(size, hasher.digest()))
                hasher, size = blake3(), 0


def serve_stream(
    listener: socket.socket, endpoint: MysqlCloneEndpoint, address: str, file_count: int
) -> StreamSummary:
    """Act as the server at `address` with `file_count` more files, until one clone is complete."""

    async def run_proxy() -> StreamSummary:
        proxy = DonorProxy(endpoint, address, file_count)
        await run_until_first_exit(
            accept_connections(listener, proxy.serve_client), asyncio.wait([proxy.summary])
        )
        return proxy.summary.result()

    return uvloop.run(run_proxy())


def receive_stream(endpoint: MysqlCloneEndpoint, address: str) -> StreamSummary:
    """Act as a recipient of the relay at `address`."""

    async def open_connection() -> PacketConnection:
        tls = endpoint.create_client_context()
        connection = await log_in(address, tls, endpoint.user, endpoint.password.encode())
        await connection.run_command(_COM_CLONE)
        return connection

    async def read_packets() -> StreamSummary:
        session = tablespace_keys._CloneSession(
            MysqlDonorConnection(await open_connection(), await open_connection())
        )
        await session.start_clone(INIT, EMPTY_LOCATOR)
        hasher, size, payload = blake3(), 0, b""
        while payload != _COMPLETE:
            hasher.update(blake3(payload := await session.read_packet()).digest())
            size += HEADER_SIZE + len(payload)
            # The session is made for a key fetch, which acknowledges every stage but this one.
            if _parse_kind(payload) == _PAGE_STATE and payload[-1] == 0:
                await session.connection.send_request(create_ack_request(session.locator, payload))
        return StreamSummary(size, hasher.digest())

    return uvloop.run(read_packets())
