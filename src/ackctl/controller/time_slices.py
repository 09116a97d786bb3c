"""Division of a request's computation, so that failovers and lease renewals run between its parts."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

SLICE_DURATION = 0.05
"""Seconds. Each slice waits for an iteration of the event loop, so shorter ones slow a request more."""

ItemT = TypeVar("ItemT")


async def iterate_in_slices(items: Iterable[ItemT]) -> AsyncIterator[ItemT]:
    """Other tasks can run before each item, and must not modify `items`."""
    deadline = time.monotonic() + SLICE_DURATION
    for item in items:
        if time.monotonic() >= deadline:
            await asyncio.sleep(0)
            deadline = time.monotonic() + SLICE_DURATION
        yield item
