"""A driver task that runs beside the agent's loop, so that it delays no status read and no failover."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from ackctl.engines.interface import EngineError
from ackctl.protocol.node.engine_status import EngineWarning

INTERVAL = 0.5
MAX_SCAN_SHARE = 0.002
"""The part of the time that a scan of the data dictionary may take."""
MAX_SCAN_INTERVAL = 60.0


class PeriodicTask:
    """`run_once` returns the messages of its current warnings."""

    def __init__(
        self, kind: str, run_once: Callable[[], Awaitable[list[str]]], *, is_scan: bool = False
    ) -> None:
        self._is_scan = is_scan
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
            started_at = time.monotonic()
            try:
                messages = await run_once()
            except (EngineError, OSError) as error:
                messages = [f"the {kind} check failed: {error}"]
            self.warnings = tuple(EngineWarning(kind, message) for message in messages)
            scan_interval = min((time.monotonic() - started_at) / MAX_SCAN_SHARE, MAX_SCAN_INTERVAL)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(INTERVAL, scan_interval if self._is_scan else 0)):
                    await self._wakeup.wait()
