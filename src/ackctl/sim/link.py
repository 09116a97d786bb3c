"""The outbound link of an instance: one FIFO queue for clones, replication and acks, without priority."""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic

TIMER_RESOLUTION = 0.001
"""A frame leaves up to this early, because the event loop cannot wait for less."""
QUEUE_DURATION = 0.1
MAX_QUEUE_SIZE = 8 * 1024**2


class Link:
    """Each sender queues at most `window_size` bytes, which bounds the queue."""

    def __init__(self, bandwidth: int) -> None:
        self.bandwidth = bandwidth
        self._idle_at = 0.0
        self._queue: deque[tuple[float, Callable[[bytes], None], bytes]] = deque()

    @property
    def window_size(self) -> int:
        return min(MAX_QUEUE_SIZE, int(self.bandwidth * QUEUE_DURATION))

    def send_frame(self, frame: bytes, deliver_frame: Callable[[bytes], None]) -> None:
        """Call `deliver_frame` once `frame` and everything before it has been transmitted."""
        now = monotonic()
        self._idle_at = max(self._idle_at, now) + len(frame) / self.bandwidth
        if not self._queue:
            if self._idle_at - now <= TIMER_RESOLUTION:
                deliver_frame(frame)
                return
            self._schedule_delivery(self._idle_at - now)
        self._queue.append((self._idle_at, deliver_frame, frame))

    def _schedule_delivery(self, remaining_time: float) -> None:
        delay = max(TIMER_RESOLUTION, remaining_time - TIMER_RESOLUTION)
        asyncio.get_running_loop().call_later(delay, self._deliver_frames)

    def _deliver_frames(self) -> None:
        now = monotonic()
        while self._queue and self._queue[0][0] - now <= TIMER_RESOLUTION:
            _, deliver_frame, frame = self._queue.popleft()
            deliver_frame(frame)
        if self._queue:
            self._schedule_delivery(self._queue[0][0] - now)
