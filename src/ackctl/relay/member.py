"""The relay beside a recipient. It restores the stream for it, and forwards the frames to the next member."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable
from time import monotonic

import msgspec

from ackctl.engines.clone_stream import CloneStreamError, write_bytes
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction
from ackctl.engines.threaded_socket import Buffer, ThreadedSocket
from ackctl.protocol.grant import Grant, GrantHolder, Usage
from ackctl.relay.basis import BasisReader
from ackctl.relay.codec import FRAME_LENGTH_SIZE
from ackctl.relay.decoder import FrameDecoder
from ackctl.relay.messages import (
    CONNECTION_ERRORS,
    CONNECTION_TIMEOUT,
    OFFSET_SIZE,
    MemberReport,
    RelaySettings,
    RelayStatus,
    RelayUpdate,
    Route,
    StreamFormat,
    Subscription,
    create_tls_context,
    read_message,
    send_message,
)
from ackctl.relay.network_path import NetworkPath
from ackctl.relay.pacing import MAX_CHUNK_SIZE, TIMER_RESOLUTION, Stopwatch
from ackctl.relay.recipient_writer import RecipientWriter
from ackctl.relay.sender import PacedSender
from ackctl.relay.storage.seed import SeedReader
from ackctl.relay.stream_buffer import StreamBuffer
from ackctl.relay.tasks import run_until_first_exit
from ackctl.relay.tls_offload import TlsOffloader
from ackctl.relay.worker_pool import WorkerPool
from ackctl.transport.addresses import parse_address

MIN_REPORT_INTERVAL = 0.005
MAX_REPORT_INTERVAL = 0.2
REPORT_SIZE = 2 * 1024**2
"""A member reports early when it has a request or an answer, or has consumed this many bytes."""
MAX_QUEUED_BLOCK_COUNT = 16
"""Enough for two jobs in each worker."""
MAX_RETAINED_SIZE = 160 * 1024**2
"""Above the source's largest read-ahead. An upstream also sends to a member that the source has removed."""
RECONNECT_DELAY = 0.05
FORWARDING_RATE_FACTOR = 1.25
"""A member that has fallen behind catches up at this multiple of the cap, for at most one buffer."""
FORWARDING_SIZE = 64 * 1024
"""A member collects this much before it forwards, because each chunk costs a wakeup on every later hop."""

BlockQueue = asyncio.Queue[tuple[int, Awaitable[Buffer]]]
"""Each block of the donor's stream, after the link offset at which its frame ends."""

_ROUTE_DECODER = msgspec.msgpack.Decoder(Route)
_SUBSCRIPTION_DECODER = msgspec.msgpack.Decoder(Subscription)


class MemberRelay:
    def __init__(
        self, settings: RelaySettings, peer_listener: socket.socket, engine_listener: socket.socket
    ) -> None:
        assert settings.member is not None
        self._settings = settings
        self._name = settings.member
        self._max_rate = settings.limits.max_rate
        self._peer_listener, self._engine_listener = peer_listener, engine_listener
        self._client_tls = create_tls_context(ssl.PROTOCOL_TLS_CLIENT)
        self._buffer = StreamBuffer()
        self._route = Route(stream_format=None)
        self._routed_at = monotonic()
        self._disk = DiskClient(Direction.WRITE)
        self._workers = WorkerPool(lambda: self.get_grant().core_count)
        self._tls_offloader = TlsOffloader(ThreadedSocket.offload_writes, lambda: self.get_grant().core_count)
        self._seed = settings.seed and SeedReader(settings.seed, self._workers, lambda: self._max_rate)
        fill_block = self._seed.fill_block if self._seed else None
        basis = BasisReader(
            settings.basis_directories, settings.endpoint.list_basis_paths, self._workers, fill_block
        )
        self._decoder = FrameDecoder(
            basis, self._workers, self._queue_answer, settings.endpoint.check_result_path
        )
        self._answers: dict[int, frozenset[int]] = {}
        self._needs_report = asyncio.Event()
        self._has_new_route = asyncio.Event()
        self._requests: tuple[bytes, ...] = ()
        self._consumed_offset = self._reported_offset = self._data_offset = 0
        self._link_stopwatch = Stopwatch()
        self._grants = GrantHolder(monotonic(), can_expire=settings.is_paced)
        self._is_leaving = False
        self._report_task = asyncio.create_task(self._report_until_removal())

    def get_grant(self) -> Grant:
        return self._grants.get_grant(monotonic())

    def _measure_usage(self) -> Usage:
        return Usage(
            data_size=self._data_offset,
            link_size=self._consumed_offset,
            cpu_seconds=self._workers.get_cpu_seconds() + self._tls_offloader.get_cpu_seconds(),
            link_wait_seconds=self._link_stopwatch.sleep_seconds,
            disk_wait_seconds=self._disk.wait_seconds,
        )

    def apply_update(self, update: RelayUpdate) -> RelayStatus:
        if update.disk_socket is not None:
            self._disk.socket_path = update.disk_socket
        if update.grant:
            self._grants.renew_grant(update.grant, monotonic())
        self._max_rate = update.limits.max_rate if update.limits else self._max_rate
        return RelayStatus(
            offset=self._data_offset,
            link_bytes=self._consumed_offset,
            max_rate=self._max_rate,
            rate_limit=self._route.rate_limit,
            error=self._route.end_cause if self._route.end_offset == 0 else None,
            is_source_silent=not self._is_leaving and monotonic() - self._routed_at > CONNECTION_TIMEOUT,
            usage=self._measure_usage(),
            limit=self._route.limit,
            seed_error=self._seed.error if self._seed else None,
        )

    async def run(self) -> None:
        tls = create_tls_context(ssl.PROTOCOL_TLS_SERVER)
        server = await asyncio.start_server(self._serve_subscriber, sock=self._peer_listener, ssl=tls)
        with contextlib.closing(server):
            await run_until_first_exit(
                self._settings.endpoint.serve_recipient(self._engine_listener, self),
                self._receive_stream(),
                asyncio.wait([self._report_task]),
            )
        if self._report_task.done():
            raise CloneStreamError(f"it was removed from the chain: {self._report_task.result()}")

    async def close(self) -> None:
        """The next member needs nothing more from this one: it resumes from the one before."""
        self._is_leaving = True
        self._needs_report.set()
        await asyncio.wait([self._report_task])

    def submit_request(self, request: bytes) -> None:
        self._requests += (request,)
        self._needs_report.set()

    async def copy_stream(self, connection: ThreadedSocket) -> str:
        blocks: BlockQueue = asyncio.Queue(MAX_QUEUED_BLOCK_COUNT)
        order_lock = asyncio.Lock()
        writer = RecipientWriter(connection, self._settings.endpoint.create_block_splitter(), self._disk)
        # One block is encrypted while the one before it is sent.
        writers = [self._write_blocks(blocks, writer, order_lock) for _ in range(2)]
        with self._tls_offloader.monitor_connection(connection):
            await run_until_first_exit(self._decode_stream(blocks), *writers, self._wait_for_end())
        return self._route.end_cause

    async def _wait_for_end(self) -> None:
        while self._consumed_offset != self._route.end_offset:
            await self._wait_for_route()

    async def _decode_stream(self, blocks: BlockQueue) -> None:
        buffer, offset = self._buffer, 0
        await buffer.wait_for_offset(1)
        while self._route.stream_format is None:
            self._needs_report.set()
            await self._wait_for_route()
        while True:
            size = int.from_bytes(await buffer.read_chunk(offset, FRAME_LENGTH_SIZE, FRAME_LENGTH_SIZE))
            body = await buffer.read_chunk(offset + FRAME_LENGTH_SIZE, size, size)
            offset += FRAME_LENGTH_SIZE + size
            if block := self._decoder.submit_frame(body):
                await blocks.put((offset, block))

    async def _write_blocks(
        self, blocks: BlockQueue, writer: RecipientWriter, order_lock: asyncio.Lock
    ) -> None:
        while True:
            async with order_lock:
                end_offset, future = await blocks.get()
                write = await writer.submit_block(block := await future)
            await write
            self._data_offset += len(block)
            self._consumed_offset = end_offset
            if end_offset >= self._reported_offset + REPORT_SIZE:
                self._needs_report.set()

    def _queue_answer(self, block_offset: int, pages: frozenset[int]) -> None:
        self._answers[block_offset] = pages
        self._needs_report.set()

    @contextlib.asynccontextmanager
    async def _connect(
        self, address: str
    ) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        host, port = parse_address(address)
        async with asyncio.timeout(CONNECTION_TIMEOUT):
            reader, writer = await asyncio.open_connection(
                self._settings.peer_host_map.get(host, host), port, ssl=self._client_tls, limit=MAX_CHUNK_SIZE
            )
        try:
            yield reader, writer
        finally:
            writer.transport.abort()

    def _create_report(self) -> MemberReport:
        return MemberReport(
            chain_id=self._settings.chain_id,
            member=self._name,
            address=self._settings.peer_address,
            received_offset=self._buffer.end_offset,
            consumed_offset=self._consumed_offset,
            share=self.get_grant().get_share(self._max_rate),
            limit=self.get_grant().limit,
            reads_acknowledgements=True,
            requests=self._requests,
            is_leaving=self._is_leaving,
            max_stream_format=max(StreamFormat),
            has_basis=bool(self._settings.basis_directories or (self._seed and not self._seed.error)),
            answers=dict(self._answers),
        )

    async def _report_until_removal(self) -> str:
        while True:
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with self._connect(self._settings.source_address) as (reader, writer):
                    while True:
                        self._needs_report.clear()
                        send_message(writer, report := self._create_report())
                        async with asyncio.timeout(CONNECTION_TIMEOUT):
                            route = await read_message(reader, _ROUTE_DECODER)
                        if route.removal_cause:
                            return route.removal_cause
                        self._apply_route(route, report)
                        if self._needs_report.is_set():
                            await asyncio.sleep(MIN_REPORT_INTERVAL)
                        with contextlib.suppress(TimeoutError):
                            async with asyncio.timeout(MAX_REPORT_INTERVAL):
                                await self._needs_report.wait()
            await asyncio.sleep(RECONNECT_DELAY)

    def _apply_route(self, route: Route, delivered_report: MemberReport) -> None:
        self._route, self._reported_offset = route, delivered_report.consumed_offset
        self._routed_at = monotonic()
        for block_offset in delivered_report.answers:
            del self._answers[block_offset]
        self._has_new_route.set()
        self._buffer.discard_before(route.retained_offset)

    async def _wait_for_route(self) -> None:
        self._has_new_route.clear()
        await self._has_new_route.wait()

    async def _receive_stream(self) -> None:
        while True:
            await self._wait_for_route()
            address = self._route.upstream_address
            with contextlib.suppress(*CONNECTION_ERRORS):
                await run_until_first_exit(self._subscribe(address), self._monitor_upstream(address))
            await asyncio.sleep(RECONNECT_DELAY)
            self._needs_report.set()

    async def _subscribe(self, address: str) -> None:
        sends_acknowledgements = (
            address == self._settings.source_address or self._route.upstream_reads_acknowledgements
        )
        async with self._connect(address) as (reader, writer):
            send_message(
                writer,
                Subscription(
                    self._settings.chain_id, self._name, self._buffer.end_offset, sends_acknowledgements
                ),
            )
            while chunk := await reader.read(MAX_CHUNK_SIZE):
                self._buffer.append_chunk(chunk)
                if sends_acknowledgements:
                    write_bytes(writer, self._buffer.end_offset.to_bytes(OFFSET_SIZE))
                while self._buffer.end_offset - self._route.retained_offset > MAX_RETAINED_SIZE:
                    self._needs_report.set()
                    await self._wait_for_route()

    async def _monitor_upstream(self, address: str) -> None:
        """Return when the route changes, or when the connection does not deliver what the upstream has."""
        offset, progressed_at = self._buffer.end_offset, monotonic()
        while self._route.upstream_address == address and monotonic() - progressed_at < CONNECTION_TIMEOUT:
            await self._wait_for_route()
            if self._buffer.end_offset > offset or self._route.upstream_offset <= offset:
                offset, progressed_at = self._buffer.end_offset, monotonic()

    async def _serve_subscriber(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*CONNECTION_ERRORS):
            subscription = await read_message(reader, _SUBSCRIPTION_DECODER)
            if subscription.chain_id == self._settings.chain_id:
                await self._forward_stream(subscription, reader, writer)
        writer.transport.abort()

    async def _forward_stream(
        self, subscription: Subscription, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        endpoint, is_paced = self._settings.endpoint, self._settings.is_paced
        path = NetworkPath(writer, endpoint) if is_paced and subscription.sends_acknowledgements else None
        sender = PacedSender(self._get_forwarding_rate, self._link_stopwatch, path, self.get_grant)
        await run_until_first_exit(
            sender.send_stream(
                subscription.offset, self._collect_chunk, endpoint.create_network_sender(writer)
            ),
            sender.read_acknowledgements(reader),
        )

    def _get_forwarding_rate(self) -> float:
        """The source learns of a higher cap even while this member's agent is down."""
        return FORWARDING_RATE_FACTOR * max(self._max_rate, self._route.rate_limit)

    async def _collect_chunk(self, offset: int, max_size: int) -> bytes:
        if offset == self._buffer.end_offset:
            duration = min(FORWARDING_SIZE / self._get_forwarding_rate(), MAX_REPORT_INTERVAL)
            await asyncio.sleep(max(TIMER_RESOLUTION, duration))
        return await self._buffer.read_chunk(offset, max_size)
