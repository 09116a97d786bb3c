"""The relay that acts as the recipient of a clone, and stores its stream as the chunks of a backup."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from ackctl.backup.chunks import INDEX_SUFFIX, StoredBlock, get_chunk_name, omit_orphaned_indexes
from ackctl.backup.errors import StorageError
from ackctl.backup.manifest import list_backup_objects, read_value
from ackctl.engines.clone_stream import CloneStreamError, DonorConnection
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction
from ackctl.engines.mysql.cloning.tablespace_keys import fetch_stream_keys
from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.relay import codec
from ackctl.relay.blocks import Block, BlockCutter
from ackctl.relay.codec import Extent, ExtentFinder, Offer, Span
from ackctl.relay.encoder import MAX_BLOCK_SIZE, MAX_DATA_RATE_FACTOR
from ackctl.relay.messages import CONNECTION_ERRORS, RelaySettings
from ackctl.relay.page_codec import Method, encode_block
from ackctl.relay.source import DONOR_READ_SIZE
from ackctl.relay.storage.base import RateLimiter, StorageRelay
from ackctl.relay.storage.stored_pages import ChunkIndex, StoredPages
from ackctl.relay.tasks import run_until_first_exit

CHUNK_DURATION = 0.1
"""A chunk is this many seconds of the permitted rate, because its upload is one burst on the link."""
MIN_CHUNK_SIZE = 256 * 1024
MAX_CHUNK_SIZE = 8 * 1024**2
MAX_CHUNK_DATA_SIZE = 256 * 1024**2
"""Bounds the index of a chunk whose pages compress well or are stored already."""
UPLOAD_COUNT = 6
MAX_QUEUED_BLOCK_COUNT = 16
DONOR_TIMEOUT_FACTOR = 30
"""Multiplies `stall_timeout`. A donor is silent while it waits for DDL or prepared transactions."""


class EncodedBlock(NamedTuple):
    stored: StoredBlock
    offer: Offer


def _create_frame(
    block: memoryview,
    offset: int,
    omitted_spans: list[Span],
    extents: list[Extent],
    keys: Mapping[int, TablespaceKey],
) -> bytes:
    return msgspec.msgpack.encode(encode_block(block, offset, omitted_spans, extents, keys, Method.PLANES))


class BackupRelay(StorageRelay):
    def __init__(self, settings: RelaySettings) -> None:
        super().__init__(settings, DiskClient(Direction.READ, DONOR_READ_SIZE), ThreadedSocket.offload_reads)
        self._status.run_id = secrets.token_hex(8)
        self._stored_pages = StoredPages(self._read_index)
        self._keys: Mapping[int, TablespaceKey] = {}
        self._donor: DonorConnection | None = None
        self._requests: list[bytes] = []
        self._has_stream_ended = False
        self._blocks: asyncio.Queue[Awaitable[EncodedBlock] | None] = asyncio.Queue(MAX_QUEUED_BLOCK_COUNT)
        self._chunks: asyncio.Queue[tuple[str, list[EncodedBlock]]] = asyncio.Queue(1)

    def submit_request(self, request: bytes) -> None:
        self._requests.append(request)

    def end_stream(self) -> None:
        self._has_stream_ended = True

    async def _transfer_data(self) -> None:
        names = await self._repeat_request(
            lambda: list_backup_objects(self._repository, self._storage.backup_id)
        )
        await self._stored_pages.add_chunks(omit_orphaned_indexes(names))
        uploads = (self._upload_chunks() for _ in range(UPLOAD_COUNT))
        await run_until_first_exit(self._read_stream(), self._collect_chunks(), *uploads)
        self._status.is_complete = True

    async def close(self) -> None:
        if self._donor:
            await self._donor.close()
            self._donor = None

    async def _read_index(self, chunk_name: str) -> ChunkIndex:
        name = chunk_name + INDEX_SUFFIX
        return await self._repeat_request(lambda: read_value(self._repository, name, ChunkIndex))

    def _get_chunk_size(self) -> int:
        return max(MIN_CHUNK_SIZE, min(int(self.get_max_rate() * CHUNK_DURATION), MAX_CHUNK_SIZE))

    async def _read_stream(self) -> None:
        """Never return: the queued blocks follow the donor's last byte."""
        endpoint, address = self._settings.endpoint, self._settings.source_address
        # Without keys, encrypted pages are stored as they are.
        with contextlib.suppress(*CONNECTION_ERRORS, CloneStreamError):
            self._keys = await fetch_stream_keys(endpoint, address)
        self._donor = donor = await endpoint.connect_to_donor(address)
        with self._tls_offloader.monitor_connection(donor.socket):
            await self._read_blocks(donor)
        await self._blocks.put(None)
        await self.close()
        await asyncio.Future()

    async def _read_blocks(self, donor: DonorConnection) -> None:
        endpoint, offset, request_count = self._settings.endpoint, 0, 0
        recipient = ExtentFinder(endpoint.request_stream(self))
        cutter = BlockCutter(endpoint.parse_stream(), self._workers.memory)
        limiter = RateLimiter(lambda: MAX_DATA_RATE_FACTOR * self.get_max_rate())
        while not self._has_stream_ended:
            timeout = DONOR_TIMEOUT_FACTOR * self._limits.stall_timeout
            try:
                async with asyncio.timeout(timeout):
                    for request in self._requests[request_count:]:
                        await donor.send_request(request)
                    size = min(self._get_chunk_size(), MAX_BLOCK_SIZE)
                    data = await donor.socket.read_block(size, reads_ahead=True)
            except TimeoutError:
                raise CloneStreamError(f"the replica sent nothing for {timeout:g} s") from None
            if not data:
                raise CloneStreamError("the replica closed the connection")
            request_count = len(self._requests)
            recipient.find_extents(data)
            if (block := cutter.cut_block(data)).content:
                await self._blocks.put(asyncio.create_task(self._encode_block(block, offset, request_count)))
                offset += len(block.content)
            await self._disk.acquire(len(data))
            await limiter.acquire(len(data))

    async def _encode_block(self, block: Block, offset: int, request_count: int) -> EncodedBlock:
        run_job, digest_key = self._workers.run_job, self._stored_pages.digest_key
        file_extents = [replace(extent, page_file=None) for extent in block.extents if extent.path]
        offer = await run_job(codec.create_offer, block.content, offset, file_extents, digest_key)
        spans = await self._stored_pages.find_spans(offer)
        omitted_spans = codec.merge_spans((span.start, span.start + span.size) for span in spans)
        space_ids = {extent.page_file.space_id for extent in block.extents if extent.page_file}
        keys = {space_id: self._keys[space_id] for space_id in space_ids & self._keys.keys()}
        frame = await run_job(_create_frame, block.content, offset, omitted_spans, block.extents, keys)
        return EncodedBlock(StoredBlock(request_count, memoryview(frame), spans), offer)

    async def _collect_chunks(self) -> None:
        """Return when all chunks are stored."""
        blocks: list[EncodedBlock] = []
        size = data_size = 0
        while True:
            if encoding := await self._blocks.get():
                blocks.append(block := await encoding)
                size, data_size = size + len(block.stored.frame), data_size + block.offer.block_size
                await self._link_limiter.acquire(len(block.stored.frame))
            if blocks and (
                not encoding or size >= self._get_chunk_size() or data_size >= MAX_CHUNK_DATA_SIZE
            ):
                name = get_chunk_name(self._storage.backup_id, self._status.run_id, self._status.chunk_count)
                await self._chunks.put((name, blocks))
                self._status.chunk_count += 1
                blocks, size, data_size = [], 0, 0
            if not encoding:
                return await self._chunks.join()

    async def _upload_chunks(self) -> None:
        while True:
            name, blocks = await self._chunks.get()
            await self._write_object(name, [block.stored for block in blocks])
            if index := {
                block_index: block.offer
                for block_index, block in enumerate(blocks)
                if block.offer.extents and not block.stored.spans
            }:
                await self._write_object(name + INDEX_SUFFIX, index)
            self._data_size += sum(block.offer.block_size for block in blocks)
            self._chunks.task_done()

    async def _write_object(self, name: str, value: object) -> None:
        """The timeout releases the donor, whose DDL and redo archive wait for the clone."""
        content, timeout = msgspec.msgpack.encode(value), self._limits.stall_timeout
        try:
            async with asyncio.timeout(timeout):
                await self._repeat_request(lambda: self._repository.write(name, content))
        except TimeoutError:
            raise StorageError(self._status.blocker or f"the upload of {name} took {timeout:g} s") from None
        self._stored_size += len(content)
