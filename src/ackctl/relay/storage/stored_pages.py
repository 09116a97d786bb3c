"""Finds the pages that the runs of a backup have stored, by file, offset and digest."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.backup.chunks import INDEX_SUFFIX, StoredSpan
from ackctl.backup.errors import InvalidObjectError
from ackctl.relay.codec import KEY_SIZE, Extent, Offer, Span, list_pages
from ackctl.relay.storage.base import ObjectCache

ChunkIndex = dict[int, Offer]
"""By index in the chunk, the extents and page digests of each block that refers to no other."""
REGION_SIZE = 16 * 1024**2
CACHED_INDEX_COUNT = 64
MAX_READ_COUNT = 16


class StoredPage(NamedTuple):
    digest: bytes
    block_index: int
    start: int


def _iterate_pages(offer: Offer) -> Iterator[tuple[tuple[str, int], Span, bytes]]:
    """Yield the path and offset of each page, its span in the block, and its digest."""
    pages = ((extent, span) for extent in offer.extents for span in extent.list_pages())
    for (extent, span), digest in zip(pages, offer.digests, strict=True):
        yield (extent.path, extent.offset + span[0] - extent.start), span, digest


def _iterate_regions(extents: list[Extent]) -> Iterator[tuple[str, int]]:
    for extent in extents:
        for region in range(
            extent.offset // REGION_SIZE, (extent.offset + extent.size - 1) // REGION_SIZE + 1
        ):
            yield extent.path, region


class StoredPages:
    """The digests are 0.1% of the data, so only the chunks of each region of a file stay in memory."""

    def __init__(self, read_index: Callable[[str], Awaitable[ChunkIndex]]) -> None:
        self.digest_key = os.urandom(KEY_SIZE)
        self._read_index = read_index
        self._chunks_by_region: dict[tuple[str, int], set[str]] = {}
        self._pages_by_chunk = ObjectCache(self._read_pages, CACHED_INDEX_COUNT)

    async def add_chunks(self, object_names: list[str]) -> None:
        """An index is written after its chunk. Call before any use of `digest_key`."""
        names = (name.removesuffix(INDEX_SUFFIX) for name in object_names if name.endswith(INDEX_SUFFIX))

        async def add_remaining_chunks() -> None:
            for name in names:
                try:
                    index = await self._read_index(name)
                except InvalidObjectError:
                    continue  # Its pages are stored again.
                for offer in index.values():
                    self.digest_key = offer.key
                    for region in _iterate_regions(offer.extents):
                        self._chunks_by_region.setdefault(region, set()).add(name)

        await asyncio.gather(*(add_remaining_chunks() for _ in range(MAX_READ_COUNT)))

    async def locate_pages(self, offer: Offer) -> dict[str, dict[int, tuple[StoredPage, int]]]:
        """Return by chunk, and by index in `offer`, the page at the same offset and the offered size."""
        regions = _iterate_regions(offer.extents)
        names = sorted({name for region in regions for name in self._chunks_by_region.get(region, ())})
        chunks = await asyncio.gather(*map(self._pages_by_chunk.get_value, names))
        offered = list(enumerate(_iterate_pages(offer))) if names else []
        return {
            name: {
                index: (pages[location], end - start)
                for index, (location, (start, end), _) in offered
                if location in pages
            }
            for name, pages in zip(names, chunks, strict=True)
        }

    async def find_spans(self, offer: Offer) -> list[StoredSpan]:
        """Return the parts of the block of `offer` that are stored. Its key must be `digest_key`."""
        page_spans, found = list_pages(offer.extents), {}
        for name, locations in (await self.locate_pages(offer)).items():
            for index, (page, size) in locations.items():
                if page.digest == offer.digests[index]:
                    found[index] = StoredSpan(page_spans[index][0], size, name, page.block_index, page.start)
        spans: list[StoredSpan] = []
        for index in sorted(found):
            _append_span(spans, found[index])
        return spans

    async def _read_pages(self, chunk_name: str) -> dict[tuple[str, int], StoredPage]:
        return {
            location: StoredPage(digest, block_index, start)
            for block_index, offer in (await self._read_index(chunk_name)).items()
            for location, (start, _), digest in _iterate_pages(offer)
        }


def _append_span(spans: list[StoredSpan], span: StoredSpan) -> None:
    if spans and span == replace(
        last := spans[-1],
        start=last.start + last.size,
        size=span.size,
        source_start=last.source_start + last.size,
    ):
        span = replace(spans.pop(), size=last.size + span.size)
    spans.append(span)
