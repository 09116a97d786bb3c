"""Finds instances that an agent holds and no record lists.

They appear when a host returns with an old disk, or after an adoption that it missed. Either involves a new
connection, so each host is checked once per connection.
"""

import asyncio
import contextlib
import time
from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.controller.agents.client import AgentClient
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.reconcile.reconciler import ReconcilerContext
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.state.schema import HOST_PREFIX, NewEvent
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.guard.recovery import OrphanListing, Suspension
from ackctl.protocol.record import Placement
from ackctl.protocol.recovery.inventory import InventoryEntry
from ackctl.protocol.recovery.rebuild import adopt_orphan, is_orphan
from ackctl.store.interface import StoreError

CHECK_INTERVAL = 1.0
REQUEST_TIMEOUT = 5.0


class OrphanCollector:
    def __init__(self, context: ReconcilerContext, membership: Membership, agents: AgentClient) -> None:
        self._context = context
        self._membership = membership
        self._agents = agents
        self._checked_connections: Mapping[HostStream, int] = {}

    async def check_hosts_periodically(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL)
            checked_connections = {}
            for host, stream in list(self._context.streams.items()):
                if stream.is_reachable and self._membership.is_owned(HOST_PREFIX + host):
                    count = stream.connection_count
                    with contextlib.suppress(StoreError):
                        if self._checked_connections.get(stream) == count or await self._check_host(host):
                            checked_connections[stream] = count
            self._checked_connections = checked_connections

    async def _check_host(self, name: str) -> bool:
        """Return whether the check is complete."""
        cache = self._context.cache
        if (host := cache.hosts.values.get(name)) is None:
            return False
        if (entries := await self._agents.read_entries(host.spec.address, REQUEST_TIMEOUT)) is None:
            return False
        # Records are stored before they are sent, so the cache then lists every instance in `entries`.
        await cache.catch_up(REQUEST_TIMEOUT)
        placement = Placement(name, host.spec.zone, host.spec.address)
        return all([await self._check_entry(placement, entry) for entry in entries])

    async def _check_entry(self, placement: Placement, entry: InventoryEntry) -> bool:
        context, name = self._context, entry.configuration.instance
        cluster = context.cache.clusters.values.get(entry.configuration.cluster)
        if cluster is None or not is_orphan(cluster.record, placement, entry):
            return True
        record = adopt_orphan(cluster.record, placement, entry, time.time())
        result = "the record is outdated" if record.needs_adoption else "it is stopped and removed"
        message = f"host {placement.host} has the instance {name}, which the record does not list; {result}"
        event = NewEvent("orphan", message, {"host": placement.host, "instance": name})
        cluster = replace(cluster, record=record)
        transition = Suspension() if record.needs_adoption else OrphanListing()
        return await commit_cluster(
            context.cache, context.resources, cluster, transition, context.controller_name, [event]
        )
