"""Division of the clusters among the controllers that hold a lease.

Every controller derives the same assignment from the keys under `controllers/`. While their views differ,
two of them can drive one cluster, which costs conflicts but not safety.
"""

import asyncio
import contextlib
import hashlib
import math
import time
import zlib
from collections.abc import Callable

import structlog

from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CONTROLLER_PREFIX, StoredController, create_put
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.store.interface import LeaseExpiredError, StoreError

SHARD_COUNT = 1024

logger = structlog.get_logger()


def assign_shards(controllers: list[StoredController]) -> list[StoredController]:
    """Return each shard's owner by rendezvous hashing, which moves few shards when `controllers` changes."""
    eligible = [controller for controller in controllers if controller.reaches_most_hosts] or controllers

    def choose_owner(shard: int) -> StoredController:
        return max(eligible, key=lambda owner: hashlib.blake2s(f"{shard}/{owner.address}".encode()).digest())

    return [choose_owner(shard) for shard in range(SHARD_COUNT)]


class Membership:
    """A controller's key is its address, so a restart replaces the old lease without waiting for it."""

    def __init__(self, cache: StoreCache, name: str, lease_ttl: int) -> None:
        self.name = name
        self.address = ""
        """Set once the server is bound."""
        self.has_joined = False
        self._cache = cache
        self._lease_ttl = lease_ttl
        self._lease_id: int | None = None
        self._renewed_at = -math.inf
        self._owners: list[StoredController] = []

    def update_owners(self) -> None:
        """After an outage of the store has ended every lease, the last assignment stays in effect."""
        if controllers := list(self._cache.controllers.values.values()):
            self._owners = assign_shards(controllers)
            self.has_joined |= self.address in self._cache.controllers.values

    def get_owner(self, cluster: str) -> StoredController:
        return self._owners[zlib.crc32(cluster.encode()) % SHARD_COUNT]

    def is_owned(self, cluster: str) -> bool:
        return self.has_joined and self.get_owner(cluster).address == self.address

    def holds_lease(self) -> bool:
        """Without a lease, another controller may drive the clusters that this one still owns."""
        return time.monotonic() - self._renewed_at < self._lease_ttl

    async def keep_lease(self, reaches_most_hosts: Callable[[], bool]) -> None:
        while True:
            try:
                async with asyncio.timeout(self._lease_ttl):
                    await self._renew_lease(reaches_most_hosts())
                self._renewed_at = time.monotonic()
            except LeaseExpiredError:
                logger.warning("lease expired", lease_id=self._lease_id)
                self._lease_id = None
                continue
            except (StoreError, TimeoutError) as error:
                logger.warning("lease renewal failed", error=repr(error))
            await asyncio.sleep(TIMEOUTS.controller_lease_renewal_interval)

    async def revoke_lease(self) -> None:
        if self._lease_id is not None:
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(1):
                    await self._cache.store.revoke_lease(self._lease_id)

    async def _renew_lease(self, reaches_most_hosts: bool) -> None:
        store = self._cache.store
        value = StoredController(name=self.name, address=self.address, reaches_most_hosts=reaches_most_hosts)
        is_published = (
            self._lease_id is not None and self._cache.controllers.values.get(self.address) == value
        )
        lease_id = self._lease_id or await store.grant_lease(self._lease_ttl)
        if is_published:
            await store.renew_lease(lease_id)
            return
        await store.compare_and_swap({}, [create_put(CONTROLLER_PREFIX + self.address, value, lease_id)])
        self._lease_id = lease_id
        await store.renew_lease(lease_id)
