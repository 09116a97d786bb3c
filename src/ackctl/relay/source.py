"""The relay beside the donor. It reads the stream once, encodes and paces it, and directs the members."""

import asyncio
import contextlib
import socket
import ssl
from time import monotonic

import msgspec

from ackctl.engines.clone_stream import CloneStreamError, DonorConnection
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction
from ackctl.engines.mysql.cloning.tablespace_keys import fetch_stream_keys
from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.protocol.grant import Grant, GrantHolder, Usage
from ackctl.protocol.pacing import LimitKind
from ackctl.relay.bottleneck import PROBE_DURATION, Interval, StreamLimits
from ackctl.relay.chain import Chain
from ackctl.relay.encoder import MAX_DATA_RATE_FACTOR, StreamEncoder
from ackctl.relay.messages import (
    CONNECTION_ERRORS,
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
from ackctl.relay.offers import OfferTracker
from ackctl.relay.pacing import MAX_CHUNK_SIZE, Stopwatch
from ackctl.relay.sender import PacedSender
from ackctl.relay.stream_buffer import StreamBuffer
from ackctl.relay.tasks import run_until_first_exit
from ackctl.relay.tls_offload import TlsOffloader
from ackctl.relay.worker_pool import WorkerPool

DONOR_READ_SIZE = 1024**2
"""A donor reads this much with one request, whenever its socket has room."""
BUFFER_DURATION = 0.5
MIN_BUFFER_SIZE = 8 * 1024**2
MAX_BUFFER_SIZE = 64 * 1024**2
"""The source is this many link bytes ahead of the slowest member, or twice as many in a probe."""
UNSENT_DURATION = 0.005
"""An offer waits behind this much unsent data, and one frame."""
EVALUATION_INTERVAL = 0.25
MIN_PACED_RATE = 512_000
MIN_LOW_CAP_SHARE = 1 / 64
"""Pacing keeps the lower of these two."""
SUSPENDED_RATE = 16_000
"""Keeps every connection of the chain in use."""
MIN_ORPHAN_TIMEOUT = 10.0
"""A member's relay starts after the source, and can need seconds for its first report."""

_DECODER = msgspec.msgpack.Decoder[MemberReport | Subscription](MemberReport | Subscription)


def _compute_buffer_size(rate: float, duration: float) -> int:
    return max(MIN_BUFFER_SIZE, min(int(rate * duration), MAX_BUFFER_SIZE))


class SourceRelay:
    def __init__(self, settings: RelaySettings, peer_listener: socket.socket) -> None:
        self._settings = settings
        self._limits = settings.limits
        self._peer_listener = peer_listener
        self._chain = Chain(settings.limits.members)
        self._has_chain_changed = asyncio.Event()
        self._buffer = StreamBuffer()
        self._member_share = 1.0
        self._is_suspended = False
        self._grants = GrantHolder(monotonic(), can_expire=settings.is_paced)
        self._offers = OfferTracker(settings.answer_timeout)
        self._disk = DiskClient(Direction.READ, DONOR_READ_SIZE)
        self._workers = WorkerPool(lambda: self.get_grant().core_count)
        self._tls_offloader = TlsOffloader(ThreadedSocket.offload_reads, lambda: self.get_grant().core_count)
        self._encoder = StreamEncoder(
            self, self._offers, settings.endpoint.parse_stream(), self._workers, self._disk
        )
        self._stream_format: StreamFormat | None = None
        self._max_end_offset = self._sent_offset = 0
        self._has_capacity_changed, self._has_donor = asyncio.Event(), asyncio.Event()
        self._started_at = self._reported_at = monotonic()
        self._donor: DonorConnection | None = None
        self._end_cause: str | None = None
        self._key_error: str | None = None
        self._sender: PacedSender | None = None
        self._is_superseded = asyncio.Event()
        self._sender_lock = asyncio.Lock()
        self._link_stopwatch = Stopwatch()

    def get_grant(self) -> Grant:
        return self._grants.get_grant(monotonic())

    def _measure_usage(self) -> Usage:
        return Usage(
            data_size=self._encoder.data_offset,
            link_size=self._buffer.end_offset,
            cpu_seconds=self._workers.get_cpu_seconds() + self._tls_offloader.get_cpu_seconds(),
            disk_wait_seconds=self._disk.wait_seconds,
            link_wait_seconds=self._link_stopwatch.sleep_seconds,
        )

    def apply_update(self, update: RelayUpdate) -> RelayStatus:
        if update.disk_socket is not None:
            self._disk.socket_path = update.disk_socket
        if update.grant:
            self._grants.renew_grant(update.grant, monotonic())
        if update.limits and update.limits.version > self._limits.version:
            self._limits = update.limits
            for name in self._chain.members.keys() - self._limits.members:
                self._chain.remove_member(name, "the controller has withdrawn its order")
            self._has_chain_changed.set()
        return RelayStatus(
            offset=self._encoder.data_offset,
            link_bytes=self._buffer.end_offset,
            key_error=self._key_error,
            max_rate=self._limits.max_rate,
            rate_limit=self._get_rate_limit(),
            usage=self._measure_usage(),
            limit=self._chain.select_limit(self.get_grant().limit, monotonic()),
        )

    async def run(self) -> None:
        """Return when no member is left."""
        tls = create_tls_context(ssl.PROTOCOL_TLS_SERVER)
        server = await asyncio.start_server(self._serve_connection, sock=self._peer_listener, ssl=tls)
        with contextlib.closing(server):
            await run_until_first_exit(
                self._forward_requests(), self._evaluate_members(), self._encode_stream()
            )

    async def close(self) -> None:
        self._chain.members.clear()
        self._is_superseded.set()
        async with self._sender_lock:
            if self._donor:
                await self._donor.close()

    def get_max_rate(self) -> float:
        max_rate = self._limits.max_rate
        min_rate = min(SUSPENDED_RATE if self._is_suspended else MIN_PACED_RATE, max_rate * MIN_LOW_CAP_SHARE)
        return max(min_rate, max_rate * min(self.get_grant().get_share(max_rate), self._member_share))

    def append_frame(self, frame: bytes) -> None:
        if not self._end_cause:
            self._buffer.append_chunk(frame)

    def is_link_full(self) -> bool:
        max_unsent_size = max(MAX_CHUNK_SIZE, self.get_max_rate() * UNSENT_DURATION)
        return self._sent_offset + max_unsent_size <= self._buffer.end_offset < self._max_end_offset

    async def wait_for_capacity(self) -> None:
        while self._end_cause or self._buffer.end_offset >= self._max_end_offset or self.is_link_full():
            self._has_capacity_changed.clear()
            await self._has_capacity_changed.wait()

    async def _encode_stream(self) -> None:
        """Never return: the members still need the buffer after the donor's last byte."""
        await self._has_donor.wait()
        assert self._donor is not None
        with self._tls_offloader.monitor_connection(self._donor.socket):
            self._end_stream(await self._encoder.encode_stream(self._donor.socket))
        await asyncio.Future()

    def _end_stream(self, error: Exception) -> None:
        self._end_cause = self._end_cause or f"the connection to the donor failed: {error}"

    def _get_rate_limit(self) -> float:
        return self._sender.get_rate_limit() if self._sender else self.get_max_rate()

    def _get_copy_seconds(self) -> float:
        size = max(self._buffer.end_offset, self._encoder.data_offset / MAX_DATA_RATE_FACTOR)
        return size / self._limits.max_rate

    def _estimate_link_size(self) -> int:
        """Extrapolate the cost of the data so far to the whole clone."""
        data_offset, copied_size = self._encoder.data_offset, self._get_copy_seconds() * self._limits.max_rate
        return int(self._settings.data_size * (copied_size / data_offset if data_offset else 1))

    def _get_stream_limits(self) -> StreamLimits:
        max_rate = self._limits.max_rate
        return StreamLimits(
            data_size=self._estimate_link_size(),
            max_rate=max_rate,
            buffer_size=_compute_buffer_size(max_rate, BUFFER_DURATION),
            probe_size=_compute_buffer_size(max_rate, PROBE_DURATION),
            stall_limit=self._limits.stall_timeout / 2 + self._get_copy_seconds(),
        )

    async def _forward_requests(self) -> None:
        while self._chain.members:
            timeout = max(self._get_stream_limits().get_max_delay(), self._limits.stall_timeout / 2)
            if (request := self._chain.merge_request(timeout, monotonic())) is None or self._end_cause:
                self._has_chain_changed.clear()
                await self._has_chain_changed.wait()
                continue
            try:
                if self._donor is None:
                    await self._select_format()
                    self._donor = await self._settings.endpoint.connect_to_donor(
                        self._settings.source_address
                    )
                    self._has_donor.set()
                await self._donor.send_request(request)
            except (*CONNECTION_ERRORS, CloneStreamError) as error:
                self._end_stream(error)

    async def _select_format(self) -> None:
        formats = (member.report.max_stream_format for member in self._chain.members.values())
        self._stream_format = StreamFormat(min([max(StreamFormat), *formats]))
        if self._stream_format < StreamFormat.PAGES:
            return
        endpoint, address = self._settings.endpoint, self._settings.source_address
        try:
            async with asyncio.timeout(self._limits.stall_timeout / 2):
                self._encoder.keys = await fetch_stream_keys(endpoint, address)
        except (*CONNECTION_ERRORS, CloneStreamError) as error:
            self._encoder.keys, self._key_error = {}, str(error) or type(error).__name__

    def _get_orphan_timeout(self) -> float:
        """Return the time without a report after which the planner has given up on a stalled clone."""
        timeout = self._limits.stall_timeout
        if self._buffer.end_offset:
            timeout += max(timeout, self._get_copy_seconds(), self._reported_at - self._started_at)
        return max(MIN_ORPHAN_TIMEOUT, timeout)

    async def _evaluate_members(self) -> None:
        while monotonic() - self._reported_at < self._get_orphan_timeout():
            started_at = monotonic()
            link_seconds = self._link_stopwatch.get_seconds()
            await asyncio.sleep(EVALUATION_INTERVAL)
            interval = Interval(
                duration=monotonic() - started_at,
                link_seconds=self._link_stopwatch.get_seconds() - link_seconds,
                permitted_rate=self.get_max_rate(),
            )
            # A pause of this process is no member's fault.
            if interval.duration < 2 * EVALUATION_INTERVAL:
                self._chain.evaluate_interval(interval, self._get_stream_limits(), monotonic())
            else:
                self._reported_at = min(monotonic(), self._reported_at + interval.duration)

    async def _serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*CONNECTION_ERRORS):
            while (message := await read_message(reader, _DECODER)).chain_id == self._settings.chain_id:
                if isinstance(message, Subscription):
                    await self._serve_subscription(message, reader, writer)
                    break
                send_message(writer, self._handle_report(message))
        writer.transport.abort()

    def _handle_report(self, report: MemberReport) -> Route:
        chain = self._chain
        self._reported_at = now = monotonic()
        chain.add_report(report, now)
        if report.is_leaving:
            chain.remove_member(report.member, "its relay has exited")
        elif report.received_offset > self._buffer.end_offset:
            # A power loss can undo the files that keep an agent from starting a chain's source again.
            chain.remove_member(report.member, "it has received another source's stream")
        retained_offset, self._member_share = chain.get_retained_offset(), chain.get_share(now)
        limit = chain.select_limit(self.get_grant().limit, now)
        self._is_suspended = limit is not None and limit.kind == LimitKind.SUSPENSION
        self._max_end_offset = retained_offset + chain.get_read_ahead_size(self._get_stream_limits(), now)
        self._buffer.discard_before(retained_offset)
        self._offers.add_answers(report, now)
        reports = {name: member.report for name, member in chain.members.items()}
        self._offers.resolve_offers(reports, self._buffer.end_offset, now)
        self._has_chain_changed.set()
        self._has_capacity_changed.set()
        if report.member not in chain.members:
            return Route(removal_cause=chain.removal_causes.get(report.member, "its source has ended"))
        order = chain.get_order(now)
        index = order.index(report.member)
        upstream = chain.members[order[index - 1]].report if index else None
        return Route(
            upstream_address=upstream.address if upstream else self._settings.peer_address,
            upstream_offset=upstream.received_offset if upstream else self._buffer.end_offset,
            upstream_reads_acknowledgements=upstream is None or upstream.reads_acknowledgements,
            limit=limit,
            retained_offset=retained_offset,
            end_offset=self._buffer.end_offset if self._end_cause else None,
            end_cause=self._end_cause or "",
            rate_limit=self._get_rate_limit(),
            stream_format=self._stream_format,
        )

    async def _serve_subscription(
        self, subscription: Subscription, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self._chain.get_order(monotonic())[:1] != [subscription.member]:
            return
        self._is_superseded.set()
        self._is_superseded = is_superseded = asyncio.Event()
        async with self._sender_lock:
            path = NetworkPath(writer, self._settings.endpoint) if self._settings.is_paced else None
            self._sender = PacedSender(self.get_max_rate, self._link_stopwatch, path, self.get_grant)
            send_bytes = self._settings.endpoint.create_network_sender(writer)
            await run_until_first_exit(
                self._sender.send_stream(subscription.offset, self._read_chunk, send_bytes),
                self._sender.read_acknowledgements(reader),
                is_superseded.wait(),
            )

    async def _read_chunk(self, offset: int, max_size: int) -> bytes:
        self._sent_offset = offset
        self._has_capacity_changed.set()
        return await self._buffer.read_chunk(offset, max_size)
