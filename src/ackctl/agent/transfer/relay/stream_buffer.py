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

    async def read_chunk(self, offset: int, max_size: int) -> bytes:
        """Wait for at least one byte."""
        while offset >= self.end_offset:
            await self.wait_for_change()
        index = bisect.bisect_right(self._chunk_ends, offset)
        chunk = self._chunks[index]
        if (start := len(chunk) - (self._chunk_ends[index] - offset)) < 0:
            raise ConnectionAbortedError(f"offset={offset} has been discarded")
        end_index = max(index + 1, bisect.bisect_right(self._chunk_ends, offset + max_size))
        return b"".join([chunk[start : start + max_size], *self._chunks[index + 1 : end_index]])
