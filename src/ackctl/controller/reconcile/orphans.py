"""Compares what each agent holds with the records, and stops the instances that no record lists.

A difference appears when a host returns with an old disk or after a recovery that it missed. Each host is
therefore checked once per connection, and again after a recovery or a change of a cluster's orphans.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from ackctl.controller.agents.client import INVENTORY_TIMEOUT, AgentClient
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.reconcile.reconciler import ReconcilerContext
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.state.schema import HOST_PREFIX, NewEvent, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.messages import Configure
from ackctl.protocol.record import FIRST_EPOCH
from ackctl.protocol.recovery.inventory import FoundInstance
from ackctl.protocol.recovery.orphans import create_orphan_configuration, review_host
from ackctl.protocol.safety.guard.recovery import OrphanListing, Suspension
from ackctl.store.interface import StoreError

CHECK_INTERVAL = 1.0


class OrphanScanner:
    def __init__(self, context: ReconcilerContext, membership: Membership, agents: AgentClient) -> None:
        self._context = context
        self._membership = membership
        self._agents = agents

    async def check_hosts_periodically(self) -> None:
        checked_inputs: dict[HostStream, object] = {}
        while True:
            await asyncio.sleep(CHECK_INTERVAL)
            records = [cluster.record for cluster in self._context.cache.clusters.values.values()]
            recovery_epochs = {
                record.name: record.version.epoch for record in records if record.version.epoch > FIRST_EPOCH
            }
            orphans = [(record.name, orphan) for record in records for orphan in record.orphans]
            checked_inputs = {
                stream: checked_inputs.get(stream)
                for host, stream in self._context.streams.items()
                if stream.is_reachable and self._membership.is_owned(HOST_PREFIX + host)
            }
            for stream, previous_inputs in checked_inputs.items():
                host_orphans = [(name, orphan) for name, orphan in orphans if orphan.host == stream.host]
                inputs = stream.connection_count, recovery_epochs, host_orphans
                with contextlib.suppress(StoreError):
                    if inputs != previous_inputs and await self._check_host(
                        stream, {name for name, _ in host_orphans}
                    ):
                        checked_inputs[stream] = inputs

    async def _check_host(self, stream: HostStream, clusters_with_orphans: set[str]) -> bool:
        """Return whether the host needs no further action."""
        cache = self._context.cache
        if (host := cache.hosts.values.get(stream.host)) is None:
            return False
        member_names = self._list_member_names(stream.host)
        inventory = await self._agents.read_inventory({stream.host: host}, INVENTORY_TIMEOUT)
        if stream.host not in inventory.answering_hosts:
            return False
        # Records are stored before they are sent, so the cache then has every member in `inventory`,
        # except one that was deleted meanwhile.
        await cache.catch_up(INVENTORY_TIMEOUT)
        if not member_names <= self._list_member_names(stream.host):
            return False
        results = [
            await self._check_cluster(stream, name, inventory.get_inventory(name).list_instances())
            for name in (inventory.cluster_names | clusters_with_orphans) & cache.clusters.values.keys()
        ]
        return all(results) and await self._store_agent_id(stream.host, inventory.agent_ids[stream.host])

    def _list_member_names(self, host: str) -> set[str]:
        return {
            name
            for cluster in self._context.cache.clusters.values.values()
            for name, instance in cluster.record.instances.items()
            if instance.placement.host == host
        }

    async def _store_agent_id(self, name: str, agent_id: str | None) -> bool:
        hosts, key = self._context.cache.hosts, HOST_PREFIX + name
        if (host := hosts.values.get(name)) is None or host.agent_id == agent_id:
            return True
        put = create_put(key, replace(host, agent_id=agent_id))
        return await self._context.cache.commit_transaction({key: hosts.get_revision(name)}, [put], None)

    async def _check_cluster(self, stream: HostStream, name: str, instances: list[FoundInstance]) -> bool:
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
