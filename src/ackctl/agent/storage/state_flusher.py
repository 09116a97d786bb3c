"""Stores an instance's state in the background. The gate and the reports must not wait for the disk."""

import asyncio

from ackctl.agent.supervision.instance import Instance


class StateFlusher:
    def __init__(self, instance: Instance) -> None:
        self.error: str | None = None
        self._instance = instance
        self._task: asyncio.Task[None] | None = None

    def start_flush(self) -> None:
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
