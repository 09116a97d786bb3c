"""A relay's paced connection to the next member."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import NamedTuple

from ackctl.engines.clone_stream import SendBytes
from ackctl.protocol.grant import Grant
from ackctl.relay.link_control import QUEUE_MARGIN, WINDOW_DURATION, Delivery, LinkController
from ackctl.relay.messages import OFFSET_SIZE
from ackctl.relay.network_path import NetworkPath
from ackctl.relay.pacing import MAX_CHUNK_SIZE, TIMER_RESOLUTION, Stopwatch, TokenBucket

CAP_BURST_DURATION = 0.03
"""A delayed sender makes up for at most this, so no second exceeds the cap by more than 3%."""
MIN_CHUNK_SIZE = 4096
"""Each chunk wakes every relay of the chain."""
UNCONGESTED_CHUNK_SIZE = 32 * 1024
UNCONGESTED_STEP_DURATION = 0.004
"""While the link does not limit the rate, a chunk has the lower of that size and this many seconds."""
STEP_DURATION = 0.0005
"""One chunk occupies the link for about this long, and an ack can wait that long behind it."""
LINK_BURST_DURATION = 0.002
BACKLOG_AGE_FACTOR = 2.0
"""TCP acknowledges in batches, so even a queue's backlog can be younger than the round-trip time."""


class Backlog(NamedTuple):
    """The data that is still in the network."""

    size: int
    age: float


class PacedSender:
    def __init__(
        self,
        get_max_rate: Callable[[], float],
        link_stopwatch: Stopwatch,
        path: NetworkPath | None,
        get_grant: Callable[[], Grant] = Grant,
    ) -> None:
        """Without `path`, only the cap limits the rate."""
        self._get_max_rate = get_max_rate
        self._link_stopwatch = link_stopwatch
        self._link_controller = LinkController() if path else None
        self._get_grant = get_grant
        self._path = path
        self._cap_bucket, self._link_bucket = TokenBucket(), TokenBucket()
        self._unacknowledged: deque[tuple[int, float]] = deque()
        """The start offset and the send time of each chunk."""
        self._sent_offset = 0
        self._waited_at = -math.inf
        """When the link's rate or window, and not the cap, last held data back."""

    @property
    def _controller(self) -> LinkController | None:
        return None if self._get_grant().ignores_link_queue else self._link_controller

    def get_rate_limit(self) -> float:
        return min(self._get_max_rate(), self._controller.law.rate if self._controller else math.inf)

    async def send_stream(
        self, offset: int, read_chunk: Callable[[int, int], Awaitable[bytes]], send_bytes: SendBytes
    ) -> None:
        while True:
            chunk = await read_chunk(offset, await self._acquire_tokens())
            self._cap_bucket.token_count -= len(chunk)
            self._link_bucket.token_count -= len(chunk)
            if self._path:
                self._unacknowledged.append((offset, monotonic()))
            self._sent_offset = offset = offset + len(chunk)
            with self._link_stopwatch:
                await send_bytes(chunk)
            await asyncio.sleep(0)

    async def read_acknowledgements(self, reader: asyncio.StreamReader) -> None:
        while True:
            received_offset, now = int.from_bytes(await reader.readexactly(OFFSET_SIZE)), monotonic()
            sent_at = None
            while self._unacknowledged and self._unacknowledged[0][0] < received_offset:
                _, sent_at = self._unacknowledged.popleft()
            if self._controller and self._path and sent_at is not None:
                network_time = round_trip_time = now - sent_at
                if round_trip_time > QUEUE_MARGIN:
                    network_time = BACKLOG_AGE_FACTOR * self._read_backlog(self._path, now).age
                delivery = Delivery(now, round_trip_time, network_time)
                is_rate_limited = sent_at - self._waited_at < WINDOW_DURATION
                self._controller.add_delivery(delivery, self._get_max_rate(), is_rate_limited)

    def _read_backlog(self, path: NetworkPath, now: float) -> Backlog:
        kernel_offset = self._sent_offset - path.read_backlog_size()
        simulated_delay, backlog = path.get_simulated_delay(), Backlog(0, 0.0)
        for offset, sent_at in reversed(self._unacknowledged):
            if self._sent_offset - backlog.size <= kernel_offset and now - sent_at >= simulated_delay:
                break
            backlog = Backlog(self._sent_offset - offset, now - sent_at)
        return Backlog(backlog.size, max(backlog.age, simulated_delay))

    def _is_window_full(self, controller: LinkController, path: NetworkPath, now: float) -> bool:
        """The first check saves a system call for most chunks."""
        size = self._sent_offset - self._unacknowledged[0][0] if self._unacknowledged else 0
        return (
            size > (limit := controller.get_max_backlog_size()) and self._read_backlog(path, now).size > limit
        )

    async def _acquire_tokens(self) -> int:
        """Wait until a chunk may be sent, and return its largest size."""
        while True:
            now, max_rate, rate = monotonic(), self._get_max_rate(), self.get_rate_limit()
            cap_burst_size = max(1.0, max_rate * CAP_BURST_DURATION)
            min_size = max(MIN_CHUNK_SIZE, rate * STEP_DURATION / 2)
            if rate >= max_rate:
                min_size = max(min_size, min(UNCONGESTED_CHUNK_SIZE, rate * UNCONGESTED_STEP_DURATION))
            min_size = max(1.0, min(min_size, cap_burst_size / 2, MAX_CHUNK_SIZE))
            size = cap_size = self._cap_bucket.refill_tokens(max_rate, cap_burst_size, now)
            # At the cap the link has headroom, so a sender that has waited for a CPU may catch up.
            if rate < max_rate:
                burst_size = max(2 * min_size, rate * LINK_BURST_DURATION)
                size = min(size, self._link_bucket.refill_tokens(rate, burst_size, now))
            else:
                self._link_bucket = TokenBucket()
            if self._controller and self._path and self._is_window_full(self._controller, self._path, now):
                size = 0
            if size >= min_size:
                return int(min(size, max(MIN_CHUNK_SIZE, min_size, rate * STEP_DURATION), MAX_CHUNK_SIZE))
            delay = min(max(STEP_DURATION, (min_size - size) / rate), WINDOW_DURATION)
            if cap_size < min_size:
                await _sleep_precisely(delay)
                continue
            self._link_stopwatch.sleep_seconds += delay
            with self._link_stopwatch:
                await _sleep_precisely(delay)
            self._waited_at = monotonic()


async def _sleep_precisely(duration: float) -> None:
    """The event loop cannot wait for less than a millisecond, and nothing else in it is that urgent."""
    if duration < TIMER_RESOLUTION:
        time.sleep(STEP_DURATION)
        duration = 0
    await asyncio.sleep(duration)
