"""The frames on the link, and how a block of the donor's stream becomes frames. No I/O.

A block is any run of the stream's bytes. Its `Offer` carries a digest of each page in it. Each member answers
with the pages that it has found in its bases, verified against those digests, and keeps in memory. The
`Delta` then carries the rest. A basis that changes after the answer therefore has no effect.
"""

from collections.abc import Iterable, Iterator
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from ackctl.engines.clone_stream import CloneStreamError, PageFile, StreamParser, StreamRange
from ackctl.engines.compression import compress_bytes, decompress_bytes
from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.mysql.formats.record_planes import PlaneContent
from ackctl.engines.threaded_socket import Buffer

PAGE_SIZE = 16 * 1024
DIGEST_SIZE = 16
"""The digests are 0.1% of the data: 2 GB of 2 TB."""
KEY_SIZE = 32
FRAME_LENGTH_SIZE = 4
MIN_COMPRESSION_RATIO = 1.05

Span = tuple[int, int]
"""A start and an end index in a block."""
PageRun = tuple[int, int, Annotated[int, Meta(ge=0)]]
"""The start, the size and the offset of an `Extent`."""
BlockSize = Annotated[int, Meta(ge=0, le=2**26)]


class Extent(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """The `size` bytes of a block from index `start` are those of the file `path` from `offset`."""

    start: int
    size: int
    path: str
    """Empty for content that no basis holds."""
    offset: int
    page_file: PageFile | None = None

    def list_pages(self) -> list[Span]:
        """The first and the last page can be partial."""
        end = self.start + self.size
        boundaries = range(self.start + PAGE_SIZE - self.offset % PAGE_SIZE, end, PAGE_SIZE)
        return list(zip([self.start, *boundaries], [*boundaries, end], strict=True))


class Offer(Struct, frozen=True, array_like=True, tag=0):
    block_offset: int
    """In the donor's stream."""
    block_size: BlockSize
    key: bytes
    """Random for each clone, so that no stored data can be prepared to collide with a page."""
    extents: list[Extent]
    digests: list[bytes]


class PageBatch(Struct, frozen=True, array_like=True):
    """The pages that a block has of one file."""

    file: PageFile
    key: TablespaceKey | None
    runs: list[PageRun]
    spans: list[Span] = []
    content: bytes | PlaneContent = b""
    """The clear pages of `spans`, compressed."""


class Delta(Struct, frozen=True, array_like=True, tag=1, omit_defaults=True):
    block_offset: int
    block_size: BlockSize
    omitted_spans: list[Span]
    is_compressed: bool
    payload: memoryview
    """The block without `omitted_spans`, which are in a basis or in `batches`."""
    batches: list[PageBatch] = []
    digest: bytes = b""
    """Of the donor's bytes, if there are `batches`."""


class BasisBlock(Struct, frozen=True):
    """What a member has found for an offer."""

    content: memoryview
    verified_pages: dict[int, Span]
    """By index in the offer. The rest of `content` is undefined."""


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
        return isinstance(self._request, StreamRange) and self._request.has_file()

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
            if request.has_file() and size:
                extents.append(Extent(index, size, request.path or "", request.offset, request.page_file))
            index += size
            rest = StreamRange(request.size - size, request.path, request.offset + size, request.page_file)
            self._request = rest if rest.size else self._parser.send(b"")
        return extents


def compute_digest(page: Buffer, key: bytes) -> bytes:
    return blake3(page, key=key).digest(DIGEST_SIZE)


def list_pages(extents: Iterable[Extent]) -> list[Span]:
    return [page for extent in extents for page in extent.list_pages()]


def merge_spans(spans: Iterable[Span]) -> list[Span]:
    merged: list[Span] = []
    for start, end in sorted(spans):
        low, high = merged.pop() if merged and merged[-1][1] >= start else (start, end)
        merged.append((low, max(high, end)))
    return merged


def iterate_gaps(spans: list[Span], block_size: int) -> Iterator[Span]:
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
    gaps = iterate_gaps(omitted_spans, len(block))
    payload = b"".join([view[start:end] for start, end in gaps]) if omitted_spans else block
    if may_compress:
        compressed = compress_bytes(payload)
        if len(compressed) * MIN_COMPRESSION_RATIO <= len(payload):
            return Delta(block_offset, len(block), omitted_spans, True, memoryview(compressed))
    return Delta(block_offset, len(block), omitted_spans, False, memoryview(payload))


def restore_block(delta: Delta, content: memoryview, verified_spans: list[Span]) -> None:
    """Fill `content` from the payload, except for omitted spans, which must lie within `verified_spans`."""
    if merge_spans([*verified_spans, *delta.omitted_spans]) != merge_spans(verified_spans):
        raise CloneStreamError(f"the block at offset={delta.block_offset} omits data that no basis has")
    gaps = list(iterate_gaps(delta.omitted_spans, len(content)))
    size = min(len(content), sum(end - start for start, end in gaps))
    payload = memoryview(decompress_bytes(delta.payload, size)) if delta.is_compressed else delta.payload
    if len(payload) != size:
        raise ValueError(f"its payload has {len(payload)} bytes instead of size={size}")
    index = 0
    for start, end in gaps:
        content[start:end] = payload[index : index + end - start]
        index += end - start


def encode_frame(frame: Offer | Delta) -> bytes:
    body = _FRAME_ENCODER.encode(frame)
    return len(body).to_bytes(FRAME_LENGTH_SIZE) + body


def decode_frame(body: Buffer) -> Offer | Delta:
    return _FRAME_DECODER.decode(body)
