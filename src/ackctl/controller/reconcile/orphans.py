"""Compares what each agent holds with the records, and stops the instances that no record lists.

A difference appears when a host returns with an old disk or after a recovery that it missed. Each host is
therefore checked once per connection, and again after a recovery or a change of a cluster's orphans.
"""

import asyncio
import contextlib
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.controller.agents.client import INVENTORY_TIMEOUT, AgentClient
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.reconcile.reconciler import ReconcilerContext
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.state.schema import HOST_PREFIX, NewEvent, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.guard.recovery import OrphanListing, Suspension
from ackctl.protocol.messages import Configure
from ackctl.protocol.recovery.inventory import FoundInstance
from ackctl.protocol.recovery.orphans import create_orphan_configuration, review_host
from ackctl.store.interface import StoreError

CHECK_INTERVAL = 1.0


class CompletedCheck(NamedTuple):
    connection_count: int
    cluster_states: dict[str, object]


class OrphanScanner:
    def __init__(self, context: ReconcilerContext, membership: Membership, agents: AgentClient) -> None:
        self._context = context
        self._membership = membership
        self._agents = agents

    async def check_hosts_periodically(self) -> None:
        checks: dict[HostStream, CompletedCheck | None] = {}
        while True:
            await asyncio.sleep(CHECK_INTERVAL)
            checks = {
                stream: checks.get(stream)
                for host, stream in self._context.streams.items()
                if stream.is_reachable and self._membership.is_owned(HOST_PREFIX + host)
            }
            for stream, check in checks.items():
                if not check or check != (stream.connection_count, self._get_states(check.cluster_states)):
                    with contextlib.suppress(StoreError):
                        checks[stream] = await self._check_host(stream)

    def _get_states(self, names: Collection[str]) -> dict[str, object]:
        """Return, for each cluster, the values whose change needs another check."""
        clusters = self._context.cache.clusters.values
        records = {name: clusters[name].record if name in clusters else None for name in names}
        return {
            name: record and (record.is_managed, record.version.epoch, record.orphans)
            for name, record in records.items()
        }

    async def _check_host(self, stream: HostStream) -> CompletedCheck | None:
        cache, connection_count = self._context.cache, stream.connection_count
        if (host := cache.hosts.values.get(stream.host)) is None:
            return None
        inventory = await self._agents.read_inventory({stream.host: host}, INVENTORY_TIMEOUT)
        if stream.host not in inventory.answering_hosts:
            return None
        # Records are stored before they are sent, so the cache then lists every member in `inventory`.
        await cache.catch_up(INVENTORY_TIMEOUT)
        names = inventory.cluster_names | {
            name
            for name, cluster in cache.clusters.values.items()
            for orphan in cluster.record.orphans
            if orphan.host == stream.host
        }
        check = CompletedCheck(connection_count, self._get_states(names))
        results = [
            await self._check_cluster(stream, name, inventory.get_inventory(name).list_instances())
            for name in names & cache.clusters.values.keys()
        ]
        results.append(await self._store_agent_id(stream.host, inventory.agent_ids[stream.host]))
        return check if all(results) else None

    async def _store_agent_id(self, name: str, agent_id: str | None) -> bool:
        hosts, key = self._context.cache.hosts, HOST_PREFIX + name
        if (host := hosts.values.get(name)) is None or host.agent_id == agent_id:
            return True
        put = create_put(key, replace(host, agent_id=agent_id))
        return await self._context.cache.commit_transaction({key: hosts.get_revision(name)}, [put], None)

    async def _check_cluster(self, stream: HostStream, name: str, instances: list[FoundInstance]) -> bool:
        """Return whether the host needs no further action."""
        context = self._context
        cluster = context.cache.clusters.values[name]
        record = review_host(cluster.record, stream.host, instances)
        if record == cluster.record:
            configurations = [create_orphan_configuration(record, instance) for instance in instances]
            for configuration in filter(None, configurations):
                stream.send_message(configuration.instance, Configure(configuration))
            return not any(configurations)
        events = [
            NewEvent(
                "orphan",
                f"host {orphan.host} has the instance {orphan.instance}, which is no member; it is stopped, "
                f"and its data is kept until `ackctl delete-orphan {name} {orphan.instance} {orphan.host}`",
                {"host": orphan.host, "instance": orphan.instance},
            )
            for orphan in record.orphans
            if orphan not in cluster.record.orphans
        ]
        if not record.is_managed:
            message = f"host {stream.host} knows a version, a promotion or a cluster ID that the record lacks"
            events.append(NewEvent("record_outdated", message, {"host": stream.host}))
        cluster = replace(cluster, record=record)
        transition = OrphanListing() if record.is_managed else Suspension()
        await commit_cluster(
            context.cache, context.resources, cluster, transition, context.controller_name, events
        )
        return False
