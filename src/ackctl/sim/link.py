"""The outbound link of an instance: one FIFO queue for clones, replication and acks, without priority."""

import asyncio
import mmap
from collections import deque
from collections.abc import Callable
from pathlib import Path
from time import monotonic

TIMER_RESOLUTION = 0.001
"""A frame leaves up to this early, because the event loop cannot wait for less."""
QUEUE_DURATION = 0.1
MAX_QUEUE_SIZE = 8 * 1024**2
RELAY_TIMEOUT = 1.0
_BANDWIDTH, _INSTANCE_IDLE_AT, _RELAY_IDLE_AT = range(3)
_FILE_SIZE = 24


class Link:
    """Each sender queues at most `window_size` bytes, which bounds the queue."""

    def __init__(self, bandwidth: int, path: Path) -> None:
        """The instance's relay sends over the same link. Both map `path`, and each writes its own fields."""
        with path.open("a+b") as file:
            file.truncate(_FILE_SIZE)
            self._fields = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")
        self._fields[_INSTANCE_IDLE_AT] = self._fields[_RELAY_IDLE_AT] = self._idle_at = 0.0
        self.set_bandwidth(bandwidth)
        self._queue: deque[tuple[float, Callable[[bytes], None], bytes]] = deque()

    def set_bandwidth(self, bandwidth: int) -> None:
        self.bandwidth = bandwidth
        self._fields[_BANDWIDTH] = bandwidth

    @property
    def window_size(self) -> int:
        return min(MAX_QUEUE_SIZE, int(self.bandwidth * QUEUE_DURATION))

    def send_frame(self, frame: bytes, deliver_frame: Callable[[bytes], None]) -> None:
        """Call `deliver_frame` once `frame` and everything before it has been transmitted."""
        now = monotonic()
        relay_idle_at = self._fields[_RELAY_IDLE_AT]
        self._idle_at = max(self._idle_at, relay_idle_at, now) + len(frame) / self.bandwidth
        # A write to a clean page can wait for the file system's journal.
        if relay_idle_at > now - RELAY_TIMEOUT:
            self._fields[_INSTANCE_IDLE_AT] = self._idle_at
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
