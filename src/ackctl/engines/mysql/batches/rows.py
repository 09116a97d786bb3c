"""Splits row events into the bytes of their columns. An error here can only misdirect the prefetch."""

import functools
from collections.abc import Iterator

from ackctl.engines.mysql.formats import binlog_events as events

Image = dict[int, bytearray | None]
"""The columns that an event has of one row, by index. None is NULL."""
Layout = tuple[tuple[int, int], ...]
"""For each column, its fixed size and the size of its length prefix. One of the two is 0."""

_FIXED_SIZES = {1: 1, 2: 2, 3: 4, 8: 8, 9: 3, 10: 3, 13: 1}
"""The integers, DATE and YEAR, which have no metadata."""
_FLOAT_TYPES = (4, 5)
_TEMPORAL_SIZES = {17: 4, 18: 5, 19: 3}
"""TIMESTAMP, DATETIME and TIME without their fractions."""
_BLOB_TYPES = (242, 245, 252, 255)
_VARCHAR, _BIT, _DECIMAL, _ENUM, _SET, _CHAR = 15, 16, 246, 247, 248, 254


def _get_digits_size(digit_count: int) -> int:
    return digit_count // 9 * 4 + (digit_count % 9 + 1) // 2


def _iterate_sizes(column_types: bytes, metadata: Iterator[int]) -> Iterator[tuple[int, int]]:
    for column_type in column_types:
        if column_type in _FIXED_SIZES:
            yield _FIXED_SIZES[column_type], 0
        elif column_type in _FLOAT_TYPES:
            yield next(metadata), 0
        elif column_type in _TEMPORAL_SIZES:
            yield _TEMPORAL_SIZES[column_type] + (next(metadata) + 1) // 2, 0
        elif column_type in _BLOB_TYPES:
            yield 0, next(metadata)
        else:
            first, second = next(metadata), next(metadata)
            if column_type == _VARCHAR:
                yield 0, 2 if second else 1
            elif column_type == _BIT:
                yield second + bool(first), 0
            elif column_type == _DECIMAL:
                yield _get_digits_size(first - second) + _get_digits_size(second), 0
            elif column_type != _CHAR:
                raise ValueError(f"unknown {column_type=}")
            elif first in (_ENUM, _SET):
                yield second, 0
            else:
                # The high bits of a length above 255 are inverted into the type.
                yield 0, 1 if first == _CHAR else 2


def parse_layout(table_map_event: bytes, name_size: int) -> Layout:
    column_count, offset = events.read_packed_integer(table_map_event, events.TABLE_BODY_OFFSET + name_size)
    _, metadata_offset = events.read_packed_integer(table_map_event, offset + column_count)
    column_types = table_map_event[offset : offset + column_count]
    return tuple(_iterate_sizes(column_types, iter(table_map_event[metadata_offset:])))


@functools.lru_cache(1024)
def _list_columns(bitmap: bytes, column_count: int) -> list[int]:
    return [index for index in range(column_count) if bitmap[index // 8] >> index % 8 & 1]


def iterate_rows(event: bytearray, layout: Layout) -> Iterator[list[Image]]:
    """Yield one image for each inserted or deleted row, and two for each updated one.

    Of a partial JSON update it yields only the first image.
    """
    event_type = event[events.TYPE_OFFSET]
    extra_size = int.from_bytes(event[events.TABLE_BODY_OFFSET : events.TABLE_BODY_OFFSET + 2], "little")
    column_count, offset = events.read_packed_integer(event, events.TABLE_BODY_OFFSET + extra_size)
    bitmap_size, column_lists = (column_count + 7) // 8, []
    for _ in range(events.IMAGE_COUNTS[event_type]):
        column_lists.append(_list_columns(bytes(event[offset : offset + bitmap_size]), column_count))
        offset += bitmap_size
    while offset < len(event):
        images = []
        for columns in column_lists:
            image: Image = {}
            start, offset = offset, offset + (len(columns) + 7) // 8
            null_bits = int.from_bytes(event[start:offset], "little")
            for column in columns:
                if null_bits & 1:
                    image[column] = None
                else:
                    size, prefix_size = layout[column]
                    if prefix_size:
                        size = int.from_bytes(event[offset : offset + prefix_size], "little")
                    offset += prefix_size + size
                    image[column] = event[offset - size : offset]
                null_bits >>= 1
            images.append(image)
            if event_type == events.PARTIAL_UPDATE_ROWS:
                yield images
                return
        if not any(images):
            return
        yield images
