"""The stream to one host's agent: configurations down, observations up."""

import asyncio
import math
import secrets
import ssl
import time
from collections.abc import Mapping, Set
from typing import Protocol

import aiohttp
import msgspec
import structlog

from ackctl.controller.clock import RunningClock
from ackctl.protocol.clock_exchange import ClockReading, Token, decode_token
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
    Watch,
)
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.pacing import DeclaredCapacity
from ackctl.protocol.report_patches import ReportDecoder
from ackctl.transport.settings import SettingsError

MIN_RECONNECT_DELAY = 0.05
MAX_RECONNECT_DELAY = 0.5
OUTDATED_REPORT_LIFETIME = 30.0
"""Seconds for which a host stays outdated without a report, which covers the restart that upgrades it."""

_RUN_ID = secrets.randbits(63)
_DECODER = msgspec.msgpack.Decoder(Report)
logger = structlog.get_logger()


class StreamListener(Protocol):
    def handle_observation(self, previous: Observation | None, observation: Observation) -> None: ...

    def handle_subscription_change(self, cluster: str) -> None:
        """The host has reported the cluster's instances, or has timed out."""

    def handle_reachability_change(self, host: str, is_reachable: bool) -> None: ...

    def handle_host_report(self, host: str, report: Report) -> None: ...

    def handle_disk_report(self, host: str, disk: HostDisk) -> None: ...

    def holds_lease(self) -> bool: ...


class Connector(Protocol):
    async def __call__(self) -> aiohttp.ClientWebSocketResponse[bool]: ...


class HostStream:
    """A subscribed cluster is pending until the host has reported its instances or `timeout` has passed.

    A lost connection makes the clusters pending again, so a quick restart of the agent is not an outage.
    """

    def __init__(
        self, host: str, connect: Connector, clock: RunningClock, timeout: float, listener: StreamListener
    ) -> None:
        self.host = host
        self.is_reachable: bool | None = None
        """None until the first report or timeout."""
        self.reachable_since = math.inf
        self.connection_count = 0
        self.disk: HostDisk | None = None
        self.certificate_expires_at: float | None = None
        self._connect = connect
        self._clock = clock
        self._timeout = timeout
        self._listener = listener
        self._clusters: set[str] = set()
        self._observations: dict[str, dict[str, Observation]] = {}
        self._reported_clusters: set[str] = set()
        self._pending_since: dict[str, float] = {}
        self.last_report_at = self._connecting_at = clock.now
        self._agent_clusters: set[str] = set()
        self._has_subscription_change = False
        self._capacity = DeclaredCapacity()
        self._sent_capacity = self._capacity
        self._outbox: dict[tuple[type, str], Configure | StoreSummary | Watch | LogHold] = {}
        self._has_output = asyncio.Event()
        self._connection: asyncio.Task[None] | None = None
        self._last_error = "no report"
        self._outdated_until = -math.inf
        self._report_expires_at = math.inf
        self._token = Token()
        """The agent's last one. It outlives the connection, which a restore of that machine breaks."""

    @property
    def is_report_overdue(self) -> bool:
        """The timeout has passed in real time. The clock of an overloaded controller reaches it later."""
        return time.monotonic() >= self._report_expires_at

    @property
    def is_outdated(self) -> bool:
        """The agent has a lower `PROTOCOL_VERSION`. Its reports are ignored, so it is also unreachable."""
        return self._clock.now < self._outdated_until

    def subscribe_cluster(self, cluster: str) -> None:
        self._clusters.add(cluster)
        if self.is_reachable is not False:
            self._pending_since[cluster] = self._clock.now
        self._request_subscription_update()

    def unsubscribe_cluster(self, cluster: str) -> None:
        self._clusters.discard(cluster)
        self._reported_clusters.discard(cluster)
        self._pending_since.pop(cluster, None)
        self._observations.pop(cluster, None)
        self._request_subscription_update()

    def declare_capacity(self, capacity: DeclaredCapacity) -> None:
        self._capacity = capacity
        self._has_output.set()

    def is_pending(self, cluster: str) -> bool:
        return cluster in self._pending_since

    def has_reported(self, cluster: str) -> bool:
        return cluster in self._reported_clusters

    def get_observations(self, cluster: str) -> Mapping[str, Observation]:
        return self._observations.get(cluster, {}) if cluster in self._reported_clusters else {}

    def drop_deleted_instances(self, cluster: str, recorded_names: Set[str]) -> None:
        observations = self._observations.get(cluster, {})
        for name in observations.keys() - recorded_names:
            if observations[name].state is InstanceState.DELETED:
                del observations[name]

    def send_message(self, instance: str, message: Configure | StoreSummary | Watch | LogHold) -> None:
        """Queue `message`, replacing an unsent one of its type. A lost connection drops the queue."""
        self._outbox[type(message), instance] = message
        self._has_output.set()

    def check_timeouts(self) -> None:
        deadline = self._clock.now - self._timeout
        if self.last_report_at < deadline:
            if self.is_reachable is not False:
                logger.warning("host is unreachable", host=self.host, error=self._last_error)
                self._forget_observations()
                self._set_reachable(False)
            if self._connecting_at < deadline and self._connection:
                self._connection.cancel()
        for cluster, pending_since in list(self._pending_since.items()):
            if pending_since < deadline or self.is_reachable is False:
                del self._pending_since[cluster]
                self._listener.handle_subscription_change(cluster)

    async def keep_connected(self) -> None:
        delay = MIN_RECONNECT_DELAY
        while True:
            self._connecting_at = self._clock.now
            self._connection = asyncio.create_task(self._run_connection())
            try:
                await asyncio.wait([self._connection])
            finally:
                self._connection.cancel()
            if not self._connection.cancelled():
                self._connection.result()
            self._forget_observations()
            was_stable = self.last_report_at - self._connecting_at > MAX_RECONNECT_DELAY
            delay = MIN_RECONNECT_DELAY if was_stable else min(2 * delay, MAX_RECONNECT_DELAY)
            await asyncio.sleep(delay)

    async def _run_connection(self) -> None:
        try:
            socket = await self._connect()
            self.connection_count += 1
            if certificate := socket.get_extra_info("peercert"):
                self.certificate_expires_at = ssl.cert_time_to_seconds(certificate["notAfter"])
            self._last_error = "no report"
            self._agent_clusters, self._sent_capacity = set(), DeclaredCapacity()
            self._outbox.clear()
            self._request_subscription_update()
            decoder = ReportDecoder()
            sender = asyncio.create_task(self._send_messages(socket))
            try:
                await self._send_reading(socket)
                async for frame in socket:
                    if frame.type is aiohttp.WSMsgType.BINARY:
                        self._handle_report(decoder.apply_patches(_DECODER.decode(frame.data)))
                    elif frame.type is not aiohttp.WSMsgType.PING:
                        break
                    elif token := decode_token(frame.data):
                        self._token = token
                        self._has_output.set()
                    elif frame.data != LEASE_PROBE or self._listener.holds_lease():
                        await socket.pong(frame.data)
            finally:
                sender.cancel()
                await socket.close()
        except (aiohttp.ClientError, OSError, msgspec.DecodeError, SettingsError) as error:
            # The repr of aiohttp's errors includes the request headers, and thus the token.
            self._last_error = f"{type(error).__name__}: {error}"

    async def _send_reading(self, socket: aiohttp.ClientWebSocketResponse[bool]) -> None:
        """The agent must notice a restore before it confirms a message, and before its token is replaced."""
        now = time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        await socket.pong(ClockReading(_RUN_ID, now, self._token).encode())

    async def _send_messages(self, socket: aiohttp.ClientWebSocketResponse[bool]) -> None:
        try:
            while True:
                await self._has_output.wait()
                self._has_output.clear()
                messages = self._take_messages()
                await self._send_reading(socket)
                for message in messages:
                    await socket.send_bytes(msgspec.msgpack.encode(message))
        except (aiohttp.ClientError, OSError):
            await socket.close()

    def _take_messages(self) -> list[ControllerMessage]:
        messages: list[ControllerMessage] = []
        if self._capacity != self._sent_capacity:
            self._sent_capacity = self._capacity
            messages.append(Subscribe(capacity=self._capacity))
        if self._has_subscription_change:
            self._has_subscription_change = False
            if removed_clusters := self._agent_clusters - self._clusters:
                messages.append(Subscribe(removed_clusters=tuple(removed_clusters)))
            # A cluster that was removed and added again since the last message needs a new initial report.
            if added_clusters := self._clusters - self._observations.keys():
                messages.append(
                    Subscribe(tuple(added_clusters), capacity=self._capacity, accepts_gtid_patches=True)
                )
                self._observations.update({cluster: {} for cluster in added_clusters})
            self._agent_clusters = set(self._clusters)
        messages += self._outbox.values()
        self._outbox.clear()
        return messages

    def _request_subscription_update(self) -> None:
        self._has_subscription_change = True
        self._has_output.set()

    def _handle_report(self, report: Report) -> None:
        if self._connection and self._connection.cancelling():
            return
        if report.protocol_version < PROTOCOL_VERSION:
            self._outdated_until = self._clock.now + OUTDATED_REPORT_LIFETIME
            self._last_error = f"protocol_version={report.protocol_version} is below {PROTOCOL_VERSION}"
            return
        self.last_report_at, self._outdated_until = self._clock.now, -math.inf
        self._report_expires_at = time.monotonic() + self._timeout
        self._listener.handle_host_report(self.host, report)
        if report.disk:
            self.disk = report.disk
            self._listener.handle_disk_report(self.host, report.disk)
        if not self.is_reachable:
            self._set_reachable(True)
        for observation in report.observations:
            if (observations := self._observations.get(observation.cluster)) is not None:
                previous = observations.get(observation.instance)
                observations[observation.instance] = observation
                self._listener.handle_observation(previous, observation)
        for cluster in self._observations.keys() & report.subscribed_clusters:
            self._reported_clusters.add(cluster)
            self._pending_since.pop(cluster, None)
            self._listener.handle_subscription_change(cluster)

    def _forget_observations(self) -> None:
        """Observations are valid only on the connection that delivered them, so this also ends it."""
        if self._connection:
            self._connection.cancel()
        self._pending_since.update(dict.fromkeys(self._reported_clusters, self.last_report_at))
        self._reported_clusters.clear()
        self._observations.clear()
        self.disk = None

    def _set_reachable(self, is_reachable: bool) -> None:
        self.is_reachable = is_reachable
        self.reachable_since = self._clock.now if is_reachable else math.inf
        self._listener.handle_reachability_change(self.host, is_reachable)
