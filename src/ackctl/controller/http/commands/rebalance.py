"""The handler of `rebalance`."""

import time

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.controller.capacity.rebalance import plan_rebalance
from ackctl.controller.http.commands.common import CommandContext, create_cluster_edits
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import select_clusters
from ackctl.protocol.commands import request_rebalance
from ackctl.protocol.record import ClusterRecord


async def handle_rebalance(context: CommandContext, request: api.RebalanceRequest) -> list[Edit]:
    clusters, request = context.cache.clusters.values, replace(request, clusters=request.clusters or ("*",))
    requests = plan_rebalance(
        (cluster.record for cluster in clusters.values()),
        set(select_clusters(clusters, request.clusters, request.labels)),
        context.resources,
        time.time(),
        moves_replicas=not request.primaries_only,
    )

    def change_record(record: ClusterRecord) -> ClusterRecord:
        return request_rebalance(record, requests[record.name]) if record.name in requests else record

    return create_cluster_edits(context.cache, "rebalance", request, change_record)
