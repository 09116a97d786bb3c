"""The frames on the link, and how a block of the donor's stream becomes frames. No I/O.

A block is any run of the stream's bytes. Its `Offer` carries a digest of each page in it. Each member answers
with the pages that it has found in its bases, verified against those digests, and keeps in memory. The
`Delta` then carries the rest. A basis that changes after the answer therefore has no effect.
"""

import threading
from collections.abc import Iterable, Iterator

import msgspec
import zstandard
from blake3 import blake3
from msgspec import Struct

from ackctl.engines.clone_stream import CloneStreamError, StreamParser, StreamRange
from ackctl.engines.threaded_socket import Buffer

PAGE_SIZE = 16 * 1024
DIGEST_SIZE = 16
"""The digests are 0.1% of the data: 2 GB of 2 TB."""
KEY_SIZE = 32
FRAME_LENGTH_SIZE = 4
COMPRESSION_LEVEL = 1
"""Levels up to 9 shrink InnoDB pages no further, at up to 8 times the CPU time."""
MIN_COMPRESSION_RATIO = 1.05

Span = tuple[int, int]
"""A start and an end index in a block."""


class Extent(Struct, frozen=True, array_like=True, gc=False):
    """The `size` bytes of a block from index `start` are those of the file `path` from `offset`."""

    start: int
    size: int
    path: str
    offset: int

    def list_pages(self) -> list[Span]:
        """The first and the last page can be partial."""
        end = self.start + self.size
        boundaries = range(self.start + PAGE_SIZE - self.offset % PAGE_SIZE, end, PAGE_SIZE)
        return list(zip([self.start, *boundaries], [*boundaries, end], strict=True))


class Offer(Struct, frozen=True, array_like=True, tag=0):
    block_offset: int
    """In the donor's stream."""
    block_size: int
    key: bytes
    """Random for each clone, so that no stored data can be prepared to collide with a page."""
    extents: list[Extent]
    digests: list[bytes]


class Delta(Struct, frozen=True, array_like=True, tag=1):
    block_offset: int
    block_size: int
    omitted_spans: list[Span]
    is_compressed: bool
    payload: memoryview
    """The block without `omitted_spans`."""


class BasisBlock(Struct, frozen=True):
    """What a member has found for an offer."""

    content: memoryview
    verified_pages: dict[int, Span]
    """By index in the offer. The rest of `content` is undefined."""


class _ZstdContexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
        self.decompressor = zstandard.ZstdDecompressor()


_CONTEXTS = _ZstdContexts()
_FRAME_DECODER = msgspec.msgpack.Decoder[Offer | Delta](Offer | Delta)
_FRAME_ENCODER = msgspec.msgpack.Encoder()


class ExtentFinder:
    """Runs an engine's parser over consecutive blocks."""

    def __init__(self, parser: StreamParser) -> None:
        self._parser = parser
        self._request = next(parser)
        self._partial_field = b""

    def is_within_range(self) -> bool:
        """Return whether the next byte continues a `StreamRange`, given that the last one was in one."""
        return isinstance(self._request, StreamRange) and self._request.path is not None

    def find_extents(self, block: Buffer) -> list[Extent]:
        extents, index = [], 0
        while index < len(block):
            request = self._request
            if isinstance(request, int):
                field = block[index : index + request - len(self._partial_field)]
                index += len(field)
                self._partial_field += field
                if len(self._partial_field) == request:
                    self._request, self._partial_field = self._parser.send(self._partial_field), b""
                continue
            size = min(request.size, len(block) - index)
            if request.path and size:
                extents.append(Extent(index, size, request.path, request.offset))
            index += size
            rest = StreamRange(request.size - size, request.path, request.offset + size)
            self._request = rest if rest.size else self._parser.send(b"")
        return extents


def compute_digest(page: Buffer, key: bytes) -> bytes:
    return blake3(page, key=key).digest(DIGEST_SIZE)


def list_pages(extents: Iterable[Extent]) -> list[Span]:
    return [page for extent in extents for page in extent.list_pages()]


def merge_spans(spans: Iterable[Span]) -> list[Span]:
    merged: list[Span] = []
    for start, end in sorted(spans):
        merged.append((merged.pop()[0] if merged and merged[-1][1] == start else start, end))
    return merged


def _iterate_gaps(spans: list[Span], block_size: int) -> Iterator[Span]:
    index = 0
    for start, end in [*spans, (block_size, block_size)]:
        if index < start:
            yield index, start
        index = end


def create_offer(block: Buffer, block_offset: int, extents: list[Extent], key: bytes) -> Offer:
    view = memoryview(block)
    digests = [compute_digest(view[start:end], key) for start, end in list_pages(extents)]
    return Offer(block_offset, len(block), key, extents, digests)


def create_delta(block: Buffer, block_offset: int, omitted_spans: list[Span], may_compress: bool) -> Delta:
    view = memoryview(block)
    gaps = _iterate_gaps(omitted_spans, len(block))
    payload = b"".join([view[start:end] for start, end in gaps]) if omitted_spans else block
    if may_compress:
        compressed = _CONTEXTS.compressor.compress(payload)
        if len(compressed) * MIN_COMPRESSION_RATIO <= len(payload):
            return Delta(block_offset, len(block), omitted_spans, True, memoryview(compressed))
    return Delta(block_offset, len(block), omitted_spans, False, memoryview(payload))


def restore_block(delta: Delta, content: memoryview, verified_spans: list[Span]) -> None:
    """Fill `content` from the payload, except for omitted spans, which must lie within `verified_spans`."""
    payload = delta.payload
    if delta.is_compressed:
        payload = memoryview(_CONTEXTS.decompressor.decompress(payload))
    gaps = list(_iterate_gaps(delta.omitted_spans, delta.block_size))
    if len(payload) != sum(end - start for start, end in gaps) or not all(
        any(low <= start and end <= high for low, high in verified_spans)
        for start, end in delta.omitted_spans
    ):
        raise CloneStreamError(f"the block at offset={delta.block_offset} omits data that no basis has")
    index = 0
    for start, end in gaps:
        content[start:end] = payload[index : index + end - start]
        index += end - start


def encode_frame(frame: Offer | Delta) -> bytes:
    body = _FRAME_ENCODER.encode(frame)
    return len(body).to_bytes(FRAME_LENGTH_SIZE) + body


def decode_frame(body: Buffer) -> Offer | Delta:
    return _FRAME_DECODER.decode(body)
