"""The handlers of `adopt`, which recovers clusters after a loss of the store, and `delete-orphan`."""

import dataclasses
import time
from collections.abc import Iterable

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.controller.agents.client import INVENTORY_TIMEOUT, FleetInventory
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits
from ackctl.controller.http.commands.host_confirmation import create_confirmation_edits
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts, select_clusters
from ackctl.controller.state.cache import StoreCache
from ackctl.protocol.record import ClusterRecord, CreationDeferred, Managed
from ackctl.protocol.recovery.derived_manifest import UNKNOWN_HOST_PREFIX
from ackctl.protocol.recovery.identity import create_manifest
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.protocol.recovery.modes import choose_next_mode
from ackctl.protocol.recovery.orphans import request_orphan_deletion
from ackctl.protocol.recovery.rebuild import is_recovery_required, recover_cluster
from ackctl.protocol.safety.guard import Transition
from ackctl.protocol.safety.guard.recovery import ModeUpdate, Rebuild


async def handle_adopt(context: CommandContext, request: api.AdoptRequest) -> list[Edit]:
    """A lost host need not be registered, because a manifest can name one that was retired."""
    cache = context.cache
    confirms_hosts = request.create and request.clusters == ("*",) and not request.labels
    host_edits = create_confirmation_edits(cache) if confirms_hosts else []
    if confirms_hosts and not select_clusters(cache.clusters.values, (), ()):
        return host_edits
    names = select_clusters(cache.clusters.values, request.clusters, request.labels)

    async def select_epochs(entries: list[InventoryEntry]) -> dict[str, int]:
        """A record that is unmanaged after `entries` were read has not opened any of their epochs anew."""
        configurations = [entry.configuration for entry in entries if entry.configuration.cluster in names]
        if configurations:
            await cache.catch_up(INVENTORY_TIMEOUT)
        return {
            item.instance: item.version.epoch
            for item in configurations
            if not (item.is_final or cache.clusters.values[item.cluster].record.is_managed)
        }

    inventory = await context.agents.wait_for_inventory(
        dict(cache.hosts.values), names, request.lost_hosts, None if request.dry_run else select_epochs
    )
    _require_known_lost_hosts(cache, inventory, request.lost_hosts)

    def get_inventory(name: str) -> Inventory:
        return replace(inventory.get_inventory(name, request.lost_hosts), is_creation_ordered=request.create)

    # Unlike a rebuild, a creation skips no instance numbers, and can await the agents of confirmed hosts.
    created_modes = (Managed, CreationDeferred) if confirms_hosts and not request.lost_hosts else (Managed,)
    created_names = {
        name
        for name in names
        if isinstance((record := cache.clusters.values[name].record).mode, CreationDeferred)
        and isinstance(choose_next_mode(record, get_inventory(name)), created_modes)
    }

    def recover_if_required(record: ClusterRecord) -> ClusterRecord:
        cluster_inventory = get_inventory(record.name)
        if record.name in created_names:
            return replace(record, mode=choose_next_mode(record, cluster_inventory))
        if not is_recovery_required(record, cluster_inventory):
            return record
        return recover_cluster(record, cluster_inventory, time.time(), request.keep_history)

    def create_transition(name: str) -> Transition:
        if name in created_names:
            return ModeUpdate(get_inventory(name))
        return Rebuild(get_inventory(name), request.keep_history is not None)

    return host_edits + [
        dataclasses.replace(edit, transition=create_transition(edit.name))
        for edit in create_cluster_edits(cache, "adopt", request, recover_if_required)
    ]


def _require_known_lost_hosts(
    cache: StoreCache, inventory: FleetInventory, lost_hosts: Iterable[str]
) -> None:
    if names := [name for name in lost_hosts if not name.startswith(UNKNOWN_HOST_PREFIX)]:
        manifests = [create_manifest(cluster.record) for cluster in cache.clusters.values.values()] + [
            instance.configuration.manifest
            for cluster_name in inventory.cluster_names
            for instance in inventory.get_inventory(cluster_name).list_instances()
            if instance.configuration.manifest
        ]
        member_hosts = {member.host for manifest in manifests for _, member in manifest.members}
        require_known_hosts([name for name in names if name not in member_hosts], cache.hosts.values)


async def handle_delete_orphan(context: CommandContext, request: api.DeleteOrphanRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache,
        "delete_orphan",
        request,
        lambda record: request_orphan_deletion(record, request.instance, request.host),
    )
