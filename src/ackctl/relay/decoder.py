"""A member's pipeline: it answers offers, and restores the donor's blocks in jobs and in order."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from ackctl.engines.mysql.cloning.stream_check import StreamCheck
from ackctl.engines.threaded_socket import Buffer
from ackctl.relay import codec
from ackctl.relay.basis import BasisReader
from ackctl.relay.codec import BasisBlock, Delta, Offer
from ackctl.relay.page_codec import decode_block
from ackctl.relay.worker_pool import WorkerPool


class BlockRestorer:
    """Restores consecutive blocks, and saves the result of their page check after the last page."""

    def __init__(self, workers: WorkerPool, check_result_path: str) -> None:
        self._workers = workers
        self._check, self._check_result_path = StreamCheck(), Path(check_result_path)
        self._last_block: asyncio.Task[Buffer] | None = None

    def submit_delta(self, delta: Delta, basis: Awaitable[BasisBlock] | None) -> asyncio.Future[Buffer]:
        self._last_block = asyncio.create_task(self._restore_block(delta, basis, self._last_block))
        return self._last_block

    async def _restore_block(
        self, delta: Delta, basis: Awaitable[BasisBlock] | None, previous_block: asyncio.Task[Buffer] | None
    ) -> Buffer:
        block = (
            await basis if basis else BasisBlock(self._workers.memory.allocate_buffer(delta.block_size), {})
        )
        verified_spans = codec.merge_spans(block.verified_pages.values())
        check = await self._workers.run_job(decode_block, delta, block.content, verified_spans)
        if previous_block:
            await previous_block
        self._check.merge_check(check)
        if check.checkpoint_lsn is not None:
            # Without the result, the recipient reads all of its files.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(
                    self._check.save_result, self._check_result_path, check.checkpoint_lsn
                )
        return block.content


class FrameDecoder:
    def __init__(
        self,
        basis: BasisReader,
        workers: WorkerPool,
        send_answer: Callable[[int, frozenset[int]], None],
        check_result_path: str = "",
    ) -> None:
        """`send_answer` gets a block's offset and the indexes of its verified pages."""
        self._basis = basis
        self._restorer = BlockRestorer(workers, check_result_path)
        self._send_answer = send_answer
        self._lookups: dict[int, asyncio.Task[BasisBlock]] = {}

    def submit_frame(self, body: Buffer) -> asyncio.Future[Buffer] | None:
        """Return the next block of the donor's stream, or None for an offer."""
        frame = codec.decode_frame(body)
        if isinstance(frame, Offer):
            self._lookups[frame.block_offset] = asyncio.create_task(self._answer_offer(frame))
            return None
        lookup = self._lookups.pop(frame.block_offset, None)
        # The source omits nothing if it has not waited for the answer.
        has_basis = lookup is not None and not lookup.cancel() and bool(frame.omitted_spans)
        return self._restorer.submit_delta(frame, lookup if has_basis else None)

    async def _answer_offer(self, offer: Offer) -> BasisBlock:
        block = await self._basis.read_block(offer)
        self._send_answer(offer.block_offset, frozenset(block.verified_pages))
        return block
