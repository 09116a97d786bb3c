"""Passes the restored stream to a recipient, in the sizes and at the times that its disk permits."""

import asyncio

from ackctl.engines.clone_stream import SplitBlocks
from ackctl.engines.disk.client import DiskClient
from ackctl.engines.threaded_socket import Buffer, ThreadedSocket

MAX_FRAMING_SIZE = 64
"""What the engine's protocol adds to a chunk. Each write thus completes one chunk."""


class RecipientWriter:
    def __init__(self, connection: ThreadedSocket, split_blocks: SplitBlocks, disk: DiskClient) -> None:
        self._connection = connection
        self._split_blocks = split_blocks
        self._disk = disk

    async def submit_block(self, block: Buffer) -> asyncio.Future[None]:
        """Return the last write. Calls must not overlap."""
        chunk_size = self._disk.chunk_size
        data = memoryview(self._split_blocks(block, chunk_size))
        write_size = chunk_size + MAX_FRAMING_SIZE if chunk_size else len(data)
        while len(data) > write_size:
            await self._disk.acquire(write_size)
            await self._connection.write_bytes(data[:write_size])
            data = data[write_size:]
        await self._disk.acquire(len(data))
        return self._connection.write_bytes(data)
