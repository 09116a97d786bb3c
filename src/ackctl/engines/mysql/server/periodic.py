"""A driver task that runs beside the agent's loop, so that it delays no status read and no failover."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from ackctl.engines.interface import EngineError
from ackctl.protocol.node.engine_status import EngineWarning

INTERVAL = 0.5


class PeriodicTask:
    """`run_once` returns the messages of its current warnings."""

    def __init__(self, kind: str, run_once: Callable[[], Awaitable[list[str]]]) -> None:
        self.warnings: tuple[EngineWarning, ...] = ()
        self._wakeup = asyncio.Event()
        self._task = asyncio.create_task(self._run_forever(kind, run_once))

    def wake_up(self) -> None:
        self._wakeup.set()

    def cancel(self) -> None:
        self._task.cancel()

    async def _run_forever(self, kind: str, run_once: Callable[[], Awaitable[list[str]]]) -> None:
        while True:
            self._wakeup.clear()
            try:
                messages = await run_once()
            except (EngineError, OSError) as error:
                messages = [f"the {kind} check failed: {error}"]
            self.warnings = tuple(EngineWarning(kind, message) for message in messages)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(INTERVAL):
                    await self._wakeup.wait()
