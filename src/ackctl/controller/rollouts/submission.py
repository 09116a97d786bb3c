"""Divides the edits of one request between immediate commits, a new rollout and the unfinished rollouts."""

import dataclasses
import time
from collections.abc import Sequence

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import MAX_IMMEDIATE_CLUSTERS, RolloutOptions
from ackctl.config.units import format_duration
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.errors import RequestError
from ackctl.controller.http.fingerprint import compute_fingerprint
from ackctl.controller.http.idempotency import MAX_ATTEMPT_COUNT, Edit
from ackctl.controller.http.queries import QueryService
from ackctl.controller.rollouts import creation
from ackctl.controller.rollouts.changes import compare_specs, is_change_complete, list_drained_instances
from ackctl.controller.rollouts.estimator import estimate_durations
from ackctl.controller.rollouts.overlap import (
    Deferral,
    Overlap,
    create_schedule_conflict,
    defer_to_rollouts,
    find_ignored_specs,
    find_overlap,
    find_undone_resizes,
    has_cancellable_work,
)
from ackctl.controller.rollouts.schedule import find_deadline_problem, update_schedule
from ackctl.controller.rollouts.state import Change, HostDrain, Rollout
from ackctl.controller.rollouts.status import create_rollout_status
from ackctl.controller.rollouts.writer import commit_rollout, get_event_cursor
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost, StoredValue
from ackctl.protocol.record import ClusterRecord


def create_no_op_edit(cache: StoreCache, cluster: str) -> Edit:
    return Edit("cluster", cluster, lambda: (cache.clusters.values[cluster], NewEvent("", "")))


def list_drained_clusters(
    cache: StoreCache, hosts: Sequence[str], *, primaries_only: bool = False
) -> list[str]:
    drain, clusters = HostDrain(tuple(hosts), primaries_only), cache.clusters.values
    return sorted(name for name, cluster in clusters.items() if list_drained_instances(cluster.record, drain))


class RolloutSubmission:
    """The caller uses the public methods in the order of their definitions."""

    def __init__(self, cache: StoreCache, request: api.Change, actor: str) -> None:
        self._cache = cache
        self._request = request
        self._actor = actor
        self._rollout = self._find_earlier_attempt()
        self._is_stored = self._rollout is not None
        self._other_rollouts = [
            item for item in cache.list_unfinished_rollouts() if item is not self._rollout
        ]
        self.deferral = Deferral()
        self._overlap = Overlap()
        if isinstance(request, api.ApplyRequest):
            self.deferral = defer_to_rollouts(request, self._other_rollouts, cache.clusters.values)

    def filter_edits(self, edits: Sequence[Edit]) -> list[Edit]:
        """Return the edits to commit at once. Call this before the validation and after `plan_rollout`."""
        if isinstance(self._request, api.CancelRequest):
            names = {
                name
                for rollout in self._other_rollouts
                for name in rollout.list_clusters("pending", "changing")
            }
            return [self._cancel_if_started(edit) if edit.name in names else edit for edit in edits]
        if self._rollout and self._rollout.command == "drain":
            return [self._convert_to_cordon(edit) for edit in edits if edit.kind == "host"]
        if self._rollout and self._rollout.command == "rebalance":
            return []
        staged_names = self._rollout.entries if self._rollout else {}
        return [edit for edit in edits if not (edit.kind == "cluster" and edit.name in staged_names)]

    def plan_rollout(
        self, edits: Sequence[Edit], uncommitted_edits: Sequence[Edit], resources: FleetResources
    ) -> list[Edit]:
        """Return `edits` without the changes that an unfinished rollout will make."""
        self._divide_edits(uncommitted_edits, resources)
        return self._defer_edits(edits, self._overlap.unchanged_names)

    def needs_estimate(self, is_dry_run: bool) -> bool:
        return bool(self._rollout and not self._is_stored and (is_dry_run or self._rollout.ready_by))

    async def schedule_rollout(self, queries: QueryService, resources: FleetResources) -> None:
        """Choose the start time, or refuse the deadline. `resources` include the edits of the request."""
        assert self._rollout
        durations = await estimate_durations(self._rollout, self._cache, queries, resources)
        now = time.time()
        rollout = update_schedule(self._rollout, durations, now)
        if problem := find_deadline_problem(rollout, now):
            limits = (
                f"canary_count={rollout.canary_count}",
                f"canary_duration={format_duration(rollout.canary_duration)}",
                f"max_concurrent={rollout.max_concurrent}",
                "max_clone_rate",
                durations.binding_budget,
            )
            if not durations.obstacle:
                problem += f"; choose a later time, or relax one of {', '.join(filter(None, limits))}"
            raise RequestError("conflict", f"nothing was changed: {problem}")
        if rollout.phase == "scheduled" and rollout.start_at <= now:
            rollout = replace(rollout, phase="changing")
            self._overlap.warnings.append("the rollout starts now, and has less than its usual margin")
        self._rollout = rollout

    def has_stored_rollout(self) -> bool:
        return self._is_stored

    async def commit_rollouts(self) -> None:
        """Call this before the commits of clusters, so that no rollout overwrites one of them."""
        for name, cluster_names in self._overlap.superseded_names.items():
            await self._skip_clusters(name, cluster_names)
        if self._rollout and not self._is_stored:
            is_created = await commit_rollout(self._cache, None, self._rollout, self._actor)
            if not is_created and self._find_earlier_attempt() is None:
                raise RequestError("unavailable", f"the store refused rollout {self._rollout.name}")

    def complete_response(self, response: api.ChangeResponse) -> api.ChangeResponse:
        response = replace(response, warnings=tuple(self._overlap.warnings))
        if (rollout := self._rollout) is None:
            return response
        if response.plan is None:
            results = (
                api.ChangeResult(kind="cluster", name=name, outcome="scheduled") for name in rollout.entries
            )
            response = replace(response, results=(*response.results, *results))
        elif rollout.estimate:
            duration = rollout.estimate.finish_at - rollout.start_at
            response = replace(response, plan=replace(response.plan, estimated_seconds=duration))
        return replace(response, rollout=create_rollout_status(rollout, time.time()))

    def _defer_edits(self, edits: Sequence[Edit], names: set[str]) -> list[Edit]:
        return [
            create_no_op_edit(self._cache, edit.name)
            if edit.kind == "cluster" and edit.name in names
            else edit
            for edit in edits
        ]

    def _cancel_if_started(self, edit: Edit) -> Edit:
        """A rollout can start the cluster until `commit_rollouts` has skipped it."""

        def compute_value() -> tuple[StoredValue | None, NewEvent]:
            record = self._cache.clusters.values[edit.name].record
            is_started = has_cancellable_work(record) or any(
                is_change_complete(record, rollout.get_change(edit.name))
                for rollout in self._other_rollouts
                if (entry := rollout.entries.get(edit.name)) and entry.state == "changing"
            )
            return (edit if is_started else create_no_op_edit(self._cache, edit.name)).compute_value()

        return dataclasses.replace(edit, compute_value=compute_value)

    def _divide_edits(self, edits: Sequence[Edit], resources: FleetResources) -> None:
        request, clusters = self._request, self._cache.clusters.values
        if self._is_stored or not isinstance(request, creation.RolloutRequest | api.CancelRequest):
            return
        options = None if isinstance(request, api.CancelRequest) else request.rollout
        self._refuse_second_rebalance()
        records = {
            edit.name: value.record
            for edit in (edits if options is not None or self._other_rollouts else ())
            if edit.name in clusters and isinstance(value := edit.compute_value()[0], StoredCluster)
        }
        specs = {name: record.spec for name, record in records.items()}
        self._overlap = find_overlap(
            request, specs, self._other_rollouts, self.deferral.names_by_rollout, clusters
        )
        if isinstance(request, api.ApplyRequest):
            declared_specs = self.deferral.merge_request(request, clusters).clusters
            self._overlap.warnings += find_undone_resizes(declared_specs, clusters)
            self._overlap.warnings += find_ignored_specs(declared_specs, clusters)
        if options is None or isinstance(request, api.CancelRequest) or not edits:
            return
        changes = self._find_changes(records)
        if options != RolloutOptions():
            creation.validate_options(request, options, time.time())
            self._protect_schedules()
        elif rollout := self._find_repeated_drain():
            self._rollout, self._is_stored = rollout, True
            return
        elif not isinstance(request, api.RebalanceRequest):
            changes = {name: change for name, change in changes.items() if not creation.is_additive(change)}
            hosts = request.hosts if isinstance(request, api.DrainRequest) else ()
            is_repair = bool(hosts) and all(host in resources.unreachable_since for host in hosts)
            if len(changes) <= MAX_IMMEDIATE_CLUSTERS or is_repair:
                return
        if changes:
            self._protect_schedules()
            limits = (request.limits if isinstance(request, api.ApplyRequest) else None) or resources.limits
            rollout = creation.create_rollout(request, changes, limits, self._actor, time.time())
            self._rollout = replace(rollout, event_cursor=get_event_cursor(self._cache))

    def _find_earlier_attempt(self) -> Rollout | None:
        request = self._request
        if not isinstance(request, creation.RolloutRequest):
            return None
        if (stored := self._cache.rollouts.values.get(creation.derive_rollout_name(request))) is None:
            return None
        if stored.rollout.fingerprint != compute_fingerprint(stored.rollout.command, request):
            message = f"idempotency_key={request.idempotency_key} started rollout {stored.rollout.name}"
            raise RequestError("conflict", f"{message} with a different request; use a new key")
        return stored.rollout

    def _find_repeated_drain(self) -> Rollout | None:
        if not isinstance(request := self._request, api.DrainRequest):
            return None
        for rollout in self._other_rollouts:
            if (
                isinstance(drain := rollout.changes[0], HostDrain)
                and drain.primaries_only == request.primaries_only
                and set(request.hosts) <= set(drain.hosts)
            ):
                return rollout
        return None

    def _refuse_second_rebalance(self) -> None:
        """Both would move primaries to the same zones."""
        is_rebalance = isinstance(self._request, api.RebalanceRequest) and not self._request.dry_run
        name = next((item.name for item in self._other_rollouts if item.command == "rebalance"), None)
        if is_rebalance and name:
            message = f"rollout {name} is unfinished; wait for it, or run `ackctl rollout cancel {name}`"
            raise RequestError("conflict", message)

    def _find_changes(self, records: dict[str, ClusterRecord]) -> dict[str, Change]:
        """Paused clusters come last. A recovery needs its spec at once, so it is in no rollout."""
        clusters, changes = self._cache.clusters.values, dict[str, Change]()
        if isinstance(request := self._request, api.DrainRequest):
            drain = HostDrain(tuple(dict.fromkeys(request.hosts)), request.primaries_only)
            names = list_drained_clusters(self._cache, drain.hosts, primaries_only=drain.primaries_only)
            changes = dict.fromkeys(names, drain)
        for name in records.keys() - self._overlap.unchanged_names:
            record, changed_record = clusters[name].record, records[name]
            if record.is_managed and not record.is_tombstone and record.spec != changed_record.spec:
                changes[name] = compare_specs(record.spec, changed_record.spec)
            elif changed_record.rebalance and changed_record.rebalance != record.rebalance:
                changes[name] = replace(changed_record.rebalance, generation=0)
        return dict(sorted(changes.items(), key=lambda item: (clusters[item[0]].record.is_paused, item[0])))

    def _protect_schedules(self) -> None:
        for rollout in self._other_rollouts:
            if rollout.has_schedule and (names := self._overlap.superseded_names.get(rollout.name)):
                raise create_schedule_conflict(rollout, names)

    def _convert_to_cordon(self, edit: Edit) -> Edit:
        def cordon_host() -> tuple[StoredHost, NewEvent]:
            _, event = edit.compute_value()
            return replace(self._cache.hosts.values[edit.name], is_cordoned=True), event

        return dataclasses.replace(edit, compute_value=cordon_host)

    async def _skip_clusters(self, name: str, cluster_names: Sequence[str]) -> None:
        causes = dict.fromkeys(cluster_names, "superseded by a later command")
        for _ in range(MAX_ATTEMPT_COUNT):
            rollout = self._cache.rollouts.values[name].rollout
            if await commit_rollout(self._cache, rollout, rollout.skip_clusters(causes), self._actor):
                return
        raise RequestError("unavailable", f"rollout {name}: {MAX_ATTEMPT_COUNT} attempts conflicted")
