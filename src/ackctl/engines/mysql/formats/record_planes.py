"""Compresses byte N of all records of an index together, as one *plane*. It needs no schema.

The page headers only suggest where records begin. Every byte of a page is in a record or in the residual, so
any content is restored exactly. journal/decisions/page-codec.md has the measurements.
"""

from collections.abc import Iterator

import numpy as np
import zstandard
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from ackctl.engines.compression import compress_bytes, decompress_bytes
from ackctl.engines.mysql.formats.pages import INDEX_TYPE, Pages

Numbers = NDArray[np.int64]

_INDEX_HEADER = np.dtype(
    {
        "names": ["type", "original_type", "slot_count", "heap_top", "heap_count", "first_free", "index"],
        "formats": [">u2", ">u2", ">u2", ">u2", ">u2", ">u2", "V10"],
        "offsets": [24, 28, 38, 40, 42, 44, 64],
    }
)
"""`index` is the page's level and its index ID. `heap_count` includes the deleted records."""
_HEAP_START, _EMPTY_HEAP_COUNT = 120, 0x8002
"""Of the compact row formats."""
_TRAILER_SIZE, _MAX_SLOT_RECORD_COUNT = 8, 8
_OWNER_OFFSET = 5
"""Before a record's origin. The low 4 bits are 0 unless the directory has the record."""
_TAIL_SIZE = 8
"""A row of the planes begins with so many bytes of the previous record, which aligns a last column."""
_ROWS_START = _HEAP_START - _TAIL_SIZE
_MAX_WIDTH = 1024
_MAX_PADDING_FACTOR = 2
_MIN_RECORD_COUNT = 256
"""Each plane has a Huffman table of its own."""
_MAX_FREE_RECORD_COUNT = 400
_MAX_LAG = 2
_SAMPLE_RECORD_COUNT = 256
_SAMPLE_PAGE_COUNT = 2
_SAMPLE_BITS = np.array(
    [-count * np.log2(count or 1) for count in range(_SAMPLE_RECORD_COUNT + 1)], np.float32
)
_LAG_PENALTY_BITS = 32
_MIN_REPETITION_SHARE = 0.98
_FOLD_COUNT = 32
_TRANSPOSITION_SIZE = 32 * 1024
"""So many bytes fit a core's first cache."""
_PLANE_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, search_log=1, chain_log=6
)
"""A search for short matches costs time, and compresses a plane less than its Huffman code alone."""


class RecordGroup(Struct, frozen=True, array_like=True):
    """The records of one index."""

    page_indexes: list[int]
    record_counts: list[int]
    lengths: bytes
    """Compressed 16-bit integers, for each record."""
    first_row: bytes
    columns: list[int]
    """Where some row differs from `first_row`. Only these have a plane."""
    lags: bytes
    """For each plane: the distance of the byte that has been subtracted from each byte, or 0."""
    planes: bytes


class PlaneContent(Struct, frozen=True, array_like=True):
    groups: list[RecordGroup]
    residual: bytes
    """The transposed bytes before `_ROWS_START`, and then the bytes after each page's records."""


def _iterate_chunks(row_count: int, width: int) -> Iterator[slice]:
    step = _TRANSPOSITION_SIZE // width + 1
    return (slice(start, start + step) for start in range(0, row_count, step))


def _find_varying_columns(rows: Pages) -> Numbers:
    """numpy reduces long rows much faster, so `_FOLD_COUNT` rows at a time are taken as one."""
    count, width = len(rows) // _FOLD_COUNT * _FOLD_COUNT, rows.shape[1]
    folded = rows[:count].reshape(-1, _FOLD_COUNT * width)
    extremes = np.concatenate([folded.min(axis=0), folded.max(axis=0), rows[count:].reshape(-1)])
    return np.flatnonzero((extremes.reshape(-1, width) != rows[0]).any(axis=0))


def _view_rows(flat: Pages, width: int) -> NDArray[np.void]:
    """Element N is the `width` bytes from index N."""
    return sliding_window_view(flat, width, writeable=True).view(f"V{width}")[:, 0]


def _find_origins(pages: Pages, indexes: Numbers, headers: NDArray[np.void]) -> Numbers:
    """Return the sorted positions in `pages` to which the lists of live and of deleted records point."""
    page_size, flat = pages.shape[1], pages.reshape(-1)
    words = sliding_window_view(flat, 2).view(">u2")[:, 0]
    bases, mask = indexes * page_size, page_size - 1
    slot_counts = np.minimum(headers["slot_count"], page_size // 32).astype(np.int64)
    slot_bases = np.repeat(bases, slot_counts)
    slot_numbers = np.arange(len(slot_bases)) - np.repeat(np.cumsum(slot_counts) - slot_counts, slot_counts)
    slots = slot_bases + (words[slot_bases + page_size - _TRAILER_SIZE - 2 - 2 * slot_numbers] & mask)
    # The directory has every fourth to eighth live record, so all of them take few steps.
    found, origins = [slots], slots
    for _ in range(_MAX_SLOT_RECORD_COUNT):
        origins = origins & ~mask | (origins + words[origins - 2]) & mask
        found.append(origins := origins[flat[origins - _OWNER_OFFSET] & 15 == 0])
    origins = bases + (headers["first_free"] & mask)
    origins = origins[origins != bases]
    for _ in range(_MAX_FREE_RECORD_COUNT):
        if not len(origins):
            break
        found.append(origins)
        steps = words[origins - 2]
        origins = (origins & ~mask | (origins + steps) & mask)[steps != 0]
    origins = np.concatenate(found)
    return np.sort(origins[origins & mask > _HEAP_START])


def _measure_records(pages: Pages, indexes: Numbers, headers: NDArray[np.void]) -> tuple[Numbers, Numbers]:
    """Return the count of records in each page of `indexes`, and the length of each record."""
    page_size, heap_tops = pages.shape[1], headers["heap_top"].astype(np.int64)
    counts = headers["heap_count"].astype(np.int64) - _EMPTY_HEAP_COUNT
    sizes, remainders = np.divmod(heap_tops - _HEAP_START, counts)
    if not remainders.any() and sizes.min() == sizes.max():
        return counts, np.repeat(sizes, counts)
    origins = _find_origins(pages, indexes, headers)
    firsts = np.searchsorted(origins, indexes * page_size)
    counts = np.searchsorted(origins, (indexes + 1) * page_size) - firsts
    lengths = np.diff(origins, append=0)
    # The headers of an index's records have nearly one size, so the last record gets the rest of the heap.
    firsts, lasts = firsts[counts > 0], (firsts + counts - 1)[counts > 0]
    lengths[lasts] = np.maximum(0, heap_tops[counts > 0] - _HEAP_START - (origins[lasts] - origins[firsts]))
    return counts, lengths


def _sum_by_page(lengths: Numbers, counts: Numbers) -> Numbers:
    totals = np.concatenate([[0], np.cumsum(lengths)])[np.cumsum(counts)]
    return np.diff(totals, prepend=0)


def _list_starts(indexes: Numbers, counts: Numbers, lengths: Numbers, sizes: Numbers, stride: int) -> Numbers:
    shifts = indexes * stride + _ROWS_START - (np.cumsum(sizes) - sizes)
    starts: Numbers = np.cumsum(lengths) - lengths + np.repeat(shifts, counts)
    return starts


def _choose_lags(planes: Pages) -> bytes:
    """Estimate the entropy of each plane, and of its differences, from a sample."""
    sample = planes[:, (planes.shape[1] - _SAMPLE_RECORD_COUNT) // 2 :][:, :_SAMPLE_RECORD_COUNT]
    values = sample[:, _MAX_LAG:]
    variants = [values, *(values - sample[:, _MAX_LAG - lag : -lag] for lag in range(1, _MAX_LAG + 1))]
    bins = np.concatenate(variants) + 256 * np.arange(len(variants) * len(planes))[:, None]
    counts = np.bincount(bins.reshape(-1), minlength=256 * len(bins)).reshape(len(variants), len(planes), 256)
    bits = _SAMPLE_BITS.take(counts).sum(axis=2)
    bits[1:] += _LAG_PENALTY_BITS
    # zstd finds long repetitions itself, and restores them faster.
    are_repetitive = counts[1:, :, 0].max(axis=0) >= _MIN_REPETITION_SHARE * values.shape[1]
    return bytes((bits.argmin(axis=0) * ~are_repetitive).tolist())


def _compress_planes(planes: Pages, lags: bytes) -> bytes:
    compressor = zstandard.ZstdCompressor(compression_params=_PLANE_PARAMETERS).compressobj(planes.size)
    parts = []
    for plane, lag in zip(planes, lags, strict=True):
        if lag:
            plane[lag:] = plane[lag:] - plane[:-lag]
        parts += [compressor.compress(plane.data), compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)]
    return b"".join([*parts, compressor.flush()])


def _encode_group(
    pages: Pages, flat: Pages, indexes: Numbers, headers: NDArray[np.void]
) -> tuple[RecordGroup, Numbers] | None:
    """Return also the size of the records in each page, or None if zstd alone is as good."""
    counts, lengths = _measure_records(pages, indexes, headers)
    if len(lengths) < _MIN_RECORD_COUNT:
        return None
    # A page with a much longer record, such as several that no list has, stays in the residual.
    max_length = min(_MAX_WIDTH, _MAX_PADDING_FACTOR * lengths.mean())
    if lengths.max() > max_length:
        are_kept = _sum_by_page((lengths > max_length).astype(np.int64), counts) == 0
        lengths, counts = lengths[np.repeat(are_kept, counts)], counts * are_kept
    sizes, page_size = _sum_by_page(lengths, counts), pages.shape[1]
    if len(lengths) < _MIN_RECORD_COUNT or not 0 < sizes.max() <= page_size - _ROWS_START:
        return None
    width, min_length = int(lengths.max()), int(lengths.min())
    if len(lengths) * width > _MAX_PADDING_FACTOR * len(indexes) * page_size:
        return None
    starts = _list_starts(indexes, counts, lengths, sizes, page_size)
    rows = _view_rows(flat, width)[starts].view(np.uint8).reshape(-1, width)
    columns = _find_varying_columns(rows)
    planes = np.empty((len(columns), len(rows)), np.uint8)
    for chunk in _iterate_chunks(*rows.shape):
        planes[:, chunk] = rows[chunk].T[columns]
    padded = slice(np.searchsorted(columns, min_length), None)
    planes[padded] *= lengths.astype(np.uint16) > columns[padded, None].astype(np.uint16)
    content = _compress_planes(planes, lags := _choose_lags(planes))
    # Columns of variable length misalign the later ones.
    sample = np.argsort(sizes)[-_SAMPLE_PAGE_COUNT:].tolist()
    records = b"".join(pages[indexes[index], _ROWS_START:][: sizes[index]].data for index in sample)
    encoded_lengths = compress_bytes(lengths.astype("<u2").data)
    if (len(content) + len(encoded_lengths)) * len(records) >= len(compress_bytes(records)) * sizes.sum():
        return None
    fields = (encoded_lengths, rows[0].tobytes(), columns.tolist(), lags, content)
    return RecordGroup(indexes.tolist(), counts.tolist(), *fields), sizes


def _iterate_indexes(pages: Pages) -> Iterator[tuple[Numbers, NDArray[np.void]]]:
    """Yield which of `pages` belong to one level of one index, and their headers."""
    headers = np.ascontiguousarray(pages[:, : _INDEX_HEADER.itemsize]).view(_INDEX_HEADER)[:, 0]
    heap_sizes = headers["heap_top"].astype(np.int64) - _HEAP_START
    counts = headers["heap_count"].astype(np.int64) - _EMPTY_HEAP_COUNT
    have_records = (headers["type"] == INDEX_TYPE) | (headers["original_type"] == INDEX_TYPE)
    have_records &= (counts > 0) & (counts < heap_sizes // 4) & (headers["heap_top"] < pages.shape[1])
    groups: dict[bytes, list[int]] = {}
    for index, name in zip(
        np.flatnonzero(have_records).tolist(), headers["index"][have_records].tolist(), strict=True
    ):
        groups.setdefault(name, []).append(index)
    for indexes in map(np.array, groups.values()):
        if counts[indexes].sum() >= _MIN_RECORD_COUNT:
            yield indexes, headers[indexes]


def encode_planes(pages: Pages) -> PlaneContent:
    """`pages` may have any content. Their size is a power of two, of at least 1 KiB."""
    flat = np.concatenate([pages.reshape(-1), np.zeros(_MAX_WIDTH, np.uint8)])
    groups, ends = [], np.full(len(pages), _ROWS_START)
    for indexes, headers in _iterate_indexes(pages):
        if result := _encode_group(pages, flat, indexes, headers):
            groups.append(result[0])
            ends[indexes] += result[1]
    view, page_size = flat.data, pages.shape[1]
    rests = (
        view[index * page_size + end : (index + 1) * page_size] for index, end in enumerate(ends.tolist())
    )
    return PlaneContent(groups, compress_bytes(b"".join([pages[:, :_ROWS_START].T.tobytes(), *rests])))


def _restore_rows(group: RecordGroup, record_count: int) -> Pages:
    content = bytearray(decompress_bytes(group.planes, len(group.columns) * record_count))
    planes = np.frombuffer(content, np.uint8).reshape(-1, record_count)
    for plane, lag in zip(planes, group.lags, strict=True):
        for phase in range(lag):
            np.add.accumulate(plane[phase::lag], dtype=np.uint8, out=plane[phase::lag])
    rows = np.frombuffer(bytearray(group.first_row) * record_count, np.uint8).reshape(record_count, -1)
    columns = np.array(group.columns, np.int64)
    for chunk in _iterate_chunks(*rows.shape):
        rows[chunk].T[columns] = planes[:, chunk]
    return rows


def decode_planes(content: PlaneContent, page_count: int, page_size: int) -> Pages:
    """Damaged `content` gives wrong pages, `ValueError`, `IndexError` or `OverflowError`."""
    # The gap keeps the padding of a page's last record out of the next page.
    padded, ends = np.empty((page_count, page_size + _MAX_WIDTH), np.uint8), np.full(page_count, _ROWS_START)
    if sum(len(group.page_indexes) or page_count for group in content.groups) > page_count:
        raise ValueError(f"the groups of records have more than page_count={page_count} pages")
    for group in content.groups:
        indexes, counts = np.array(group.page_indexes, np.int64), np.array(group.record_counts, np.int64)
        record_count, width = sum(group.record_counts), len(group.first_row)
        max_size = _MAX_PADDING_FACTOR * len(indexes) * page_size
        if counts.min() < 0 or not 0 < record_count * width <= max_size or len(group.columns) > width:
            raise ValueError(f"record_count={record_count} and width={width} do not fit their pages")
        lengths = np.frombuffer(decompress_bytes(group.lengths, 2 * record_count), "<u2").astype(np.int64)
        ends[indexes] += (sizes := _sum_by_page(lengths, counts))
        # The next record overwrites a record's padding, and the residual that of a page's last one.
        rows = _restore_rows(group, record_count).view(f"V{width}")[:, 0]
        starts = _list_starts(indexes, counts, lengths, sizes, padded.shape[1])
        _view_rows(padded.reshape(-1), width)[starts] = rows
    pages, offset = padded[:, :page_size], page_count * _ROWS_START
    residual = np.frombuffer(
        decompress_bytes(content.residual, offset + int((page_size - ends).sum())), np.uint8
    )
    pages[:, :_ROWS_START] = residual[:offset].reshape(_ROWS_START, -1).T
    for page, end in zip(pages, ends.tolist(), strict=True):
        page[end:] = residual[offset : (offset := offset + page_size - end)]
    return pages
