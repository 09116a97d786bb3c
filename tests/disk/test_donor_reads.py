"""On a slow disk, a source relay lets its donor read one block for each permit."""

import contextlib
import os
import socket
from unittest import mock

from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction, Permit
from ackctl.engines.disk.service_time import MIN_CHUNK_SIZE
from ackctl.engines.threaded_socket import SMALL_BUFFER_SIZE, SMALL_SEGMENT_SIZE, ThreadedSocket
from ackctl.relay import encoder
from ackctl.transport.addresses import format_address

MIB = 1024**2


async def test_reads_and_the_window_are_small_only_while_the_disk_is_slow():
    stream, received, samples = os.urandom(24 * MIB), bytearray(), {True: [], False: []}
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = format_address(*listener.getsockname())
        reader = await ThreadedSocket.connect_to(address, has_small_segments=True)
        writer = ThreadedSocket(listener.accept()[0])
    assert writer.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= SMALL_SEGMENT_SIZE
    writer.queue_bytes(stream)
    writer.close()

    class ChangingDisk(DiskClient):
        async def acquire(self, size):
            buffer_size = reader.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
            samples[self.is_device_slow].append((size, buffer_size))
            self._permit = Permit(size, 0 if 6 * MIB < len(received) < 18 * MIB else MIN_CHUNK_SIZE, 1e9)

    disk = ChangingDisk(Direction.READ)
    disk.socket_path = "limiter"
    sink, offers = mock.Mock(get_max_rate=lambda: 1e9), mock.Mock(is_delta_possible=False)
    workers = mock.Mock(get_job_capacity=lambda: 1)
    stream_encoder = encoder.StreamEncoder(sink, offers, mock.MagicMock(), workers, disk)
    stream_encoder._cutter = mock.Mock(cut_block=bytes)
    with contextlib.closing(reader):
        await stream_encoder._read_blocks(reader, received.extend)

    assert received == stream
    assert all(size < MIB and buffer_size == 2 * SMALL_BUFFER_SIZE for size, buffer_size in samples[True])
    assert min(buffer_size for _, buffer_size in samples[False]) > 2 * SMALL_BUFFER_SIZE
