"""Finds the pages of an offer in old data on a member's host. That data is never trusted."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from ackctl.relay.codec import BasisBlock, Extent, Offer, Span, compute_digest, merge_spans
from ackctl.relay.worker_pool import WorkerPool

THREAD_COUNT = 2


class ExtentLookup(NamedTuple):
    extent: Extent
    missing_pages: dict[int, Span]
    """By index in the offer."""
    untried_paths: Iterator[str]


class BasisReader:
    def __init__(
        self,
        directories: Sequence[str],
        list_basis_paths: Callable[[str], list[str]],
        workers: WorkerPool,
        fill_block: Callable[[Offer, BasisBlock], Awaitable[None]] | None = None,
    ) -> None:
        """`fill_block` adds pages that none of `directories` has."""
        self._fill_block = fill_block
        self._workers = workers
        self._directories = directories
        self._list_basis_paths = list_basis_paths
        self._executor = ThreadPoolExecutor(THREAD_COUNT)

    async def read_block(self, offer: Offer) -> BasisBlock:
        """Try each basis for the pages that the earlier ones lack. A read that hangs occupies no worker."""
        block = BasisBlock(self._workers.memory.allocate_buffer(offer.block_size), {})
        loop, content, lookups, page_count = asyncio.get_running_loop(), block.content, [], 0
        for extent in offer.extents:
            pages = dict(enumerate(extent.list_pages(), page_count))
            page_count += len(pages)
            lookups.append(ExtentLookup(extent, pages, iter(self._list_paths(extent.path))))
        while lookups := [lookup for lookup in lookups if lookup.missing_pages]:
            lookups = await loop.run_in_executor(self._executor, _read_next_bases, lookups, content)
            spans = {index: span for lookup in lookups for index, span in lookup.missing_pages.items()}
            indexes = await self._workers.run_job(verify_pages, offer, content, spans) if spans else set()
            for lookup in lookups:
                for index in indexes.intersection(lookup.missing_pages):
                    block.verified_pages[index] = lookup.missing_pages.pop(index)
        if self._fill_block and len(block.verified_pages) < page_count:
            await self._fill_block(offer, block)
        return block

    def _list_paths(self, donor_path: str) -> list[str]:
        """A file outside the donor's data directory is looked up by its name."""
        if os.path.isabs(donor_path) or os.pardir in donor_path.split(os.sep):
            donor_path = os.path.basename(donor_path)
        paths = self._list_basis_paths(donor_path)
        return [os.path.join(directory, path) for directory in self._directories for path in paths]


def verify_pages(offer: Offer, content: memoryview, spans: dict[int, Span]) -> set[int]:
    """Return the indexes of the `spans` of `content` that match the digests of `offer`."""
    return {
        index
        for index, (start, end) in spans.items()
        if compute_digest(content[start:end], offer.key) == offer.digests[index]
    }


def _read_next_bases(lookups: list[ExtentLookup], content: memoryview) -> list[ExtentLookup]:
    """Return the lookups for which one more basis had data."""
    return [
        lookup
        for lookup in lookups
        if any(
            _read_spans(path, lookup.extent, merge_spans(lookup.missing_pages.values()), content)
            for path in lookup.untried_paths
        )
    ]


def _read_spans(path: str, extent: Extent, spans: list[Span], content: memoryview) -> int:
    """Return how many bytes were read before the end of the file or an error."""
    read_size = 0
    with contextlib.suppress(OSError, ValueError, OverflowError), contextlib.ExitStack() as stack:
        # Without O_NONBLOCK, opening a FIFO would wait for a writer.
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        stack.callback(os.close, descriptor)
        for start, end in spans:
            read_size += os.preadv(descriptor, [content[start:end]], extent.offset + start - extent.start)
        # The basis must not displace the databases' files from the page cache.
        os.posix_fadvise(descriptor, extent.offset, extent.size, os.POSIX_FADV_DONTNEED)
    return read_size
