"""A clock that stands still while this process is paused or starved of CPU."""

import asyncio
import time
from collections.abc import Callable

TICK_INTERVAL = 0.1
MAX_TICK_DURATION = 2 * TICK_INTERVAL
STALL_DURATION = 1.5
STALL_RECOVERY_DURATION = 0.3
"""After a stall, the time for reading the reports that have accumulated in the sockets."""


class RunningClock:
    """Timeouts on this clock measure the silence of a peer, never that of the controller itself."""

    def __init__(self) -> None:
        self.now = 0.0
        self._ticked_at = time.monotonic()
        self._recovers_at = 0.0

    @property
    def is_stalled(self) -> bool:
        """Whether the observations in memory may predate a pause of this process."""
        return self.now < self._recovers_at or time.monotonic() - self._ticked_at > STALL_DURATION

    async def run_ticks(self, on_tick: Callable[[], None]) -> None:
        while True:
            await asyncio.sleep(TICK_INTERVAL)
            previous_tick, self._ticked_at = self._ticked_at, time.monotonic()
            elapsed = self._ticked_at - previous_tick
            self.now += min(elapsed, MAX_TICK_DURATION)
            if elapsed > STALL_DURATION:
                self._recovers_at = self.now + STALL_RECOVERY_DURATION
            on_tick()
