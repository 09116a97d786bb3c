"""Buffers that a relay shares with its forked workers. They have no name and no descriptor."""

import ctypes
import mmap
import weakref

from ackctl.engines.threaded_socket import Buffer

SLOT_SIZE = 2 * 1024**2 + 128 * 1024
"""The largest block, or its frame in a message."""
SLOT_COUNT = 80
"""A member's basis blocks, its queued blocks, and the requests of its workers."""
MIN_SHARED_SIZE = 64 * 1024
"""A job on a smaller block costs less than its transfer to a worker."""

Location = tuple[int, int]
"""A start and an end index in the shared memory."""


def _get_address(buffer: Buffer | mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class SharedMemory:
    """Only slots that have been used are resident, and the most recently freed slot is reused first."""

    def __init__(self) -> None:
        self._mapping = mmap.mmap(-1, SLOT_COUNT * SLOT_SIZE)
        self._address = _get_address(self._mapping)
        self._free_indexes = list(reversed(range(SLOT_COUNT)))

    def allocate_buffer(self, size: int) -> memoryview:
        """Return `size` undefined bytes, which are private if `size` suits no slot or no slot is free.

        A slot is freed with the last view of it, so whoever still reads or writes it keeps it allocated.
        """
        if not (MIN_SHARED_SIZE <= size <= SLOT_SIZE and self._free_indexes):
            return memoryview(bytearray(size))
        index = self._free_indexes.pop()
        slot = (ctypes.c_char * SLOT_SIZE).from_buffer(self._mapping, index * SLOT_SIZE)
        weakref.finalize(slot, self._free_indexes.append, index)
        return memoryview(slot).cast("B")[:size]

    def locate_buffer(self, buffer: memoryview) -> Location:
        """Raise `ValueError` if the writable `buffer` is private or empty."""
        start = _get_address(buffer) - self._address
        if not 0 <= start < len(self._mapping):
            raise ValueError(f"a buffer of size={len(buffer)} is not in shared memory")
        return start, start + len(buffer)

    def get_buffer(self, location: Location) -> memoryview:
        return memoryview(self._mapping)[location[0] : location[1]]
