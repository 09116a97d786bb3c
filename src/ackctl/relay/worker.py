"""A forked process that runs a relay's jobs, and the messages between the two.

A request and then its reply are pickled into one shared buffer. The socket carries only locations and sizes.
"""

import contextlib
import io
import pickle
import socket
import struct
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from ackctl.engines.forked_process import fork_process
from ackctl.relay.shared_memory import SLOT_SIZE, Location, SharedMemory

MAX_REQUEST_SIZE = 4096
REPLY = struct.Struct("Id")
"""The size of the pickled result, or 0 if the job has failed, and the job's CPU seconds."""

_LOCATIONS_DECODER = msgspec.msgpack.Decoder(list[Location])

JobFunction = Callable[[], Any]


class Request(NamedTuple):
    buffer: memoryview
    """Holds the pickled function, and later the pickled result."""
    datagram: bytes


class _ViewPickler(pickle.Pickler):
    dispatch_table = {memoryview: lambda view: (memoryview, (pickle.PickleBuffer(view),))}  # noqa: RUF012


def create_request(function: JobFunction, memory: SharedMemory) -> Request | None:
    """Writable views are passed by reference. Return None if one is private, or the rest exceeds a slot."""
    buffer, stream = memory.allocate_buffer(SLOT_SIZE), io.BytesIO()

    def add_location(pickle_buffer: pickle.PickleBuffer) -> bool:
        """Return whether to copy `pickle_buffer` into the pickle."""
        if not (view := pickle_buffer.raw()).readonly:
            locations.append(memory.locate_buffer(view))
        return view.readonly

    try:
        locations = [memory.locate_buffer(buffer)]
        _ViewPickler(stream, pickle.HIGHEST_PROTOCOL, buffer_callback=add_location).dump(function)
        buffer[: stream.tell()] = stream.getbuffer()
    except ValueError:
        return None
    return Request(buffer, msgspec.msgpack.encode(locations))


def fork_worker(memory: SharedMemory) -> tuple[int, socket.socket]:
    """Return the worker's PID and socket. The kernel kills the worker when the calling thread exits."""

    def serve_requests(connection: socket.socket) -> None:
        while datagram := connection.recv(MAX_REQUEST_SIZE):
            started_at = time.process_time()
            size = _run_job(*map(memory.get_buffer, _LOCATIONS_DECODER.decode(datagram)))
            connection.send(REPLY.pack(size, time.process_time() - started_at))

    pid, connection = fork_process(serve_requests, socket.SOCK_SEQPACKET)
    connection.setblocking(False)
    return pid, connection


def _run_job(buffer: memoryview, *arguments: memoryview) -> int:
    """The relay repeats a job that has failed, and so gets its exception."""
    with contextlib.suppress(Exception):
        result = pickle.dumps(pickle.loads(buffer, buffers=arguments)(), pickle.HIGHEST_PROTOCOL)
        buffer[: len(result)] = result
        return len(result)
    return 0
