"""One process's readers of one cluster: a connection to every instance, whatever its role."""

import asyncio
import contextlib
from collections.abc import Callable
from time import monotonic

import numpy as np

from ackctl.lab.load.history import Read
from ackctl.lab.load.sessions import SESSION_ERRORS, Session, open_session
from ackctl.lab.load.workload import ClusterLoad

RECONNECT_INTERVAL = 0.5
KEY_BATCH_SIZE = 100


class ClusterReader:
    """Only answered reads are recorded, because any instance may refuse a read."""

    def __init__(
        self,
        load: ClusterLoad,
        run_id: int,
        random: np.random.Generator,
        record_read: Callable[[str, Read], None],
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._load = load
        self._run_id = run_id
        self._random = random
        self._record_read = record_read
        self._task_group = task_group
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def set_addresses(self, addresses: list[str]) -> None:
        for address in self._tasks.keys() - addresses:
            self._tasks.pop(address).cancel()
        for address in set(addresses) - self._tasks.keys():
            self._tasks[address] = self._task_group.create_task(self._read_instance(address))

    def _is_active(self, address: str) -> bool:
        """asyncmy can turn a cancellation into a connection error, so a task checks for its removal."""
        return self._tasks.get(address) is asyncio.current_task()

    async def _read_instance(self, address: str) -> None:
        while self._is_active(address):
            try:
                with contextlib.closing(await open_session(self._load, address, self._run_id)) as session:
                    await self._read_keys(session, address)
            except SESSION_ERRORS:
                await asyncio.sleep(RECONNECT_INTERVAL)

    async def _read_keys(self, session: Session, address: str) -> None:
        scheduled = monotonic()
        while self._is_active(address):
            for key in self._load.draw_keys(self._random, KEY_BATCH_SIZE).tolist():
                sent = monotonic()
                async with asyncio.timeout(self._load.timeout):
                    write_id, is_primary = await session.read_key(key)
                self._record_read(address, Read(key, write_id, is_primary, sent, monotonic()))
                interval = self._random.exponential(len(self._tasks) / self._load.read_rate)
                scheduled = max(scheduled, sent - RECONNECT_INTERVAL) + interval
                await asyncio.sleep(scheduled - monotonic())
