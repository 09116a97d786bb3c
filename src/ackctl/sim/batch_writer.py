"""Write to many sockets with one system call, on another core.

Sending replies is half of a busy primary's time. Linux's `io_submit` writes a whole batch without the GIL,
where a thread that called `send` would compete for the GIL after each reply.
"""

import asyncio
import ctypes
import errno
import functools
import os
import platform
import struct
import sys
import threading
from array import array
from collections.abc import Callable
from queue import SimpleQueue

from ackctl.sim.files import abort_process

MAX_BATCH_SIZE = 256

_SYSCALL_NUMBERS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}
"""io_setup, io_submit and io_getevents."""
_IOCB = struct.Struct("=Q8xH2xIQQ24x")
"""`struct iocb`: aio_data, aio_lio_opcode, aio_fildes, aio_buf and aio_nbytes."""
_IOCB_CMD_PWRITE = 1
_EVENT_FIELD_COUNT = 4
"""`struct io_event`: data, obj, res and res2, of 64 bits each."""

Completion = Callable[[list[int]], None]
"""Takes the number of bytes written to each descriptor, which is 0 after an error."""


class BatchWriter:
    def __init__(self) -> None:
        """Raise `OSError` if the platform lacks `io_submit` or refuses it."""
        if sys.platform != "linux" or platform.machine() not in _SYSCALL_NUMBERS:
            raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
        setup_number, self._submit_number, self._events_number = _SYSCALL_NUMBERS[platform.machine()]
        self._syscall = ctypes.CDLL(None, use_errno=True).syscall
        self._syscall.argtypes, self._syscall.restype = [ctypes.c_long] * 6, ctypes.c_long
        self._context = ctypes.c_long()
        if self._syscall(setup_number, MAX_BATCH_SIZE, ctypes.addressof(self._context), 0, 0, 0) < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        self._iocbs = ctypes.create_string_buffer(_IOCB.size * MAX_BATCH_SIZE)
        start = ctypes.addressof(self._iocbs)
        self._iocb_pointers = array("Q", range(start, start + len(self._iocbs), _IOCB.size))
        self._events = array("q", [0] * (_EVENT_FIELD_COUNT * MAX_BATCH_SIZE))
        self._loop = asyncio.get_running_loop()
        self._batches: SimpleQueue[tuple[list[int], list[bytes], Completion]] = SimpleQueue()
        threading.Thread(target=self._write_batches, daemon=True).start()

    def submit_batch(self, descriptors: list[int], contents: list[bytes], complete_batch: Completion) -> None:
        """The non-blocking `descriptors` must stay open until the event loop calls `complete_batch`."""
        self._batches.put((descriptors, contents, complete_batch))

    def _write_batches(self) -> None:
        while True:
            descriptors, contents, complete_batch = self._batches.get()
            self._loop.call_soon_threadsafe(complete_batch, self._write_batch(descriptors, contents))

    def _write_batch(self, descriptors: list[int], contents: list[bytes]) -> list[int]:
        buffer = array("B", b"".join(contents))
        address = buffer.buffer_info()[0]
        for index, (descriptor, content) in enumerate(zip(descriptors, contents, strict=True)):
            size = len(content)
            _IOCB.pack_into(
                self._iocbs, index * _IOCB.size, index, _IOCB_CMD_PWRITE, descriptor, address, size
            )
            address += size
        context, pointers_address = self._context.value, self._iocb_pointers.buffer_info()[0]
        remaining_count = self._syscall(self._submit_number, context, len(contents), pointers_address, 0, 0)
        sizes = [0] * len(contents)
        events = self._events
        while remaining_count > 0:
            count = self._syscall(self._events_number, context, 1, MAX_BATCH_SIZE, events.buffer_info()[0], 0)
            if count < 0 and ctypes.get_errno() != errno.EINTR:
                abort_process(f"io_getevents failed: {os.strerror(ctypes.get_errno())}")
            for offset in range(0, count * _EVENT_FIELD_COUNT, _EVENT_FIELD_COUNT):
                sizes[events[offset]] = max(0, events[offset + 2])
                remaining_count -= 1
        return sizes


@functools.cache
def get_batch_writer() -> BatchWriter | None:
    """Start the writer of this process on first use. Return None if it is unavailable."""
    try:
        return BatchWriter()
    except OSError:
        return None
