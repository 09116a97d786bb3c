"""The receiving side of replication: the receiver, which logs and acks, and the applier."""

import asyncio
import logging
import re
import time
from collections.abc import Callable

from ackctl.sim.applier import Applier
from ackctl.sim.commit import Committer
from ackctl.sim.link import Link
from ackctl.sim.options import Options
from ackctl.sim.peer import FRAME_HEADER, FrameKind, OutgoingConnection, encode_frame, split_address
from ackctl.sim.records import Batch, FormatError, decode_batch, encode_record, split_records
from ackctl.sim.resp import ProtocolError, encode_array
from ackctl.sim.storage import Storage
from ackctl.sim.switches import Faults

MIN_RECONNECT_DELAY = 0.02
MAX_RECONNECT_DELAY = 0.5

_UUID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")

logger = logging.getLogger(__name__)


class Receiver:
    def __init__(
        self,
        options: Options,
        storage: Storage,
        committer: Committer,
        link: Link,
        faults: Faults,
        forward_records: Callable[[bytes], None],
    ) -> None:
        self.options = options
        self.storage = storage
        self.link = link
        self.faults = faults
        self.applier = Applier(options, storage, faults)
        self.source_address: str | None = None
        self.is_acking = False
        self.received_size = self.heartbeat_count = 0
        self.error: str | None = None
        self._committer = committer
        self._forward_records = forward_records
        self._connection: SourceConnection | None = None
        self._task: asyncio.Task[None] | None = None

    @property
    def is_connected(self) -> bool:
        return (
            self._connection is not None and self._connection.is_admitted and not self._connection.is_closed
        )

    def get_lag(self) -> float | None:
        if self._connection is None or not self.is_connected:
            return None
        if self.applier.last_commit_time and (self.applier.is_behind or self._connection.is_behind):
            return time.time() - self.applier.last_commit_time
        return self._connection.delay

    def resume_logging(self) -> None:
        if self._connection is not None and not self._connection.is_closed:
            self._connection.resume_logging()

    def set_source(self, address: str | None, *, acking: bool) -> None:
        """Restart or stop the receiver. The old connection logs and acks nothing after this returns."""
        if address is not None:
            split_address(address)
        self.storage.unlogged.set_batching(is_batching=False)
        if self._task is not None:
            self._task.cancel()
        if self._connection is not None:
            self._connection.close_connection("the receiver was stopped")
        self.source_address, self.is_acking, self.error = address, acking and address is not None, None
        self._task = None if address is None else asyncio.create_task(self._receive_from(address))
        self.storage.evidence.write_event("source", address)
        self.storage.evidence.write_event("acking", self.is_acking)

    async def _receive_from(self, address: str) -> None:
        delay = MIN_RECONNECT_DELAY
        while True:
            if not self.faults.stall_receiver:
                connection = self._connection = SourceConnection(self, self._encode_login())
                await connection.connect_to(address, self.options.replication_timeout)
                await connection.wait_for_close()
                error = f"source {address}: {connection.close_reason}"
                if error != self.error:
                    logger.warning("%s", error)
                if connection.is_fatal:
                    self.set_source(None, acking=False)
                self.error = error
                if connection.has_logged:
                    delay = MIN_RECONNECT_DELAY
            await asyncio.sleep(delay)
            delay = min(2 * delay, MAX_RECONNECT_DELAY)

    def _encode_login(self) -> bytes:
        instance = self.options.instance
        password = self.options.derive_password(f"replica:{instance}")
        held_set = str(self.storage.log.held.get_set()).encode()
        return encode_array([b"REPLICATE", instance.encode(), password, b"%d" % self.is_acking, held_set])

    def log_records(self, records: bytes, batches: list[Batch]) -> None:
        # The table changes in log order, so received transactions cannot pass this instance's own.
        self._committer.flush_group()
        if self._committer.waiting_groups:
            raise ConnectionError("local commits are waiting for acks")
        is_synced = self.options.sync_before_ack and not self.storage.skips_fsync
        self.storage.append_records(records, batches, is_synced=is_synced)
        self._forward_records(records)


class SourceConnection(OutgoingConnection):
    def __init__(self, receiver: Receiver, login_request: bytes) -> None:
        super().__init__(receiver.link, login_request)
        self.is_admitted = False
        self.is_behind = False
        self.delay = 0.0
        """From the commit of the last batch to its receipt. 0 after a heartbeat interval without one."""
        self._is_idle = True
        self.is_fatal = False
        self.has_logged = False
        self._receiver = receiver
        self._last_message_at = time.monotonic()
        self._payloads: list[bytes] = []
        self._position = 0
        self._last_origin = ""
        self._has_dropped_data = False

    async def wait_for_close(self) -> None:
        timeout = self._receiver.options.replication_timeout
        while not self.is_closed:
            if self._payloads:
                # A receiver that waits for its disk does not read, so it cannot time out.
                self._last_message_at = time.monotonic()
            remaining_time = self._last_message_at + timeout - time.monotonic()
            try:
                async with asyncio.timeout(max(remaining_time, 0.01)):
                    await self.closed_event.wait()
            except TimeoutError:
                # The second wait lets a process that was paused read its socket before the timeout.
                if self._last_message_at + timeout <= time.monotonic() and remaining_time <= 0:
                    self.close_connection(f"nothing received for {timeout} s")

    def data_received(self, data: bytes) -> None:
        if self._receiver.faults.stall_receiver:
            self._has_dropped_data = True
        elif self._has_dropped_data:
            self.close_connection("the stream was interrupted")
        else:
            self._last_message_at = time.monotonic()
            self._receiver.received_size += len(data)
            super().data_received(data)

    def resume_logging(self) -> None:
        if self._payloads and not self._receiver.faults.stall_disk:
            self.transport.resume_reading()
            self.data_received(b"")

    def handle_frame(self, kind: int, number: int, body: bytes) -> None:
        if kind == FrameKind.RECORDS or kind == FrameKind.OLD_RECORDS:
            self._payloads += split_records(body)
            self._position, self.is_behind = number, kind == FrameKind.OLD_RECORDS
        elif kind == FrameKind.HEARTBEAT:
            self.is_admitted, self._receiver.error = True, None
            self._receiver.heartbeat_count += 1
            self._receiver.received_size -= FRAME_HEADER.size
            self.delay, self._is_idle = 0.0 if self._is_idle else self.delay, True
        elif kind == FrameKind.REFUSAL or kind == FrameKind.FATAL_ERROR:
            self.is_fatal = kind == FrameKind.FATAL_ERROR
            self.close_connection(body.decode(errors="replace"))
        else:
            raise ProtocolError(f"unexpected frame kind {kind}")

    def finish_frames(self) -> None:
        if not self._payloads:
            return
        if self._receiver.faults.stall_disk:
            self.transport.pause_reading()
            return
        payloads, self._payloads = self._payloads, []
        receiver = self._receiver
        held = receiver.storage.log.held
        records, batches = [], []
        for payload in payloads:
            batch = decode_batch(payload, self._last_message_at)
            if batch.origin != self._last_origin and not _UUID_PATTERN.fullmatch(batch.origin):
                raise FormatError(f"invalid origin {batch.origin!r}")
            self._last_origin = batch.origin
            if not held.contains_gtid(batch.origin, batch.first_number):
                records.append(encode_record(payload, self._last_message_at))
                batches.append(batch)
        if batches:
            receiver.log_records(b"".join(records), batches)
            self.has_logged, self._is_idle = True, False
            self.delay = time.time() - batches[-1].committed_at
        if receiver.is_acking and not receiver.faults.lose_acks:
            self.send_frame(encode_frame(FrameKind.ACK, self._position))
        if batches:
            receiver.applier.handle_batches(batches)
