"""The handler of `adopt`, which recovers clusters after a loss or restore of the store."""

import dataclasses
import time

from ackctl.api import types as api
from ackctl.controller.http.commands.common import (
    CommandContext,
    create_cluster_edits,
)
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts, select_clusters
from ackctl.protocol.guard.recovery import Rebuild
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.rebuild import adopt_cluster, is_adoption_required


async def handle_adopt(context: CommandContext, request: api.AdoptRequest) -> list[Edit]:
    cache = context.cache
    hosts = dict(cache.hosts.values)
    require_known_hosts(request.lost_hosts, hosts)
    names = select_clusters(cache.clusters.values, request.clusters, request.labels)
    inventory = await context.agents.wait_for_inventory(hosts, names, request.lost_hosts)

    def adopt_if_required(record: ClusterRecord) -> ClusterRecord:
        cluster_inventory = inventory.get_inventory(record.name, request.lost_hosts)
        if not is_adoption_required(record, cluster_inventory):
            return record
        return adopt_cluster(record, cluster_inventory, time.time())

    return [
        dataclasses.replace(edit, transition=Rebuild(inventory.get_inventory(edit.name, request.lost_hosts)))
        for edit in create_cluster_edits(cache, "adopt", request, adopt_if_required)
    ]
