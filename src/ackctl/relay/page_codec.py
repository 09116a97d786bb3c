"""Encodes the InnoDB pages of a block in the clear, and restores and checks the donor's bytes. No I/O.

Only `StreamFormat.PAGES` has these frames. They hold keys and clear pages, so they belong only in memory and
in TLS connections. See journal/decisions/page-codec.md.
"""

from collections.abc import Iterable, Iterator, Mapping
from enum import Enum, auto

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from ackctl.engines.clone_stream import CloneStreamError, PageFile
from ackctl.engines.compression import compress_bytes, decompress_bytes
from ackctl.engines.mysql.cloning.clone_stream import REDO_STAGE, UNKNOWN_FILE
from ackctl.engines.mysql.cloning.stream_check import StreamCheck
from ackctl.engines.mysql.cloning.tablespace_check import TablespaceCheck
from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.mysql.formats.pages import Pages, Tablespace, decode_pages, decrypt_pages, encrypt_pages
from ackctl.engines.mysql.formats.record_planes import decode_planes, encode_planes
from ackctl.engines.mysql.formats.redo_blocks import (
    CHECKPOINT_LSN,
    REDO_BLOCK_SIZE,
    decrypt_redo,
    encrypt_redo,
)
from ackctl.relay import codec
from ackctl.relay.codec import Delta, Extent, PageBatch, PageRun, Span


class Method(Enum):
    RAW = auto()
    ZSTD = auto()
    PLANES = auto()


def get_page_size(file: PageFile) -> int:
    """A block of the redo log counts as a page."""
    return REDO_BLOCK_SIZE if file.stage == REDO_STAGE else Tablespace(file.space_id, file.flags).page_size


def _gather_pages(block: memoryview, spans: Iterable[Span], page_size: int) -> Pages:
    content = bytearray().join([block[start:end] for start, end in spans])
    return np.frombuffer(content, np.uint8).reshape(-1, page_size)


def _iterate_whole_pages(runs: list[PageRun], gaps: list[Span], page_size: int) -> Iterator[Span]:
    """Yield the spans of the whole pages of `runs` that lie in one of `gaps`."""
    for start, size, offset in runs:
        for low, high in gaps:
            if low < start + size and start < high:
                low, high = max(low, start), min(high, start + size)
                low += (start - offset - low) % page_size
                if count := max(0, high - low) // page_size:
                    yield low, low + count * page_size


def _encode_batch(block: memoryview, batch: PageBatch, gaps: list[Span], method: Method) -> PageBatch:
    page_size = get_page_size(batch.file)
    if batch.file == UNKNOWN_FILE or not (spans := list(_iterate_whole_pages(batch.runs, gaps, page_size))):
        return batch
    pages = _gather_pages(block, spans, page_size)
    is_redo = batch.file.stage == REDO_STAGE
    if batch.key and is_redo:
        decrypt_redo(pages, batch.key)
    elif batch.key:
        pages = decrypt_pages(pages, batch.key)
    content = encode_planes(pages) if method is Method.PLANES and not is_redo else compress_bytes(pages.data)
    return replace(batch, spans=spans, content=content)


def encode_block(
    block: memoryview,
    block_offset: int,
    omitted_spans: list[Span],
    extents: list[Extent],
    keys: Mapping[int, TablespaceKey],
    method: Method,
) -> Delta:
    """`keys` are by space ID. A missing or wrong key costs link bytes and a second read of the file."""
    runs_by_file: dict[PageFile, list[PageRun]] = {}
    for extent in extents:
        if extent.page_file:
            runs_by_file.setdefault(extent.page_file, []).append((extent.start, extent.size, extent.offset))
    batches = [PageBatch(file, keys.get(file.space_id), runs) for file, runs in runs_by_file.items()]
    if method is not Method.RAW:
        gaps = list(codec.iterate_gaps(omitted_spans, len(block)))
        batches = [_encode_batch(block, batch, gaps, method) for batch in batches]
    omitted_spans = codec.merge_spans([*omitted_spans, *(span for batch in batches for span in batch.spans)])
    delta = codec.create_delta(block, block_offset, omitted_spans, method is not Method.RAW)
    return replace(delta, batches=batches, digest=blake3(block).digest()) if batches else delta


def _restore_batch(batch: PageBatch, content: memoryview) -> Pages | None:
    """Return the clear pages, if they are all that the block has of the file."""
    if not batch.spans:
        return None
    page_size = get_page_size(batch.file)
    page_count = sum(end - start for start, end in batch.spans) // page_size
    if isinstance(batch.content, bytes):
        clear = bytearray(decompress_bytes(batch.content, page_count * page_size))
        pages = np.frombuffer(clear, np.uint8).reshape(page_count, page_size)
    else:
        pages = decode_planes(batch.content, page_count, page_size)
    is_whole = batch.spans == [(start, start + size) for start, size, _ in batch.runs]
    rest = pages
    if batch.key:
        (encrypt_redo if batch.file.stage == REDO_STAGE else encrypt_pages)(rest := pages.copy(), batch.key)
    for start, end in batch.spans:
        target = np.frombuffer(content[start:end], np.uint8).reshape(-1, page_size)
        target[:], rest = rest[: len(target)], rest[len(target) :]
    return pages if is_whole else None


def _check_batch(batch: PageBatch, content: memoryview, clear: Pages | None, check: StreamCheck) -> None:
    file, tablespace = batch.file, Tablespace(batch.file.space_id, batch.file.flags)
    page_size = tablespace.page_size
    if file == UNKNOWN_FILE:
        check.has_unknown_file = True
    elif file.stage == REDO_STAGE:
        for start, size, offset in batch.runs:
            if file.index == offset == 0 and size >= CHECKPOINT_LSN.stop:
                check.checkpoint_lsn = int.from_bytes(content[start:][CHECKPOINT_LSN])
    elif any(size % page_size or offset % page_size for _, size, offset in batch.runs):
        check.incomplete_indexes.add(file.index)
    else:
        spans = ((start, start + size) for start, size, _ in batch.runs)
        pages = _gather_pages(content, spans, page_size) if clear is None else clear
        offsets = [
            value for _, size, offset in batch.runs for value in range(offset, offset + size, page_size)
        ]
        decode_pages(tablespace, pages, batch.key, is_decrypted=clear is not None)
        added = TablespaceCheck(tablespace)
        added.add_numbered_pages(np.array(offsets, np.int64) // page_size, pages, file.stage)
        check.merge_check(StreamCheck({file.index: added}))


def _require_disjoint_spans(spans: Iterable[Span], block_size: int) -> None:
    previous_end = 0
    for start, end in sorted(spans):
        if not previous_end <= start < end <= block_size:
            raise ValueError(f"the span from start={start} to end={end} overlaps another or leaves the block")
        previous_end = end


def decode_block(delta: Delta, content: memoryview, verified_spans: list[Span]) -> StreamCheck:
    """Complete `content`, which has the pages of a basis in `verified_spans`. Return its page check."""
    spans, check = [span for batch in delta.batches for span in batch.spans], StreamCheck()
    try:
        _require_disjoint_spans(spans, len(content))
        runs = ((start, start + size) for batch in delta.batches for start, size, _ in batch.runs)
        _require_disjoint_spans(runs, len(content))
        clear_pages = [_restore_batch(batch, content) for batch in delta.batches]
        codec.restore_block(delta, content, codec.merge_spans([*verified_spans, *spans]))
        if (delta.batches or delta.digest) and blake3(content).digest() != delta.digest:
            raise ValueError("its digest differs from that of the donor's bytes")
        for batch, clear in zip(delta.batches, clear_pages, strict=True):
            _check_batch(batch, content, clear, check)
    except (ValueError, IndexError, OverflowError) as error:
        raise CloneStreamError(f"the block at offset={delta.block_offset} is damaged: {error}") from error
    return check
