"""Finds the pages of an offer in old data on a member's host. That data is never trusted."""

import contextlib
import os
from collections.abc import Callable, Sequence

from ackctl.agent.transfer.relay.codec import BasisBlock, Extent, Offer, Span, compute_digest, merge_spans


class BasisReader:
    def __init__(self, directories: Sequence[str], list_basis_paths: Callable[[str], list[str]]) -> None:
        self._directories = directories
        self._list_basis_paths = list_basis_paths

    def read_block(self, offer: Offer) -> BasisBlock:
        """Try each basis for the pages that the earlier ones lack."""
        block = BasisBlock(bytearray(offer.block_size), {})
        content, first_index = memoryview(block.content), 0
        for extent in offer.extents:
            missing_pages = dict(enumerate(extent.list_pages(), first_index))
            first_index += len(missing_pages)
            for path in self._list_paths(extent.path):
                if missing_pages and _read_spans(path, extent, merge_spans(missing_pages.values()), content):
                    for index, (start, end) in list(missing_pages.items()):
                        if compute_digest(content[start:end], offer.key) == offer.digests[index]:
                            block.verified_pages[index] = missing_pages.pop(index)
        return block

    def _list_paths(self, donor_path: str) -> list[str]:
        """A file outside the donor's data directory is looked up by its name."""
        if os.path.isabs(donor_path) or os.pardir in donor_path.split(os.sep):
            donor_path = os.path.basename(donor_path)
        paths = self._list_basis_paths(donor_path)
        return [os.path.join(directory, path) for directory in self._directories for path in paths]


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
