"""The part of the stream that some member of the chain may still need."""

import asyncio
import bisect


class StreamBuffer:
    def __init__(self) -> None:
        self.end_offset = 0
        self._chunks: list[bytes] = []
        self._chunk_ends: list[int] = []
        self._waiters: dict[asyncio.Future[None], int] = {}

    def append_chunk(self, chunk: bytes) -> None:
        self.end_offset += len(chunk)
        self._chunks.append(chunk)
        self._chunk_ends.append(self.end_offset)
        for future, end_offset in self._waiters.items():
            if end_offset <= self.end_offset and not future.done():
                future.set_result(None)

    def discard_before(self, offset: int) -> None:
        count = bisect.bisect_right(self._chunk_ends, offset)
        del self._chunks[:count], self._chunk_ends[:count]

    async def wait_for_offset(self, end_offset: int) -> None:
        """Chunks before `end_offset` do not wake the caller."""
        if end_offset > self.end_offset:
            future = asyncio.get_running_loop().create_future()
            self._waiters[future] = end_offset
            try:
                await future
            finally:
                del self._waiters[future]

    async def read_chunk(self, offset: int, max_size: int, min_size: int = 1) -> bytes:
        await self.wait_for_offset(offset + min_size)
        end = min(offset + max_size, self.end_offset)
        first, last = bisect.bisect_right(self._chunk_ends, offset), bisect.bisect_left(self._chunk_ends, end)
        if not self._chunks or (start := offset - self._chunk_ends[first] + len(self._chunks[first])) < 0:
            raise ConnectionAbortedError(f"offset={offset} has been discarded")
        parts: list[bytes | memoryview] = [*self._chunks[first : last + 1]]
        parts[-1] = memoryview(parts[-1])[: len(parts[-1]) - (self._chunk_ends[last] - end)]
        parts[0] = memoryview(parts[0])[start:]
        return b"".join(parts)
