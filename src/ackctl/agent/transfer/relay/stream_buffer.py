"""The part of the stream that some member of the chain may still need."""

import asyncio
import bisect


class StreamBuffer:
    def __init__(self) -> None:
        self.end_offset = 0
        self._chunks: list[bytes] = []
        self._chunk_ends: list[int] = []
        self._has_changed = asyncio.Event()

    def append_chunk(self, chunk: bytes) -> None:
        self.end_offset += len(chunk)
        self._chunks.append(chunk)
        self._chunk_ends.append(self.end_offset)
        self.notify_waiters()

    def discard_before(self, offset: int) -> None:
        count = bisect.bisect_right(self._chunk_ends, offset)
        del self._chunks[:count], self._chunk_ends[:count]
        self.notify_waiters()

    def notify_waiters(self) -> None:
        self._has_changed.set()
        self._has_changed.clear()

    async def wait_for_change(self) -> None:
        await self._has_changed.wait()

    async def read_chunk(self, offset: int, max_size: int, min_size: int = 1) -> bytes:
        while offset + min_size > self.end_offset:
            await self.wait_for_change()
        end = min(offset + max_size, self.end_offset)
        first, last = bisect.bisect_right(self._chunk_ends, offset), bisect.bisect_left(self._chunk_ends, end)
        if (start := offset - self._chunk_ends[first] + len(self._chunks[first])) < 0:
            raise ConnectionAbortedError(f"offset={offset} has been discarded")
        parts: list[bytes | memoryview] = [*self._chunks[first : last + 1]]
        parts[-1] = memoryview(parts[-1])[: len(parts[-1]) - (self._chunk_ends[last] - end)]
        parts[0] = memoryview(parts[0])[start:]
        return b"".join(parts)
