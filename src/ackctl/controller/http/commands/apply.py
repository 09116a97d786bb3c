"""The handler of `apply`."""

import functools
import secrets

import msgspec
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.config.validation import ValidationError, validate_fleet
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.http.commands.common import (
    CommandContext,
    check_generation,
    create_command_event,
    find_instances,
    format_assignments,
)
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost, StoredLimits
from ackctl.protocol import commands

APPLY_INVENTORY_TIMEOUT = 1.5


async def handle_apply(context: CommandContext, request: api.ApplyRequest) -> list[Edit]:
    cache = context.cache
    _validate_request(cache, request)
    # A cluster that the store lacks may exist on the agents, after a loss or a restore of the store.
    hosts = {}
    if request.clusters.keys() - cache.clusters.values.keys():
        hosts = cache.hosts.values | {name: StoredHost(spec=spec) for name, spec in request.hosts.items()}
    return _create_edits(cache, request, await context.agents.read_inventory(hosts, APPLY_INVENTORY_TIMEOUT))


def _validate_request(cache: StoreCache, request: api.ApplyRequest) -> None:
    validate_fleet(
        {name: host.spec for name, host in cache.hosts.values.items()} | request.hosts, request.clusters
    )
    if unknown_names := request.expected_generations.keys() - request.clusters.keys():
        raise ValidationError(
            f"expected_generations names {sorted(unknown_names)}, which are not in clusters"
        )


def _may_hide_cluster(cache: StoreCache, request: api.ApplyRequest, inventory: FleetInventory) -> bool:
    """Return whether the store is outdated, and a silent host may have the last copy of a cluster."""
    clusters = cache.clusters.values
    return inventory.has_silent_host and (
        any(cluster.record.is_restored or cluster.record.needs_adoption for cluster in clusters.values())
        or any(map(inventory.has_cluster, request.clusters.keys() - clusters.keys()))
    )


def _create_edits(cache: StoreCache, request: api.ApplyRequest, inventory: FleetInventory) -> list[Edit]:
    may_hide_cluster = _may_hide_cluster(cache, request, inventory)

    def declare_cluster(name: str, spec: ClusterSpec) -> tuple[StoredCluster, NewEvent]:
        cluster = cache.clusters.values.get(name)
        check_generation(name, cluster, request.expected_generations.get(name))
        if cluster is None:
            record = commands.create_record(name, spec, secrets.token_hex(32))
            needs_adoption = may_hide_cluster or inventory.has_cluster(name)
            cluster = StoredCluster(record=replace(record, needs_adoption=needs_adoption))
        else:
            record = commands.declare_spec(cluster.record, spec)
            cluster = replace(cluster, record=replace(record, is_restored=False))
        return cluster, create_command_event("apply", cluster.record, {})

    def declare_host(name: str, spec: HostSpec) -> tuple[StoredHost, NewEvent]:
        host = cache.hosts.values.get(name, StoredHost(spec=spec))
        if (host.spec.address, host.spec.zone) != (spec.address, spec.zone) and find_instances(cache, name):
            raise ValidationError(
                f"host {name}: address={host.spec.address!r} and zone={host.spec.zone!r} cannot change "
                "while the host has instances; drain it and wait for removal_retention first"
            )
        message = f"host {name}: address={spec.address}, zone={spec.zone}, slots={spec.slots}"
        return replace(host, spec=spec), NewEvent("apply", message, {"host": name})

    edits = [
        Edit("host", name, functools.partial(declare_host, name, spec))
        for name, spec in request.hosts.items()
    ]
    if request.limits is not None:
        details = msgspec.to_builtins(request.limits)
        value = (
            StoredLimits(limits=request.limits),
            NewEvent("apply", f"limits: {format_assignments(details)}", details),
        )
        edits.append(Edit("limits", "", lambda: value))
    return edits + [
        Edit("cluster", name, functools.partial(declare_cluster, name, spec))
        for name, spec in request.clusters.items()
    ]
