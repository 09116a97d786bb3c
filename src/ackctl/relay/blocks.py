"""Cuts the donor's stream into blocks that end at page boundaries, in shared memory."""

from typing import NamedTuple

from msgspec.structs import replace

from ackctl.engines.clone_stream import StreamParser
from ackctl.engines.threaded_socket import Buffer
from ackctl.relay.codec import PAGE_SIZE, Extent, ExtentFinder
from ackctl.relay.page_codec import get_page_size
from ackctl.relay.shared_memory import SharedMemory


class Block(NamedTuple):
    content: memoryview
    extents: list[Extent]


class BlockCutter:
    """Keeps back the start of a page only while the donor is sending its end, which needs no request."""

    def __init__(self, parser: StreamParser, memory: SharedMemory) -> None:
        self._finder = ExtentFinder(parser)
        self._memory = memory
        self._partial_page = b""

    def cut_block(self, data: Buffer) -> Block:
        """Return the block, possibly empty, that `data` completes. Empty `data` ends the stream."""
        prefix, extents = self._partial_page, self._finder.find_extents(data)
        if prefix and extents:
            first, *rest = extents
            extents = [
                replace(first, start=0, size=len(prefix) + first.size, offset=first.offset - len(prefix)),
                *(replace(extent, start=len(prefix) + extent.start) for extent in rest),
            ]
        content = self._memory.allocate_buffer(end := len(prefix) + len(data))
        content[: len(prefix)], content[len(prefix) :] = prefix, data
        if extents and extents[-1].start + extents[-1].size == end and self._finder.is_within_range():
            last = extents.pop()
            page_size = max(PAGE_SIZE, get_page_size(last.page_file) if last.page_file else 0)
            end -= min(last.size, (last.offset + last.size) % page_size)
            if end > last.start:
                extents.append(replace(last, size=end - last.start))
        self._partial_page = bytes(content[end:])
        return Block(content[:end], extents)
