"""Detects a store that answers reads and refuses writes, before a failover needs one."""

import asyncio

from ackctl.store.interface import Store, StoreError

PROBE_INTERVAL = 1.0
PROBE_LEASE_TTL = 2


class WriteProbe:
    def __init__(self, store: Store) -> None:
        self.error: StoreError | None = None
        """Set from the second failure in sequence, since a pause of this process can time out one probe."""
        self._store = store

    async def probe_periodically(self) -> None:
        has_failed = False
        while True:
            try:
                # A lease needs a write and free space in both stores, but creates no revision.
                await self._store.grant_lease(PROBE_LEASE_TTL)
            except StoreError as error:
                self.error, has_failed = error if has_failed else None, True
            else:
                self.error, has_failed = None, False
            await asyncio.sleep(PROBE_INTERVAL)
