"""The sending side of replication: the allow list and one session for each replica."""

import asyncio
import logging
from collections import deque

from ackctl.protocol.gtid import GtidSet
from ackctl.sim.commit import Committer
from ackctl.sim.gtid_tracker import GtidTracker
from ackctl.sim.link import TIMER_RESOLUTION, Link
from ackctl.sim.peer import FrameKind, PeerConnection, encode_frame
from ackctl.sim.records import BATCH_HEADER, RECORD_HEADER, FormatError
from ackctl.sim.resp import ProtocolError
from ackctl.sim.storage import Storage

MAX_CATCH_UP_GAIN = 32 * 1024
"""The most bytes by which one frame reduces a replica's backlog."""
SEGMENT_SIZE = 64 * 1024
"""A larger frame arrives in parts, as a large transaction does on MySQL, and shares the link meanwhile."""
HEARTBEAT_FRAME = encode_frame(FrameKind.HEARTBEAT)

logger = logging.getLogger(__name__)


class Source:
    def __init__(self, storage: Storage, committer: Committer, link: Link, heartbeat_interval: float) -> None:
        self.storage = storage
        self.committer = committer
        self.link = link
        self._heartbeat_interval = heartbeat_interval
        self.allowed_replicas: frozenset[str] = frozenset()
        self.sessions: dict[str, ReplicaSession] = {}
        self._heartbeat_timer: asyncio.TimerHandle | None = None

    def schedule_heartbeats(self) -> None:
        """One timer serves all sessions, and none runs without a session."""
        if self.sessions and self._heartbeat_timer is None:
            loop = asyncio.get_running_loop()
            self._heartbeat_timer = loop.call_later(self._heartbeat_interval, self._send_heartbeats)

    def _send_heartbeats(self) -> None:
        self._heartbeat_timer = None
        for session in self.sessions.values():
            if not session.is_socket_full:
                session.send_frame(HEARTBEAT_FRAME)
        self.schedule_heartbeats()

    def count_ackers(self) -> int:
        return sum(session.is_acking for session in self.sessions.values())

    def count_responsive_ackers(self) -> int:
        """A session outlives a partition, so a connected acker is not necessarily available."""
        return sum(
            session.is_acking and not self.committer.is_ack_outstanding(instance)
            for instance, session in self.sessions.items()
        )

    def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        self.allowed_replicas = instances
        for instance in self.sessions.keys() - instances:
            self.sessions[instance].close_connection("the replica is no longer allowed")

    def send_records(self, records: bytes) -> None:
        """Send the records that were just appended to the log."""
        if self.sessions:
            position = self.storage.log.end_position
            frame = encode_frame(FrameKind.RECORDS, position, records)
            window_size = self.link.window_size
            for session in self.sessions.values():
                session.send_new_records(frame, position, window_size)


class ReplicaSession(PeerConnection):
    """Reads the log from disk while the replica is behind, then forwards each record as it is logged."""

    max_body_size = 0

    def __init__(
        self, source: Source, instance: str, replica_set: GtidSet, position: int, *, is_acking: bool
    ) -> None:
        super().__init__(source.link)
        self.position = position
        self.is_acking = is_acking
        self._source = source
        self._instance = instance
        self._replica_set = GtidTracker(replica_set)
        self._catch_up_task: asyncio.Task[None] | None = None
        self._segments: deque[bytes] = deque()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.peer_port: int = (transport.get_extra_info("peername") or ("", 0))[1]
        if previous_session := self._source.sessions.get(self._instance):
            previous_session.close_connection("the replica has reconnected")
        self._source.sessions[self._instance] = self
        self._source.storage.cursors.add(self)
        self.send_frame(HEARTBEAT_FRAME)
        self._source.schedule_heartbeats()
        self._catch_up_task = asyncio.create_task(self._send_old_records())

    def close_connection(self, reason: str) -> None:
        if not self.is_closed:
            logger.info("replica %s disconnected: %s", self._instance, reason)
            del self._source.sessions[self._instance]
            self._source.storage.cursors.discard(self)
        super().close_connection(reason)

    def send_frame(self, frame: bytes) -> None:
        if len(frame) <= SEGMENT_SIZE and not self._segments:
            super().send_frame(frame)
            return
        is_idle = not self._segments
        self.queued_size += len(frame)
        self._segments += (
            frame[start : start + SEGMENT_SIZE] for start in range(0, len(frame), SEGMENT_SIZE)
        )
        if is_idle:
            self.link.send_frame(self._segments[0], self._deliver_segment)

    def _deliver_segment(self, segment: bytes) -> None:
        self._deliver_frame(self._segments.popleft())
        if self._segments and not self.is_closed:
            asyncio.get_running_loop().call_soon(
                self.link.send_frame, self._segments[0], self._deliver_segment
            )

    def handle_frame(self, kind: int, number: int, body: bytes) -> None:
        if kind != FrameKind.ACK or not self.is_acking or number > self.position:
            raise ProtocolError(f"unexpected frame: kind={kind}, position={number}, sent={self.position}")
        self._source.committer.record_ack(self._instance, number)

    def send_new_records(self, frame: bytes, position: int, window_size: int) -> None:
        if self._catch_up_task is not None:
            return
        if self.is_socket_full or self.queued_size > window_size:
            self._catch_up_task = asyncio.create_task(self._send_old_records())
        else:
            self.position = position
            self.send_frame(frame)

    def _is_missing(self, record: bytes) -> bool:
        origin, first_number, _, _ = BATCH_HEADER.unpack_from(record, RECORD_HEADER.size)
        return not self._replica_set.contains_gtid(origin.decode(), first_number)

    async def _send_old_records(self) -> None:
        """As in MySQL, a transaction that the replica already holds is skipped, and so is its ack."""
        log = self._source.storage.log
        try:
            while self.position < log.end_position:
                previous_end_position = log.end_position
                await asyncio.sleep(0)
                send_window_size = await self.wait_for_send_window()
                # One frame is in flight, so it must outgrow what is logged during its transmission. It does
                # so by one timer tick of the link, because every commit queues behind it.
                logged_size = log.end_position - previous_end_position
                tick_size = int(self.link.bandwidth * TIMER_RESOLUTION)
                gain = min(MAX_CATCH_UP_GAIN, tick_size)
                frame_size = min(gain + min(logged_size, self.link.window_size), send_window_size)
                records, self.position = log.read_records(self.position, max(RECORD_HEADER.size, frame_size))
                if body := b"".join([record for record in records if self._is_missing(record)]):
                    kind = FrameKind.OLD_RECORDS if self.position < log.end_position else FrameKind.RECORDS
                    self.send_frame(encode_frame(kind, self.position, body))
        except (OSError, FormatError) as error:
            self.close_connection(str(error))
        else:
            self._catch_up_task = None


def open_replica_session(
    source: Source, instance: str, replica_set: GtidSet, *, is_acking: bool
) -> ReplicaSession | bytes:
    """Return the session of an authenticated replica, or the frame that refuses it."""
    if instance not in source.allowed_replicas:
        return encode_frame(FrameKind.REFUSAL, body=f"the account of {instance} is locked".encode())
    log = source.storage.log
    position = log.find_position(replica_set)
    missing_set = (log.purged_set | source.storage.unlogged.get_set()) - replica_set
    if position is None or missing_set:
        reason = f"the source has purged required transactions: {missing_set}"
        return encode_frame(FrameKind.FATAL_ERROR, body=reason.encode())
    return ReplicaSession(source, instance, replica_set, position, is_acking=is_acking)
