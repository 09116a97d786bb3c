"""Finds the pages of an offer in a backup, so that the donor omits them. Each is verified before its use."""

import asyncio
from collections.abc import Callable
from time import monotonic

from ackctl.backup.chunks import INDEX_SUFFIX, StoredBlock
from ackctl.backup.errors import BackupError, InvalidObjectError
from ackctl.backup.leases import renew_lease_forever
from ackctl.backup.manifest import list_backup_objects, read_value
from ackctl.relay import codec
from ackctl.relay.basis import verify_pages
from ackctl.relay.codec import BasisBlock, Offer
from ackctl.relay.messages import SeedTask
from ackctl.relay.storage.base import ObjectCache, decode_stored_block
from ackctl.relay.storage.stored_pages import ChunkIndex, StoredPages
from ackctl.relay.worker_pool import WorkerPool

CACHED_CHUNK_COUNT = 8
CACHED_BLOCK_COUNT = 8
PREFETCH_COUNT = 2
INITIAL_INDEX_COUNT = 256
"""The indexes load in the order of the stream and faster than it, so lookups wait only for these."""
POLL_INTERVAL = 0.01


class SeedReader:
    """It ends at its first error, or once it is `max_delay` behind a clone that sends every page."""

    def __init__(self, task: SeedTask, workers: WorkerPool, get_max_rate: Callable[[], float]) -> None:
        self.error: str | None = None
        self._task, self._workers, self._get_max_rate = task, workers, get_max_rate
        self._pages = StoredPages(self._read_index)
        self._chunks = ObjectCache(self._read_chunk, CACHED_CHUNK_COUNT)
        self._blocks = ObjectCache(self._decode_block, CACHED_BLOCK_COUNT)
        self._successors: dict[str, list[str]] = {}
        self._lookup_count = self._index_count = 0
        self._remaining_seconds, self._charged_at = task.seed.max_delay, monotonic()
        self._loading = asyncio.create_task(self._load_indexes())
        self._renewal = asyncio.create_task(renew_lease_forever(task.open_repository, task.seed.backup_id))

    async def fill_block(self, offer: Offer, block: BasisBlock) -> None:
        """Add the pages that `block` lacks. No failure of the backup is raised."""
        if self.error:
            return
        self._charge_time(offer.block_size * self._task.seed.link_share / self._get_max_rate())
        self._lookup_count += 1
        # A cancellation would reach the reads that other lookups share.
        lookup = asyncio.create_task(self._find_pages(offer, set(block.verified_pages)))
        try:
            while not (lookup.done() or self.error):
                await asyncio.wait([lookup], timeout=max(self._remaining_seconds, POLL_INTERVAL))
                self._charge_time(0.0)
        finally:
            self._charge_time(0.0)
            self._lookup_count -= 1
        spans = codec.list_pages(offer.extents)
        for pages in lookup.result() if lookup.done() else ():
            missing = {index: spans[index] for index in pages.keys() - block.verified_pages.keys()}
            for index, (start, end) in missing.items():
                block.content[start:end] = pages[index]
            indexes = await self._workers.run_job(verify_pages, offer, block.content, missing)
            block.verified_pages.update({index: spans[index] for index in indexes})

    def _charge_time(self, earned_seconds: float) -> None:
        """The time counts while any lookup runs. `earned_seconds` is what the link would need."""
        now, max_delay = monotonic(), self._task.seed.max_delay
        spent_seconds, self._charged_at = now - self._charged_at if self._lookup_count else 0.0, now
        self._remaining_seconds = min(max_delay, self._remaining_seconds - spent_seconds + earned_seconds)
        if self._remaining_seconds <= 0:
            self._record_error(f"it has delayed the clone by {max_delay:g} s")

    def _record_error(self, error: str) -> None:
        self.error = self.error or error
        self._loading.cancel()
        self._renewal.cancel()

    async def _load_indexes(self) -> None:
        try:
            self._repository = await asyncio.to_thread(self._task.open_repository)
            names = await list_backup_objects(self._repository, self._task.seed.backup_id)
            chunk_names = [name.removesuffix(INDEX_SUFFIX) for name in names if name.endswith(INDEX_SUFFIX)]
            if not chunk_names:
                raise BackupError(f"{self._repository.url} has none of its pages")
            for index, name in enumerate(chunk_names, 1):
                self._successors[name] = chunk_names[index : index + PREFETCH_COUNT]
            await self._pages.add_chunks(names)
        except BackupError as error:
            self._record_error(str(error))

    async def _find_pages(self, offer: Offer, known_indexes: set[int]) -> list[dict[int, memoryview]]:
        """Return, for each chunk, its content at the locations of the pages, by index in `offer`."""
        try:
            while not (self._loading.done() or self._index_count >= INITIAL_INDEX_COUNT):
                await asyncio.sleep(POLL_INTERVAL)
            candidates = []
            for name, locations in (await self._pages.locate_pages(offer)).items():
                pages: dict[int, memoryview] = {}
                blocks: dict[int, memoryview] = {}
                for index, (page, size) in locations.items():
                    if self.error or index in known_indexes:
                        continue
                    if page.block_index not in blocks:
                        blocks[page.block_index] = await self._blocks.get_value(f"{name} {page.block_index}")
                    if len(content := blocks[page.block_index][page.start :][:size]) == size:
                        pages[index] = content
                candidates += [pages] if pages else []
        except Exception as error:
            self._record_error(str(error) or type(error).__name__)
            return []
        return candidates

    async def _read_index(self, chunk_name: str) -> ChunkIndex:
        try:
            index = await read_value(self._repository, chunk_name + INDEX_SUFFIX, ChunkIndex)
        except InvalidObjectError as error:
            # `StoredPages` would skip it, and under an unknown key download every index without a report.
            self._record_error(str(error))
            raise
        self._index_count += 1
        return index

    async def _read_chunk(self, name: str) -> list[StoredBlock]:
        return await read_value(self._repository, name, list[StoredBlock])

    async def _decode_block(self, key: str) -> memoryview:
        name, _, block_index = key.partition(" ")
        chunk = self._chunks.get_value(name)
        for successor in self._successors[name]:
            self._chunks.get_value(successor)
        return await decode_stored_block((await chunk)[int(block_index)], self._workers)
