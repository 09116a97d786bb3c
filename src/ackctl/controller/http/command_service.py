"""Change requests: validation of the whole request, then a dry run or the store transactions."""

import time
from collections.abc import Sequence

from ackctl.api import types as api
from ackctl.controller.agents.client import AgentClient
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.edits import (
    create_adoption_edits,
    create_apply_edits,
    create_cluster_edits,
    create_host_edits,
    get_record_change,
    validate_apply,
)
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit, IdempotentRequest
from ackctl.controller.http.queries import QueryService
from ackctl.controller.http.selection import require_known_hosts, select_clusters
from ackctl.controller.http.server_import import ForeignAdoption
from ackctl.controller.preview import preview_in_subprocess
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import StoredCluster, StoredHost, StoredLimits

STORE_TIMEOUT = 5.0
APPLY_INVENTORY_TIMEOUT = 1.5


class ChangeService:
    def __init__(
        self, cache: StoreCache, resources: FleetResources, queries: QueryService, agents: AgentClient
    ) -> None:
        self._cache = cache
        self._resources = resources
        self._queries = queries
        self._agents = agents

    async def execute_change(self, path: str, request: api.Change, actor: str) -> api.ChangeResponse:
        await self._cache.catch_up(STORE_TIMEOUT)
        edits = await self._create_edits(path.rpartition("/")[2], request)
        transaction = IdempotentRequest(self._cache, self._resources, request, actor, path)
        await transaction.validate_edits(edits)
        if isinstance(request, api.ApplyRequest | api.ClusterChange) and request.dry_run:
            return await self._preview_edits(transaction, edits)
        # Hosts and limits come first, so that no cluster is placed among a part of the hosts.
        results = await transaction.commit_edits([edit for edit in edits if edit.kind != "cluster"])
        results += await transaction.commit_edits([edit for edit in edits if edit.kind == "cluster"])
        return api.ChangeResponse(results=tuple(results))

    async def adopt_servers(self, request: api.AdoptServersRequest, actor: str) -> api.AdoptServersResponse:
        await self._cache.catch_up(STORE_TIMEOUT)
        transaction = IdempotentRequest(
            self._cache, self._resources, api.Change(), actor, api.ADOPT_SERVERS.path
        )
        return await ForeignAdoption(self._cache, self._agents, transaction, request).execute_request()

    async def _create_edits(self, command: str, request: api.Change) -> list[Edit]:
        if isinstance(request, api.ApplyRequest):
            # A cluster that the store lacks may exist on the agents, after a loss or a restore of the store.
            hosts = {}
            if request.clusters.keys() - self._cache.clusters.values.keys():
                hosts = self._resources.hosts | {
                    name: StoredHost(spec=spec) for name, spec in request.hosts.items()
                }
            validate_apply(self._cache, request)
            inventory = await self._agents.read_inventory(hosts, APPLY_INVENTORY_TIMEOUT)
            return create_apply_edits(self._cache, request, inventory)
        if isinstance(request, api.HostsRequest):
            return create_host_edits(self._cache, command, request)
        if isinstance(request, api.AdoptRequest):
            hosts = dict(self._resources.hosts)
            require_known_hosts(request.lost_hosts, hosts)
            names = select_clusters(self._cache.clusters.values, request.clusters, request.labels)
            inventory = await self._agents.wait_for_inventory(hosts, names, request.lost_hosts)
            return create_adoption_edits(self._cache, request, inventory)
        assert isinstance(request, api.ClusterChange)
        change_record = get_record_change(self._cache, command, request)
        return create_cluster_edits(self._cache, command, request, change_record)

    async def _preview_edits(
        self, transaction: IdempotentRequest, edits: Sequence[Edit]
    ) -> api.ChangeResponse:
        existing_names = [
            edit.name for edit in edits if edit.kind == "cluster" and edit.name in self._cache.clusters.values
        ]
        observations = await self._queries.collect_observations(existing_names)
        if missing_names := sorted(set(existing_names) - observations.keys()):
            raise RequestError("unavailable", f"the controller that owns {missing_names[0]} does not answer")
        resources = self._resources.copy_resources()
        records, results = [], []
        for edit in edits:
            value, _ = edit.compute_value()
            results.append(transaction.create_result(edit, value))
            if isinstance(value, StoredCluster):
                records.append(value.record)
                observations.setdefault(edit.name, {})
            elif isinstance(value, StoredHost):
                resources.hosts[edit.name] = value
            elif isinstance(value, StoredLimits):
                resources.limits = value.limits
        plan = await preview_in_subprocess(records, observations, resources, time.time())
        return api.ChangeResponse(results=tuple(results), plan=plan)
