"""Clones: the donor sends its bulk data, then a fresh snapshot, at a rate that the recipient can change."""

import asyncio
import logging
import os
import shutil
import socket
from pathlib import Path
from time import monotonic
from typing import BinaryIO
from zlib import crc32

import msgspec

from ackctl.sim import files
from ackctl.sim.commit import Committer
from ackctl.sim.link import TIMER_RESOLUTION, Link
from ackctl.sim.options import Options
from ackctl.sim.pages import update_pages
from ackctl.sim.peer import FrameKind, OutgoingConnection, PeerConnection, encode_frame
from ackctl.sim.resp import ProtocolError, encode_array
from ackctl.sim.storage import Storage
from ackctl.sim.switches import Faults

CLONE_ACCOUNT = "clone"
RELAY_RATE = 2**63 - 1
"""The rate in a relay's login. It reads on the donor's host, and then sends over the link by itself."""
RELAY_CHUNK_SIZE = 64 * 1024
MIN_CHUNK_SIZE = 1024
MAX_CHUNK_SIZE = 256 * 1024
MAX_BURST_DURATION = 0.01
"""A donor that was delayed makes up for at most this duration."""
MAX_BURST_QUEUE_DURATION = 0.003
"""The longest that such a burst may occupy the link. Near the link's bandwidth its queue drains slowly."""
MAX_PACING_SLEEP = 0.05

logger = logging.getLogger(__name__)


class CloneStatus(msgspec.Struct):
    format_version: int = 1
    copied_bytes: int = 0
    total_bytes: int = 0
    is_complete: bool = False
    error: str | None = None


def read_stored_status(data_directory: Path) -> CloneStatus | None:
    path = data_directory / files.CLONE_STATUS_FILE
    return msgspec.json.decode(path.read_bytes(), type=CloneStatus) if path.exists() else None


class DonorSession(PeerConnection):
    max_body_size = 0

    def __init__(self, storage: Storage, committer: Committer, link: Link, faults: Faults, rate: int) -> None:
        super().__init__(link)
        self._storage = storage
        self._committer = committer
        self._faults = faults
        self._rate = rate
        self._sent_size = 0
        self._paced_until = monotonic()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self._rate == RELAY_RATE:
            transport.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_SNDBUF, RELAY_CHUNK_SIZE
            )
        self._task = asyncio.create_task(self._send_clone())

    def send_frame(self, frame: bytes) -> None:
        if self._rate != RELAY_RATE:
            super().send_frame(frame)
        elif not self.transport.is_closing():
            self.transport.write(frame)

    def close_connection(self, reason: str) -> None:
        super().close_connection(reason)
        self._task.cancel()

    def handle_frame(self, kind: int, number: int, body: bytes) -> None:
        if kind != FrameKind.CLONE_RATE or number < 1:
            raise ProtocolError(f"unexpected frame: kind={kind}, rate={number}")
        now = monotonic()
        self._paced_until = now + max(0.0, self._paced_until - now) * self._rate / number
        self._rate = number

    async def _send_clone(self) -> None:
        try:
            transaction_count = len(self._storage.table.applied.get_set())
            await asyncio.to_thread(
                update_pages, self._storage.directory / files.BULK_FILE, transaction_count
            )
            await self._send_file(files.BULK_FILE)
            # As in MySQL, a commit that waits for acks blocks the consistent point of a clone.
            await self._committer.wait_for_commits()
            await self._storage.write_snapshot()
            await self._send_file(files.SNAPSHOT_FILE)
            await self.send_last_frame(encode_frame(FrameKind.CLONE_END, self._sent_size))
        except OSError as error:
            logger.warning("cannot send a clone: %s", error)
            self.close_connection(str(error))

    async def _send_file(self, name: str) -> None:
        total_size = self._storage.bulk_size + self._storage.snapshot_size
        self.send_frame(encode_frame(FrameKind.CLONE_FILE, total_size, name.encode()))
        with (self._storage.directory / name).open("rb", buffering=0) as file:
            while chunk := file.read(self._get_chunk_size()):
                await self._wait_for_rate(len(chunk))
                await self.wait_for_window(self.link.window_size)
                self.send_frame(encode_frame(FrameKind.CLONE_DATA, crc32(chunk), chunk))
                self._sent_size += len(chunk)

    def _get_chunk_size(self) -> int:
        """One timer tick of data, so that a clone below the link's bandwidth builds no queue."""
        if self._rate == RELAY_RATE:
            return RELAY_CHUNK_SIZE
        size = int(min(self._rate, 2 * self.link.bandwidth) * TIMER_RESOLUTION)
        return max(MIN_CHUNK_SIZE, min(MAX_CHUNK_SIZE, size))

    async def _wait_for_rate(self, chunk_size: int) -> None:
        burst_duration = min(MAX_BURST_DURATION, MAX_BURST_QUEUE_DURATION * self.link.bandwidth / self._rate)
        self._paced_until = max(self._paced_until, monotonic() - burst_duration) + chunk_size / self._rate
        await asyncio.sleep(0)
        while (delay := self._paced_until - monotonic()) > 0:
            await asyncio.sleep(max(TIMER_RESOLUTION, min(delay, MAX_PACING_SLEEP)))
        while self._faults.stall_clone:
            await asyncio.sleep(MAX_PACING_SLEEP)


class CloneRecipient(OutgoingConnection):
    """Writes beside the current data. As in MySQL, the process exits and its next run uses the copy."""

    def __init__(self, options: Options, link: Link, faults: Faults, donor_address: str, rate: int) -> None:
        login_request = encode_array([b"CLONE", options.derive_password(CLONE_ACCOUNT), b"%d" % rate])
        super().__init__(link, login_request)
        self.status = CloneStatus()
        self.donor_address = donor_address
        self._faults = faults
        self._rate = rate
        self._directory = Path(options.data_directory, files.PARTIAL_CLONE_DIRECTORY)
        self._expected_files = [files.BULK_FILE, files.SNAPSHOT_FILE]
        self._file: BinaryIO | None = None
        self._synced_size = 0
        self._directory.mkdir(exist_ok=True)
        self._task = asyncio.create_task(self.connect_to(donor_address, options.replication_timeout))

    def set_rate(self, rate: int) -> None:
        self._rate = rate
        if self._file is not None and not self.is_closed:
            self.send_frame(encode_frame(FrameKind.CLONE_RATE, rate))

    def update_stall(self) -> None:
        if self._file is None or self.is_closed:
            return
        if self._faults.stall_clone:
            self.transport.pause_reading()
        else:
            self.transport.resume_reading()

    def close_connection(self, reason: str) -> None:
        if not self.is_closed:
            self.status.error = f"clone from {self.donor_address} failed: {reason}"
            logger.warning("%s", self.status.error)
            if self._file is not None:
                self._file.close()
            shutil.rmtree(self._directory, ignore_errors=True)
        super().close_connection(reason)

    def handle_frame(self, kind: int, number: int, body: bytes) -> None:
        if kind == FrameKind.CLONE_DATA and self._file is not None:
            self._write_chunk(self._file, body, number)
        elif kind == FrameKind.CLONE_FILE and [body.decode()] == self._expected_files[:1]:
            self._close_file()
            self._file = (self._directory / self._expected_files.pop(0)).open("wb", buffering=0)
            self.status.total_bytes = number
            self.set_rate(self._rate)
            self.update_stall()
        elif kind == FrameKind.CLONE_END and not self._expected_files and number == self.status.copied_bytes:
            self._complete_clone()
        elif kind == FrameKind.REFUSAL:
            self.close_connection(body.decode(errors="replace"))
        else:
            raise ProtocolError(f"unexpected frame kind {kind} after {self.status.copied_bytes} bytes")

    def _write_chunk(self, file: BinaryIO, chunk: bytes, checksum: int) -> None:
        if crc32(chunk) != checksum:
            raise ProtocolError(f"corrupt chunk after {self.status.copied_bytes} bytes")
        if self._faults.full_disk or file.write(chunk) != len(chunk):
            raise files.create_full_disk_error()
        status = self.status
        status.copied_bytes += len(chunk)
        status.total_bytes = max(status.total_bytes, status.copied_bytes)
        if status.copied_bytes - self._synced_size >= files.BULK_SYNC_INTERVAL:
            os.fdatasync(file.fileno())
            self._synced_size = status.copied_bytes

    def _close_file(self) -> None:
        if self._file is not None:
            os.fdatasync(self._file.fileno())
            self._file.close()

    def _complete_clone(self) -> None:
        self._close_file()
        size = self.status.copied_bytes
        status = CloneStatus(copied_bytes=size, total_bytes=size, is_complete=True)
        files.write_atomically(self._directory / files.CLONE_STATUS_FILE, msgspec.json.encode(status))
        files.rename_durably(self._directory, self._directory.with_name(files.COMPLETE_CLONE_DIRECTORY))
        logger.info("cloned %d bytes from %s; exiting for a restart", size, self.donor_address)
        os._exit(0)
