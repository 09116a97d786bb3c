"""The source's paced connection to the first member."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from time import monotonic

from ackctl.agent.transfer.relay.link_control import WINDOW_DURATION, Delivery, LinkController
from ackctl.agent.transfer.relay.messages import OFFSET_SIZE
from ackctl.agent.transfer.relay.pacing import MAX_CHUNK_SIZE, TIMER_RESOLUTION, Stopwatch, TokenBucket
from ackctl.engines.clone_stream import SendBytes

CAP_BURST_DURATION = 0.03
"""A delayed sender makes up for at most this, so no second exceeds the cap by more than 3%."""
MIN_CHUNK_SIZE = 1024


class PacedSender:
    def __init__(self, get_max_rate: Callable[[], float], link_stopwatch: Stopwatch, is_paced: bool) -> None:
        self._get_max_rate = get_max_rate
        self._link_stopwatch = link_stopwatch
        self._controller = LinkController() if is_paced else None
        self._cap_bucket, self._link_bucket = TokenBucket(), TokenBucket()
        self._unacknowledged: deque[tuple[int, float]] = deque()
        """The start offset and the send time of each chunk."""
        self._waited_at = -math.inf

    def get_rate_limit(self) -> float:
        return min(self._get_max_rate(), self._controller.rate if self._controller else math.inf)

    async def send_stream(
        self, offset: int, read_chunk: Callable[[int, int], Awaitable[bytes]], send_bytes: SendBytes
    ) -> None:
        while True:
            chunk = await read_chunk(offset, await self._acquire_tokens(offset))
            self._cap_bucket.token_count -= len(chunk)
            self._link_bucket.token_count -= len(chunk)
            self._unacknowledged.append((offset, monotonic()))
            offset += len(chunk)
            with self._link_stopwatch:
                await send_bytes(chunk)
            await asyncio.sleep(0)

    async def read_acknowledgements(self, reader: asyncio.StreamReader) -> None:
        while True:
            received_offset, now = int.from_bytes(await reader.readexactly(OFFSET_SIZE)), monotonic()
            sent_at = None
            while self._unacknowledged and self._unacknowledged[0][0] < received_offset:
                _, sent_at = self._unacknowledged.popleft()
            if self._controller and sent_at is not None:
                delivery = Delivery(now - sent_at, now, received_offset)
                is_rate_limited = sent_at - self._waited_at < WINDOW_DURATION
                self._controller.add_delivery(delivery, self._get_max_rate(), is_rate_limited)

    async def _acquire_tokens(self, offset: int) -> int:
        """Wait until a chunk may be sent, and return its largest size."""
        while True:
            now, max_rate, controller = monotonic(), self._get_max_rate(), self._controller
            cap_burst_size = max(1.0, max_rate * CAP_BURST_DURATION)
            step_duration = controller.get_step_duration() if controller else TIMER_RESOLUTION
            min_size = max(MIN_CHUNK_SIZE, self.get_rate_limit() * step_duration / 2)
            min_size = max(1.0, min(min_size, cap_burst_size / 2, MAX_CHUNK_SIZE))
            size = cap_size = self._cap_bucket.refill_tokens(max_rate, cap_burst_size, now)
            if controller:
                burst_size = max(2 * MIN_CHUNK_SIZE, controller.get_burst_size())
                size = min(size, self._link_bucket.refill_tokens(controller.rate, burst_size, now))
                if (
                    self._unacknowledged
                    and offset - self._unacknowledged[0][0] > controller.get_window_size()
                ):
                    size = 0
            if size >= min_size:
                return int(min(size, MAX_CHUNK_SIZE))
            delay = min(max(step_duration, (min_size - size) / self.get_rate_limit()), WINDOW_DURATION)
            with self._link_stopwatch if cap_size >= min_size else contextlib.nullcontext():
                await _sleep_precisely(delay)
            self._waited_at = monotonic()


async def _sleep_precisely(duration: float) -> None:
    """The event loop cannot wait for less than a millisecond, and nothing else in it is that urgent."""
    if duration < TIMER_RESOLUTION:
        time.sleep(duration)
        duration = 0
    await asyncio.sleep(duration)
