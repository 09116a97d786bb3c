"""Stores an instance's state in the background. The gate and the reports must not wait for the disk."""

import asyncio
import time

from ackctl.agent.instance.instance import Instance
from ackctl.protocol.configuration import PrimaryRole, Version
from ackctl.protocol.timeouts import TIMEOUTS


class StateFlusher:
    def __init__(self, instance: Instance) -> None:
        self.error: str | None = None
        self._instance = instance
        self._task: asyncio.Task[None] | None = None
        self._pending_write: tuple[Version, float] | None = None
        """The stored version, and the time since which a newer one with a primary's role has waited."""

    def _detect_stalled_write(self) -> None:
        """A hung fsync raises no error, and a fenced replica writes no log that could show the stall."""
        instance, now = self._instance, time.monotonic()
        accepted, stored_version = instance.state_file.current.configuration, instance.configuration.version
        if accepted.version == stored_version or not isinstance(accepted.role, PrimaryRole):
            self._pending_write = None
        elif self._pending_write is None or self._pending_write[0] != stored_version:
            self._pending_write = stored_version, now
        elif self.error is None and now - self._pending_write[1] >= TIMEOUTS.log_write_stall:
            self.error = f"the primary's configuration has not been stored for {TIMEOUTS.log_write_stall:g}s"
            instance.amend_observation(error=self.error)

    def start_flush(self) -> None:
        self._detect_stalled_write()
        state_file = self._instance.state_file
        is_needed = state_file.current != state_file.durable or self.error
        if is_needed and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._flush_state())

    async def _flush_state(self) -> None:
        try:
            await self._instance.state_file.flush()
        except OSError as error:
            self.error = f"cannot store the agent's state: {error}"
            self._instance.amend_observation(error=self.error)
        else:
            self.error = None
