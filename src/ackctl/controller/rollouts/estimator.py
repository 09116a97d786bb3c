"""Measures the remaining work of a rollout with dry runs."""

import asyncio
import contextlib
import time
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.times import parse_window
from ackctl.config.validation import ValidationError
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.queries import QueryService
from ackctl.controller.preview import preview_in_subprocess
from ackctl.controller.rollouts.changes import apply_change
from ackctl.controller.rollouts.schedule import Durations, are_concurrent
from ackctl.controller.rollouts.state import Rollout
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import StoredCluster
from ackctl.controller.time_slices import iterate_in_slices
from ackctl.protocol.commands import CommandError
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps import StartSwitchover

UNLIMITED_CLONES = 1_000_000
PASS_INTERVAL = 0.25
"""Between two decisions of a rollout. Until then a finished cluster counts toward `max_concurrent`."""


async def _list_changed_records(
    rollout: Rollout, clusters: Mapping[str, StoredCluster]
) -> dict[str, ClusterRecord]:
    records = {}
    async for name in iterate_in_slices(rollout.list_clusters("pending", "changing")):
        # The rollout will skip a cluster that is gone, or that its change no longer fits.
        with contextlib.suppress(ValidationError, CommandError):
            if name in clusters:
                records[name] = apply_change(clusters[name].record, rollout.get_change(name))
    return records


async def estimate_durations(
    rollout: Rollout, cache: StoreCache, queries: QueryService, resources: FleetResources
) -> Durations:
    clusters = dict(cache.clusters.values)
    records = await _list_changed_records(rollout, clusters)
    competing_records = {
        name: record
        for other in cache.list_unfinished_rollouts()
        if other.name != rollout.name and are_concurrent(rollout, other, time.time())
        for name, record in (await _list_changed_records(other, clusters)).items()
    }
    # The wait for a window depends on the start time, so `compute_finish_time` adds it.
    own_records = [
        replace(item, spec=replace(item.spec, switchover_window=UNSET)) for item in records.values()
    ]
    all_records = own_records + [
        competing_records.get(name, cluster.record)
        for name, cluster in clusters.items()
        if name not in records
        and (
            name in competing_records
            or cluster.queued_clones
            or any(item.clone_order for item in cluster.record.instances.values())
        )
    ]
    observations = await queries.collect_observations([record.name for record in all_records])
    unlimited_resources = resources.copy_resources()
    unlimited_resources.limits = replace(
        resources.limits,
        clones_per_host=UNLIMITED_CLONES,
        clones_per_zone=UNLIMITED_CLONES,
        clones_per_fleet=UNLIMITED_CLONES,
    )
    fleet_plan, unlimited_plan = await asyncio.gather(
        preview_in_subprocess(all_records, observations, resources.copy_resources(), time.time()),
        preview_in_subprocess(own_records, observations, unlimited_resources, time.time()),
    )
    plans = [plan for plan in fleet_plan.clusters if plan.cluster in records]
    # The dry run cannot tell which of two rollouts reaches an exhausted budget first.
    budget_names = records.keys() | (competing_records if fleet_plan.binding_budget else ())
    obstacles = [
        f"{plan.cluster} would block: {plan.blocked_reason}" for plan in plans if plan.blocked_reason
    ]
    obstacles += (f"{name} is paused" for name, record in records.items() if record.is_paused)
    return Durations(
        by_cluster={plan.cluster: plan.estimated_seconds + PASS_INTERVAL for plan in unlimited_plan.clusters},
        budget_seconds=max(
            (plan.estimated_seconds for plan in fleet_plan.clusters if plan.cluster in budget_names),
            default=0.0,
        ),
        windows={
            plan.cluster: parse_window(window)
            for plan in plans
            if (window := records[plan.cluster].spec.switchover_window)
            and any(step.kind == StartSwitchover().kind for step in plan.steps)
        },
        binding_budget=fleet_plan.binding_budget,
        obstacle=next(iter(obstacles), None),
    )
