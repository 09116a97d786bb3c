"""Deliver the replies to writes, in request order."""

import asyncio
import os
from collections.abc import Callable, Collection
from functools import partial

from ackctl.sim.batch_writer import MAX_BATCH_SIZE, get_batch_writer

MIN_BATCH_SIZE = 8
"""For fewer connections, waking the batch writer costs more than sending from the event loop."""


class ReplyQueue:
    """The replies of one connection. While `pending_count` is not 0, nothing else may write to it."""

    __slots__ = (
        "_descriptor",
        "_is_sending",
        "_resume_requests",
        "_transport",
        "is_blocked",
        "pending_count",
        "replies",
    )

    def __init__(self, transport: asyncio.Transport, resume_requests: Callable[[], None]) -> None:
        self.replies: list[bytes] = []
        self.pending_count = 0
        """Writes whose reply has not been passed to the socket or the transport."""
        self.is_blocked = False
        """A request waits for earlier replies."""
        self._transport = transport
        self._resume_requests = resume_requests
        self._is_sending = False
        self._descriptor: int | None = None

    def flush_replies(self) -> None:
        if self.replies and not self._is_sending:
            replies, self.replies = self.replies, []
            self.finish_sending(len(replies), b"".join(replies))

    def start_sending(self) -> int | None:
        """Return a descriptor for the batch writer, or None if the replies must take the usual path."""
        transport = self._transport
        if self._is_sending or transport.is_closing() or transport.get_write_buffer_size():
            return None
        if self._descriptor is None:
            # The event loop can close the transport's descriptor at any time, and its number is then reused.
            try:
                self._descriptor = os.dup(transport.get_extra_info("socket").fileno())
            except OSError:
                return None
        self._is_sending = True
        return self._descriptor

    def finish_sending(self, reply_count: int, unsent_content: bytes) -> None:
        self._is_sending = False
        self.pending_count -= reply_count
        if self._transport.is_closing():
            self.release_descriptor()
        elif unsent_content:
            self._transport.write(unsent_content)
        if self.replies:
            self.flush_replies()
        elif self.is_blocked:
            self._resume_requests()

    def release_descriptor(self) -> None:
        if self._descriptor is not None and not self._is_sending:
            os.close(self._descriptor)
            self._descriptor = None


def flush_queues(queues: Collection[ReplyQueue]) -> None:
    if len(queues) < MIN_BATCH_SIZE or (writer := get_batch_writer()) is None:
        for queue in queues:
            queue.flush_replies()
        return
    remaining_queues = list(queues)
    for start in range(0, len(remaining_queues), MAX_BATCH_SIZE):
        senders, descriptors, contents = [], [], []
        for queue in remaining_queues[start : start + MAX_BATCH_SIZE]:
            if (descriptor := queue.start_sending()) is None:
                queue.flush_replies()
            else:
                senders.append((queue, len(queue.replies)))
                descriptors.append(descriptor)
                contents.append(b"".join(queue.replies))
                queue.replies = []
        writer.submit_batch(descriptors, contents, partial(_finish_batch, senders, contents))


def _finish_batch(senders: list[tuple[ReplyQueue, int]], contents: list[bytes], sizes: list[int]) -> None:
    for (queue, reply_count), content, size in zip(senders, contents, sizes, strict=True):
        queue.finish_sending(reply_count, content[size:])
