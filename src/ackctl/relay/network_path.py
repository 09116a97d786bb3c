"""How much of a relay's data is still in the network. Data that waits for a relay's CPU is not."""

import asyncio
import fcntl
import struct
import termios

from ackctl.engines.clone_stream import CloneEndpoint

_QUEUE_SIZE = struct.Struct("=i")


class NetworkPath:
    def __init__(self, writer: asyncio.StreamWriter, endpoint: CloneEndpoint) -> None:
        self._socket = writer.get_extra_info("socket")
        self.get_simulated_delay = endpoint.create_link_delay_reader()
        """A simulated link holds data before the socket."""

    def read_backlog_size(self) -> int:
        """Return the bytes that the member's kernel has not acknowledged."""
        if self._socket is None or (descriptor := self._socket.fileno()) < 0:
            raise ConnectionResetError("the connection is closed")
        reply = fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(_QUEUE_SIZE.size))
        return int(_QUEUE_SIZE.unpack(reply)[0])
