"""Change requests: validation of the whole request, then a dry run or the store transactions."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.archive import BackupsResponse
from ackctl.backup.access import BackupAccess
from ackctl.config.changes import KeyChange
from ackctl.config.validation import ValidationError
from ackctl.controller.agents.client import AgentClient
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http import log_readers
from ackctl.controller.http.archive import list_backups
from ackctl.controller.http.commands import COMMAND_HANDLERS
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.idempotency import Edit, IdempotentRequest
from ackctl.controller.http.queries import QueryService
from ackctl.controller.http.selection import create_not_found_error, select_hosts
from ackctl.controller.http.server_import import ServerImport
from ackctl.controller.preview import preview_in_subprocess
from ackctl.controller.rollouts.submission import RolloutSubmission, create_no_op_edit, list_drained_clusters
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.changes import list_stored_changes
from ackctl.controller.state.schema import StoredCluster, StoredHost, StoredLimits
from ackctl.controller.time_slices import iterate_in_slices
from ackctl.protocol.safety.guard.recovery import Rebuild

STORE_TIMEOUT = 5.0


def _is_dry_run(request: api.Change) -> bool:
    dry_run_types = (
        api.ApplyRequest,
        api.ClusterChange,
        api.HostSelection,
        api.ResumeReaderRequest,
        api.RestoreRequest,
    )
    return isinstance(request, dry_run_types) and request.dry_run


def require_dry_run(route: api.Route[Any, Any], request: api.Change) -> None:
    """Call for each `request` of a read-only caller."""
    if not _is_dry_run(request):
        message = f"POST {route.path} requires role=operator, except for a dry run"
        raise RequestError("forbidden", f"{message}; the caller has role=read-only")


class ChangeService:
    def __init__(
        self,
        cache: StoreCache,
        resources: FleetResources,
        queries: QueryService,
        agents: AgentClient,
        backup_access: BackupAccess | None = None,
    ) -> None:
        self._backup_access = backup_access or BackupAccess()
        self._cache = cache
        self._resources = resources
        self._queries = queries
        self._agents = agents
        self._read_only_lock = asyncio.Lock()
        """Each dry run starts a process, so read-only callers share one."""

    async def execute_change(
        self, route: api.Route[Any, Any], request: api.Change, actor: str, *, is_read_only: bool = False
    ) -> api.ChangeResponse:
        async with self._read_only_lock if is_read_only else contextlib.nullcontext():
            await self._cache.catch_up(STORE_TIMEOUT)
            if isinstance(request, api.HostSelection):
                request = replace(request, hosts=select_hosts(self._cache.hosts.values, request))
            submission = RolloutSubmission(self._cache, request, actor)
            context = CommandContext(
                self._cache,
                self._agents,
                submission.deferral,
                is_read_only,
                self._backup_access,
                self._resources,
            )
            response = await self._submit_change(route, request, actor, submission, context)
        return replace(response, warnings=(*response.warnings, *context.warnings))

    async def _submit_change(
        self,
        route: api.Route[Any, Any],
        request: api.Change,
        actor: str,
        submission: RolloutSubmission,
        context: CommandContext,
    ) -> api.ChangeResponse:
        transaction = IdempotentRequest(self._cache, self._resources, request, actor, route.path)
        edits = await transaction.restrict_selection(await COMMAND_HANDLERS[route](context, request))
        edits = submission.filter_edits(edits)
        try:
            await transaction.validate_edits(edits)
        except ValidationError as error:
            # A cluster has no failover until its recovery, so it does not wait for one that is refused.
            if isinstance(request, api.AdoptRequest) and not request.dry_run:
                results = await transaction.commit_edits(transaction.valid_edits)
                if count := sum((item.kind, item.outcome) == ("cluster", "changed") for item in results):
                    raise RequestError(
                        "conflict", f"{error}\nother clusters were recovered: {count}"
                    ) from error
            raise
        is_dry_run = _is_dry_run(request)
        edits = submission.plan_rollout(edits, transaction.list_uncommitted_edits(), self._resources)
        if is_dry_run:
            if isinstance(request, api.DrainRequest) and not request.primaries_only:
                names = list_drained_clusters(self._cache, request.hosts)
                edits += (create_no_op_edit(self._cache, name) for name in names)
            # The plan and the estimate of a rollout are independent, and each takes a core for seconds.
            preview = asyncio.create_task(self._preview_edits(transaction, edits))
            try:
                await self._schedule_rollout(submission, edits, is_dry_run=True)
                return submission.complete_response(await preview)
            finally:
                preview.cancel()
                await asyncio.gather(preview, return_exceptions=True)
        await self._schedule_rollout(submission, edits, is_dry_run=False)
        edits = submission.filter_edits(edits)
        await transaction.commit_selection(has_stored_rollout=submission.has_stored_rollout())
        # Hosts and limits come first, so that no cluster is placed among a part of the hosts.
        results = await transaction.commit_edits([edit for edit in edits if edit.kind != "cluster"])
        await submission.commit_rollouts()
        results += await transaction.commit_edits([edit for edit in edits if edit.kind == "cluster"])
        return submission.complete_response(api.ChangeResponse(results=tuple(results)))

    async def _schedule_rollout(
        self, submission: RolloutSubmission, edits: Sequence[Edit], *, is_dry_run: bool
    ) -> None:
        if submission.needs_estimate(is_dry_run):
            await submission.schedule_rollout(self._queries, self._predict_resources(edits))

    async def list_backups(self, request: api.BackupsRequest, *, is_read_only: bool) -> BackupsResponse:
        await self._cache.catch_up(STORE_TIMEOUT)
        context = CommandContext(
            self._cache, self._agents, is_read_only=is_read_only, backup_access=self._backup_access
        )
        return await list_backups(context, request.cluster)

    async def adopt_servers(self, request: api.AdoptServersRequest, actor: str) -> api.AdoptServersResponse:
        await self._cache.catch_up(STORE_TIMEOUT)
        transaction = IdempotentRequest(
            self._cache, self._resources, api.Change(), actor, api.ADOPT_SERVERS.path
        )
        return await ServerImport(self._cache, self._agents, transaction, request).execute_request()

    async def resume_reader(self, request: api.ResumeReaderRequest, actor: str) -> api.ResumeReaderResponse:
        """A failover after the comparison adds a mark that the response lacks."""
        reader_set, name = log_readers.parse_reader_set(request.gtid_set), request.cluster
        await self._cache.catch_up(STORE_TIMEOUT)
        clusters = self._cache.clusters.values
        if name not in clusters or clusters[name].record.is_ended:
            raise create_not_found_error("managed cluster", name, clusters.keys() - {name})
        record = clusters[name].record
        observations = (await self._queries.collect_observations([name]))[name]
        marks = log_readers.find_missing_marks(record, observations, reader_set)
        if marks and not request.dry_run:
            transaction = IdempotentRequest(
                self._cache, self._resources, request, actor, api.RESUME_READER.path
            )
            await log_readers.record_resumption(transaction, clusters, name, marks)
        return api.ResumeReaderResponse(gtid_set=str(reader_set | marks), missing_set=str(marks))

    async def _preview_edits(
        self, transaction: IdempotentRequest, edits: Sequence[Edit]
    ) -> api.ChangeResponse:
        existing_names = [
            edit.name for edit in edits if edit.kind == "cluster" and edit.name in self._cache.clusters.values
        ]
        observations = await self._queries.collect_observations(existing_names)
        records, results, cluster_changes = [], [], {}
        fleet_changes: list[KeyChange] = []
        async for edit in iterate_in_slices(edits):
            value, _ = edit.compute_value()
            results.append(transaction.create_result(edit, value))
            previous = transaction.get_stored_value(edit)
            if not isinstance(value, StoredCluster):
                prefix = f"hosts.{edit.name}" if edit.kind == "host" else edit.kind
                fleet_changes += list_stored_changes(previous, value, prefix)
            else:
                cluster_changes[edit.name] = list_stored_changes(previous, value)
                records.append(value.record)
                observations.setdefault(edit.name, {})
                if isinstance(edit.transition, Rebuild):
                    # The controllers observe only the instances of the outdated record.
                    observations[edit.name] = {
                        found.name: found.observation
                        for found in edit.transition.inventory.list_instances()
                        if (member := value.record.instances.get(found.name))
                        and member.placement == found.placement
                    }
        plan = await preview_in_subprocess(records, observations, self._predict_resources(edits), time.time())
        plans = tuple(replace(item, changes=cluster_changes[item.cluster]) for item in plan.clusters)
        plan = replace(plan, changes=tuple(fleet_changes), clusters=plans)
        return api.ChangeResponse(results=tuple(results), plan=plan)

    def _predict_resources(self, edits: Sequence[Edit]) -> FleetResources:
        resources = self._resources.copy_resources()
        for edit in edits:
            value = None if edit.kind == "cluster" else edit.compute_value()[0]
            if isinstance(value, StoredHost):
                resources.hosts[edit.name] = value
            elif isinstance(value, StoredLimits):
                resources.limits = value.limits
        return resources
