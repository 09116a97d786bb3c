"""The handlers of `adopt`, which recovers clusters after a loss of the store, and `delete-orphan`."""

import dataclasses
import time

from ackctl.api import types as api
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import select_clusters
from ackctl.protocol.guard.recovery import Rebuild
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.orphans import request_orphan_deletion
from ackctl.protocol.recovery.rebuild import is_recovery_required, recover_cluster


async def handle_adopt(context: CommandContext, request: api.AdoptRequest) -> list[Edit]:
    """A lost host need not be registered, because a manifest can name one that was retired."""
    cache = context.cache
    names = select_clusters(cache.clusters.values, request.clusters, request.labels)
    inventory = await context.agents.wait_for_inventory(dict(cache.hosts.values), names, request.lost_hosts)

    def recover_if_required(record: ClusterRecord) -> ClusterRecord:
        cluster_inventory = inventory.get_inventory(record.name, request.lost_hosts)
        if not is_recovery_required(record, cluster_inventory):
            return record
        return recover_cluster(record, cluster_inventory, time.time(), request.keep_history)

    return [
        dataclasses.replace(
            edit,
            transition=Rebuild(
                inventory.get_inventory(edit.name, request.lost_hosts), request.keep_history is not None
            ),
        )
        for edit in create_cluster_edits(cache, "adopt", request, recover_if_required)
    ]


async def handle_delete_orphan(context: CommandContext, request: api.DeleteOrphanRequest) -> list[Edit]:
    return create_cluster_edits(
        context.cache,
        "delete_orphan",
        request,
        lambda record: request_orphan_deletion(record, request.instance, request.host),
    )
