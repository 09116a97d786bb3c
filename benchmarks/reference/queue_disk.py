"""A FUSE file that serves an image as one FIFO queue, so that its latency rises with its depth.

Arguments: the descriptor of the mounted /dev/fuse, the image, and a file whose double is the bytes/s.
"""

import errno
import mmap
import os
import select
import struct
import sys
import time
from collections import deque
from pathlib import Path

BASE_LATENCY = 100e-6
REQUEST_DURATION = 10e-6
MAX_REQUEST_SIZE = 1024**2
PAGE_SIZE = 4096

GETATTR, OPEN, READ, WRITE, STATFS, INIT = 3, 14, 15, 16, 17, 26
UNANSWERED_OPCODES = (2, 36, 42)
"""FORGET, INTERRUPT and BATCH_FORGET."""
INIT_FLAGS = 1 | 1 << 5 | 1 << 15 | 1 << 22
"""ASYNC_READ, BIG_WRITES, ASYNC_DIO and MAX_PAGES."""
REQUEST_HEADER = struct.Struct("<4xIQ32xQI")
"""The opcode and the request ID. In a READ or a WRITE, also the offset and the size."""
WRITE_DATA_OFFSET = 80


def create_static_replies(image_size: int) -> dict[int, bytes]:
    page_count = MAX_REQUEST_SIZE // PAGE_SIZE
    return {
        INIT: struct.pack("<4I2H2IH34x", 7, 31, 0, INIT_FLAGS, 1024, 1024, MAX_REQUEST_SIZE, 1, page_count),
        GETATTR: struct.pack("<Q8x3Q36x2I12xI4x", 3600, 1, image_size, 0, 0o100600, 1, PAGE_SIZE),
        OPEN: bytes(16),
        STATFS: bytes(80),
    }


def serve_image(connection: int, image: int, bandwidth: memoryview) -> None:
    static_replies = create_static_replies(os.fstat(image).st_size)
    request = memoryview(bytearray(MAX_REQUEST_SIZE + PAGE_SIZE))
    replies: deque[tuple[float, int, bytes]] = deque()
    idle_at = 0.0

    def send_reply(request_id: int, payload: bytes, error_number: int = 0) -> None:
        os.writev(connection, [struct.pack("<IiQ", 16 + len(payload), -error_number, request_id), payload])

    while True:
        while replies and replies[0][0] <= time.monotonic():
            send_reply(*replies.popleft()[1:])
        if replies and not select.select([connection], [], [], max(0, replies[0][0] - time.monotonic()))[0]:
            continue
        os.readv(connection, [request])
        opcode, request_id, offset, size = REQUEST_HEADER.unpack_from(request)
        if opcode in (READ, WRITE):
            idle_at = max(idle_at, time.monotonic()) + REQUEST_DURATION + size / bandwidth[0]
            if opcode == READ:
                payload = os.pread(image, size, offset)
            else:
                data = request[WRITE_DATA_OFFSET : WRITE_DATA_OFFSET + size]
                payload = struct.pack("<I4x", os.pwrite(image, data, offset))
            replies.append((idle_at + BASE_LATENCY, request_id, payload))
        elif opcode in static_replies:
            send_reply(request_id, static_replies[opcode])
        elif opcode not in UNANSWERED_OPCODES:
            send_reply(request_id, b"", errno.ENOSYS)


if __name__ == "__main__":
    # The default timer slack is half of BASE_LATENCY.
    Path("/proc/self/timerslack_ns").write_text("1000")
    shared_memory = mmap.mmap(os.open(sys.argv[3], os.O_RDWR), 0)
    serve_image(int(sys.argv[1]), os.open(sys.argv[2], os.O_RDWR), memoryview(shared_memory).cast("d"))
