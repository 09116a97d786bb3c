"""Decides which pages of a cloned tablespace are damaged. It does no I/O, and takes blocks in any order.

An allocated page must be initialized and match its checksum. A clone has every change up to its checkpoint,
so an uninitialized page is damaged if it was allocated by then. Only recovery shows whether a later one is:
it initializes the page, or frees it with an unfinished index. See journal/decisions/complete-page-check.md.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ackctl.engines.mysql.formats.pages import (
    INDEX_TYPE,
    RTREE_TYPE,
    SYSTEM_SPACE_ID,
    Flags,
    Pages,
    Tablespace,
    find_encrypted,
    find_mismatches,
    parse_headers,
)

_DICTIONARY_SPACE_ID = 0xFFFFFFFE
_NO_PAGE = 0xFFFFFFFF
_MAX_LSN = 2**64 - 1
_CHANGE_BUFFER_ROOT_NUMBER = 4
_FREE_LIMIT, _RECORD_COUNT = slice(50, 54), slice(54, 56)


class Verdict(NamedTuple):
    damaged_numbers: list[int]
    deferred_numbers: list[int]
    """Uninitialized pages. Each is damaged if it is still uninitialized and allocated after recovery."""
    is_complete: bool
    """False if a page lacked its key, or the first page was uninitialized. That needs another whole check."""


class _Bitmaps(NamedTuple):
    """Bit N stands for page N of a group, which is the pages that one descriptor page describes."""

    received: int = 0
    intact: int = 0
    mismatched: int = 0
    encrypted: int = 0


class _Descriptor(NamedTuple):
    stage: int
    lsn: int
    allocated: int
    free_limit: int
    """Only the first page has it. Each descriptor page below this page number has been initialized."""


def _pack_bits(flags: Flags) -> int:
    return int.from_bytes(np.packbits(flags, bitorder="little").tobytes(), "little")


def _iterate_bits(bitmap: int, first_number: int) -> Iterator[int]:
    while bitmap:
        yield first_number + (lowest_bit := bitmap & -bitmap).bit_length() - 1
        bitmap ^= lowest_bit


@dataclass
class TablespaceCheck:
    """Holds a few bits for each page and no content, so it can be pickled and sent to another process."""

    tablespace: Tablespace
    _bitmaps: dict[int, dict[int, _Bitmaps]] = field(default_factory=dict)
    """By group and stage."""
    _descriptors: dict[int, _Descriptor] = field(default_factory=dict)
    _root_lsn: int = -1
    """The last change of an index's root. An empty root counts as `_MAX_LSN`."""

    def add_pages(self, offset: int, pages: Pages, stage: int = 0) -> None:
        """Add consecutive `pages` from byte `offset` of the tablespace."""
        self.add_numbered_pages(offset // self.tablespace.page_size + np.arange(len(pages)), pages, stage)

    def add_numbered_pages(self, numbers: NDArray[np.int64], pages: Pages, stage: int) -> None:
        """Add the result of `decode_pages`.

        A page of a higher `stage` replaces the same page of a lower one, which may be torn.
        A page that is never added counts as uninitialized.
        """
        tablespace, group_size = self.tablespace, self.tablespace.page_size
        headers, are_mismatched = parse_headers(pages), find_mismatches(tablespace, pages)
        are_initialized = tablespace.find_initialized(headers, numbers)
        are_encrypted = find_encrypted(pages) & are_initialized
        are_intact = are_initialized & ~are_mismatched & ~are_encrypted
        columns = (np.ones(len(pages), bool), are_intact, are_mismatched, are_encrypted)
        groups, bit_indexes = np.divmod(numbers, group_size)
        for group in set(groups.tolist()):
            bits = np.zeros((len(columns), group_size), bool)
            for row, flags in zip(bits, columns, strict=True):
                row[bit_indexes[flags & (groups == group)]] = True
            self._add_bitmaps(group, stage, _Bitmaps(*map(_pack_bits, bits)))
        for index in np.flatnonzero(are_intact & (bit_indexes == 0)):
            allocated = _pack_bits(tablespace.find_allocated(pages[index]))
            free_limit = int.from_bytes(pages[index, _FREE_LIMIT].tobytes())
            descriptor = _Descriptor(stage, int(headers["lsn"][index]), allocated, free_limit)
            self._add_descriptor(int(groups[index]), descriptor)
        are_roots = are_intact & ((headers["type"] == INDEX_TYPE) | (headers["type"] == RTREE_TYPE))
        are_roots &= (headers["previous"] == _NO_PAGE) & (headers["next"] == _NO_PAGE)
        if tablespace.space_id == SYSTEM_SPACE_ID:
            are_roots &= numbers != _CHANGE_BUFFER_ROOT_NUMBER
        for index in np.flatnonzero(are_roots):
            lsn = int(headers["lsn"][index]) if pages[index, _RECORD_COUNT].any() else _MAX_LSN
            self._root_lsn = max(self._root_lsn, lsn)

    def merge_check(self, other: "TablespaceCheck") -> None:
        """Add the pages that `other`, a check of the same tablespace, has received."""
        for group, bitmaps_by_stage in other._bitmaps.items():
            for stage, bitmaps in bitmaps_by_stage.items():
                self._add_bitmaps(group, stage, bitmaps)
        for group, descriptor in other._descriptors.items():
            self._add_descriptor(group, descriptor)
        self._root_lsn = max(self._root_lsn, other._root_lsn)

    def get_first_page_lsn(self) -> int:
        """Call only after a complete verdict."""
        return self._descriptors[0].lsn

    def compute_verdict(self, checkpoint_lsn: int) -> Verdict:
        """`checkpoint_lsn` is where the clone's redo log starts."""
        group_size = self.tablespace.page_size
        damaged: list[int] = []
        deferred: list[int] = []
        if not (first_bitmaps := self._get_latest_bitmaps(0)).intact & 1:
            return Verdict([0] if first_bitmaps.mismatched & 1 else [], [], is_complete=False)
        header, is_complete = self._descriptors[0], True
        # An index build writes no redo, can keep a page in memory past a checkpoint, and fills its root last.
        may_build = self._root_lsn >= checkpoint_lsn and self.tablespace.space_id != _DICTIONARY_SPACE_ID
        for group in sorted({*self._bitmaps, *range(-(-header.free_limit // group_size))}):
            bitmaps, first_number = self._get_latest_bitmaps(group), group * group_size
            if bitmaps.intact & 1:
                _, lsn, required, _ = self._descriptors[group]
            else:
                lsn, required = header.lsn, int(first_number < header.free_limit)
            if group == 0 and self.tablespace.space_id == SYSTEM_SPACE_ID:
                # MySQL before 8.0.20 has left images of other tablespaces' pages in its doublewrite extents.
                extent_size = self.tablespace.extent_size
                required &= ~((1 << 3 * extent_size) - (1 << extent_size))
            is_complete &= not bitmaps.encrypted & (required | 1)
            damaged += _iterate_bits(bitmaps.mismatched & (required | 1), first_number)
            uninitialized = required & ~(bitmaps.intact | bitmaps.mismatched | bitmaps.encrypted)
            is_written = lsn <= checkpoint_lsn and not may_build
            (damaged if is_written else deferred).extend(_iterate_bits(uninitialized, first_number))
        if not is_complete:
            # An encrypted root may belong to an index build.
            return Verdict([number for number in damaged if self._is_mismatched(number)], [], False)
        return Verdict(sorted(damaged), deferred, True)

    def _is_mismatched(self, number: int) -> bool:
        group, index = divmod(number, self.tablespace.page_size)
        return bool(self._get_latest_bitmaps(group).mismatched >> index & 1)

    def _add_bitmaps(self, group: int, stage: int, bitmaps: _Bitmaps) -> None:
        bitmaps_by_stage = self._bitmaps.setdefault(group, {})
        bitmaps_by_stage[stage] = _Bitmaps(*map(int.__or__, bitmaps_by_stage.get(stage, _Bitmaps()), bitmaps))

    def _add_descriptor(self, group: int, descriptor: _Descriptor) -> None:
        self._descriptors[group] = max(self._descriptors.get(group, descriptor), descriptor)

    def _get_latest_bitmaps(self, group: int) -> _Bitmaps:
        latest = _Bitmaps()
        for _, later in sorted(self._bitmaps.get(group, {}).items()):
            latest = _Bitmaps(*(old & ~later.received | new for old, new in zip(latest, later, strict=True)))
        return latest
