"""Retry delays, poll intervals and rate measurement. Every time is from the monotonic clock."""

import asyncio
import math
import random
import time

MIN_POLL_INTERVAL = 0.003
POLL_SHARE_OF_WAIT = 0.1
POLL_PERIODS = 1.0, 0.5, 0.25, 0.1
POLL_PHASE = random.random()
"""Agents that share a machine, or report to one controller, must not all poll at the same moment."""
TIMER_RESOLUTION = 0.002
RATE_WINDOW = 0.95
"""Polls at an interval of 1 s can be slightly less than 1 s apart."""


def align_interval(interval: float, now: float) -> float:
    """Shorten `interval` so that it ends on a multiple of the longest period that it contains.

    All polls with one interval then run in a batch. One that runs alone has cold CPU caches, and costs a
    wake-up and a report of its own (journal/decisions/idle-cpu.md).
    """
    for period in POLL_PERIODS:
        if period <= interval:
            # A timer that has fired early would otherwise poll twice.
            end = interval + TIMER_RESOLUTION
            return min(interval, end - (now + end) % period)
    return interval


def align_poll_interval(interval: float) -> float:
    return align_interval(interval, time.monotonic() + POLL_PHASE)


def get_wait_poll_interval(elapsed_seconds: float) -> float:
    """Polling at this interval lengthens a wait by at most a tenth, and its cost grows logarithmically."""
    return max(MIN_POLL_INTERVAL, elapsed_seconds * POLL_SHARE_OF_WAIT)


async def wait_for_event(event: asyncio.Event, timeout: float | None) -> None:
    """Set `event` after `timeout`, which is cheaper than the cancellation that `asyncio.timeout` causes."""
    timer = None if timeout is None else asyncio.get_running_loop().call_later(timeout, event.set)
    try:
        await event.wait()
    finally:
        if timer:
            timer.cancel()


class Backoff:
    """Delays that double from `initial_delay` up to `max_delay`."""

    def __init__(self, initial_delay: float, max_delay: float) -> None:
        self._initial_delay = initial_delay
        self._max_delay = max_delay
        self.reset()

    def reset(self) -> None:
        self._delay = self._initial_delay
        self.retry_at = -math.inf

    def schedule_retry(self, now: float) -> float:
        """Set `retry_at` and return the delay until then."""
        delay, self._delay = self._delay, min(self._delay * 2, self._max_delay)
        self.retry_at = now + delay
        return delay


class RateMeter:
    """The rate of a cumulative counter over the last complete window of at least `RATE_WINDOW` seconds."""

    def __init__(self) -> None:
        self.rate = 0.0
        self._window_start: tuple[float, float] | None = None

    def add_sample(self, now: float, total: float) -> None:
        if self._window_start is not None:
            start_time, start_total = self._window_start
            if now - start_time < RATE_WINDOW:
                return
            self.rate = max(0.0, (total - start_total) / (now - start_time))
        self._window_start = (now, total)
