"""A consumer of a store watch."""

import asyncio
from collections.abc import AsyncGenerator

from ackctl.store.interface import Changes, Snapshot


class Mirror:
    """The state that a watch has delivered. It reads the watch only inside wait_for_values."""

    def __init__(self, watch: AsyncGenerator[Snapshot | Changes]) -> None:
        self.watch = watch
        self.values: dict[str, bytes] = {}
        self.history: list[dict[str, bytes]] = []
        self.snapshot_count = 0

    async def wait_for_values(self, expected_values: dict[str, bytes]) -> None:
        async with asyncio.timeout(60):
            while not self.snapshot_count or self.values != expected_values:
                update = await anext(self.watch)
                if isinstance(update, Snapshot):
                    self.snapshot_count += 1
                    self.values.clear()
                else:
                    for key in update.deleted_keys:
                        self.values.pop(key, None)
                self.values.update({entry.key: entry.value for entry in update.entries})
                self.history.append(dict(self.values))
