"""Division of the clusters among the controllers that hold a lease.

Every controller derives the same assignment from the keys under `controllers/`. While their views differ,
two of them can drive one cluster, which costs conflicts but not safety.

A cluster leaves its shard's owner while another controller reaches more of its members (`reachability.py`).
"""

import asyncio
import contextlib
import hashlib
import math
import time
import zlib
from collections.abc import Callable, Iterator, Sequence, Set

import structlog

from ackctl.controller.reconcile.reachability import Reachability
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CONTROLLER_PREFIX, StoredController, create_put
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.store.interface import LeaseExpiredError, StoreError

SHARD_COUNT = 1024

logger = structlog.get_logger()


def rank_controllers(controllers: list[StoredController]) -> list[list[StoredController]]:
    """Order `controllers` for each shard by rendezvous hashing, which moves few shards when they change."""
    eligible = [controller for controller in controllers if controller.reaches_most_hosts] or controllers

    def rank_for_shard(shard: int) -> list[StoredController]:
        return sorted(
            eligible,
            key=lambda item: hashlib.blake2s(f"{shard}/{item.address}".encode()).digest(),
            reverse=True,
        )

    return [rank_for_shard(shard) for shard in range(SHARD_COUNT)]


def choose_owner(
    ranking: Sequence[StoredController], record: ClusterRecord, confirmed_hosts: Set[str]
) -> StoredController:
    """Return the first controller of `ranking` that is best able to restore the writes of `record`.

    Only the loss of one of `confirmed_hosts` counts, because no controller can reach a host that is down.
    """
    hosts = {item.placement.host for item in record.instances.values() if not item.is_removed}
    primary = record.primary_instance

    def get_coverage(controller: StoredController) -> tuple[bool, int]:
        lost_hosts = hosts & controller.unreachable_hosts & confirmed_hosts
        reaches_primary = primary is not None and primary.placement.host not in lost_hosts
        reached_count = len(hosts - lost_hosts)
        # With `ack_floor` replicas the primary needs only a lower K. Otherwise a failover needs many.
        return reaches_primary and reached_count > record.spec.ack_floor, reached_count

    return max(ranking, key=get_coverage)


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
        self._published_lease_id: int | None = None
        self._renewed_at = -math.inf
        self._rankings: list[list[StoredController]] = []
        self._confirmed_hosts: set[str] = set()

    def update_owners(self) -> None:
        """After an outage of the store has ended every lease, the last assignment stays in effect."""
        if controllers := list(self._cache.controllers.values.values()):
            self._rankings = rank_controllers(controllers)
            self._confirmed_hosts = {host for item in self._rankings[0] for host in item.confirmed_hosts}
            self.has_joined |= self.address in self._cache.controllers.values

    def get_owner(self, cluster: str) -> StoredController:
        ranking = self._rankings[zlib.crc32(cluster.encode()) % SHARD_COUNT]
        if self._confirmed_hosts and (stored := self._cache.clusters.values.get(cluster)):
            return choose_owner(ranking, stored.record, self._confirmed_hosts)
        return ranking[0]

    def is_owned(self, cluster: str) -> bool:
        return self.has_joined and self.get_owner(cluster).address == self.address

    def holds_lease(self) -> bool:
        """Without a lease, another controller may drive the clusters that this one still owns."""
        return time.monotonic() - self._renewed_at < self._lease_ttl

    async def keep_lease(self, get_reachability: Callable[[], Reachability]) -> None:
        """No renewal waits for a commit or for the previous renewal, which can outlast the lease."""
        while True:
            try:
                self._lease_id = lease_id = await self._cache.store.grant_lease(self._lease_ttl)
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._publish_key(lease_id, get_reachability))
                    while True:
                        tasks.create_task(self._renew_lease(lease_id))
                        await asyncio.sleep(TIMEOUTS.controller_lease_renewal_interval)
            except* LeaseExpiredError:
                logger.warning("lease expired", lease_id=self._lease_id)
                self._lease_id = None
            except* StoreError as group:
                logger.warning("lease grant failed", error=repr(group.exceptions[0]))
                await asyncio.sleep(TIMEOUTS.controller_lease_renewal_interval)

    async def revoke_lease(self) -> None:
        if self._lease_id is not None:
            with contextlib.suppress(StoreError, TimeoutError):
                async with asyncio.timeout(1):
                    await self._cache.store.revoke_lease(self._lease_id)

    async def _renew_lease(self, lease_id: int) -> None:
        with _log_store_failure("lease renewal failed"):
            await self._cache.store.renew_lease(lease_id)
            if self._published_lease_id == lease_id:
                self._renewed_at = time.monotonic()

    async def _publish_key(self, lease_id: int, get_reachability: Callable[[], Reachability]) -> None:
        while True:
            value = StoredController(name=self.name, address=self.address, **get_reachability()._asdict())
            if (
                self._published_lease_id != lease_id
                or self._cache.controllers.values.get(self.address) != value
            ):
                with _log_store_failure("registration failed"):
                    put = create_put(CONTROLLER_PREFIX + self.address, value, lease_id)
                    await self._cache.store.compare_and_swap({}, [put])
                    self._published_lease_id, self._renewed_at = lease_id, time.monotonic()
            await asyncio.sleep(TIMEOUTS.controller_lease_renewal_interval)


@contextlib.contextmanager
def _log_store_failure(message: str) -> Iterator[None]:
    try:
        yield
    except LeaseExpiredError:
        raise
    except StoreError as error:
        logger.warning(message, error=repr(error))
