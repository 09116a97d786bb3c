"""The relay that acts as the donor of a clone, and replays the chunks of a backup."""

import asyncio
import socket
from collections.abc import Awaitable

from ackctl.backup.chunks import StoredBlock, StoredSpan, get_chunk_name
from ackctl.backup.errors import InvalidObjectError, ObjectNotFoundError
from ackctl.backup.manifest import read_manifest, read_value
from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.disk.messages import Direction
from ackctl.engines.threaded_socket import Buffer, ThreadedSocket
from ackctl.relay.codec import BasisBlock, Delta
from ackctl.relay.decoder import BlockRestorer
from ackctl.relay.messages import RelaySettings
from ackctl.relay.recipient_writer import RecipientWriter
from ackctl.relay.storage.base import ObjectCache, StorageRelay, decode_delta, decode_stored_block
from ackctl.relay.tasks import run_until_first_exit

MAX_QUEUED_BLOCK_COUNT = 16
DOWNLOAD_COUNT = 8
"""One request to S3 carries about 90 MB/s."""


class RestoreRelay(StorageRelay):
    def __init__(self, settings: RelaySettings, engine_listener: socket.socket) -> None:
        super().__init__(settings, DiskClient(Direction.WRITE), ThreadedSocket.offload_writes)
        self._engine_listener = engine_listener
        self._restorer = BlockRestorer(self._workers, settings.endpoint.check_result_path)
        self._chunks: asyncio.Queue[Awaitable[list[StoredBlock]]] = asyncio.Queue(DOWNLOAD_COUNT)
        self._blocks: asyncio.Queue[Awaitable[Buffer]] = asyncio.Queue(MAX_QUEUED_BLOCK_COUNT)
        self._earlier_chunks = ObjectCache(self._read_chunk, DOWNLOAD_COUNT)
        self._requests = asyncio.Semaphore(0)
        self._connections: asyncio.Queue[ThreadedSocket] = asyncio.Queue()

    def submit_request(self, request: bytes) -> None:
        self._requests.release()

    async def copy_stream(self, connection: ThreadedSocket) -> str:
        """Never return: the recipient ends its session after the last byte."""
        self._connections.put_nowait(connection)
        return await asyncio.Future[str]()

    async def _transfer_data(self) -> None:
        try:
            await run_until_first_exit(
                self._settings.endpoint.serve_recipient(self._engine_listener, self),
                self._download_chunks(),
                self._decode_chunks(),
                self._write_stream(),
            )
        except (InvalidObjectError, ObjectNotFoundError):
            self._status.is_unusable = True
            raise

    async def _read_chunk(self, name: str) -> list[StoredBlock]:
        blocks = await self._repeat_request(lambda: read_value(self._repository, name, list[StoredBlock]))
        self._stored_size += sum(len(block.frame) for block in blocks)
        return blocks

    async def _download_chunks(self) -> None:
        backup_id = self._storage.backup_id
        manifest = await self._repeat_request(lambda: read_manifest(self._repository, backup_id))
        for number in range(manifest.chunk_count):
            await self._link_limiter.acquire(manifest.stored_size // manifest.chunk_count)
            name = get_chunk_name(backup_id, manifest.run_id, number)
            await self._chunks.put(asyncio.create_task(self._read_chunk(name)))
        await asyncio.Future()

    async def _decode_chunks(self) -> None:
        request_count = 0
        while True:
            for block in await (await self._chunks.get()):
                while request_count < block.request_count:
                    await self._requests.acquire()
                    request_count += 1
                delta = decode_delta(block)
                basis = asyncio.create_task(self._read_spans(delta, block.spans)) if block.spans else None
                await self._blocks.put(self._restorer.submit_delta(delta, basis))

    async def _read_spans(self, delta: Delta, spans: list[StoredSpan]) -> BasisBlock:
        content = self._workers.memory.allocate_buffer(delta.block_size)
        sources: dict[tuple[str, int], memoryview] = {}
        for span in spans:
            if (key := (span.chunk_name, span.block_index)) not in sources:
                chunk = await self._earlier_chunks.get_value(span.chunk_name)
                sources[key] = await decode_stored_block(chunk[span.block_index], self._workers)
            content[span.start : span.start + span.size] = sources[key][span.source_start :][: span.size]
        return BasisBlock(content, dict(enumerate((span.start, span.start + span.size) for span in spans)))

    async def _write_stream(self) -> None:
        connection, order_lock = await self._connections.get(), asyncio.Lock()
        writer = RecipientWriter(connection, self._settings.endpoint.create_block_splitter(), self._disk)
        try:
            with self._tls_offloader.monitor_connection(connection):
                # One block is encrypted while the one before it is sent.
                await run_until_first_exit(*(self._write_blocks(writer, order_lock) for _ in range(2)))
        except CloneStreamError as error:
            raise InvalidObjectError(str(error)) from error
        except OSError:
            await asyncio.Future()  # The recipient reports the cause.

    async def _write_blocks(self, writer: RecipientWriter, order_lock: asyncio.Lock) -> None:
        while True:
            async with order_lock:
                write = await writer.submit_block(block := await (await self._blocks.get()))
            await write
            self._data_size += len(block)
