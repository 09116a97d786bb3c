"""The records of a B-tree's inner pages in the row formats COMPACT and DYNAMIC: a key and a child page."""

from collections.abc import Container, Iterator, Sequence
from typing import NamedTuple

_HEAP_COUNT, _LEVEL, _INDEX_ID = slice(42, 44), slice(64, 66), slice(66, 74)
_COMPACT_FLAG = 0x8000
_INFIMUM_OFFSET, _SUPREMUM_OFFSET = 99, 112
_RECORD_HEADER_SIZE = 5


class KeyField(NamedTuple):
    max_size: int
    is_variable: bool
    is_nullable: bool


class IndexLayout(NamedTuple):
    index_id: int
    fields: Sequence[KeyField]
    """The index's own columns, and then the remaining ones of the primary key."""
    nullable_count: int
    """In a clustered index, the null bitmap also has bits for the columns outside the key."""


def get_level(page: bytes, layout: IndexLayout) -> int:
    """Return 0 for a leaf, and for a page of another index or row format."""
    is_compact = int.from_bytes(page[_HEAP_COUNT]) & _COMPACT_FLAG
    is_own_page = is_compact and int.from_bytes(page[_INDEX_ID]) == layout.index_id
    return int.from_bytes(page[_LEVEL]) if is_own_page else 0


def iterate_node_pointers(
    page: bytes, layout: IndexLayout, child_numbers: Container[int]
) -> Iterator[tuple[int, list[bytes | None]]]:
    """Yield each child in `child_numbers` with its lowest key. A damaged page yields arbitrary values."""
    offset, null_size = _INFIMUM_OFFSET, (layout.nullable_count + 7) // 8
    for _ in range(int.from_bytes(page[_HEAP_COUNT]) & ~_COMPACT_FLAG):
        offset = (offset + int.from_bytes(page[offset - 2 : offset])) % len(page)
        length_offset = offset - _RECORD_HEADER_SIZE - null_size
        if offset == _SUPREMUM_OFFSET or length_offset < 2 * len(layout.fields):
            return
        null_bits, end = int.from_bytes(page[length_offset : length_offset + null_size]), offset
        values: list[bytes | None] = []
        for size, is_variable, is_nullable in layout.fields:
            if is_nullable:
                is_null, null_bits = null_bits & 1, null_bits >> 1
                if is_null:
                    values.append(None)
                    continue
            if is_variable:
                may_have_two_bytes, length_offset = size > 255, length_offset - 1
                size = page[length_offset]
                if may_have_two_bytes and size & 0x80:
                    length_offset -= 1
                    size = (size & 0x3F) << 8 | page[length_offset]
            values.append(page[end : (end := end + size)])
        if (child_number := int.from_bytes(page[end : end + 4])) in child_numbers:
            yield child_number, values
