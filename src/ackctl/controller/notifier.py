"""A condition variable for one event loop, whose notifying side is synchronous."""

import asyncio
import contextlib
from collections.abc import Callable


class Notifier:
    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_all(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait_until(self, predicate: Callable[[], object], timeout: float) -> bool:
        """Evaluate `predicate` after each notification. Return False if it is false after `timeout`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not predicate():
                    await self._event.wait()
                return True
        return bool(predicate())
