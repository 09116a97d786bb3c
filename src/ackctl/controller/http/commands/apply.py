"""The handler of `apply`."""

import functools
import secrets
from collections.abc import Iterator, Mapping

import msgspec
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import ClusterSpec, HostSpec, MysqlSettings
from ackctl.config.validation import ValidationError, validate_cluster, validate_fleet, validate_primary_zones
from ackctl.controller.agents.client import INVENTORY_TIMEOUT, FleetInventory
from ackctl.controller.agents.option_check import check_changed_options
from ackctl.controller.http.commands.common import (
    CommandContext,
    check_generation,
    create_command_event,
    find_instances,
    format_assignments,
)
from ackctl.controller.http.commands.host_classes import validate_host_classes
from ackctl.controller.http.commands.host_confirmation import create_host
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster, StoredHost, StoredLimits
from ackctl.protocol.record import Recovering
from ackctl.protocol.recovery.modes import declare_new_cluster, declare_stored_cluster


async def handle_apply(context: CommandContext, request: api.ApplyRequest) -> list[Edit]:
    cache = context.cache
    request = context.deferral.merge_request(request, cache.clusters.values)
    _validate_request(cache, request)
    new_hosts = {
        name: create_host(cache.hosts.values, spec)
        for name, spec in request.hosts.items()
        if name not in cache.hosts.values or cache.hosts.values[name].spec.address != spec.address
    }
    # A cluster that the store lacks may exist on the agents, after a loss or a restore of the store.
    clusters = map(cache.get_existing_cluster, request.clusters)
    needs_inventory = new_hosts or not all(
        cluster and not isinstance(cluster.record.mode, Recovering) for cluster in clusters
    )
    hosts = cache.hosts.values | new_hosts if needs_inventory else {}
    if context.is_read_only:
        inventory = await context.agents.preview_inventory(hosts, new_hosts.keys())
        context.warnings.extend(_describe_omitted_checks(cache, request, new_hosts))
    else:
        inventory = await context.agents.read_inventory(hosts, INVENTORY_TIMEOUT)
        await check_changed_options(cache, context.agents, request, inventory)
    if inventory.cluster_names - cache.clusters.values.keys():
        # Another controller may have created them during the request.
        await cache.catch_up(INVENTORY_TIMEOUT)
    inventory.compare_with_store(cache.clusters.values)
    _reject_host_aliases(
        {name: inventory.agent_ids.get(name, host.agent_id) for name, host in hosts.items()}, new_hosts
    )
    return _create_edits(context, request, inventory)


def _describe_omitted_checks(
    cache: StoreCache, request: api.ApplyRequest, new_hosts: Mapping[str, StoredHost]
) -> Iterator[str]:
    if new_hosts:
        yield "with a read-only token, the plan assumes that the new hosts answer and have no instance"
    if any(
        spec.mysql
        != (cluster.record.spec.mysql if (cluster := cache.get_existing_cluster(name)) else MysqlSettings())
        for name, spec in request.clusters.items()
    ):
        yield "with a read-only token, no mysqld checks the changed mysql.options; `apply` may reject them"


def _reject_host_aliases(agent_ids: Mapping[str, str | None], new_hosts: Mapping[str, StoredHost]) -> None:
    for name, host in new_hosts.items():
        for other_name, agent_id in agent_ids.items() if agent_ids[name] else ():
            if other_name != name and agent_id == agent_ids[name]:
                raise ValidationError(
                    f"host {name}: address={host.spec.address!r} has agent_id={agent_id}, as has host "
                    f"{other_name}; list each agent under one name, and give each its own state_directory"
                )


def _validate_request(cache: StoreCache, request: api.ApplyRequest) -> None:
    hosts = {name: host.spec for name, host in cache.hosts.values.items()} | request.hosts
    validate_fleet(hosts, request.clusters)
    for name, spec in request.clusters.items():
        # The removal of a zone's last host must not fail every later `apply` of an unchanged declaration.
        stored = cache.get_existing_cluster(name)
        if stored is None or any(
            getattr(stored.record.spec, key) != getattr(spec, key)
            for key in ("zones", "primary_zones", "host_labels")
        ):
            validate_primary_zones(name, spec, hosts)
    if unknown_names := request.expected_generations.keys() - request.clusters.keys():
        raise ValidationError(
            f"expected_generations names {sorted(unknown_names)}, which are not in clusters"
        )
    validate_host_classes(cache, request)


def _create_edits(
    context: CommandContext, request: api.ApplyRequest, inventory: FleetInventory
) -> list[Edit]:
    cache = context.cache
    # The orphan scan checks the hosts that hold an instance of a stored cluster.
    checked_hosts = set(inventory.answering_hosts) - {
        instance.placement.host
        for name in inventory.cluster_names & cache.clusters.values.keys()
        for instance in inventory.get_inventory(name).list_instances()
    }

    def declare_cluster(name: str, spec: ClusterSpec) -> tuple[StoredCluster, NewEvent]:
        cluster, stored = cache.get_existing_cluster(name), cache.clusters.values.get(name)
        check_generation(name, cluster, request.expected_generations.get(name))
        if cluster is None:
            secret = secrets.token_hex(32)
            cluster = StoredCluster(
                record=declare_new_cluster(
                    name, spec, secret, inventory.get_inventory(name), stored.record if stored else None
                )
            )
        else:
            if (merged_spec := context.deferral.merge_spec(name, spec, cache.clusters.values)) != spec:
                validate_cluster(name, spec := merged_spec)
            cluster = cluster.declare_record(declare_stored_cluster(cluster.record, spec), is_resize=False)
            cluster = cluster.forget_resizes(context.deferral.fields_by_cluster.get(name, ()))
        return cluster, create_command_event("apply", cluster.record, {})

    def declare_host(name: str, spec: HostSpec) -> tuple[StoredHost, NewEvent]:
        host = cache.hosts.values.get(name) or create_host(cache.hosts.values, spec)
        if (host.spec.address, host.spec.zone) != (spec.address, spec.zone) and find_instances(cache, name):
            raise ValidationError(
                f"host {name}: address={host.spec.address!r} and zone={host.spec.zone!r} cannot change "
                "while the host has instances; drain it and wait for removal_retention first"
            )
        message = f"host {name}: address={spec.address}, zone={spec.zone}, slots={spec.slots}"
        agent_id = host.agent_id if host.spec.address == spec.address else None
        if agent_id is None and name in checked_hosts:
            agent_id = inventory.agent_ids[name]
        return replace(host, spec=spec, agent_id=agent_id), NewEvent("apply", message, {"host": name})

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
