"""Framed connections between instances. One starts with a RESP login request and continues with frames."""

import asyncio
import fcntl
import logging
import socket
import struct
import sys
import termios
from enum import IntEnum
from typing import cast

from ackctl.sim.link import TIMER_RESOLUTION, Link
from ackctl.sim.resp import ProtocolError

FRAME_HEADER = struct.Struct("<BIQ")
"""Kind, body length, and a number whose meaning depends on the kind."""
MAX_FRAME_SIZE = 64 * 1024**2
LINGER_TIMEOUT = 5.0
SEND_WINDOW_FIELD = struct.Struct("=228xI")
"""`tcpi_snd_wnd` in `struct tcp_info`, since Linux 5.4."""
MAX_WINDOW_POLL_INTERVAL = 0.05

logger = logging.getLogger(__name__)


class FrameKind(IntEnum):
    HEARTBEAT = 1
    RECORDS = 2
    """Records up to the end of the source's log. The number is the position after them."""
    OLD_RECORDS = 3
    """The same, but the source's log continues."""
    ACK = 4
    """The number is a position in the source's log."""
    REFUSAL = 5
    """The body is the reason. A receiver retries."""
    FATAL_ERROR = 6
    """The body is the reason. A receiver stops."""
    CLONE_RATE = 7
    CLONE_FILE = 8
    """Starts the file that the body names. The number estimates the total size of the clone."""
    CLONE_DATA = 9
    """The number is the CRC-32 of the body."""
    CLONE_END = 10
    """The number is the total size of the clone."""


def encode_frame(kind: FrameKind, number: int = 0, body: bytes = b"") -> bytes:
    return FRAME_HEADER.pack(kind, len(body), number) + body


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"invalid address {address!r}; expected host:port")
    return host.strip("[]"), int(port)


class PeerConnection(asyncio.Protocol):
    """Sends through the link, and closes the connection when a received frame is malformed."""

    max_body_size = MAX_FRAME_SIZE
    transport: asyncio.Transport

    def __init__(self, link: Link) -> None:
        self.link = link
        self.queued_size = 0
        self.is_socket_full = False
        self.is_closed = False
        self.close_reason = "the peer closed the connection"
        self._buffer = bytearray()
        self._state_changed = asyncio.Event()

    def handle_frame(self, kind: int, number: int, body: bytes) -> None:
        """Raise `ValueError` or `OSError` to close the connection."""
        raise NotImplementedError

    def finish_frames(self) -> None:
        """Run after the frames of one read, so that they can share an fsync."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close_connection(str(exc) if exc else self.close_reason)

    def close_connection(self, reason: str) -> None:
        """No frame is handled or sent after this returns."""
        if not self.is_closed:
            self.is_closed, self.close_reason = True, reason
            self.transport.abort()
            self._state_changed.set()

    def data_received(self, data: bytes) -> None:
        buffer, offset = self._buffer, 0
        buffer += data
        try:
            while len(buffer) - offset >= FRAME_HEADER.size and not self.is_closed:
                kind, length, number = FRAME_HEADER.unpack_from(buffer, offset)
                if length > self.max_body_size:
                    raise ProtocolError(f"frame length {length} exceeds {self.max_body_size}")
                start = offset + FRAME_HEADER.size
                if start + length > len(buffer):
                    break
                offset = start + length
                self.handle_frame(kind, number, bytes(buffer[start:offset]) if length else b"")
            del buffer[:offset]
            if not self.is_closed:
                self.finish_frames()
        except (ValueError, OSError) as error:
            logger.debug("closing a peer connection: %s", error)
            self.close_connection(str(error))

    def send_frame(self, frame: bytes) -> None:
        self.queued_size += len(frame)
        self.link.send_frame(frame, self._deliver_frame)

    def _deliver_frame(self, frame: bytes) -> None:
        self.queued_size -= len(frame)
        if not self.transport.is_closing():
            self.transport.write(frame)
        self._state_changed.set()

    def pause_writing(self) -> None:
        self.is_socket_full = True

    def resume_writing(self) -> None:
        self.is_socket_full = False
        self._state_changed.set()

    async def wait_for_window(self, max_queued_size: int) -> None:
        """Wait until at most `max_queued_size` bytes are queued. Raise `ConnectionError` once closed."""
        while not self.is_closed and (self.is_socket_full or self.queued_size > max_queued_size):
            self._state_changed.clear()
            await self._state_changed.wait()
        if self.is_closed:
            raise ConnectionError(self.close_reason)

    def _read_send_window(self) -> int:
        """Return how many more bytes the peer's TCP window admits. Without that figure, admit any frame."""
        if sys.platform != "linux":
            return MAX_FRAME_SIZE
        connection = self.transport.get_extra_info("socket")
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEND_WINDOW_FIELD.size)
        if len(info) < SEND_WINDOW_FIELD.size:
            return MAX_FRAME_SIZE
        (unacknowledged_size,) = struct.unpack(
            "i", fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4))
        )
        return int(SEND_WINDOW_FIELD.unpack(info)[0] - unacknowledged_size)

    async def wait_for_send_window(self) -> int:
        """Return the free part of the peer's TCP window, once that is open and nothing is queued.

        A real link follows the socket, so it carries no more than this. The simulated one precedes it.
        """
        poll_interval = TIMER_RESOLUTION
        while True:
            await self.wait_for_window(0)
            if (window_size := self._read_send_window()) > 0:
                return window_size
            await asyncio.sleep(poll_interval)
            poll_interval = min(2 * poll_interval, MAX_WINDOW_POLL_INTERVAL)

    async def send_last_frame(self, frame: bytes) -> None:
        self.send_frame(frame)
        await self.wait_for_window(0)
        # The peer closes first. A frame that it sent to a closed socket would reset the connection, and
        # the reset would discard what the peer has not read yet.
        asyncio.get_running_loop().call_later(LINGER_TIMEOUT, self.transport.close)


class OutgoingConnection(PeerConnection):
    """The side that connects and logs in."""

    def __init__(self, link: Link, login_request: bytes) -> None:
        super().__init__(link)
        self._login_request = login_request
        self.closed_event = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self.is_closed:
            self.transport.abort()
        else:
            self.transport.write(self._login_request)

    def close_connection(self, reason: str) -> None:
        if hasattr(self, "transport"):
            super().close_connection(reason)
        elif not self.is_closed:
            self.is_closed, self.close_reason = True, reason
        self.closed_event.set()

    async def connect_to(self, address: str, timeout: float) -> None:
        """A failure closes the connection with its reason."""
        try:
            async with asyncio.timeout(timeout):
                await asyncio.get_running_loop().create_connection(lambda: self, *split_address(address))
        except (OSError, ValueError) as error:
            self.close_connection(f"cannot connect: {str(error) or 'timed out'}")
