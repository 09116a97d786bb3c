"""The source's pipeline: it reads blocks from the donor, encodes them in jobs, and keeps their order."""

import asyncio
import math
import os
from collections.abc import Awaitable, Callable, Mapping
from time import monotonic
from typing import Protocol

from msgspec.structs import replace

from ackctl.engines.clone_stream import StreamParser
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction
from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.relay import codec
from ackctl.relay.blocks import Block, BlockCutter
from ackctl.relay.codec import PAGE_SIZE, Extent, Span
from ackctl.relay.offers import OfferTracker
from ackctl.relay.pacing import TokenBucket
from ackctl.relay.page_codec import Method, encode_block
from ackctl.relay.worker_pool import WorkerPool

MAX_BLOCK_SIZE = 2 * 1024**2
SLOW_DISK_BLOCK_SIZE = 512 * 1024
"""Each permit then lets the donor read once. Otherwise it reads 2 or 3 MiB without a pause."""
BLOCK_DURATION = 0.02
"""A block is at most this many seconds of the cap, so that a slow clone progresses evenly."""
MAX_BLOCK_SIZE_FACTOR = 4
"""Blocks of pages are larger by their compression ratio, up to this. The planes need many records."""
LINK_LIMIT_DURATION = 0.25
"""The link limits the rate if a frame has waited for it within this many seconds."""
SPARE_BLOCK_COUNT = 6
"""Without offers, the source holds this many more blocks than its workers need."""
DELTA_WINDOW = 48
MAX_DELTA_WINDOW_SIZE = 48 * 1024**2
"""Blocks between the donor and the link. The source holds them, and each member holds their basis pages."""
MAX_DATA_RATE_FACTOR = 16
"""The donor is read at up to this multiple of the link's limit, so a grant also bounds its disk."""
READ_BURST_DURATION = 0.05
FAILURES_PER_SKIP = 16
MAX_SKIP_COUNT = 31


class FrameSink(Protocol):
    def get_max_rate(self) -> float:
        """Return the bytes per second that the cap and the grants permit on the link."""

    def append_frame(self, frame: bytes) -> None: ...

    def is_link_full(self) -> bool:
        """Return whether another frame would wait for the link, and not for a slow member."""

    async def wait_for_capacity(self) -> None:
        """Return when the link needs another frame, and the chain can buffer it."""


class Backoff:
    """Skips attempts while they fail. The first success is late by at most 1/16 of the failures before it."""

    def __init__(self) -> None:
        self._failure_count = self._skip_count = 0

    def begin_attempt(self) -> bool:
        """Return whether to make this attempt."""
        is_skipped = self._skip_count < min(self._failure_count // FAILURES_PER_SKIP, MAX_SKIP_COUNT)
        self._skip_count = self._skip_count + 1 if is_skipped else 0
        return not is_skipped

    def add_result(self, is_success: bool) -> None:
        self._failure_count = 0 if is_success else self._failure_count + 1


class StreamEncoder:
    def __init__(
        self,
        sink: FrameSink,
        offers: OfferTracker,
        parser: StreamParser,
        workers: WorkerPool,
        disk: DiskClient | None = None,
    ) -> None:
        self.data_offset = 0
        """The bytes of the donor's stream whose frames the sink has."""
        self.keys: Mapping[int, TablespaceKey] | None = None
        """By space ID. None unless every member knows `StreamFormat.PAGES`."""
        self._sink = sink
        self._disk = disk or DiskClient(Direction.READ)
        self._link_limited_until = -math.inf
        self._block_size_factor = 1.0
        self._offers = offers
        self._cutter = BlockCutter(parser, workers.memory)
        self._key = os.urandom(codec.KEY_SIZE)
        self._workers = workers
        self._read_offset = self._block_count = 0
        """`_block_count` blocks lie between `data_offset` and `_read_offset`."""
        self._compression_backoff, self._offer_backoff = Backoff(), Backoff()
        self._has_appended = asyncio.Event()

    async def encode_stream(self, donor: ThreadedSocket) -> OSError:
        """Return why the donor's stream ended, once the sink has all of it."""
        frames: asyncio.Queue[tuple[int, Awaitable[bytes]] | None] = asyncio.Queue()
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._append_frames(frames))

            def submit_block(block: Block) -> None:
                if size := len(block.content):
                    encoding = self._encode_block(block.content, self._read_offset, block.extents)
                    frames.put_nowait((size, task_group.create_task(encoding)))
                    self._read_offset += size
                    self._block_count += 1

            try:
                await self._read_blocks(donor, submit_block)
            except OSError as error:
                return error
            finally:
                submit_block(self._cutter.cut_block(b""))
                frames.put_nowait(None)
        return ConnectionResetError("the donor closed it")

    async def _read_blocks(self, donor: ThreadedSocket, submit_block: Callable[[Block], None]) -> None:
        bucket = TokenBucket()
        while True:
            max_rate = self._sink.get_max_rate()
            block_size = int(max_rate * BLOCK_DURATION * self._block_size_factor)
            max_block_size = SLOW_DISK_BLOCK_SIZE if self._disk.is_device_slow else MAX_BLOCK_SIZE
            block_size = max(PAGE_SIZE, min(block_size, max_block_size))
            donor.set_small_window(self._disk.is_device_slow)
            job_window = self._workers.get_job_capacity() + SPARE_BLOCK_COUNT
            delta_window = min(DELTA_WINDOW, MAX_DELTA_WINDOW_SIZE // block_size)
            window = delta_window if self._offers.is_delta_possible else job_window
            # In a delta, reading ahead lowered the rate (journal/decisions/copy-rate.md).
            reads_ahead = not self._offers.is_delta_possible
            data_rate = MAX_DATA_RATE_FACTOR * max_rate
            if self._block_count >= window:
                self._has_appended.clear()
                await self._has_appended.wait()
            elif bucket.refill_tokens(data_rate, data_rate * READ_BURST_DURATION, monotonic()) < 0:
                await asyncio.sleep(READ_BURST_DURATION / 10)
            elif data := await donor.read_block(block_size, reads_ahead=reads_ahead):
                submit_block(self._cutter.cut_block(data))
                bucket.token_count -= len(data)
                await self._disk.acquire(len(data))
            else:
                return

    async def _append_frames(self, frames: asyncio.Queue[tuple[int, Awaitable[bytes]] | None]) -> None:
        while item := await frames.get():
            block_size, frame = item[0], await item[1]
            is_link_full = self._sink.is_link_full()
            await self._sink.wait_for_capacity()
            if is_link_full:
                self._link_limited_until = monotonic() + LINK_LIMIT_DURATION
            self._sink.append_frame(frame)
            self.data_offset += block_size
            self._block_count -= 1
            self._has_appended.set()

    async def _encode_block(self, block: memoryview, offset: int, extents: list[Extent]) -> bytes:
        omitted_spans: list[Span] = []
        if self._offers.is_delta_possible:
            offered = [replace(extent, page_file=None) for extent in extents if extent.path]
            if offered and self._offer_backoff.begin_attempt():
                omitted_spans = await self._offer_block(block, offset, offered)
                self._offer_backoff.add_result(bool(omitted_spans))
        extents = [] if self.keys is None else [extent for extent in extents if extent.page_file]
        space_ids = {extent.page_file.space_id for extent in extents if extent.page_file}
        keys = {
            space_id: self.keys[space_id] for space_id in space_ids if self.keys and space_id in self.keys
        }
        method = self._choose_method()
        frame = await self._workers.run_job(
            _create_frame, block, offset, omitted_spans, extents, keys, method
        )
        ratio = (len(block) - sum(end - start for start, end in omitted_spans)) / len(frame)
        is_compressed = ratio >= codec.MIN_COMPRESSION_RATIO
        if method is not Method.RAW and (is_compressed or len(frame) >= PAGE_SIZE):
            self._compression_backoff.add_result(is_compressed)
        self._block_size_factor = max(1, min(ratio, MAX_BLOCK_SIZE_FACTOR)) if extents else 1
        return frame

    def _choose_method(self) -> Method:
        if not self._compression_backoff.begin_attempt():
            return Method.RAW
        is_link_limited = monotonic() < self._link_limited_until
        return Method.PLANES if is_link_limited and self._workers.get_idle_core_count() else Method.ZSTD

    async def _offer_block(self, block: memoryview, offset: int, extents: list[Extent]) -> list[Span]:
        """Return what every member holds. An offer is small, so it passes the frames that wait."""
        offer = await self._workers.run_job(codec.create_offer, block, offset, extents, self._key)
        self._sink.append_frame(codec.encode_frame(offer))
        indexes, pages = await self._offers.add_offer(offset), codec.list_pages(extents)
        return codec.merge_spans(pages[index] for index in indexes)


def _create_frame(
    block: memoryview,
    offset: int,
    omitted_spans: list[Span],
    extents: list[Extent],
    keys: Mapping[int, TablespaceKey],
    method: Method,
) -> bytes:
    return codec.encode_frame(encode_block(block, offset, omitted_spans, extents, keys, method))
