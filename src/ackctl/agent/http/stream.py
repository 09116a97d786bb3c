"""The agent's end of one controller's WebSocket."""

import asyncio
import contextlib
import time

import msgspec
import structlog
from aiohttp import WSCloseCode, WSMsgType, web

from ackctl.agent.replica.controller_probe import ControllerProbe
from ackctl.agent.replica.received_log import record_restore
from ackctl.agent.supervision.host import Host, InvalidMessageError
from ackctl.agent.timing import align_poll_interval, wait_for_event
from ackctl.protocol.clock_exchange import TOKEN_INTERVAL, ClockReading, RestoreDetector, decode_reading
from ackctl.protocol.disk import HostDisk
from ackctl.protocol.log.purge import LogHold
from ackctl.protocol.messages import (
    LEASE_PROBE,
    PROTOCOL_VERSION,
    Configure,
    ControllerMessage,
    Report,
    StoreSummary,
    Subscribe,
)
from ackctl.protocol.observation import Observation
from ackctl.protocol.report_patches import ReportEncoder
from ackctl.protocol.timeouts import TIMEOUTS

MAX_CLOSE_REASON_LENGTH = 120
PING_INTERVAL = 30.0
"""Frees the stream of a controller whose host disappeared."""

_decoder: msgspec.msgpack.Decoder[ControllerMessage] = msgspec.msgpack.Decoder(ControllerMessage)
log = structlog.get_logger()


def _read_hardware_clock() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


class ControllerStream:
    """Holds at most one unsent observation per instance, so a slow controller costs bounded memory."""

    def __init__(self, host: Host, restore_detector: RestoreDetector) -> None:
        self._host = host
        self._restore_detector = restore_detector
        self._token_due_at = 0.0
        self._socket = web.WebSocketResponse(
            autoping=False, compress=False, heartbeat=PING_INTERVAL, timeout=1.0
        )
        self._clusters: set[str] = set()
        self._probe = ControllerProbe(self._clusters)
        self._configured_instances: set[str] = set()
        """Instances of unsubscribed clusters whose next observation answers a `Configure`."""
        self._unsent_observations: dict[str, Observation] = {}
        self._unconfirmed_clusters: list[str] = []
        self._has_pending_report = asyncio.Event()
        self._sent_disk: HostDisk | None = None
        self._encoder: ReportEncoder | None = None

    async def serve(self, request: web.Request) -> web.StreamResponse:
        try:
            await self._socket.prepare(request)
        except ConnectionError:
            # The controller timed out while a partition or a pause delayed its request.
            return web.Response(status=web.HTTPRequestTimeout.status_code)
        self._host.controller_probes.add(self._probe)
        self._host.listeners.add(self._queue_observation)
        self._host.disk.listeners.add(self._has_pending_report.set)
        sender = asyncio.create_task(self._send_reports())
        try:
            async for frame in self._socket:
                if frame.type is WSMsgType.BINARY:
                    self._handle_message(_decoder.decode(frame.data))
                elif frame.type is WSMsgType.PING:
                    with contextlib.suppress(ConnectionError):
                        await self._socket.pong(frame.data)
                elif frame.type is not WSMsgType.PONG:
                    raise InvalidMessageError(f"frame type={frame.type.name}; expected BINARY")
                elif frame.data == LEASE_PROBE:
                    self._probe.record_answer()
                elif reading := decode_reading(frame.data):
                    self._handle_reading(reading)
        except (msgspec.DecodeError, InvalidMessageError) as error:
            log.warning("invalid_message", error=str(error))
            reason = str(error).encode("ascii", "replace")[:MAX_CLOSE_REASON_LENGTH]
            await self._socket.close(code=WSCloseCode.UNSUPPORTED_DATA, message=reason)
        finally:
            self._host.controller_probes.discard(self._probe)
            self._host.listeners.discard(self._queue_observation)
            self._host.disk.listeners.discard(self._has_pending_report.set)
            sender.cancel()
        return self._socket

    def _handle_reading(self, reading: ClockReading) -> None:
        if evidence := self._restore_detector.add_reading(reading, _read_hardware_clock()):
            self._token_due_at = 0.0
            for instance in self._host.instances.values():
                record_restore(instance, evidence)

    def _handle_message(self, message: ControllerMessage) -> None:
        if isinstance(message, Subscribe):
            if message.accepts_gtid_patches and self._encoder is None:
                self._encoder = ReportEncoder()
            if message.capacity:
                self._host.jobs.declared_capacity = message.capacity
            added_clusters = set(message.added_clusters)
            self._clusters.difference_update(message.removed_clusters)
            self._clusters.update(added_clusters)
            for observation in self._host.get_observations():
                if observation.cluster in added_clusters:
                    self._queue_observation(observation)
            self._unconfirmed_clusters += message.added_clusters
            self._has_pending_report.set()
        elif isinstance(message, Configure):
            if message.configuration.cluster not in self._clusters:
                self._configured_instances.add(message.configuration.instance)
            self._host.configure_instance(message.configuration)
        elif isinstance(message, StoreSummary):
            self._host.accept_summary(message)
        elif isinstance(message, LogHold):
            self._host.disk.set_log_hold(message)
        else:
            self._host.add_watch(message)

    def _queue_observation(self, observation: Observation) -> None:
        if observation.cluster in self._clusters or observation.instance in self._configured_instances:
            self._configured_instances.discard(observation.instance)
            self._unsent_observations[observation.instance] = observation
            self._has_pending_report.set()

    async def _send_reports(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                timeout = align_poll_interval(TIMEOUTS.keepalive_interval)
                await wait_for_event(self._has_pending_report, timeout)
                self._has_pending_report.clear()
                report = Report(
                    tuple(self._unsent_observations.values()),
                    tuple(self._unconfirmed_clusters),
                    protocol_version=PROTOCOL_VERSION,
                    mysqld_version=self._host.mysqld_version.value,
                    cpu_shortage=self._host.cpu.shortage,
                    capacity=self._host.jobs.get_capacity(),
                    spare_core_count=self._host.cpu.spare_core_count,
                    disk=None if self._host.disk.report is self._sent_disk else self._host.disk.report,
                )
                self._sent_disk = self._host.disk.report
                self._unsent_observations.clear()
                self._unconfirmed_clusters.clear()
                if self._encoder:
                    report = self._encoder.extract_patches(report)
                await self._socket.send_bytes(msgspec.msgpack.encode(report))
                if self._probe.take_ping(time.monotonic()):
                    await self._socket.ping(LEASE_PROBE)
                if (now := _read_hardware_clock()) >= self._token_due_at:
                    self._token_due_at = now + TOKEN_INTERVAL
                    await self._socket.ping(self._restore_detector.create_token(now).encode())
